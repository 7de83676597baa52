package walletstore

import (
	"cmp"
	"runtime"
	"slices"

	"example.com/lodestone/internal/rowstore"
)

const (
	// A commit takes the due hints of minHintStores wallets, or of hintStoresPerAwaited for each wallet that waits
	// for it. Hints then at most triple a payment's commit, and keep up with the payments that cause them.
	minHintStores        = 32
	hintStoresPerAwaited = 2
	// storesPerWorker is the number of wallets whose rows repay the start of a goroutine.
	storesPerWorker = 8
)

// batch is the part of one wallet in a commit.
type batch struct {
	store *Store
	queue
	// err is the result of the commit for store, after publish.
	err error
	// onCommit is the OnCommit of store if that is due. Once the commit is published, the user of store may set it.
	onCommit func()
}

// hasChanges reports whether b does more than wait for a sync.
func (b batch) hasChanges() bool { return len(b.changes) > 0 }

// hasCreation reports whether b creates its wallet, which also changes rows of others.
func (b batch) hasCreation() bool { return len(b.changes) > 0 && b.changes[0].creation != nil }

// takeBatches empties the queues of the awaited stores, and of some whose hints are due.
func (d *Database) takeBatches() (batches []batch) {
	hintCount := min(d.dueHintCount, max(minHintStores, hintStoresPerAwaited*len(d.awaited)))
	batches = make([]batch, 0, len(d.awaited)+hintCount)
	for _, store := range append(d.awaited, d.hinted[:hintCount]...) {
		if store.queue.isAwaited || store.queue.isHinted {
			batches, store.queue = append(batches, batch{store: store, queue: store.queue}), queue{}
			store.isCommitting, d.committing = true, append(d.committing, store)
		}
	}
	clear(d.hinted[:hintCount]) // A stale pointer would keep its wallet in memory.
	d.awaited, d.hinted, d.dueHintCount = nil, d.hinted[hintCount:], d.dueHintCount-hintCount
	return batches
}

func (d *Database) commit(batches []batch, logChanges []logChange) error {
	if d.refusesChanges.Load() && (len(logChanges) > 0 || slices.ContainsFunc(batches, batch.hasChanges)) {
		return errReadOnly
	}
	workerCount := min(len(batches)/storesPerWorker, runtime.GOMAXPROCS(0))
	if slices.ContainsFunc(batches, batch.hasCreation) {
		workerCount = 1
	}
	var updates []accountUpdate
	err := d.file.update(func(t transaction) error {
		err := t.rows.RunInParallel(len(batches), workerCount, func(rows rowstore.Rows, index int) error {
			return batches[index].store.writeIsolated(transaction{rows, t.keys}, batches[index].changes)
		})
		if err == nil {
			err = d.eventLog.writeCommit(t, takeEvents(batches), logChanges)
		}
		if err != nil || !d.IsHost {
			return err
		}
		updates = make([]accountUpdate, 0, len(batches))
		for _, batch := range batches {
			if batch.store.DamageErr() == nil {
				updates = append(updates, batch.store.takeUpdate())
			}
		}
		return d.writeUpdates(t, updates)
	})
	if err == nil {
		d.Catalog.applyUpdates(updates)
	}
	return err
}

// takeEvents returns the events of batches, except those of a wallet whose damage has undone its changes.
func takeEvents(batches []batch) (events [][]byte) {
	for _, batch := range batches {
		if batch.store.DamageErr() == nil {
			events = append(events, batch.store.events...)
		}
		batch.store.events = nil
	}
	return events
}

// publish ends the commit of b, which failed with commitErr unless that is nil.
// The caller is the writer and holds the mutex of the Database.
func (b *batch) publish(commitErr error) {
	s := b.store
	s.isCommitting, b.err = false, cmp.Or(commitErr, s.DamageErr())
	if b.err == nil && len(b.changes) > 0 {
		s.syncedID.Store(s.header.lastID)
		b.onCommit = s.OnCommit
	}
}

// startCallbacks runs the callbacks of b on another goroutine, so that one wallet's lock does not hold up the
// others' commits. The caller is the writer.
func (b *batch) startCallbacks() {
	s, err := b.store, b.err
	s.callbackMutex.Lock()
	defer s.callbackMutex.Unlock()
	for _, done := range b.callbacks {
		s.callbacks = append(s.callbacks, func() { done(err) })
	}
	if b.onCommit != nil {
		s.callbacks = append(s.callbacks, b.onCommit)
	}
	if len(s.callbacks) > 0 && !s.isCallingBack {
		s.isCallingBack = true
		s.database.workers.Go(s.runCallbacks)
	}
}

func (s *Store) runCallbacks() {
	for {
		s.callbackMutex.Lock()
		callbacks := s.callbacks
		s.callbacks, s.isCallingBack = nil, len(callbacks) > 0
		s.callbackMutex.Unlock()
		if len(callbacks) == 0 {
			return
		}
		for _, callback := range callbacks {
			callback()
		}
	}
}
