// Package vfs is the file system interface of the server and wallet stores.
// [OS] is the real file system; package memfs is an in-memory one for tests.
package vfs

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"path/filepath"
	"syscall"
)

// ErrLocked means that another process, or another open store, holds a lock.
var ErrLocked = errors.New("locked by another process")

// TemporarySuffix ends the name of a file that [ReplaceFile] has not renamed yet.
// ReplaceFile overwrites such a file, so no user or other program may choose this suffix.
const TemporarySuffix = ".lodestone-tmp"

// FS is a file system. An error for a missing path matches fs.ErrNotExist.
// Create, Link, Rename and Remove survive a power loss only after SyncDirectory.
// Files and directories are accessible to their owner only.
type FS interface {
	// Create creates path, or replaces it with an empty file, and opens it for reading and writing.
	Create(path string) (File, error)
	// Open opens an existing file for reading.
	Open(path string) (File, error)
	// OpenReadWrite opens an existing file for reading and writing.
	OpenReadWrite(path string) (File, error)
	// OpenVolatile opens path for reading and writing, and creates it if it is
	// missing. The file is never synced: its creation, writes and removal
	// survive the death of the process, but not a reboot. An FS that drops
	// unsynced writes when a process is killed must not drop these.
	OpenVolatile(path string) (File, error)
	// Rename atomically replaces newPath with oldPath, in the same directory.
	Rename(oldPath, newPath string) error
	// Link makes newPath, which must not exist, a hard link to the file oldPath.
	Link(oldPath, newPath string) error
	// Remove removes a file.
	Remove(path string) error
	// List returns the sorted names of the entries of directory.
	List(directory string) ([]string, error)
	// MkdirAll durably creates directory and its missing parents.
	MkdirAll(directory string) error
	// RestrictDirectory removes the access of all users but its owner to directory. It returns an error
	// that matches fs.ErrPermission if directory belongs to another user or is shared, as /tmp is.
	RestrictDirectory(directory string) error
	// ResolveLink returns the regular file to which the symbolic link path leads, or path if that is no symbolic link.
	// A link without such a target is an error that does not match fs.ErrNotExist: its volume may be unmounted.
	ResolveLink(path string) (string, error)
	// IsExternal reports whether path is a symbolic link or a mount point. Such a name belongs to the deployment,
	// so no caller may rename it, or rename another file over it.
	IsExternal(path string) bool
	// CopyOwner gives path the owner and group of source if the process runs as root, and otherwise does nothing.
	CopyOwner(source, path string) error
	// CountHardLinks returns the number of names of the file path, or 1 on a system that does not report it.
	CountHardLinks(path string) (int, error)
	// GetFileID returns the identity of the file path, or of its target if it is a symbolic link.
	GetFileID(path string) (FileID, error)
	// SyncDirectory makes the entries of directory durable.
	SyncDirectory(directory string) error
	// GetSpace describes the file system that holds directory.
	GetSpace(directory string) (Space, error)
	// Lock creates path if it is missing and locks it until Close or the death
	// of the process. It does not wait: its error then wraps [ErrLocked].
	// Removing or replacing the file does not release the lock.
	Lock(path string) (io.Closer, error)
	// LockExisting is Lock for the existing file path under all its names and links. On Windows it does nothing.
	LockExisting(path string) (io.Closer, error)
}

// Space is the size of a file system, and how much of it an unprivileged process can still use.
type Space struct{ TotalBytes, AvailableBytes int64 }

// File is an open file. It has no cursor; io.NewOffsetWriter and
// io.NewSectionReader provide one.
type File interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
	// ReadOnce is [ReadAll] for a caller that will not read the file again. It may bypass the page cache.
	ReadOnce(buffer []byte) ([]byte, error)
	// Size returns the length of the file in bytes.
	Size() (int64, error)
	// Truncate sets the length of the file.
	Truncate(size int64) error
	// Sync makes the content and length of the file durable.
	Sync() error
}

// ReadFile returns the content of path.
func ReadFile(fs FS, path string) ([]byte, error) {
	file, err := fs.Open(path)
	if err != nil {
		return nil, err
	}
	content, err := ReadAll(file, nil)
	return content, errors.Join(err, file.Close())
}

// ReadAll returns the content of file, in buffer if its capacity is sufficient.
func ReadAll(file File, buffer []byte) ([]byte, error) {
	size, err := file.Size()
	if int64(cap(buffer)) < size {
		buffer = make([]byte, size)
	}
	if err == nil && size > 0 {
		_, err = file.ReadAt(buffer[:size], 0)
	}
	return buffer[:size], err
}

// WriteFile durably and atomically creates or replaces path. After an error or
// a crash, path has either its old or its new content.
func WriteFile(fs FS, path string, content []byte) error {
	err := ReplaceFile(fs, path, func(file File) error {
		_, err := file.WriteAt(content, 0)
		return err
	})
	if err != nil {
		return err
	}
	return fs.SyncDirectory(filepath.Dir(path))
}

// ReplaceFile calls write with an empty temporary file, syncs that file and renames it to path or,
// if path is a symbolic link, to its target. The rename is durable after the next SyncDirectory.
func ReplaceFile(fs FS, path string, write func(File) error) error {
	target, err := fs.ResolveLink(path)
	if err != nil {
		return err
	}
	if target == path {
		return writeAndRename(fs, path+TemporarySuffix, path, write)
	}
	// The caller's lock does not cover other links to target, so each link has its own temporary file.
	link, err := filepath.Abs(path)
	if err != nil {
		return err
	}
	temporaryPath := fmt.Sprintf("%s.%08x%s", target, crc32.ChecksumIEEE([]byte(link)), TemporarySuffix)
	err = writeAndRename(fs, temporaryPath, target, func(file File) error {
		// Callers assign only the files of their own directory to its owner.
		return errors.Join(fs.CopyOwner(target, temporaryPath), write(file))
	})
	if err != nil {
		return err
	}
	return fs.SyncDirectory(filepath.Dir(target))
}

func writeAndRename(fs FS, temporaryPath, path string, write func(File) error) error {
	file, err := fs.Create(temporaryPath)
	if err != nil {
		return err
	}
	if err = write(file); err == nil {
		err = file.Sync()
	}
	if err = errors.Join(err, file.Close()); err == nil {
		err = fs.Rename(temporaryPath, path)
	}
	if errors.Is(err, syscall.EBUSY) && fs.IsExternal(path) {
		err = fmt.Errorf("%s is a mounted file, which cannot be replaced atomically; mount its directory instead: %w",
			path, syscall.EBUSY)
	}
	if err != nil {
		_ = fs.Remove(temporaryPath) // Frees space on a full disk; err already names the cause.
	}
	return err
}

// CheckSingleName returns an error if path has hard links, which would keep the old content after [ReplaceFile].
func CheckSingleName(fs FS, path string) error {
	count, err := fs.CountHardLinks(path)
	if count > 1 {
		return fmt.Errorf("%s has %d hard links, expected 1, and the others would keep its old content; remove them or use symbolic links", path, count)
	}
	if errors.Is(err, os.ErrNotExist) {
		return nil
	}
	return err
}
