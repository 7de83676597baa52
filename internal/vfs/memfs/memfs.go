// Package memfs is a deterministic in-memory [vfs.FS] that models crashes. It is
// for tests and the simulator; the product does not link it.
package memfs

import (
	"cmp"
	"io"
	"io/fs"
	"path/filepath"
	"slices"
	"sync"

	"example.com/lodestone/internal/vfs"
)

// FS is an in-memory file system. It is safe for concurrent use.
type FS struct {
	// Capacity is the size that GetSpace reports. New sets it to 1 TiB.
	Capacity int64

	mutex          sync.Mutex
	files          map[string]*inode // as a running process sees them
	durableFiles   map[string]*inode // as of the last SyncDirectory
	pendingChanges []directoryChange
	directories    []string
	locks          []string
	processNumber  int // grows at each Kill or Crash, which invalidates handles
	hook           Hook
	crashCountdown int
	isCrashed      bool
}

// directoryChange atomically removes oldPath and links newPath. Either may be empty.
type directoryChange struct {
	oldPath, newPath string
	node             *inode
}

func (c directoryChange) applyTo(files map[string]*inode) {
	delete(files, c.oldPath)
	if c.newPath != "" {
		files[c.newPath] = c.node
	}
}

var _ vfs.FS = (*FS)(nil)

// New returns a file system that has only the directories "/" and ".".
func New() *FS {
	return &FS{Capacity: 1 << 40, files: map[string]*inode{}, durableFiles: map[string]*inode{}}
}

func (m *FS) changeDirectory(change directoryChange) {
	change.applyTo(m.files)
	if change.node.isVolatile {
		change.applyTo(m.durableFiles)
	} else {
		m.pendingChanges = append(m.pendingChanges, change)
	}
}

func (m *FS) checkDirectory(directory string) error {
	if isRoot(directory) || slices.Contains(m.directories, directory) {
		return nil
	}
	return newNotExistError(directory)
}

func isRoot(directory string) bool { return filepath.Dir(directory) == directory }

func newNotExistError(path string) error {
	return &fs.PathError{Op: "open", Path: path, Err: fs.ErrNotExist}
}

// findOrCreate returns the inode of path, which it creates if it is missing.
func (m *FS) findOrCreate(path string, isVolatile bool) (*inode, error) {
	if err := m.checkDirectory(filepath.Dir(path)); err != nil {
		return nil, err
	}
	if m.files[path] == nil {
		m.changeDirectory(directoryChange{newPath: path, node: &inode{isVolatile: isVolatile}})
	}
	return m.files[path], nil
}

func (m *FS) create(path string, isVolatile bool) (vfs.File, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	path = filepath.Clean(path)
	if err := m.beginOperation(OperationCreate, path); err != nil {
		return nil, err
	}
	node, err := m.findOrCreate(path, isVolatile)
	if err != nil {
		return nil, err
	}
	node.isVolatile = isVolatile
	if !isVolatile && len(node.content) > 0 {
		node.change(contentChange{isTruncation: true})
	}
	return &file{fs: m, node: node, path: path, processNumber: m.processNumber, isWritable: true}, nil
}

func (m *FS) open(path string, isWritable bool) (vfs.File, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	path = filepath.Clean(path)
	node := m.files[path]
	if node == nil {
		return nil, newNotExistError(path)
	}
	return &file{fs: m, node: node, path: path, processNumber: m.processNumber, isWritable: isWritable}, nil
}

// Create implements [vfs.FS].
func (m *FS) Create(path string) (vfs.File, error) { return m.create(path, false) }

// OpenVolatile implements [vfs.FS]. The file survives Crash; a test models a
// reboot with a new boot ID or with RemoveAll.
func (m *FS) OpenVolatile(path string) (vfs.File, error) { return m.create(path, true) }

// Open implements [vfs.FS].
func (m *FS) Open(path string) (vfs.File, error) { return m.open(path, false) }

// OpenReadWrite implements [vfs.FS].
func (m *FS) OpenReadWrite(path string) (vfs.File, error) { return m.open(path, true) }

// Rename implements [vfs.FS].
func (m *FS) Rename(oldPath, newPath string) error {
	return m.unlink(OperationRename, oldPath, filepath.Clean(newPath))
}

// Link implements [vfs.FS].
func (m *FS) Link(oldPath, newPath string) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	oldPath, newPath = filepath.Clean(oldPath), filepath.Clean(newPath)
	if err := cmp.Or(m.beginOperation(OperationCreate, newPath), m.checkDirectory(filepath.Dir(newPath))); err != nil {
		return err
	}
	if m.files[oldPath] == nil {
		return newNotExistError(oldPath)
	}
	if m.files[newPath] != nil {
		return &fs.PathError{Op: "link", Path: newPath, Err: fs.ErrExist}
	}
	m.changeDirectory(directoryChange{newPath: newPath, node: m.files[oldPath]})
	return nil
}

// Remove implements [vfs.FS].
func (m *FS) Remove(path string) error { return m.unlink(OperationRemove, path, "") }

func (m *FS) unlink(operation Operation, oldPath, newPath string) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	oldPath = filepath.Clean(oldPath)
	if err := m.beginOperation(operation, oldPath); err != nil {
		return err
	}
	node := m.files[oldPath]
	if node == nil {
		return newNotExistError(oldPath)
	}
	m.changeDirectory(directoryChange{oldPath: oldPath, newPath: newPath, node: node})
	return nil
}

// List implements [vfs.FS].
func (m *FS) List(directory string) ([]string, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	directory = filepath.Clean(directory)
	var names []string
	addIfChild := func(path string) {
		if filepath.Dir(path) == directory {
			names = append(names, filepath.Base(path))
		}
	}
	for path := range m.files {
		addIfChild(path)
	}
	for _, path := range m.directories {
		addIfChild(path)
	}
	slices.Sort(names)
	return names, m.checkDirectory(directory)
}

// MkdirAll implements [vfs.FS].
func (m *FS) MkdirAll(directory string) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.addDirectory(filepath.Clean(directory))
	return nil
}

func (m *FS) addDirectory(directory string) {
	for ; !isRoot(directory) && !slices.Contains(m.directories, directory); directory = filepath.Dir(directory) {
		m.directories = append(m.directories, directory)
	}
}

// RestrictDirectory implements [vfs.FS]. An FS has no other users.
func (m *FS) RestrictDirectory(string) error { return nil }

// ResolveLink implements [vfs.FS]. An FS has no symbolic links.
func (m *FS) ResolveLink(path string) (string, error) { return path, nil }

// CopyOwner implements [vfs.FS].
func (m *FS) CopyOwner(_, _ string) error { return nil }

// GetFileID implements [vfs.FS]. It reports no field, since a Clone stands for a snapshot of a whole disk.
func (m *FS) GetFileID(string) (vfs.FileID, error) { return vfs.FileID{}, nil }

// CountHardLinks implements [vfs.FS].
func (m *FS) CountHardLinks(path string) (count int, err error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, node := range m.files {
		if node == m.files[filepath.Clean(path)] {
			count++
		}
	}
	if count == 0 {
		return 0, newNotExistError(path)
	}
	return count, nil
}

// SyncDirectory implements [vfs.FS].
func (m *FS) SyncDirectory(directory string) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	directory = filepath.Clean(directory)
	if err := m.beginOperation(OperationSyncDirectory, directory); err != nil {
		return err
	}
	m.pendingChanges = slices.DeleteFunc(m.pendingChanges, func(change directoryChange) bool {
		isSynced := filepath.Dir(change.getPath()) == directory
		if isSynced {
			change.applyTo(m.durableFiles)
		}
		return isSynced
	})
	return m.checkDirectory(directory)
}

func (c directoryChange) getPath() string {
	if c.newPath != "" {
		return c.newPath
	}
	return c.oldPath
}

// Lock implements [vfs.FS]. Kill and Crash release every lock.
func (m *FS) Lock(path string) (io.Closer, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	path = filepath.Clean(path)
	if slices.Contains(m.locks, path) {
		return nil, &fs.PathError{Op: "lock", Path: path, Err: vfs.ErrLocked}
	}
	node, err := m.findOrCreate(path, false)
	if err != nil {
		return nil, err
	}
	m.locks = append(m.locks, path)
	return &file{fs: m, node: node, path: path, processNumber: m.processNumber, holdsLock: true}, nil
}

// LockExisting implements [vfs.FS]. It only requires path to exist, since an FS has no second process.
func (m *FS) LockExisting(path string) (io.Closer, error) { return m.Open(path) }

// IsExternal implements vfs.FS, which has neither symbolic links nor mounts.
func (*FS) IsExternal(string) bool { return false }

// GetSpace reports a file system of Capacity bytes. Writes beyond it do not fail.
func (m *FS) GetSpace(directory string) (vfs.Space, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	space := vfs.Space{TotalBytes: m.Capacity, AvailableBytes: m.Capacity}
	for _, node := range m.files {
		space.AvailableBytes -= int64(len(node.content))
	}
	return space, m.checkDirectory(filepath.Clean(directory))
}
