package store

import (
	"io"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/cpu"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/protocol/replica"
	"example.com/lodestone/internal/vfs"
	"example.com/lodestone/internal/wal"
)

// Options configures a store.
type Options struct {
	FS            vfs.FS
	DataDirectory string
	// RuntimeDirectory holds the witness. A restore of DataDirectory must not change it.
	RuntimeDirectory string
	// BootID differs after each reboot of the machine, and after any other event that invalidates the witness.
	BootID string
	Fleet  coin.FleetID
	Server coin.ServerIndex
	// CheckpointLogBytes is the log size at which NeedsCheckpoint becomes true.
	// If 0, it is the size of the table, but at least 8 MiB and at most 256 MiB.
	// It never exceeds a sixth of the free space and the log's size, or 1 MiB if that is more.
	CheckpointLogBytes int64
	// Parallelism is the number of cores that load or build a table. If at
	// most 1, the store starts no goroutine and reads no clock.
	Parallelism int
	// IsBusy, if not nil, pauses a checkpoint for up to a minute while it returns true
	// and the log is below twice its limit or half the size of the table.
	// It runs without a lock, and only if Parallelism is above 1.
	IsBusy func() bool
	// LoadsAsync lets Open return once it has read the log, unless the witness passes. An access
	// to a segment that is not loaded yet loads it first. Until WaitLoaded returns nil, GetCounts
	// is partial, and GetStamp and GetDamage do not account for damaged segments.
	LoadsAsync bool
	// StartLoad, if not nil, replaces the goroutine of such a load. It must arrange for one later call of finish.
	StartLoad func(finish func())
	// RequiresIntact makes Open return [ErrDamaged] for a missing or damaged store, which it then neither creates nor changes.
	RequiresIntact bool

	// pendingBytesLimit replaces maxPendingBytes in tests.
	pendingBytesLimit int
}

// Counts summarizes the table.
type Counts struct {
	// Coins is the number of coins with a generation above 0.
	Coins int
	// WithoutNumber is the number of those Coins that have no AN.
	WithoutNumber int
	Fenced        int
	Votes         int
	// GenerationSum is the number of mints and transfers that the records reflect.
	GenerationSum int64
}

// Store is an open coin table.
type Store struct {
	options           Options
	directoryLock     io.Closer
	damage            error
	intactIncarnation uint64
	loaded            loadResult

	// The locks are acquired in this order: checkpointMutex, flushMutex, a segment's mutex, mutex.
	checkpointMutex sync.Mutex // guards the next three fields and the set of files
	archiveEnd      logMark    // where the log of an unfinished archive ends
	logSequence     uint64     // of the newest log file
	checkpointCount uint64     // of those that have begun to replace files
	// snapshotCount is the number of Snapshots that are copying. It rises only under checkpointMutex.
	snapshotCount atomic.Int32

	// isRewriteRequested means that a Snapshot has found damaged files since the last checkpoint.
	isRewriteRequested atomic.Bool
	isArchiveRequested atomic.Bool
	// archiveLogEnd is 0, or the first log that an unfinished archive excludes.
	archiveLogEnd atomic.Uint64

	flushMutex     sync.Mutex // guards the next six fields
	log            *wal.Log
	durable        logMark
	spareBuffer    []byte
	witness        witnessFile
	flushErr       error
	nextSpaceCheck uint64 // the position from which a flush measures the free space

	mutex  sync.Mutex // guards the next seven fields, and additions to table.segments
	counts Counts
	properties
	buffer              []byte // entries that no Flush has taken yet
	checkpointPosition  uint64 // where replay would start
	witnessIncarnation  uint64
	logBudget           int64 // 0 until the first flush
	isCheckpointAwaited bool  // by AdmitAdoptions
	// position advances before the write's segment is unlocked.
	position atomic.Uint64

	// The padding keeps what every read loads out of the cache lines that every write changes.
	_     cpu.CacheLinePad
	table table
}

// Get returns the state of id, which is the zero State for an unknown coin.
func (s *Store) Get(id coin.ID) (state replica.State) {
	if owner := s.table.findSegment(id); owner != nil {
		owner.lock()
		owner.get(id, &state)
		owner.mutex.Unlock()
	}
	return state
}

// Put replaces the state of id. The change is durable once Flush has returned at
// least the Position that follows this call, or that follows a read of the change.
func (s *Store) Put(id coin.ID, state replica.State) {
	owner := s.lockSegment(id)
	var previous replica.State
	owner.get(id, &previous)
	s.replaceState(owner, id, &previous, &state)
	owner.mutex.Unlock()
}

// ApplyFix is Get, [replica.State.ApplyFix] and, if that changes the state, Put, with one lookup of id.
// It returns the result, and the increase of the coin's generation.
func (s *Store) ApplyFix(
	id coin.ID, record quorum.Record, number coin.AuthenticityNumber,
) (result replica.Result, increase coin.Generation) {
	owner := s.lockSegment(id)
	var previous replica.State
	owner.get(id, &previous)
	state := previous
	result = state.ApplyFix(record, number)
	if state != previous {
		s.replaceState(owner, id, &previous, &state)
	}
	owner.mutex.Unlock()
	return result, state.Record.Generation - previous.Record.Generation
}

// replaceState changes id from previous to state, and logs the change. The caller has locked owner.
func (s *Store) replaceState(owner *segment, id coin.ID, previous, state *replica.State) {
	owner.set(id, state, &s.table.arena)
	s.mutex.Lock()
	s.counts.addState(previous, -1)
	s.counts.addState(state, 1)
	if state.Record.Generation != previous.Record.Generation {
		owner.recent.addChange(id, s.stamp)
	}
	s.extendBuffer(appendCoinEntry(s.buffer, id, previous, state))
	s.mutex.Unlock()
}

// lockSegment locks and returns the segment of id, which it adds if necessary.
func (s *Store) lockSegment(id coin.ID) *segment {
	owner := s.table.findSegment(id)
	if owner == nil {
		s.mutex.Lock()
		owner = s.table.findOrAddSegment(id)
		s.mutex.Unlock()
	}
	owner.lock()
	return owner
}

func (s *Store) extendBuffer(extended []byte) {
	s.position.Add(uint64(len(extended) - len(s.buffer)))
	s.buffer = extended
}

// GetSummary returns part of what Get returns, with fewer cache misses. isIdle
// means that the coin has no vote, is in round 0, and is neither fenced nor refuted.
func (s *Store) GetSummary(id coin.ID) (generation coin.Generation, hasNumber, isIdle bool) {
	owner := s.table.findSegment(id)
	if owner == nil {
		return 0, false, true
	}
	owner.lock()
	defer owner.mutex.Unlock()
	source, mask := owner.findCell(id), getFlagMask(id)
	if source.generation == nil {
		return 0, false, true
	}
	return *source.generation, source.flags.hasNumber&mask != 0, (source.flags.isFenced|source.flags.isVoting)&mask == 0
}

// BlockCount returns the index of the highest block ever written, plus 1.
// During a background load it may return more.
func (s *Store) BlockCount() int {
	segments := s.table.getSegments()
	if len(segments) == 0 {
		return 0
	}
	last := segments[len(segments)-1]
	if last.isLoading() {
		return len(segments) * segmentBlockCount
	}
	last.lock()
	defer last.mutex.Unlock()
	return (len(segments)-1)*segmentBlockCount + len(last.blocks)
}

// GetBlockRevision returns a value that changes whenever a generation or tag in
// block index changes. It is 0 only if every record of the block is zero. Values
// of different processes are not comparable.
func (s *Store) GetBlockRevision(index int) (revision uint64) {
	s.table.visitBlock(index, func(source *block) { revision = source.revision })
	return revision
}

// AppendActive appends to ids, in ascending order, the coins of block index that are not idle.
func (s *Store) AppendActive(index int, ids []coin.ID) []coin.ID {
	s.table.visitBlock(index, func(source *block) { ids = source.appendActive(index, ids) })
	return ids
}

// GetCounts returns the current counts.
func (s *Store) GetCounts() Counts {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.counts
}

// GetMeta returns the value of the last PutMeta. The caller must not modify it.
func (s *Store) GetMeta() []byte {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.meta
}

// PutMeta replaces the server's metadata with a copy of meta, atomically and in order with the Puts.
func (s *Store) PutMeta(meta []byte) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.meta = slices.Clone(meta)
	s.extendBuffer(appendMetaEntry(s.buffer, meta))
}

// GetStamp returns the value of the last PutStamp. After Open, every write made before that
// PutStamp is present. The value is 0 without a PutStamp, and once Open has dropped damaged data.
func (s *Store) GetStamp() uint32 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.stamp
}

// PutStamp replaces the stamp, in order with the Puts.
func (s *Store) PutStamp(stamp uint32) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.stamp = stamp
	s.extendBuffer(appendStampEntry(s.buffer, stamp))
}

// Position returns the length in bytes of all log entries ever made, buffered ones included.
// It covers every change that an earlier read has returned, and continues across restarts.
func (s *Store) Position() uint64 { return s.position.Load() }

// BufferedBytes returns the size of the entries that no Flush has taken yet.
func (s *Store) BufferedBytes() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.buffer)
}

// SetWitness sets the incarnation that each later Flush writes to the witness
// before it writes to the log. With 0, the initial value, Flush removes the witness.
func (s *Store) SetWitness(incarnation uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.witnessIncarnation = incarnation
}

// GetIntactIncarnation returns the incarnation that Open found in the witness, if
// the witness is from this boot, the log ends exactly where the witness says, and
// no file was damaged or missing. Otherwise it returns 0.
func (s *Store) GetIntactIncarnation() uint64 { return s.intactIncarnation }

// GetDamage describes the damaged data that Open dropped. It is nil if there was
// none, and otherwise wraps [ErrDamaged].
func (s *Store) GetDamage() error { return s.damage }
