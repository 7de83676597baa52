package simulator

import (
	"bytes"
	"iter"
	"maps"
	"slices"
	"time"

	"example.com/lodestone/internal/client"
	"example.com/lodestone/internal/client/operation"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/wire"
)

// hintSyncDelay is how long a change that nobody waits for stays unsynced.
const hintSyncDelay = 50 * time.Millisecond

// recordLog holds the records that each batch of a wallet's log has written.
type recordLog [][]*operation.Record

// listRecords returns copies of the newest records, ascending by ID.
func (l recordLog) listRecords() (records []*operation.Record) {
	newest := map[uint64]*operation.Record{}
	for _, record := range slices.Concat(l...) {
		newest[record.ID] = record
	}
	for _, id := range slices.Sorted(maps.Keys(newest)) {
		records = append(records, copyRecord(newest[id]))
	}
	return records
}

func copyRecord(record *operation.Record) *operation.Record {
	copied := *record
	copied.RecountStatuses()
	return &copied
}

func findRecord(records []*operation.Record, id uint64) *operation.Record {
	if index := slices.IndexFunc(records, func(record *operation.Record) bool { return record.ID == id }); index >= 0 {
		return records[index]
	}
	return nil
}

// operationRun is one process of an operationWallet. It implements client.Driver and operation.Storage.
type operationRun struct {
	*walletRun
	owner   *operationWallet
	machine operation.Machine
	tracker operation.Tracker
	// callCount counts the calls without an answer.
	callCount int
}

// Append implements client.Driver.
func (r *operationRun) Append(entries []client.Entry, done func(error)) {
	r.machine.Append(entries, done)
}

// ObserveRequest implements client.Observer. The repeat of a credited coin's ballots has no intent.
func (r *operationRun) ObserveRequest(server coin.ServerIndex, request *wire.Request) {
	a := r.wallet
	isRepeat := request.Op == wire.OpVote && !slices.ContainsFunc(request.Coins, func(spent coin.Version) bool {
		return !a.hasSyncedEntry(client.EntrySaved, spent.Next()) &&
			!a.hasSyncedEntry(client.EntryAdopted, spent.Next())
	})
	if !isRepeat {
		r.walletRun.ObserveRequest(server, request)
	}
}

// Commit implements operation.Storage. The wallet may crash during it.
func (r *operationRun) Commit(changes []operation.Change, done func(error)) {
	if !r.isRunning() {
		return
	}
	a := r.owner
	batch, _ := r.tracker.BuildBatch(changes, time.Time{}, func(id uint64) (*operation.Record, error) {
		return findRecord(a.records.listRecords(), id), nil
	})
	var written []*operation.Record
	for _, write := range batch.Writes {
		if write.Previous == nil {
			a.application.lastID++
			write.AssignID(a.application.lastID)
		}
		written = append(written, copyRecord(write.Record))
	}
	a.records = append(a.records, written)
	r.walletRun.Append(batch.Entries, done)
	if done == nil {
		r.AfterFunc(hintSyncDelay, func() { r.Commit(nil, func(error) {}) })
	}
}

// Err implements operation.Storage. A simulated wallet crashes instead of failing.
func (*operationRun) Err() error { return nil }

func (r *operationRun) selectSynced(isSelected func(*operation.Record) bool) ([]*operation.Record, error) {
	return slices.DeleteFunc(r.owner.listSynced(),
		func(record *operation.Record) bool { return !isSelected(record) }), nil
}

// FindOperation implements operation.Storage.
func (r *operationRun) FindOperation(id uint64) (*operation.Record, error) {
	return findRecord(r.owner.listSynced(), id), nil
}

// ListOperationsByKey implements operation.Storage.
func (r *operationRun) ListOperationsByKey(key string) ([]*operation.Record, error) {
	return r.selectSynced(func(record *operation.Record) bool { return record.Key == key })
}

// ListUnkeyedOperations implements operation.Storage.
func (r *operationRun) ListUnkeyedOperations(kind operation.Kind, digest []byte) ([]*operation.Record, error) {
	return r.selectSynced(func(record *operation.Record) bool {
		return record.HasAutomaticKey() && record.Kind == kind && bytes.Equal(record.RequestDigest, digest)
	})
}

// ListOpenOperations implements operation.Storage.
func (r *operationRun) ListOpenOperations() ([]*operation.Record, error) {
	return r.selectSynced((*operation.Record).IsOpen)
}

// CheckLostRequest implements operation.Storage. The run has no record of lost keys.
func (*operationRun) CheckLostRequest(*operation.Record) (bool, error) { return false, nil }

// ListAddressedSends implements operation.Storage.
func (r *operationRun) ListAddressedSends() ([]*operation.Record, error) {
	return r.selectSynced(func(record *operation.Record) bool { return record.IsAddressed() && record.IsOpen() })
}

// ListUnreportedOperations implements operation.Storage.
func (r *operationRun) ListUnreportedOperations() ([]*operation.Record, error) {
	return r.selectSynced((*operation.Record).IsUnreported)
}

// ListOperations implements operation.Storage.
func (r *operationRun) ListOperations(cursor uint64, _ bool) iter.Seq2[*operation.Record, error] {
	return func(yield func(*operation.Record, error) bool) {
		for _, record := range r.owner.listSynced() {
			if record.ID > cursor && !yield(record, nil) {
				return
			}
		}
	}
}

// VisitCredits implements operation.Storage.
func (r *operationRun) VisitCredits(_ []coin.Version, visit func(*operation.Record)) error {
	for _, record := range r.owner.listSynced() {
		if kind := record.Kind; kind == operation.KindReceive ||
			kind == operation.KindCancel || kind == operation.KindRestore {
			visit(record)
		}
	}
	return nil
}
