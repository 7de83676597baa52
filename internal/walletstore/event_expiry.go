package walletstore

import (
	"encoding/binary"
	"time"
)

// EventRetention is the least time for which the log keeps an event.
const EventRetention = 30 * expiryInterval

const (
	// expiryInterval is the least time between two marks.
	expiryInterval = 24 * time.Hour
	// expiryMarkCount marks span EventRetention, even if a step of the wall clock has cut one interval short.
	expiryMarkCount = int(EventRetention/expiryInterval) + 2
)

var expiryKey = buildRowKey(hostNumber, tableEventState, 1)

// eventExpiry measures the age of events in intervals that have had a commit, so that no reading of the wall
// clock counts for more than one. It belongs to the writer.
type eventExpiry struct {
	// marks holds the sequence number of the last event before each mark, oldest first.
	marks []uint64
	// markTime is when the current interval began.
	markTime time.Time
	// deletedSequence is one up to which this process has seen that no row is left.
	deletedSequence uint64
}

func (e *eventExpiry) load(t transaction) error {
	value := t.rows.Get(expiryKey)
	if value == nil {
		return nil
	}
	return t.keys.decodeRow(expiryKey, value, func(input *decoder) {
		input.require(input.readByte() == eventLogVersion)
		for e.markTime = input.readTime(); len(input.data) > 0; {
			e.marks = append(e.marks, input.readUint64())
		}
	})
}

// advance precedes the append of a row after lastSequence. It deletes up to maxTruncatedRows expired rows.
func (e *eventExpiry) advance(t transaction, lastSequence uint64, now time.Time) error {
	if age := now.Sub(e.markTime); age.Abs() >= expiryInterval {
		if e.markTime = now; age > 0 {
			e.marks = append(e.marks[max(len(e.marks)+1-expiryMarkCount, 0):], lastSequence)
		}
		row := appendTime([]byte{eventLogVersion}, now)
		for _, mark := range e.marks {
			row = binary.AppendUvarint(row, mark)
		}
		if err := t.putRow(expiryKey, row); err != nil {
			return err
		}
	}
	if len(e.marks) < expiryMarkCount || e.marks[0] == e.deletedSequence {
		return nil
	}
	var expiredKeys [][]byte
	for key := range t.rows.Ascend(buildEventKey(0), buildEventKey(e.marks[0]+1)) {
		if expiredKeys = append(expiredKeys, key); len(expiredKeys) == maxTruncatedRows {
			break
		}
	}
	if len(expiredKeys) < maxTruncatedRows {
		e.deletedSequence = e.marks[0]
	}
	for _, key := range expiredKeys {
		if err := t.rows.Delete(key); err != nil {
			return err
		}
	}
	return nil
}
