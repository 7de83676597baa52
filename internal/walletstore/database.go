package walletstore

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.com/lodestone/internal/fifo"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/vfs"
	"example.com/lodestone/internal/weakmap"
)

// hintDelay is how long changes that nobody waits for may stay in memory.
const hintDelay = 50 * time.Millisecond

// Database is an open directory. The changes of all its wallets that wait
// together share one commit. It is safe for concurrent use.
type Database struct {
	// Key comes from the key file and does not change.
	Key
	// Catalog describes the wallets of a host after [Database.LoadCatalog].
	Catalog Catalog

	// stores holds, by number, those that are in use. Queued changes keep a Store in use until they are committed.
	stores    weakmap.Map[Store]
	coinIndex coinIndex
	eventLog  eventLog

	config Config
	lock   io.Closer
	file   *file
	// postgres is the backend of file, or nil if that is a tree file.
	postgres LeasedStore
	lostKeys atomic.Pointer[lostKeySet]
	// gap, mayLackWallets and suspendsTokens change under keyFileMutex.
	gap            atomic.Pointer[Gap]
	mayLackWallets atomic.Bool
	suspendsTokens atomic.Bool
	refusesChanges atomic.Bool
	// salvagedStores holds the named wallets that loaded as damaged, until the first creation. It then belongs to the writer.
	salvagedStores []*Store
	// workers counts the goroutines that commit or run callbacks. An idle Database has none.
	workers sync.WaitGroup
	failed  chan struct{}
	// currentErr is the result of Err, which every request calls. It changes under mutex.
	currentErr atomic.Pointer[error]
	// keyFileMutex keeps the directory locked while the key file or the rollback record is replaced.
	keyFileMutex sync.Mutex

	// mutex guards the fields below, and the queue of each Store.
	mutex sync.Mutex
	// awaited lists the stores with a queued callback, and hinted those with other queued changes.
	awaited, hinted []*Store
	// logChanges join the next commit. isLogDue starts one for them.
	logChanges []logChange
	isLogDue   bool
	// committing lists the stores of the running commit.
	committing []*Store
	// dueHintCount is the number of stores at the start of hinted that have waited for hintDelay.
	dueHintCount        int
	hintTimer           *time.Timer
	storeCount          walletNumber
	isWriting, isClosed bool
	err                 error
}

// OpenStore returns the Store of the wallet number, which is 0 outside a host. It reads the wallet unless its Store is
// still in use, so a wallet never has two. One of a host may have a [Store.DamageErr], and then only its Identity.
func (d *Database) OpenStore(number uint32) (*Store, error) {
	return d.stores.FindOrLoad(number, func() (*Store, error) {
		store := &Store{database: d, number: walletNumber(number)}
		if !d.IsHost {
			return store, store.view(store.load)
		}
		account := d.Catalog.GetAccount(number)
		store.Identity = account.getIdentity()
		store.isAccountClosed.Store(account.IsClosed)
		if account.IsDamaged {
			store.damageErr.Store(new(d.Catalog.getDamageErr(number)))
			return store, nil
		}
		if err := store.view(store.load); store.DamageErr() == nil {
			return store, err
		}
		return store, nil
	})
}

// NewStore returns the Store of a new wallet of a host. The caller
// reuses no name, and calls [Store.Create] before any other method.
func (d *Database) NewStore(identity Identity) *Store {
	store := &Store{Identity: identity, database: d, header: header{Identity: identity}}
	store.isAccountClosed.Store(identity.isClosed)
	return store
}

// DeriveIdentity returns the identity of a new wallet of a host. The host's key and name recreate its seed.
func (d *Database) DeriveIdentity(name string) Identity {
	return Identity{Name: name, Seed: coin.Seed(deriveKey(&d.Seed, "lodestone hosted wallet "+name)), HasLabels: d.HasLabels}
}

// SetPassphrase atomically replaces the key file with one under passphrase, or
// with an unencrypted one if passphrase is empty.
func (d *Database) SetPassphrase(passphrase string) error { return d.ReplaceKeyFile(passphrase, nil) }

// ReplaceKeyFile is [Database.SetPassphrase] that takes encryptionKey instead of passphrase, unless it is empty.
func (d *Database) ReplaceKeyFile(passphrase string, encryptionKey []byte) error {
	d.keyFileMutex.Lock()
	defer d.keyFileMutex.Unlock()
	if err := cmp.Or(d.Err(), d.checkWritable()); err != nil {
		return err
	}
	if err := vfs.CheckSingleName(d.config.FS, d.config.getKeyPath()); err != nil {
		return err
	}
	config := d.config
	config.Passphrase, config.EncryptionKey = passphrase, encryptionKey
	return writeKeyFile(&config, d.Key)
}

// Sync returns once everything queued earlier in any Store is synced.
func (d *Database) Sync() error {
	d.mutex.Lock()
	stores := slices.Concat(d.awaited, d.hinted, d.committing)
	d.mutex.Unlock()
	var synced sync.WaitGroup
	for _, store := range stores {
		synced.Add(1)
		store.enqueue(func(error) { synced.Done() }, func() {}) // The error is that of d, or the damage of one wallet.
	}
	synced.Wait()
	return d.Err()
}

// Failed returns a channel that is closed when a commit has failed. Err then returns the error.
func (d *Database) Failed() <-chan struct{} { return d.failed }

// Err returns [ErrClosed] after Close, an error that wraps [ErrStorage] after a failed commit, or nil.
// On PostgreSQL, a failed commit or an expired lease gives [ErrUnavailable].
func (d *Database) Err() error {
	if err := d.currentErr.Load(); err != nil {
		return *err
	}
	if d.postgres != nil {
		return d.postgres.Err()
	}
	return nil
}

// Close syncs what is queued and releases the lock. It returns the error of any failed commit.
func (d *Database) Close() error {
	d.keyFileMutex.Lock()
	defer d.keyFileMutex.Unlock()
	d.mutex.Lock()
	if d.isClosed {
		d.mutex.Unlock()
		return ErrClosed
	}
	d.isClosed = true
	d.currentErr.Store(&ErrClosed)
	d.releaseHints()
	d.releaseLogChanges()
	d.mutex.Unlock()
	d.workers.Wait()
	return errors.Join(d.err, d.file.backend.Close(), d.lock.Close())
}

// schedule makes the writer commit the queue of store. The caller holds mutex.
func (d *Database) schedule(store *Store, isAwaited bool) {
	switch queue := &store.queue; {
	case isAwaited && !queue.isAwaited:
		queue.isAwaited, d.awaited = true, append(d.awaited, store)
		d.startWriter()
	case !queue.isAwaited && !queue.isHinted:
		queue.isHinted, d.hinted = true, append(d.hinted, store)
		if d.hintTimer == nil {
			d.hintTimer = time.AfterFunc(hintDelay, func() {
				d.mutex.Lock()
				defer d.mutex.Unlock()
				if !d.isClosed {
					d.releaseHints()
				}
			})
		}
	}
}

// releaseHints makes every queued hint due. The caller holds mutex.
func (d *Database) releaseHints() {
	if d.hintTimer != nil {
		d.hintTimer.Stop()
	}
	d.hintTimer, d.dueHintCount = nil, len(d.hinted)
	d.startWriter()
}

func (d *Database) startWriter() {
	if !d.isWriting {
		d.isWriting = true
		d.workers.Go(d.runWriter)
	}
}

func (d *Database) runWriter() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for len(d.awaited) > 0 || d.dueHintCount > 0 || d.isLogDue {
		batches, logChanges := d.takeBatches(), d.logChanges
		d.logChanges, d.isLogDue = nil, false
		if d.err == nil && len(batches)+len(logChanges) > 0 {
			d.mutex.Unlock()
			err := d.commit(batches, logChanges)
			d.mutex.Lock()
			if err != nil {
				d.setFailure(err)
			}
		}
		commitErr := d.err
		for index := range batches {
			batches[index].publish(commitErr)
		}
		d.committing = fifo.Truncate(d.committing)
		// Starting hundreds of goroutines under the mutex would hold up every request.
		d.mutex.Unlock()
		d.eventLog.finishCommit(logChanges, commitErr)
		for index := range batches {
			batches[index].startCallbacks()
		}
		d.mutex.Lock()
	}
	d.isWriting = false
}

// setFailure makes every later commit fail, with the first cause. The caller holds mutex.
func (d *Database) setFailure(cause error) {
	if d.err == nil {
		d.err = describeFailure(d.config.addRecoveryAdvice(cause))
		d.currentErr.CompareAndSwap(nil, new(d.err))
		close(d.failed)
	}
}

func describeFailure(err error) error {
	if errors.Is(err, ErrUnavailable) {
		return err
	}
	if errors.Is(err, ErrCorrupt) || errors.Is(err, errReadOnly) {
		return fmt.Errorf("%w: %w", ErrStorage, err)
	}
	return fmt.Errorf("%w: %w; free disk space or repair the disk, then open the wallet again", ErrStorage, err)
}
