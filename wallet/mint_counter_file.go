package wallet

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"example.com/lodestone/internal/fileowner"
	"example.com/lodestone/internal/textinput"
	"example.com/lodestone/internal/vfs"
)

// mintCounterSize is the size to which spaces pad a counter, so that an overwrite changes one sector and not the file's size.
const mintCounterSize = 256

// findMintCounter returns the real path of the counter of the key file keyPath. If
// keyPath is a symbolic link without a counter beside it, the counter beside its target applies,
// also if this process cannot create it: the key's other names would not find a counter beside this link.
func findMintCounter(keyPath string) (string, error) {
	path := keyPath + mintCounterSuffix
	if _, err := os.Lstat(path); errors.Is(err, fs.ErrNotExist) {
		target, err := filepath.EvalSymlinks(keyPath)
		if err != nil {
			return "", err
		}
		path = target + mintCounterSuffix
	}
	if err := vfs.CheckSingleName(vfs.OS, path); err != nil {
		return "", err
	}
	return vfs.OS.ResolveLink(path)
}

// explainCounterError adds the remedies to err if it denies access to the counter path or its lock file. err may be nil.
func explainCounterError(err error, path string) error {
	if !errors.Is(err, fs.ErrPermission) && !errors.Is(err, syscall.EROFS) {
		return err
	}
	return fmt.Errorf("%w; nothing was minted. This user needs write access to %s and its %s file, which one mint by root gives the key's owner. "+
		`For a key on a read-only mount, use a single symbolic link LINK in a writable directory, and write the key's current counter, or {"version":%d} if it has none, to LINK%s`,
		err, path, mintCounterLockSuffix, mintCounterVersion, mintCounterSuffix)
}

func readMintCounter(path string) (counter mintCounter, err error) {
	text, err := vfs.ReadFile(vfs.OS, path)
	if errors.Is(err, fs.ErrNotExist) {
		return counter, nil
	} else if err != nil {
		return counter, err
	}
	if json.Unmarshal(textinput.Decode(text), &counter) != nil || counter.Version != mintCounterVersion {
		return counter, fmt.Errorf("%w: %s is not a mint counter of version %d", ErrMalformed, path, mintCounterVersion)
	}
	return counter, nil
}

// writeMintCounter durably replaces the counter path of the key file keyPath. If its directory is not writable, it overwrites the file.
func writeMintCounter(path, keyPath string, counter mintCounter) error {
	text, _ := json.Marshal(counter) // Its field types always encode.
	write := func(file vfs.File) error {
		size, err := file.Size()
		if err == nil {
			_, err = file.WriteAt(slices.Concat(text, bytes.Repeat([]byte{' '}, max(int(size), mintCounterSize)-len(text)-1), []byte{'\n'}), 0)
		}
		return err
	}
	err := vfs.ReplaceFile(vfs.OS, path, func(file vfs.File) error {
		shareWithKeyReaders(path+vfs.TemporarySuffix, keyPath)
		return write(file)
	})
	if err == nil {
		return vfs.OS.SyncDirectory(filepath.Dir(path))
	} else if !errors.Is(err, fs.ErrPermission) {
		return err
	}
	file, openErr := vfs.OS.OpenReadWrite(path)
	if openErr != nil {
		return err
	}
	return errors.Join(write(file), file.Sync(), file.Close())
}

// shareWithKeyReaders gives the file path, which root uses in a directory of root, the owner and group of the key file keyPath, and lets
// that group write it if it can read the key. They can sign any ID already, and could not mint with a counter or lock that only root can open.
func shareWithKeyReaders(path, keyPath string) {
	if os.Geteuid() != 0 || fileowner.Find(filepath.Dir(path)).UserID != 0 {
		return
	}
	key, keyErr := os.Stat(keyPath)
	file, err := os.Lstat(path)
	if keyErr != nil || err != nil || !file.Mode().IsRegular() || vfs.CheckSingleName(vfs.OS, path) != nil {
		return
	}
	mode := fs.FileMode(0o600)
	if key.Mode()&0o040 != 0 {
		mode = 0o660
	}
	// A container or a network file system may forbid it. The file still serves this process.
	if vfs.OS.CopyOwner(keyPath, path) == nil {
		_ = os.Chmod(path, mode)
	}
}
