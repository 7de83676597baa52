package servers

import (
	"errors"
	"sync"
	"time"

	"example.com/lodestone/internal/vfs"
)

// maxUnsyncedBytes bounds the memory of one file. Beyond it, writes reach the
// file before their sync, as they may on any operating system.
const maxUnsyncedBytes = 8 << 20

// faultyFS holds writes in memory until their sync, so that SIGKILL drops them,
// delays each sync, and paces the reads. Changes to directories take effect at once.
type faultyFS struct {
	vfs.FS
	getSyncDelay func() time.Duration
	pacer        *readPacer
}

func (f faultyFS) Open(path string) (vfs.File, error) { return f.wrapFile(f.FS.Open(path)) }

func (f faultyFS) Create(path string) (vfs.File, error) { return f.wrapFile(f.FS.Create(path)) }

func (f faultyFS) OpenReadWrite(path string) (vfs.File, error) {
	return f.wrapFile(f.FS.OpenReadWrite(path))
}

func (f faultyFS) SyncDirectory(directory string) error {
	time.Sleep(f.getSyncDelay())
	return f.FS.SyncDirectory(directory)
}

func (f faultyFS) wrapFile(file vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return &faultyFile{File: file, getSyncDelay: f.getSyncDelay, pacer: f.pacer}, nil
}

type unsyncedWrite struct {
	offset int64
	size   int
}

// faultyFile also writes out its memory before a read, a truncation or a close.
type faultyFile struct {
	vfs.File
	getSyncDelay func() time.Duration
	pacer        *readPacer

	mutex  sync.Mutex
	writes []unsyncedWrite
	// data is the content of writes, concatenated.
	data []byte
}

func (f *faultyFile) WriteAt(data []byte, offset int64) (int, error) {
	if len(data) > maxUnsyncedBytes {
		if err := f.writeOut(); err != nil {
			return 0, err
		}
		return f.File.WriteAt(data, offset)
	}
	f.mutex.Lock()
	f.writes, f.data = append(f.writes, unsyncedWrite{offset, len(data)}), append(f.data, data...)
	isFull := len(f.data) > maxUnsyncedBytes
	f.mutex.Unlock()
	if isFull {
		return len(data), f.writeOut()
	}
	return len(data), nil
}

func (f *faultyFile) writeOut() error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	writes, data := f.writes, f.data
	f.writes, f.data = f.writes[:0], f.data[:0]
	for _, write := range writes {
		if _, err := f.File.WriteAt(data[:write.size], write.offset); err != nil {
			return err
		}
		data = data[write.size:]
	}
	return nil
}

func (f *faultyFile) Sync() error {
	time.Sleep(f.getSyncDelay())
	return errors.Join(f.writeOut(), f.File.Sync())
}

func (f *faultyFile) ReadAt(buffer []byte, offset int64) (int, error) {
	if err := f.writeOut(); err != nil {
		return 0, err
	}
	startedAt := time.Now()
	size, err := f.File.ReadAt(buffer, offset)
	f.pacer.waitForRead(startedAt, size)
	return size, err
}

func (f *faultyFile) ReadOnce(buffer []byte) ([]byte, error) {
	if err := f.writeOut(); err != nil {
		return nil, err
	}
	startedAt := time.Now()
	content, err := f.File.ReadOnce(buffer)
	f.pacer.waitForRead(startedAt, len(content))
	return content, err
}

func (f *faultyFile) Size() (int64, error) {
	if err := f.writeOut(); err != nil {
		return 0, err
	}
	return f.File.Size()
}

func (f *faultyFile) Truncate(size int64) error {
	return errors.Join(f.writeOut(), f.File.Truncate(size))
}

func (f *faultyFile) Close() error { return errors.Join(f.writeOut(), f.File.Close()) }

// readPacer makes concurrent reads share one rate. It is safe for concurrent use.
type readPacer struct {
	// getRate returns MiB a second, or 0 for no limit.
	getRate func() float64

	mutex sync.Mutex
	// busyUntil is when the volume has finished all reads so far.
	busyUntil time.Time
}

// waitForRead returns when the volume would have finished a read of size bytes that began at startedAt.
func (p *readPacer) waitForRead(startedAt time.Time, size int) {
	rate := p.getRate()
	if rate == 0 {
		return
	}
	p.mutex.Lock()
	if startedAt.After(p.busyUntil) {
		p.busyUntil = startedAt
	}
	p.busyUntil = p.busyUntil.Add(time.Duration(float64(size) / (rate * (1 << 20)) * float64(time.Second)))
	finishedAt := p.busyUntil
	p.mutex.Unlock()
	time.Sleep(time.Until(finishedAt))
}
