// Package wal is an append-only log of checksummed records. Records are appended
// in batches, each of which is atomic and synced. Start with [Create] or [Open].
package wal

import (
	"errors"
	"fmt"
	"path/filepath"

	"example.com/lodestone/internal/vfs"
)

var (
	// ErrCorrupt means that a log is damaged in a way that no interrupted append explains.
	ErrCorrupt = errors.New("corrupt log")
	// ErrIncomplete is the ErrCorrupt of a log that must be complete, and ends within a batch.
	ErrIncomplete = fmt.Errorf("%w: incomplete batch", ErrCorrupt)
	// ErrUnsupportedVersion means that a newer program wrote the log.
	ErrUnsupportedVersion = errors.New("unsupported log format version")
)

const (
	// maxRetainedBufferSize limits the memory that one large batch leaves allocated.
	maxRetainedBufferSize = 16 << 20
	minPaddingSize        = 8 << 10
	maxPaddingSize        = 256 << 10
)

// Log is a log that is open for appending. It is not safe for concurrent use.
type Log struct {
	file     vfs.File
	path     string
	size     int64
	fileSize int64 // size, plus the zeros after the last batch
	buffer   []byte
	err      error
}

// Create durably and atomically creates or replaces the log at path, with records
// as its first batch. To compact a log, close it and call Create; after an error
// or a crash, path holds either the old or the new log.
func Create(fs vfs.FS, path string, records ...[]byte) (*Log, error) {
	content, err := appendHeader(nil, formatVersion), error(nil)
	if len(records) > 0 {
		content, err = appendFrame(content, HeaderSize, records)
	}
	if err == nil {
		err = vfs.WriteFile(fs, path, content)
	}
	if err != nil {
		return nil, fmt.Errorf("create log %s: %w", path, err)
	}
	file, err := fs.OpenReadWrite(path)
	if err != nil {
		return nil, err
	}
	return &Log{file: file, path: path, size: int64(len(content)), fileSize: int64(len(content))}, nil
}

// Open reads the existing log at path as [Read] does, cuts a torn tail, and syncs
// the file, so that every visited record is durable. After an error that wraps
// [ErrCorrupt] or [ErrUnsupportedVersion], the file is unchanged.
func Open(fs vfs.FS, path string, visit func(record []byte) error) (*Log, error) {
	file, err := fs.OpenReadWrite(path)
	if err != nil {
		return nil, err
	}
	size, err := readRecords(file, visit)
	if err == nil {
		err = file.Truncate(size)
	}
	if err == nil {
		err = file.Sync()
	}
	if err == nil {
		// The process that created the log may have died before it synced the directory.
		err = fs.SyncDirectory(filepath.Dir(path))
	}
	if err != nil {
		return nil, fmt.Errorf("open log %s: %w", path, errors.Join(err, file.Close()))
	}
	return &Log{file: file, path: path, size: size, fileSize: size}, nil
}

// Append writes records as one batch and syncs it. A nil error means that the
// batch is durable. After an error or a crash, the next Open finds all of the
// batch or none of it. Every call after an error returns that error, because a
// repeated sync can succeed without the data being on disk.
func (l *Log) Append(records ...[]byte) error {
	if l.err != nil || len(records) == 0 {
		return l.err
	}
	frame, err := appendFrame(l.buffer[:0], l.size, records)
	frameSize := int64(len(frame))
	if err == nil {
		frame = append(frame, make([]byte, l.computePaddingSize(frameSize))...)
		_, err = l.file.WriteAt(frame, l.size)
	}
	if err == nil {
		//safeguard:drop log-synced
		err = l.file.Sync()
	}
	if err != nil {
		// After a failed sync, Linux keeps the batch readable but never writes it. The
		// next Open would append after it, and a reboot would leave a gap in the log.
		_ = l.file.Truncate(l.size)
		l.err = fmt.Errorf("append to log %s: %w", l.path, err)
		return l.err
	}
	l.fileSize = max(l.fileSize, l.size+int64(len(frame)))
	l.size += frameSize
	if l.buffer = nil; IsWorthReusing(frame) {
		l.buffer = frame
	}
	return nil
}

// IsWorthReusing reports whether the buffer of one batch should serve the next. A
// large buffer is kept only while batches fill a quarter of it.
func IsWorthReusing(buffer []byte) bool {
	return cap(buffer) <= max(maxRetainedBufferSize, 4*len(buffer))
}

// computePaddingSize returns the number of zeros to write after the next frame.
// Later frames overwrite them, and so sync without a change of file metadata,
// in less than half the time (journal/coin-store.md). A small log, or a frame
// so large that few would fit, gets none.
func (l *Log) computePaddingSize(frameSize int64) int64 {
	paddingSize := min(l.size/4, maxPaddingSize)
	if l.size+frameSize <= l.fileSize || paddingSize < max(minPaddingSize, 4*frameSize) {
		return 0
	}
	return paddingSize
}

// Size returns the length in bytes of the header and the durable batches.
func (l *Log) Size() int64 { return l.size }

// Close closes the file. It writes nothing.
func (l *Log) Close() error { return l.file.Close() }
