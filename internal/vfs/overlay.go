package vfs

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"github.com/gofrs/flock"
)

// overlay reads the files of the embedded FS, and keeps every change in memory.
type overlay struct {
	FS
	// mutex guards files and their contents.
	mutex sync.Mutex
	// files holds each path that was opened or changed. A nil value means that it is removed.
	files map[string]*overlayContent
}

// NewOverlay returns a copy-on-write view of base, which must be backed by [OS]. No call changes base, and
// nothing is durable. Its locks are shared: they exclude writers of base, and not other overlays.
func NewOverlay(base FS) FS { return &overlay{FS: base, files: map[string]*overlayContent{}} }

// findContent returns the content of path. The caller holds mutex.
func (o *overlay) findContent(path string) (*overlayContent, error) {
	if content, isKnown := o.files[filepath.Clean(path)]; content != nil {
		return content, nil
	} else if isKnown {
		return nil, &fs.PathError{Op: "open", Path: path, Err: fs.ErrNotExist}
	}
	info, err := os.Stat(path)
	if err != nil {
		return nil, err
	}
	content := &overlayContent{basePath: path, baseSize: info.Size(), size: info.Size(), pages: map[int64][]byte{}}
	o.files[filepath.Clean(path)] = content
	return content, nil
}

func (o *overlay) Create(path string) (File, error) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	content := &overlayContent{pages: map[int64][]byte{}}
	o.files[filepath.Clean(path)] = content
	return &overlayFile{overlayContent: content, mutex: &o.mutex}, nil
}

func (o *overlay) Open(path string) (File, error) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	content, err := o.findContent(path)
	file := &overlayFile{overlayContent: content, mutex: &o.mutex}
	if err == nil && content.basePath != "" {
		file.base, err = o.FS.Open(content.basePath)
	}
	if err != nil {
		return nil, err
	}
	return file, nil
}

func (o *overlay) OpenReadWrite(path string) (File, error) { return o.Open(path) }

func (o *overlay) OpenVolatile(path string) (File, error) {
	file, err := o.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return o.Create(path)
	}
	return file, err
}

// changeContent calls change with the content of path, under mutex.
func (o *overlay) changeContent(path string, change func(*overlayContent)) error {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	content, err := o.findContent(path)
	if err == nil {
		change(content)
	}
	return err
}

func (o *overlay) Rename(oldPath, newPath string) error {
	return o.changeContent(oldPath, func(content *overlayContent) {
		o.files[filepath.Clean(oldPath)], o.files[filepath.Clean(newPath)] = nil, content
	})
}

func (o *overlay) Link(oldPath, newPath string) error {
	if o.changeContent(newPath, func(*overlayContent) {}) == nil {
		return &os.LinkError{Op: "link", Old: oldPath, New: newPath, Err: fs.ErrExist}
	}
	return o.changeContent(oldPath, func(content *overlayContent) { o.files[filepath.Clean(newPath)] = content })
}

func (o *overlay) Remove(path string) error {
	return o.changeContent(path, func(*overlayContent) { o.files[filepath.Clean(path)] = nil })
}

func (o *overlay) List(directory string) ([]string, error) {
	names, err := o.FS.List(directory)
	o.mutex.Lock()
	defer o.mutex.Unlock()
	for path, content := range o.files {
		if filepath.Dir(path) != filepath.Clean(directory) {
			continue
		}
		names = slices.DeleteFunc(names, func(name string) bool { return name == filepath.Base(path) })
		if content != nil {
			names = append(names, filepath.Base(path))
		}
	}
	slices.Sort(names)
	return names, err
}

// findBasePath returns the file of the base that path shows, or "" if path was created in memory.
func (o *overlay) findBasePath(path string) (basePath string, err error) {
	err = o.changeContent(path, func(content *overlayContent) { basePath = content.basePath })
	return basePath, err
}

func (o *overlay) CountHardLinks(path string) (int, error) {
	basePath, err := o.findBasePath(path)
	if basePath == "" {
		return 1, err
	}
	return o.FS.CountHardLinks(basePath)
}

func (o *overlay) GetFileID(path string) (FileID, error) {
	basePath, err := o.findBasePath(path)
	if basePath == "" {
		return FileID{}, err
	}
	return o.FS.GetFileID(basePath)
}

// ResolveLink ignores a link that a file in memory hides.
func (o *overlay) ResolveLink(path string) (string, error) {
	if basePath, err := o.findBasePath(path); err == nil && basePath == "" {
		return path, nil
	}
	return o.FS.ResolveLink(path)
}

func (*overlay) MkdirAll(string) error { return nil }

func (*overlay) RestrictDirectory(string) error { return nil }

func (*overlay) CopyOwner(_, _ string) error { return nil }

func (*overlay) SyncDirectory(string) error { return nil }

// Lock creates no file. Nobody holds the lock of a missing one, unless it was deleted: LockExisting covers that case.
func (*overlay) Lock(path string) (io.Closer, error) {
	lock := flock.New(path, flock.SetFlag(os.O_RDONLY))
	isLocked, err := lock.TryRLock()
	if errors.Is(err, fs.ErrNotExist) || isLocked {
		return lock, nil
	} else if err == nil {
		err = ErrLocked
	}
	return nil, &fs.PathError{Op: "lock", Path: path, Err: err}
}

func (o *overlay) LockExisting(path string) (io.Closer, error) {
	basePath, err := o.findBasePath(path)
	if err != nil {
		return nil, err
	}
	return o.Lock(basePath)
}
