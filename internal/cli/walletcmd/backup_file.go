package walletcmd

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"example.com/lodestone/internal/vfs"
	"example.com/lodestone/internal/walletstore"
)

// backupFile is the output of a command that writes a backup.
type backupFile struct {
	path string
	// parameters holds what else decides the content, apart from the passphrase.
	parameters    []any
	getPassphrase func() (string, error)
	write         func(io.Writer) (isEncrypted bool, err error)
}

// publish writes and reports the file. Until the report, it has a second name that only the same request
// of the same wallet derives. A rerun that finds both names on one file reports the file and leaves it as it is.
func (f backupFile) publish(command *cobra.Command) error {
	directory, err := getDirectory(command)
	if err != nil {
		return err
	}
	markerPath, assignNewFiles := f.getMarkerPath(directory), trackNewFiles(directory)
	var isEncrypted bool
	if isSameFile(f.path, markerPath) {
		isEncrypted, err = f.checkEarlierFile()
	} else {
		err = publishMarkedFile(f.path, markerPath, nil, func(output io.Writer) (err error) {
			isEncrypted, err = f.write(output)
			return err
		})
	}
	if err = cmp.Or(err, assignNewFiles()); err == nil {
		err = printBackupResult(command, f.path, isEncrypted)
	}
	if err == nil {
		_ = os.Remove(markerPath) // It is missing on a file system without hard links.
	}
	return err
}

func (f backupFile) getMarkerPath(directory string) string {
	// One of the two is missing, and opening the wallet reports any other error.
	walletKey, _ := os.ReadFile(filepath.Join(directory, walletstore.KeyFileName))
	hostKey, _ := os.ReadFile(filepath.Join(directory, walletstore.HostKeyFileName))
	digest := sha256.Sum256(fmt.Appendf(nil, "%q %q %q %#v", walletKey, hostKey, filepath.Base(f.path), f.parameters))
	return filepath.Join(filepath.Dir(f.path), fmt.Sprintf("%x%s", digest[:8], vfs.TemporarySuffix))
}

func isSameFile(path, otherPath string) bool {
	info, err := os.Lstat(path)
	otherInfo, otherErr := os.Lstat(otherPath)
	return err == nil && otherErr == nil && os.SameFile(info, otherInfo)
}

// checkEarlierFile syncs the name of the file that an interrupted run wrote, unless a supplied passphrase is not that file's.
func (f backupFile) checkEarlierFile() (isEncrypted bool, err error) {
	passphrase, err := f.getPassphrase()
	if err != nil {
		return false, err
	}
	if err = f.readHeader(""); errors.Is(err, walletstore.ErrPassphraseRequired) {
		if isEncrypted, err = true, nil; passphrase != "" {
			err = f.readHeader(passphrase)
		}
	}
	if err != nil || passphrase != "" && !isEncrypted {
		return false, cmp.Or(checkOutputPath(f.path, nil), err)
	}
	return isEncrypted, explainSyncError(f.path, vfs.OS.SyncDirectory(filepath.Dir(f.path)))
}

func (f backupFile) readHeader(passphrase string) error {
	file, err := os.Open(f.path)
	if err != nil {
		return err
	}
	_, err = walletstore.ReadBackup(file, passphrase)
	return errors.Join(err, file.Close())
}
