package walletstore

import (
	"cmp"
	"iter"
	"sync"
	"sync/atomic"
	"time"

	"example.com/lodestone/internal/client"
	"example.com/lodestone/internal/client/operation"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/rowstore"
)

// Identity describes a wallet. That of a Store never changes.
type Identity struct {
	// Name is empty, except in a host.
	Name string
	Seed coin.Seed
	// HasLabels is [Key.HasLabels] for Seed.
	HasLabels bool
	// isClosed is the stored form of [Store.IsAccountClosed].
	isClosed bool
}

// Store is one wallet of a Database. It is safe for concurrent use.
type Store struct {
	Identity
	// OnCommit may be set before the first change. It runs after each commit and its callbacks, and must not block.
	OnCommit func()

	database *Database
	number   walletNumber
	// syncedID is the highest operation ID whose commit has returned.
	syncedID        atomic.Uint64
	damageErr       atomic.Pointer[error]
	isAccountClosed atomic.Bool

	// The mutex of database guards these fields.
	queue        queue
	isCommitting bool

	// callbackMutex guards the fields of this group.
	callbackMutex sync.Mutex
	// callbacks are due. While isCallingBack, a goroutine runs them in order.
	callbacks     []func()
	isCallingBack bool

	// These fields belong to the writer.
	header  header
	tracker operation.Tracker
	account accountTracker
	ids     idGenerator
	// events holds the encoded events of the running commit.
	events [][]byte
}

// queue holds what waits for the next commit of a Store.
type queue struct {
	changes             []change
	callbacks           []func(error)
	isAwaited, isHinted bool
}

// change has one of its fields set.
type change struct {
	operation.Change
	// creation is the initial content of a new wallet.
	creation  *content
	isClosure bool
}

func (s *Store) load(t transaction) (err error) {
	if s.header, err = t.readHeader(s.number); err != nil {
		return err
	}
	s.Identity = s.header.Identity
	s.syncedID.Store(s.header.lastID)
	s.isAccountClosed.Store(s.header.isClosed)
	operations, err := t.findOperations(s.number, termOpen)
	for _, operation := range operations {
		s.tracker.TrackCoins(operation)
	}
	return err
}

// Create queues the creation of the wallet of [Database.NewStore], with entries. It is durable after [Store.Sync].
func (s *Store) Create(entries []client.Entry) { s.create(&content{entries: entries}) }

func (s *Store) create(initial *content) {
	// The callback puts the wallet into the next commit, so that a crash leaves no gap in the numbers.
	s.enqueue(func(error) {}, func() {
		s.number, s.queue.changes = s.database.storeCount, []change{{creation: initial}}
		s.database.storeCount++
		s.database.stores.Add(s.GetNumber(), s)
		s.database.Catalog.addAccount(s.Identity, initial.replaced != nil)
	})
}

// GetNumber returns the argument of [Database.OpenStore] for s.
func (s *Store) GetNumber() uint32 { return uint32(s.number) }

// minParallelReplayCoins is the size from which LoadEntries replays a wallet while its caller does.
const minParallelReplayCoins = 4096

// LoadEntries is ReadEntries for the first user of s, before its first change. It waits for the creation of s.
// In a host it also replays the entries, which the next commit would otherwise do while the other wallets wait.
func (s *Store) LoadEntries() (iter.Seq[client.Entry], error) {
	if err := s.Sync(); err != nil {
		return nil, err
	}
	entries, err := s.ReadEntries()
	if err != nil || !s.database.IsHost {
		return entries, err
	}
	replay := func() { s.account.ledger.CompareAndSwap(nil, replayLedger(entries)) }
	if account := s.database.Catalog.GetAccount(s.GetNumber()); account.countHeldCoins() < minParallelReplayCoins {
		replay()
		return entries, nil
	}
	var replays sync.WaitGroup
	replays.Go(replay)
	return func(yield func(client.Entry) bool) {
		defer replays.Wait()
		entries(yield)
	}, nil
}

// ReadEntries returns the committed entries, in order. The error to expect is [ErrCorrupt].
func (s *Store) ReadEntries() (entries iter.Seq[client.Entry], err error) {
	err = s.view(func(t transaction) error {
		header, err := t.readHeader(s.number)
		if err == nil {
			entries, err = t.readEntries(s.number, &header)
		}
		return err
	})
	return entries, err
}

// Commit implements operation.Storage: it queues changes without blocking, and calls done, unless that is nil, once
// they and everything queued earlier in s are synced. Calls that wait together share one commit. done runs on another
// goroutine, or at once if there is nothing to sync. With [ErrClosed], changes were not queued.
//
// After an error that wraps [ErrStorage], the next Open finds all of changes or none, and every later call fails.
func (s *Store) Commit(changes []operation.Change, done func(error)) {
	if len(changes) == 0 && done != nil && s.isSynced() {
		done(s.Err())
		return
	}
	s.enqueue(done, func() {
		for _, item := range changes {
			s.queue.changes = append(s.queue.changes, change{Change: item})
		}
	})
}

func (s *Store) isSynced() bool {
	s.database.mutex.Lock()
	defer s.database.mutex.Unlock()
	return !s.isCommitting && !s.queue.isAwaited && !s.queue.isHinted
}

// Err returns [Database.Err] or [Store.DamageErr].
func (s *Store) Err() error { return cmp.Or(s.database.Err(), s.DamageErr()) }

// Sync returns once everything queued earlier in s is synced. A callback of Commit must not call it.
func (s *Store) Sync() error {
	result := make(chan error, 1)
	s.Commit(nil, func(err error) { result <- err })
	return <-result
}

// AddOperation queues record, with coins, none of which is open, and no entries.
func (s *Store) AddOperation(record Operation, coins []OperationCoin) {
	record.Coins = coins
	record.RecountStatuses()
	s.Commit([]operation.Change{{Started: &record}}, nil)
}

// CloseAccount queues the mark that a hosted wallet is closed permanently. It is durable after [Store.Sync].
func (s *Store) CloseAccount() {
	s.isAccountClosed.Store(true)
	s.enqueue(nil, func() { s.queue.changes = append(s.queue.changes, change{isClosure: true}) })
}

// IsAccountClosed reports whether [Store.CloseAccount] was ever called for the wallet.
func (s *Store) IsAccountClosed() bool { return s.isAccountClosed.Load() }

// GetCurrentIdentity returns the Identity for a backup or a replacement of s, which is closed if s is.
func (s *Store) GetCurrentIdentity() Identity {
	identity := s.Identity
	identity.isClosed = s.IsAccountClosed()
	return identity
}

// enqueue calls addChanges with the mutex of the Database held.
func (s *Store) enqueue(done func(error), addChanges func()) {
	d := s.database
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.isClosed {
		if done != nil {
			go done(ErrClosed)
		}
		return
	}
	addChanges()
	if done != nil {
		s.queue.callbacks = append(s.queue.callbacks, done)
	}
	d.schedule(s, done != nil)
}

// write applies changes within t.
func (s *Store) write(t transaction, changes []change) (err error) {
	now := time.Now()
	updates := make([]operation.Change, len(changes))
	for index, item := range changes {
		if item.creation != nil {
			err = s.writeContent(t, item.creation)
			s.addCreationEvents(item.creation)
		} else if item.isClosure && !s.header.isClosed {
			s.header.isClosed = true
			s.addEvent(Event{Kind: EventWalletClosed})
		}
		if err != nil {
			return err
		}
		updates[index] = item.Change
	}
	s.tracker.Seed = &s.Seed
	batch, err := s.tracker.BuildBatch(updates, now, func(id uint64) (*Operation, error) {
		return t.readOperation(s.number, id)
	})
	if err != nil {
		return err
	}
	for _, write := range batch.Writes {
		if write.Previous == nil {
			write.AssignID(s.ids.generateID(now, s.header.lastID))
			s.header.lastID = write.Record.ID
		}
		s.tagKeyChange(t, write.Record, write.Previous)
		s.addOperationEvent(write.Record, write.Previous)
		if err := t.putOperation(s.number, write.Record, write.Previous); err != nil {
			return err
		}
	}
	err = s.appendEntries(t, batch.Entries)
	if err == nil && s.header.needsCompaction(s.tracker.CountIntents()) {
		err = t.compactLedger(s.number, &s.header)
	}
	if err != nil {
		return err
	}
	return t.putHeader(s.number, &s.header)
}

// writeContent writes the rows of a new wallet, except for its header.
func (s *Store) writeContent(t transaction, initial *content) error {
	if err := rowstore.StartPartition(t.rows, buildTablePrefix(s.number, tableHeader), nil); err != nil {
		return err
	}
	if err := s.database.registerSalvagedStores(t); err != nil {
		return err
	}
	if initial.replaced != nil {
		s.account.update.isReplacement = true
		if err := t.markReplaced(initial.replaced.number); err != nil {
			return err
		}
	}
	for _, stored := range initial.operations {
		operation := new(*stored)
		if err := t.putOperation(s.number, operation, nil); err != nil {
			return err
		}
		s.tracker.TrackCoins(operation)
	}
	s.header.lastID, s.header.baseSize = initial.lastID, computeBaseSize(initial.entries)
	t.countWallet(s.number)
	return s.appendEntries(t, initial.entries)
}
