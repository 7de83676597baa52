package pgstore

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5/pgxpool"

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

	// leaseSession belongs to keepLease until Close.
	leaseSession *session
	leaseContext context.Context
	cancelLease  context.CancelFunc
	leaseExpiry  atomic.Pointer[time.Time]
	positionFile *positionFile
	// openPosition is positionFile, which each commit overwrites.
	openPosition vfs.File
	// verifierID is that of the position, as of the last renewal.
	verifierID atomic.Int64

	readers *pgxpool.Pool
	cache   *cache
	// head is the last acknowledged commit. It changes under headMutex.
	head      atomic.Pointer[snapshot]
	headMutex sync.Mutex
	// checkpointer belongs to the running checkpoint.
	checkpointer *session

	// writerMutex admits one Update, and guards the fields below.
	writerMutex sync.Mutex
	writer      *session
	log         logBuffer
}

// openStore takes over leaseSession, which has begun the term.
func openStore(config *Config, file *positionFile, leaseSession *session, begun *term) (s *Store, err error) {
	s = &Store{config: config, term: begun, positionFile: file, leaseSession: leaseSession, cache: newCache(cacheSize)}
	s.context, s.cancel = context.WithCancelCause(context.Background())
	s.leaseContext, s.cancelLease = context.WithCancel(context.Background())
	s.leaseExpiry.Store(new(begun.startTime.Add(config.Lease)))
	s.verifierID.Store(begun.verifierID)
	base := newVersion(begun.checkpointCount)
	s.head.Store(&snapshot{commitCount: begun.commitCount, sequence: begun.sequence, base: base})
	s.log = logBuffer{changes: newChangeSet(), checkpointSize: defaultCheckpointSize}
	s.workers.Go(s.keepLease)
	// A file that still called the previous term final would verify a timeline that lacks this one.
	if s.openPosition, err = file.open(s.getPosition(false)); err == nil {
		s.workers.Go(s.syncPosition)
		err = s.connect()
	} else {
		err = wrapUnavailable(err)
	}
	if err != nil {
		return nil, errors.Join(err, s.Close())
	}
	return s, nil
}

func (s *Store) connect() (err error) {
	s.readers, err = s.config.openReaders(s.context)
	if err == nil {
		s.writer, err = s.config.openSession(s.context)
	}
	if err == nil {
		s.checkpointer, err = s.config.openSession(s.context)
	}
	if err == nil {
		err = s.replayLog()
	}
	if err != nil {
		return classifyError(err)
	}
	return nil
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
		_ = s.renewLease(0) // After a failure the lease expires.
	}
	s.leaseSession.close()
	s.writer.close()
	s.checkpointer.close()
	if s.readers != nil {
		go s.readers.Close() // It waits for an unreachable server.
	}
	return err
}
