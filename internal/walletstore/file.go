package walletstore

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"runtime/debug"
	"sync/atomic"

	"go.etcd.io/bbolt"
	bolterrors "go.etcd.io/bbolt/errors"

	"example.com/lodestone/internal/protocol/coin"
)

const (
	// bucketName names the only bucket, and with it the version of the format.
	bucketName = "wallets-2"
	// fillPercent is a compromise between the history, which only grows at its end, and the hashed index.
	fillPercent = 0.8
	// A file of more than minReleasedSize bytes leaves the resident set after every releaseInterval transactions.
	minReleasedSize = 32 << 20
	releaseInterval = 32
)

// file is an open bbolt database of sealed rows.
type file struct {
	bolt             *bbolt.DB
	keys             *fileKeys
	transactionCount atomic.Uint32
}

func buildBoltOptions() *bbolt.Options {
	return &bbolt.Options{Timeout: lockTimeout, FreelistType: bbolt.FreelistMapType, NoStatistics: true}
}

// createFile creates an empty database at path, which must not exist. Its transactions are not synced.
func createFile(path string, seed *coin.Seed) (*file, error) {
	options := buildBoltOptions()
	options.NoSync, options.NoGrowSync = true, true
	bolt, err := bbolt.Open(path, 0o600, options)
	if err != nil {
		return nil, err
	}
	err = bolt.Update(func(tx *bbolt.Tx) error {
		_, err := tx.CreateBucket([]byte(bucketName))
		return err
	})
	if err != nil {
		return nil, errors.Join(err, bolt.Close())
	}
	return &file{bolt: bolt, keys: deriveFileKeys(seed)}, nil
}

// openFile opens the existing database at path. After an error that wraps ErrCorrupt, the file is unchanged.
func openFile(path string, seed *coin.Seed) (*file, error) {
	if err := checkFileSize(path); err != nil {
		return nil, err
	}
	if err := checkFreeList(path); err != nil {
		return nil, err
	}
	bolt, err := bbolt.Open(path, 0o600, buildBoltOptions())
	if err != nil {
		return nil, fmt.Errorf("open %s: %w", path, err)
	}
	// The last process may have died between the write of its last commit and the sync.
	if err := bolt.Sync(); err != nil {
		return nil, errors.Join(err, bolt.Close())
	}
	return &file{bolt: bolt, keys: deriveFileKeys(seed)}, nil
}

// checkFreeList reads the list of free pages under a shared lock, since a panic within bbolt.Open never releases its lock.
func checkFreeList(path string) error {
	return convertPanic(func() error {
		options := buildBoltOptions()
		options.ReadOnly, options.PreLoadFreelist = true, true
		bolt, err := bbolt.Open(path, 0o600, options)
		if err != nil {
			return fmt.Errorf("open %s: %w", path, err)
		}
		return bolt.Close()
	})
}

// checkFileSize returns ErrCorrupt if path lacks pages that its last commit had synced.
// An interrupted commit cannot cause that: it syncs its pages before it writes their count.
func checkFileSize(path string) error {
	info, err := os.Stat(path)
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%w: %s is missing", ErrCorrupt, path)
	} else if err != nil {
		return err
	}
	// A database has at least four pages, and bbolt would initialize an empty file.
	if info.Size() < 4*4096 {
		return fmt.Errorf("%w: %s is truncated to %d bytes", ErrCorrupt, path, info.Size())
	}
	options := buildBoltOptions()
	options.ReadOnly = true
	bolt, err := bbolt.Open(path, 0o600, options)
	if errors.Is(err, bolterrors.ErrInvalid) || errors.Is(err, bolterrors.ErrChecksum) || errors.Is(err, bolterrors.ErrVersionMismatch) {
		return fmt.Errorf("%w: %s: %w", ErrCorrupt, path, err)
	} else if err != nil {
		return fmt.Errorf("open %s: %w", path, err)
	}
	return errors.Join(bolt.View(func(tx *bbolt.Tx) error {
		if tx.Size() > info.Size() {
			return fmt.Errorf("%w: %s is truncated to %d bytes, expected at least %d", ErrCorrupt, path, info.Size(), tx.Size())
		}
		return nil
	}), bolt.Close())
}

// convertPanic runs access. bbolt has no page checksums, and panics or faults on a damaged page.
func convertPanic(access func() error) (err error) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("%w: %s has a damaged page: %v", ErrCorrupt, databaseFileName, cause)
		}
	}()
	return access()
}

// view runs read on the last commit.
func (f *file) view(read func(transaction) error) error { return f.runTransaction(f.bolt.View, read) }

// update commits what write puts and deletes, atomically, unless it returns an error.
func (f *file) update(write func(transaction) error) error {
	return f.runTransaction(f.bolt.Update, write)
}

func (f *file) runTransaction(run func(func(*bbolt.Tx) error) error, access func(transaction) error) error {
	err := convertPanic(func() error {
		return run(func(tx *bbolt.Tx) error {
			if f.transactionCount.Add(1)%releaseInterval == 0 && tx.Size() > minReleasedSize {
				releaseMapping(f.bolt.Info().Data, tx.Size())
			}
			bucket := tx.Bucket([]byte(bucketName))
			if bucket == nil {
				return fmt.Errorf("%w: %s has no bucket %q, so it is damaged or from a newer program", ErrCorrupt, databaseFileName, bucketName)
			}
			bucket.FillPercent = fillPercent
			return access(transaction{bucket, f.keys})
		})
	})
	if errors.Is(err, bolterrors.ErrDatabaseNotOpen) {
		return ErrClosed
	}
	return err
}
