package walletcmd

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"example.com/lodestone/internal/fileowner"
	"example.com/lodestone/internal/vfs"
)

// trackNewFiles returns a function that gives the entries that root has added to directory since this call to the directory's
// owner. It is for output files and the control socket: vfs.OS creates the wallet's own files for that owner.
// The process stays root, because its input and output files elsewhere may be root's.
func trackNewFiles(directory string) (assignNewFiles func() error) {
	owner := fileowner.Find(directory)
	if owner.UserID == os.Geteuid() {
		return func() error { return nil }
	}
	before, _ := vfs.OS.List(directory) // The command reports a directory that it cannot read.
	return func() (err error) {
		names, _ := vfs.OS.List(directory)
		for _, name := range names {
			path := filepath.Join(directory, name)
			// A socket replaces the one that a killed daemon left.
			if info, statErr := os.Lstat(path); statErr != nil || slices.Contains(before, name) && info.Mode().Type() != fs.ModeSocket {
				continue
			}
			if assignErr := owner.Assign(path); !errors.Is(assignErr, fs.ErrNotExist) {
				err = errors.Join(err, assignErr)
			}
		}
		return err
	}
}
