package operation

import (
	"time"

	"example.com/lodestone/internal/client"
)

// Change is one atomic update of a wallet. Its parts apply in the order of the fields, and each may be absent.
type Change struct {
	// Started is a new operation, which belongs to the Storage afterwards. Its ID may be read once it is synced.
	Started *Record
	// ID selects the stored operation for the fields up to Settlement, or is 0.
	ID uint64
	// NewKey replaces the key. The empty key releases the caller's key, or the automatic one.
	NewKey *string
	// IsDeferred gives an operation whose final outcome no call has returned the state DeliveryDue.
	IsDeferred bool
	// IsResumed gives an unreported operation the state ResumeDue.
	IsResumed bool
	// Replacements take the places of the first coins with [Coin.NeedsID]. EndsLostCoins makes the others gone.
	Replacements  []Coin
	EndsLostCoins bool
	// Settlement, unless it is RepaymentDue, is the final state of a receive. Started is then its send, or nil.
	Settlement RepaymentState
	Entries    []client.Entry
}

// Write is the new state of one operation.
type Write struct {
	// Record has ID 0 if it is new. The Storage then calls AssignID. It must not retain or modify Record.
	Record *Record
	// Previous is the stored state, or nil for a new operation. The statuses in its Coins may be newer.
	Previous *Record
	// repayment is that of the receive, later in the Batch, whose change or refund Record is. It may be nil.
	repayment *Repayment
}

// AssignID gives the new Record its id. It must precede the storage of the later Writes of the Batch.
func (w *Write) AssignID(id uint64) {
	w.Record.ID = id
	if w.repayment != nil {
		w.repayment.LinkedID = id
	}
}

// Batch is what a Storage writes atomically for some changes.
type Batch struct {
	Entries []client.Entry
	// Writes is in the order of each operation's first change, except that a receive follows its repayment.
	Writes []Write
}

// BuildBatch applies changes at the time now, and returns their effect. The caller must store it before the next
// call. readRecord returns a stored operation; after its error t must not be used again.
func (t *Tracker) BuildBatch(changes []Change, now time.Time, readRecord func(id uint64) (*Record, error),
) (Batch, error) {
	var batch Batch
	for index := range changes {
		change := &changes[index]
		if change.Started != nil {
			t.markChanged(change.Started)
			t.TrackCoins(change.Started)
		}
		if change.ID != 0 {
			stored, err := readRecord(change.ID)
			if err != nil {
				return Batch{}, err
			}
			t.updateRecord(t.findTracked(stored), change)
		}
		for index := range change.Entries {
			t.applyEntry(&change.Entries[index], now)
		}
		batch.Entries = append(batch.Entries, change.Entries...)
	}
	batch.Writes = t.takeWrites()
	return batch, nil
}

func (t *Tracker) updateRecord(record *Record, change *Change) {
	t.markChanged(record)
	if change.NewKey != nil {
		record.setKey(*change.NewKey)
		t.reportCoinsOfKey(record)
	}
	if change.IsDeferred && record.isResultUnread() {
		record.ResultState = DeliveryDue
	}
	// Since the resume has listed a settled receive, its repeat may have returned the result.
	mayBeRead := record.Repayment != nil && !record.IsOpen() && record.ResultState == DeliveryDue
	if change.IsResumed && record.IsUnreported() && !mayBeRead {
		record.ResultState = ResumeDue
	}
	if change.Settlement != RepaymentDue {
		t.settleRecord(record, change)
	}
	t.updateLostCoins(record, change)
}

// reportCoinsOfKey gives record, which has just got its key, the coins that a copy of the wallet saved under that key.
func (t *Tracker) reportCoinsOfKey(record *Record) {
	for index := range record.Coins {
		item := &record.Coins[index]
		if item.Status == StatusAdopted && t.isKeyOfMemo(record, item) {
			item.Status = StatusSaved
			record.StatusCounts[StatusAdopted]--
			record.StatusCounts[StatusSaved]++
		}
	}
}
