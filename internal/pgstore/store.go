package pgstore

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"

	"example.com/lodestone/internal/rowstore"
	"example.com/lodestone/internal/vfs"
)

// releaseTimeout bounds the wait of Close for the server. Without the release, a standby waits for the lease to expire.
const releaseTimeout = time.Second

var errClosed = errors.New("the store is closed")

// Store is the rows of a host during one term. It implements rowstore.Store.
type Store struct {
	config *Config
	term   *term
	// context ends when s becomes unusable, with the cause.
	context context.Context
	cancel  context.CancelCauseFunc
	workers sync.WaitGroup

	pools        *poolSet
	leasePool    *pool
	leaseContext context.Context
	cancelLease  context.CancelFunc
	leaseExpiry  atomic.Pointer[time.Time]
	positionFile *positionFile
	// openPosition is positionFile, which each commit overwrites.
	openPosition vfs.File
	// verifierID is that of the position, as of the last renewal.
	verifierID atomic.Int64

	cache *cache
	// head is the last acknowledged commit. It changes under headMutex.
	head      atomic.Pointer[snapshot]
	headMutex sync.Mutex
	// hasReadFailed means that the last read from the server has failed.
	hasReadFailed atomic.Bool

	// writerMutex admits one Update, and guards the fields below.
	writerMutex sync.Mutex
	log         logBuffer
}

// openStore takes over the sessions of owner, which has begun the term.
func openStore(owner *standby, begun *term) (s *Store, err error) {
	config, file := owner.config, owner.file
	s = &Store{config: config, term: begun, positionFile: file, pools: owner.pools, cache: newCache(cacheSize)}
	s.leasePool = startPool(s.pools.singleConfig, owner.session)
	s.context, s.cancel = context.WithCancelCause(context.Background())
	s.leaseContext, s.cancelLease = context.WithCancel(context.Background())
	s.leaseExpiry.Store(new(begun.startTime.Add(config.Lease)))
	s.verifierID.Store(begun.verifierID)
	base := newVersion(begun.checkpointCount)
	s.head.Store(&snapshot{commitCount: begun.commitCount, sequence: begun.sequence, base: base})
	s.log = logBuffer{changes: newChangeSet(), checkpointSize: defaultCheckpointSize}
	s.workers.Go(s.keepLease)
	watchdog := s.startPositionWatchdog(maxStallTimeout)
	// A file that still called the previous term final would verify a timeline that lacks this one.
	s.openPosition, err = file.open(s.getPosition(false))
	if watchdog.Stop(); err == nil {
		s.workers.Go(s.syncPosition)
		err = s.connect()
	}
	if err == nil {
		return s, nil
	}
	if !errors.Is(err, errContent) {
		err = wrapUnavailable(cmp.Or(s.Err(), err))
	}
	return nil, errors.Join(err, s.Close())
}

// connect returns once s can read and write. From then on s fails with any of its pools.
func (s *Store) connect() error {
	// Without the privilege, the paused daemon's connections stay open.
	_ = s.leasePool.run(s.context, s.config.Lease, s.config.Lease, func(ctx context.Context, lease *session) error {
		_, err := lease.Exec(ctx, endOtherReaders, pgx.QueryExecModeExec, s.pools.readerID)
		return err
	})
	s.pools.restartEndedPools()
	for _, member := range s.pools.listPools() {
		context.AfterFunc(member.context, func() { _ = s.fail(member.getError()) })
	}
	if err := s.pools.waitForSessions(s.context); err != nil {
		return err
	}
	return s.pools.writer.run(s.context, maxStallTimeout, maxStallTimeout, s.replayLog)
}

// GetLossTerm returns the latest term in or before which the database may have lost commits, or 0.
// It is below the term of s.
func (s *Store) GetLossTerm() int64 { return s.term.lossTerm }

// View implements rowstore.Store. It fails unless s holds the lease both before and after read.
func (s *Store) View(read func(rowstore.Rows) error) error {
	if err := s.Err(); err != nil {
		return err
	}
	t := s.beginTransaction()
	err := read(t)
	//safeguard:replace database-read-needs-lease s.Err() => nil
	return cmp.Or(s.Err(), t.readErr, err)
}

// Update implements rowstore.Store. It returns once the commit is on the primary's disk and on each synchronous
// replica's, or once s has failed. The commit may then still succeed, until the next term begins.
func (s *Store) Update(write func(rowstore.Rows) error) error {
	s.writerMutex.Lock()
	defer s.writerMutex.Unlock()
	if err := s.Err(); err != nil {
		return err
	}
	t := s.beginTransaction()
	t.changes = newChangeSet()
	if err := cmp.Or(t.RunAtomically(func() error { return write(t) }), s.Err()); err != nil {
		return err
	}
	if t.changes.Len() == 0 && t.sequence == t.state.sequence {
		return nil
	}
	if err := s.commit(t); err != nil {
		return s.fail(err)
	}
	return s.Err()
}

// Close releases the lease, so that a standby takes over at once. Its only error is that of writing the position file.
func (s *Store) Close() error {
	s.writerMutex.Lock()
	defer s.writerMutex.Unlock()
	isUsable := s.Err() == nil
	_ = s.fail(errClosed)
	defer s.cancelLease()
	defer time.AfterFunc(releaseTimeout, s.cancelLease).Stop()
	if !isUsable {
		s.cancelLease()
	}
	s.workers.Wait()
	if s.openPosition != nil {
		_ = s.openPosition.Close() // The next write syncs the file.
	}
	err := s.positionFile.writeIfChanged(s.getPosition(true))
	if isUsable {
		s.releaseLease()
	}
	s.leasePool.close()
	s.pools.close()
	return err
}
