package treefile

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"path/filepath"
	"sync"
	"sync/atomic"

	"example.com/lodestone/internal/vfs"
)

var (
	// ErrDamaged means that a page is missing, altered or of another commit. A read that fails is not damage, since a later one may succeed.
	ErrDamaged = errors.New("damaged database")
	// ErrNoMetaPage is ErrDamaged for a file without an intact meta page, which may also have another format.
	ErrNoMetaPage = fmt.Errorf("%w: both meta pages fail their checksums", ErrDamaged)
	// ErrLostCommit is ErrDamaged for a write-ahead log that lacks an acknowledged record.
	ErrLostCommit = fmt.Errorf("%w: the write-ahead log has lost a commit", ErrDamaged)
	// ErrClosed means that Close was called.
	ErrClosed = errors.New("the database is closed")
)

// File is an open database. It is safe for concurrent use. The caller keeps other processes from replacing it.
type File struct {
	file vfs.File
	// lock excludes a process that reaches the file through a link in another directory.
	lock io.Closer
	path string
	// skipsLostCommit is set by OpenWithoutLostCommits. hasSkippedCommit means that it has met one.
	skipsLostCommit, hasSkippedCommit bool
	cache                             atomic.Pointer[pageCache]
	// orphansByBranch maps the reference of a damaged branch to its orphanIndex.
	orphansByBranch sync.Map
	// transactions counts those that are running.
	transactions sync.WaitGroup

	// writerMutex admits one Update, and guards the fields of this group.
	writerMutex sync.Mutex
	commitErr   error
	// hasCommitted means that an Update has changed the file since it was opened.
	hasCommitted bool
	// minLogSlotCount is 0 before UseWriteAheadLog.
	minLogSlotCount          uint32
	recordBuffer, slotBuffer []byte
	changeBuffers            [2][]change
	// checkpointResult gets the error of the background checkpoint. It is nil once that is collected.
	checkpointResult chan error
	// log is nil before OpenCommitLog. Its file, path and fileID do not change, and need no mutex.
	log *commitLog
	// logOpenErr is why OpenCommitLog could not open an existing log.
	logOpenErr error
	// witness is nil without UseWitness.
	witness *witness

	// These fields belong to the background checkpoint while one runs, and otherwise to the writer.
	allocator *allocator
	// pendingWrite is the content of the pages from pendingPage on.
	pendingWrite []byte
	pendingPage  uint64
	nodeBuffer   []byte

	// isCheckpointAwaited means that the writer waits for the background checkpoint.
	isCheckpointAwaited atomic.Bool
	// writeErr is the first failure of a write that followed a durable commit.
	writeErr atomic.Pointer[error]

	// syncMutex admits one sync, and guards syncErr.
	syncMutex sync.Mutex
	syncErr   error

	// mutex guards current, head and isClosed.
	mutex    sync.Mutex
	current  *snapshot
	head     logHead
	isClosed bool
}

// snapshot is a commit of the tree, and the number of running transactions that started from it.
type snapshot struct {
	meta
	log     logExtent
	pageMap pageMap
	// root is kept in memory, because the next commit erases its page.
	root        *node
	readerCount atomic.Int64
}

func newFile(file vfs.File, path string) *File {
	f := &File{file: file, path: path, current: &snapshot{}}
	f.cache.Store(newPageCache(cachedPageCount, cachedPageCount))
	return f
}

// unsyncedFile is a file that is synced once, when it is complete.
type unsyncedFile struct{ vfs.File }

func (unsyncedFile) Sync() error { return nil }

// Create durably and atomically creates or replaces path with a database
// that holds what fill commits. fill must not close or keep its argument.
func Create(fileSystem vfs.FS, path string, partitionSize int, fill func(*File) error) error {
	err := vfs.ReplaceFile(fileSystem, path, func(file vfs.File) error {
		return newFile(unsyncedFile{file}, path).buildTree(metaPageCount, partitionSize, fill)
	})
	if err != nil {
		return err
	}
	return fileSystem.SyncDirectory(filepath.Dir(path))
}

// buildTree commits an empty tree whose nodes start at firstPage, and then calls fill.
func (f *File) buildTree(firstPage uint64, partitionSize int, fill func(*File) error) error {
	f.allocator = newAllocator(firstPage)
	first := &Transaction{file: f, base: f.current}
	first.meta = meta{Magic: formatMagic, Version: formatVersion, PageSize: PageSize}
	first.meta.PartitionSize, first.meta.FileID = uint32(partitionSize), rand.Uint64()
	first.setRoot(nil)
	if err := f.commitToTree(first); err != nil {
		return err
	}
	return fill(f)
}

// Open locks and opens the existing database at path. The errors to expect
// are [ErrDamaged] and [vfs.ErrLocked]; none changes the file.
func Open(fileSystem vfs.FS, path string) (*File, error) {
	return openExisting(fileSystem, path, false)
}

// OpenWithoutLostCommits is Open that skips each record of the write-ahead log for which Open returns [ErrLostCommit],
// and applies the later ones. Any row may then be stale or missing, so [Transaction.Salvage] always reports damage.
// No commit may make that state durable, so fileSystem must be one of [vfs.NewOverlay].
func OpenWithoutLostCommits(fileSystem vfs.FS, path string) (*File, error) {
	return openExisting(fileSystem, path, true)
}

func openExisting(fileSystem vfs.FS, path string, skipsLostCommit bool) (*File, error) {
	f, err := openLocked(fileSystem, path)
	if err != nil {
		return nil, err
	}
	f.skipsLostCommit = skipsLostCommit
	if err := f.loadLastCommit(); err != nil {
		return nil, errors.Join(err, f.Close())
	}
	return f, nil
}

func openLocked(fileSystem vfs.FS, path string) (*File, error) {
	lock, err := fileSystem.LockExisting(path)
	if err != nil {
		return nil, err
	}
	file, err := fileSystem.OpenReadWrite(path)
	if err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	f := newFile(file, path)
	f.lock = lock
	return f, nil
}

func (f *File) loadLastCommit() error {
	pages, err := f.readPages(0, metaPageCount)
	if err != nil {
		return err
	}
	if f.current.meta, f.current.log, err = selectMeta(pages); err != nil {
		return fmt.Errorf("%s: %w", f.path, err)
	}
	f.current.pageMap = selectPageMap(pages, &f.current.meta)
	// A commit syncs its pages before it writes their count, so a crash cannot cause a shorter file.
	if size, err := f.file.Size(); err != nil {
		return err
	} else if expected := int64(f.current.PageCount) * PageSize; size < expected {
		return describeDamage(f.path, "it is truncated to %d bytes, expected at least %d", size, expected)
	}
	if f.current.root, err = f.readNode(f.current.getRoot()); err != nil {
		return err
	}
	repairs, err := f.replayLog()
	if err == nil {
		err = f.repairMetaPages(pages)
	}
	for index := 0; index < len(repairs) && err == nil; index++ {
		err = f.writeAndSync(repairs[index].data, repairs[index].offset)
	}
	return err
}

func describeDamage(path, format string, arguments ...any) error {
	return fmt.Errorf("%s: %w: %s", path, ErrDamaged, fmt.Sprintf(format, arguments...))
}

func (f *File) readPages(page uint64, pageCount uint32) ([]byte, error) {
	data := make([]byte, int(pageCount)*PageSize)
	return data, readFull(f.file, f.path, data, int64(page)*PageSize)
}

// readFull fills data from offset of file, which is at path. Only the end of the file is [ErrDamaged].
func readFull(file vfs.File, path string, data []byte, offset int64) error {
	switch size, err := file.ReadAt(data, offset); {
	case size == len(data):
		return nil
	case errors.Is(err, io.EOF):
		return describeDamage(path, "it is truncated before byte %d", offset+int64(len(data)))
	default:
		return fmt.Errorf("%w; repeat the request when the disk works. If byte %d stays unreadable, "+
			"replace the file with a copy from 'dd bs=4096 conv=noerror,sync', which turns that page into damage", err, offset)
	}
}

func (f *File) readVerifiedPages(stored reference) ([]byte, error) {
	data, err := f.readPages(stored.page, stored.pageCount)
	if checksum := computeChecksum(data); err == nil && checksum != stored.checksum {
		err = describeDamage(f.path, "page %d has checksum %08x, expected %08x", stored.page, checksum, stored.checksum)
	}
	return data, err
}

func (f *File) readStoredNode(stored reference) (storedNode, error) {
	if cached := f.cache.Load().findPage(stored); cached != nil {
		return cached, nil
	}
	data, err := f.readVerifiedPages(stored)
	if err != nil {
		return nil, err
	}
	if !isWellFormed(data) {
		return nil, describeDamage(f.path, "page %d is malformed", stored.page)
	}
	if stored.pageCount == 1 {
		f.cache.Load().addPage(stored, data)
	}
	return data, nil
}

// readNode is readStoredNode that decodes all entries.
func (f *File) readNode(stored reference) (*node, error) {
	data, err := f.readStoredNode(stored)
	if err != nil {
		return nil, err
	}
	view := nodeView{stored: data}
	return &node{entries: view.copyEntries(), isBranch: data.isBranch()}, nil
}

// Close waits for running transactions, and closes the file.
func (f *File) Close() error {
	f.mutex.Lock()
	f.isClosed = true
	f.mutex.Unlock()
	f.transactions.Wait()
	err := errors.Join(f.finishCheckpoints(), f.file.Close())
	if f.log != nil {
		f.log.reportFailure(f.log.file.Close())
	}
	if f.witness != nil {
		err = errors.Join(err, f.witness.file.Close())
	}
	return errors.Join(err, f.lock.Close())
}

// View runs read on the last durable commit. It neither waits for a writer nor delays one.
// It returns [ErrDamaged] if read met a damaged page, the error of a failed file read, or else that of read.
func (f *File) View(read func(*Transaction) error) error {
	t, err := f.beginTransaction()
	if err != nil {
		return err
	}
	defer f.transactions.Done()
	defer t.base.readerCount.Add(-1)
	err = read(t)
	return cmp.Or(t.damageErr, err)
}

func (f *File) beginTransaction() (*Transaction, error) {
	t := &Transaction{file: f}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.isClosed {
		return nil, ErrClosed
	}
	f.transactions.Add(1)
	f.current.readerCount.Add(1)
	t.base, t.meta, t.root.storedChild = f.current, f.current.meta, f.current.getRoot()
	t.layers, t.committedLayers = f.head.layers, f.head.layers
	t.meta.CommitCount, t.meta.Sequence = f.head.commitCount, f.head.sequence
	return t, nil
}

func (f *File) getState() (*snapshot, logHead) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.current, f.head
}

// Update is View that durably and atomically commits the changes of write, unless there is an error.
// After a failed write or sync, the next Open finds all of them or none, and every later Update fails.
func (f *File) Update(write func(*Transaction) error) error {
	f.writerMutex.Lock()
	defer f.writerMutex.Unlock()
	if err := f.writeErr.Load(); err != nil && f.commitErr == nil {
		f.commitErr = *err
	}
	if f.commitErr != nil {
		return f.commitErr
	}
	return f.View(func(t *Transaction) error {
		t.isLogged = f.computeLogSlotCount(t.base) > 0
		if t.isLogged {
			t.layers[layerActive] = cloneMemtable(t.layers[layerActive])
			t.changes, t.previousChanges = f.changeBuffers[0], f.changeBuffers[1]
			defer f.recycleChangeBuffers(t)
		}
		original := t.meta
		err := t.RunAtomically(func() error { return write(t) })
		if err != nil || len(t.replaced)+len(t.changes) == 0 && t.meta == original {
			return err
		}
		if t.isLogged {
			f.commitErr = f.commitToLog(t)
		} else {
			f.commitErr = f.commitToTree(t)
		}
		f.hasCommitted = true
		if f.commitErr == nil && f.witness != nil {
			f.witness.recordCommit(t.meta.FileID, t.meta.CommitCount)
		}
		if f.commitErr == nil && f.log != nil {
			f.log.recordCommit(t.meta.CommitCount, t.tags)
		}
		return f.commitErr
	})
}
