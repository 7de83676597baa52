package transfer

import (
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/protocol/replica"
)

// certifiedGenerationSize bounds each of the two maps of certifiedRecords.
const certifiedGenerationSize = 1 << 16

// certifiedRecord is a verified certificate. It counts only in its epoch, since a voter that recovers may vote again.
type certifiedRecord struct {
	id          coin.ID
	certificate replica.Certificate
	epoch       quorum.Epoch
}

// certifiedRecords holds the latest records whose certificates arrived before their ballots, as they do behind a
// queue in the socket. No coordinator proposes them again, so each late vote would otherwise need a query.
// The zero value is empty.
type certifiedRecords struct {
	current, previous map[coin.ID]certifiedRecord
}

func (r *certifiedRecords) add(record certifiedRecord) {
	if r.current == nil || len(r.current) >= certifiedGenerationSize {
		r.current, r.previous = map[coin.ID]certifiedRecord{}, r.current
	}
	r.current[record.id] = record
}

// take removes and returns the record of id.
func (r *certifiedRecords) take(id coin.ID) (record certifiedRecord, exists bool) {
	if record, exists = r.current[id]; !exists {
		record, exists = r.previous[id]
	}
	delete(r.current, id)
	delete(r.previous, id)
	return record, exists
}
