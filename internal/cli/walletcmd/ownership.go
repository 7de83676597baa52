package walletcmd

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"example.com/lodestone/internal/fileowner"
)

// trackNewFiles returns a function that gives what root has created or replaced in directory
// since this call, and on the way to it, to the directory's owner, who could not open it otherwise.
// The process stays root, because its input and output files may be root's.
func trackNewFiles(directory string) (assignNewFiles func() error) {
	owner := fileowner.Find(directory)
	if owner.UserID == os.Geteuid() {
		return func() error { return nil }
	}
	before := listFiles(directory)
	return func() (err error) {
		for path, info := range listFiles(directory) {
			if before[path] == nil || !os.SameFile(before[path], info) {
				if assignErr := owner.Assign(path); !errors.Is(assignErr, fs.ErrNotExist) {
					err = errors.Join(err, assignErr)
				}
			}
		}
		return err
	}
}

// listFiles returns those of directory, its entries and its ancestors that exist.
func listFiles(directory string) map[string]fs.FileInfo {
	var paths []string
	entries, _ := os.ReadDir(directory) // The command reports a directory that it cannot read.
	for _, entry := range entries {
		paths = append(paths, filepath.Join(directory, entry.Name()))
	}
	for path := filepath.Clean(directory); path != filepath.Dir(path); path = filepath.Dir(path) {
		paths = append(paths, path)
	}
	files := map[string]fs.FileInfo{}
	for _, path := range paths {
		if info, err := os.Lstat(path); err == nil {
			files[path] = info
		}
	}
	return files
}
