package walletcmd

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"example.com/lodestone/internal/vfs"
)

// checkOutputPath returns an error unless writing content to path replaces
// nothing: path must be new in an existing directory, empty, or hold content.
func checkOutputPath(path string, content []byte) error {
	if path == "" || path == standardStreamPath {
		return buildUsageError("the output path is %q, expected a file name", path)
	}
	info, err := os.Lstat(path)
	if errors.Is(err, fs.ErrNotExist) {
		_, err = os.Stat(filepath.Dir(path))
		return err
	} else if err != nil {
		return err
	}
	if info.Mode().IsRegular() && !vfs.OS.IsExternal(path) && (info.Size() == 0 || info.Size() == int64(len(content))) {
		if existing, err := os.ReadFile(path); err != nil || len(existing) == 0 || bytes.Equal(existing, content) {
			return err
		}
	}
	return fmt.Errorf("%s: %w and is never overwritten; choose another name", path, fs.ErrExist)
}

// writeOutput durably and atomically writes content to a path that checkOutputPath accepts.
func writeOutput(path string, content []byte) error {
	return publishFile(path, content, func(output io.Writer) error {
		_, err := output.Write(content)
		return err
	})
}

// publishFile calls write with a temporary file of a unique name and mode 0600, syncs
// it and moves it to path, which checkOutputPath must accept with acceptedContent.
func publishFile(path string, acceptedContent []byte, write func(io.Writer) error) error {
	return publishMarkedFile(path, "", acceptedContent, write)
}

// publishMarkedFile is publishFile that first gives the file the second name markerPath, unless that is empty or the file system has no hard links.
func publishMarkedFile(path, markerPath string, acceptedContent []byte, write func(io.Writer) error) error {
	if err := checkOutputPath(path, acceptedContent); err != nil {
		return err
	}
	file, err := os.CreateTemp(filepath.Dir(path), "*"+vfs.TemporarySuffix)
	if err != nil {
		return fmt.Errorf("write %s: %w", path, err)
	}
	if err = errors.Join(write(file), file.Sync(), file.Close()); err == nil && markerPath != "" {
		_, _ = os.Remove(markerPath), os.Link(file.Name(), markerPath) // Without the marker, a rerun is refused.
	}
	if err == nil && vfs.OS.Link(file.Name(), path) != nil {
		// Either path exists, perhaps since the first check, or the file system has no hard links.
		if err = checkOutputPath(path, acceptedContent); err == nil {
			err = vfs.OS.Rename(file.Name(), path)
		}
	}
	_ = os.Remove(file.Name()) // It is missing after a rename.
	if err != nil {
		_ = os.Remove(markerPath) // There may be none.
		return err
	}
	return explainSyncError(path, vfs.OS.SyncDirectory(filepath.Dir(path)))
}

// explainSyncError returns what the error of syncing the directory of path, which is in place, means for the user.
// A directory that the user may not read, or whose file system has no such sync, is as durable as any program can make it.
func explainSyncError(path string, err error) error {
	if err == nil || errors.Is(err, fs.ErrPermission) || errors.Is(err, errors.ErrUnsupported) || errors.Is(err, syscall.EINVAL) {
		return nil
	}
	return fmt.Errorf("%s is written and usable, but may not survive a power loss: %w", path, err)
}
