package memfs

import (
	"io"
	"io/fs"
	"slices"

	"example.com/lodestone/internal/vfs"
)

type inode struct {
	content        []byte
	durableContent []byte
	pendingChanges []contentChange // lead from durableContent to content; immutable once added
	isVolatile     bool
}

// contentChange writes data at offset, or sets the length to offset.
type contentChange struct {
	offset       int
	data         []byte
	isTruncation bool
}

func (c contentChange) applyTo(content []byte) []byte {
	if end := c.offset + len(c.data); end > len(content) {
		content = append(content, make([]byte, end-len(content))...)
	}
	if c.isTruncation {
		return content[:c.offset]
	}
	copy(content[c.offset:], c.data)
	return content
}

func (n *inode) change(change contentChange) {
	n.content = change.applyTo(n.content)
	if !n.isVolatile {
		change.data = slices.Clone(change.data)
		n.pendingChanges = append(n.pendingChanges, change)
	}
}

type file struct {
	fs            *FS
	node          *inode
	path          string
	processNumber int
	isWritable    bool
	holdsLock     bool
	isClosed      bool
}

func (f *file) checkOpen() error {
	if f.isClosed || f.processNumber != f.fs.processNumber {
		return &fs.PathError{Op: "use", Path: f.path, Err: fs.ErrClosed}
	}
	return nil
}

func (f *file) checkWritable() error {
	if !f.isWritable {
		return &fs.PathError{Op: "write", Path: f.path, Err: fs.ErrPermission}
	}
	return f.checkOpen()
}

func (f *file) ReadAt(buffer []byte, offset int64) (int, error) {
	f.fs.mutex.Lock()
	defer f.fs.mutex.Unlock()
	if err := f.checkOpen(); err != nil {
		return 0, err
	}
	count := copy(buffer, f.node.content[min(int(offset), len(f.node.content)):])
	if count < len(buffer) {
		return count, io.EOF
	}
	return count, nil
}

func (f *file) ReadOnce(buffer []byte) ([]byte, error) { return vfs.ReadAll(f, buffer) }

func (f *file) WriteAt(data []byte, offset int64) (int, error) {
	f.fs.mutex.Lock()
	defer f.fs.mutex.Unlock()
	if err := f.checkWritable(); err != nil {
		return 0, err
	}
	wasCrashed := f.fs.isCrashed
	err := f.fs.beginOperation(OperationWrite, f.path)
	if err != nil {
		if wasCrashed || f.node.isVolatile {
			return 0, err
		}
		data = data[:len(data)/2]
	}
	if len(data) > 0 {
		f.node.change(contentChange{offset: int(offset), data: data})
	}
	return len(data), err
}

func (f *file) Truncate(size int64) error {
	return f.mutate(OperationTruncate, func() { f.node.change(contentChange{offset: int(size), isTruncation: true}) })
}

func (f *file) Sync() error {
	return f.mutate(OperationSync, func() {
		for _, change := range f.node.pendingChanges {
			f.node.durableContent = change.applyTo(f.node.durableContent)
		}
		f.node.pendingChanges = f.node.pendingChanges[:0]
	})
}

func (f *file) mutate(operation Operation, apply func()) error {
	f.fs.mutex.Lock()
	defer f.fs.mutex.Unlock()
	if err := f.checkWritable(); err != nil {
		return err
	}
	if err := f.fs.beginOperation(operation, f.path); err != nil {
		return err
	}
	apply()
	return nil
}

func (f *file) Size() (int64, error) {
	f.fs.mutex.Lock()
	defer f.fs.mutex.Unlock()
	return int64(len(f.node.content)), f.checkOpen()
}

func (f *file) Close() error {
	f.fs.mutex.Lock()
	defer f.fs.mutex.Unlock()
	if err := f.checkOpen(); err != nil {
		return err
	}
	f.isClosed = true
	if f.holdsLock {
		f.fs.locks = slices.DeleteFunc(f.fs.locks, func(path string) bool { return path == f.path })
	}
	return nil
}
