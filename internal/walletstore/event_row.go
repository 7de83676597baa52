package walletstore

import (
	"encoding/binary"
	"math"
	"time"

	"example.com/lodestone/internal/client"
	"example.com/lodestone/internal/protocol/coin"
)

// The tables of the event log, under hostNumber also outside a host. The values are part of the stored format.
const (
	tableEvents     = 20
	tableEventState = 21
	eventLogVersion = 1
)

// buildEventKey returns the key of the row whose last event has sequence.
func buildEventKey(sequence uint64) []byte { return buildRowKey(hostNumber, tableEvents, sequence) }

var eventKeyLimit = buildEventKey(math.MaxUint64)

// eventRow holds consecutive events of one commit.
type eventRow struct {
	// previous is the cursor of the event before the row, and last that of its last event.
	previous, last EventCursor
	time           time.Time
	// content is the encoded events.
	content []byte
}

func (t transaction) putEventRow(row *eventRow) error {
	buffer := append(make([]byte, 0, 48+len(row.content)), eventLogVersion)
	buffer = appendTime(appendEventCursor(appendEventCursor(buffer, row.previous), row.last), row.time)
	return t.putRow(buildEventKey(row.last.sequence), append(buffer, row.content...))
}

func (t transaction) decodeEventRow(key, value []byte) (row eventRow, err error) {
	err = t.keys.decodeRow(key, value, func(input *decoder) {
		input.require(input.readByte() == eventLogVersion)
		row = eventRow{previous: input.readEventCursor(), last: input.readEventCursor(), time: input.readTime()}
		row.content, input.data = input.data, nil
	})
	return row, err
}

// readLastEventCursor returns the cursor of the newest event, or the zero value.
func (t transaction) readLastEventCursor() (EventCursor, error) {
	for key, value := range t.rows.Descend(buildEventKey(0), eventKeyLimit) {
		row, err := t.decodeEventRow(key, value)
		return row.last, err
	}
	return EventCursor{}, nil
}

// Delivery is the progress of the one consumer for which the directory keeps a cursor.
type Delivery struct {
	// Acknowledged is the last event that the consumer has confirmed.
	Acknowledged EventCursor
	// BatchEnd is the last event of the batch in flight, or equals Acknowledged.
	BatchEnd EventCursor
}

// eventState is the first row of tableEventState.
type eventState struct {
	delivery Delivery
	// restoreID is that of the latest gap of the directory that the log has.
	restoreID client.RestoreID
	// recoveries holds the latest one in the log for each server.
	recoveries [coin.MaxServers]Recovery
}

func (t transaction) putEventState(state *eventState) error {
	row := appendEventCursor([]byte{eventLogVersion}, state.delivery.Acknowledged)
	row = binary.AppendUvarint(appendEventCursor(row, state.delivery.BatchEnd), uint64(state.restoreID))
	for _, recovery := range state.recoveries {
		if recovery.Incarnation > 0 {
			row = appendRecovery(row, &recovery)
		}
	}
	return t.putRow(buildTablePrefix(hostNumber, tableEventState), row)
}

func (t transaction) readEventState() (state eventState, err error) {
	key := buildTablePrefix(hostNumber, tableEventState)
	value := t.rows.Get(key)
	if value == nil {
		return state, nil
	}
	err = t.keys.decodeRow(key, value, func(input *decoder) {
		input.require(input.readByte() == eventLogVersion)
		state.delivery = Delivery{input.readEventCursor(), input.readEventCursor()}
		state.restoreID = client.RestoreID(input.readUint64())
		for len(input.data) > 0 {
			recovery := input.readRecovery()
			state.recoveries[recovery.Server%coin.MaxServers] = recovery
		}
	})
	return state, err
}
