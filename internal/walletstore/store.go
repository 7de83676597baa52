// Package walletstore keeps one wallet's seed, entries and history in a
// directory. Start with [Create] and [Open]. docs/formats.md has the layout.
package walletstore

import (
	"context"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"golang.org/x/crypto/chacha20poly1305"

	"example.com/lodestone/internal/client"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/vfs"
	"example.com/lodestone/internal/wal"
)

// The files of a wallet directory.
const (
	KeyFileName   = "wallet.key"
	FleetFileName = "fleet.toml"
	logFileName   = "wallet.log"
	lockFileName  = "wallet.lock"
)

const (
	lockTimeout       = 2 * time.Second
	lockRetryInterval = 10 * time.Millisecond
)

var (
	// ErrExists means that the directory already holds a wallet.
	ErrExists = errors.New("wallet already exists")
	// ErrNotExist means that the directory holds no wallet.
	ErrNotExist = errors.New("no wallet")
	// ErrStorage means that a write or sync failed. The Store accepts no more writes.
	ErrStorage = errors.New("wallet storage failed")
	// ErrClosed means that Close was called.
	ErrClosed = errors.New("wallet is closed")
)

// Config describes a wallet directory.
type Config struct {
	FS        vfs.FS
	Directory string
	// Passphrase encrypts the key file in Create, unless it is empty, and decrypts it in Open.
	Passphrase string
	// Reduce returns the shortest entry list that restores the same state as entries.
	Reduce func(seed coin.Seed, entries iter.Seq[client.Entry]) []client.Entry
	// OnCommit may be nil. It runs after each sync and its callbacks, and must not block.
	OnCommit func()
}

func (c *Config) getPath(name string) string { return filepath.Join(c.Directory, name) }

// Store is an open wallet directory. It is safe for concurrent use.
type Store struct {
	// FleetID, Seed and HasLabels come from the key file and do not change.
	FleetID   coin.FleetID
	Seed      coin.Seed
	HasLabels bool

	config Config
	lock   io.Closer
	aead   cipher.AEAD
	// log and baseSize belong to the writer goroutine. baseSize is the size of the
	// records that the last compaction left, without intents.
	log      *wal.Log
	baseSize int

	stateMutex sync.Mutex
	state      *state

	queueMutex         sync.Mutex
	queuedRecords      []byte
	queuedCallbacks    []func(error)
	unstoredOperations map[uint64]*Operation
	lastReference      uint64
	isClosed           bool
	err                error
	wakeup, stopped    chan struct{}
	failed             chan struct{}
}

// AcquireLock locks path. It waits up to 2 s for another holder, and then
// returns an error that wraps [vfs.ErrLocked].
func AcquireLock(ctx context.Context, fileSystem vfs.FS, path string) (io.Closer, error) {
	for deadline := time.Now().Add(lockTimeout); ; {
		lock, err := fileSystem.Lock(path)
		if !errors.Is(err, vfs.ErrLocked) {
			return lock, err
		}
		if time.Now().After(deadline) {
			return nil, fmt.Errorf("%w for more than %v; retry when that process has ended", err, lockTimeout)
		}
		select {
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-time.After(lockRetryInterval):
		}
	}
}

// Create durably writes the wallet of backup, or returns [ErrExists]. After an
// error or a crash the directory holds the whole wallet or none.
func Create(ctx context.Context, config Config, backup *Backup) (err error) {
	if err := config.FS.MkdirAll(config.Directory); err != nil {
		return err
	}
	lock, err := AcquireLock(ctx, config.FS, config.getPath(lockFileName))
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, lock.Close()) }()
	names, err := config.FS.List(config.Directory)
	if err != nil {
		return err
	}
	if slices.Contains(names, KeyFileName) {
		return fmt.Errorf("%w in %s", ErrExists, config.Directory)
	}
	// These files are from an interrupted Create, or the user's own. Neither is overwritten.
	for _, name := range []string{logFileName, FleetFileName} {
		if slices.Contains(names, name) {
			if err := config.FS.Rename(config.getPath(name), config.getPath(name+".old-"+rand.Text()[:8])); err != nil {
				return err
			}
		}
	}
	log, err := wal.Create(config.FS, config.getPath(logFileName), seal(newAEAD(&backup.Seed), backup.Records))
	if err != nil {
		return err
	}
	if err := errors.Join(log.Close(), vfs.WriteFile(config.FS, config.getPath(FleetFileName), backup.FleetFile)); err != nil {
		return err
	}
	return writeKeyFile(&config, &Backup{FleetID: backup.FleetID, Seed: backup.Seed, HasLabels: backup.HasLabels}, config.Passphrase)
}

func writeKeyFile(config *Config, key *Backup, passphrase string) error {
	text, err := key.Encode(passphrase)
	if err != nil {
		return err
	}
	return vfs.WriteFile(config.FS, config.getPath(KeyFileName), text)
}

// Open locks the directory and returns its Store and its entries, in order. The
// errors to expect are [ErrNotExist], [vfs.ErrLocked], [ErrPassphraseRequired],
// [ErrWrongPassphrase] and [ErrCorrupt]; none of them changes a file.
func Open(ctx context.Context, config Config) (*Store, iter.Seq[client.Entry], error) {
	keyPath := config.getPath(KeyFileName)
	text, err := vfs.ReadFile(config.FS, keyPath)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil, fmt.Errorf("%w in %s", ErrNotExist, config.Directory)
	} else if err != nil {
		return nil, nil, err
	}
	key, err := ParseBackup(text, config.Passphrase)
	if err != nil {
		return nil, nil, fmt.Errorf("read %s: %w", keyPath, err)
	}
	s := &Store{
		FleetID: key.FleetID, Seed: key.Seed, HasLabels: key.HasLabels, config: config, aead: newAEAD(&key.Seed), state: newState(),
		unstoredOperations: map[uint64]*Operation{},
		wakeup:             make(chan struct{}, 1), stopped: make(chan struct{}), failed: make(chan struct{}),
	}
	if s.lock, err = AcquireLock(ctx, config.FS, config.getPath(lockFileName)); err != nil {
		return nil, nil, err
	}
	var batches [][]byte
	s.log, err = wal.Open(config.FS, config.getPath(logFileName), func(sealed []byte) error {
		records, err := s.unseal(sealed)
		if err == nil {
			err = s.state.replay(records)
		}
		if batches = append(batches, records); len(batches) == 1 {
			s.baseSize = s.state.size - s.state.intentSize
		}
		return err
	})
	if errors.Is(err, wal.ErrCorrupt) || errors.Is(err, ErrCorrupt) || errors.Is(err, fs.ErrNotExist) {
		err = fmt.Errorf("%w: %w; restore a backup, or %s, into a new directory", ErrCorrupt, err, keyPath)
	}
	if err != nil {
		return nil, nil, errors.Join(err, s.lock.Close())
	}
	s.lastReference = s.state.lastReference
	go s.runWriter()
	return s, listEntries(batches), nil
}

// SetPassphrase atomically replaces the key file with one under passphrase, or
// with an unencrypted one if passphrase is empty.
func (s *Store) SetPassphrase(passphrase string) error {
	return s.runAfterSync(func() error {
		return writeKeyFile(&s.config, &Backup{FleetID: s.FleetID, Seed: s.Seed, HasLabels: s.HasLabels}, passphrase)
	})
}

func newAEAD(seed *coin.Seed) cipher.AEAD {
	key, err := hkdf.Key(sha256.New, seed[:], nil, "lodestone wallet log v1", chacha20poly1305.KeySize)
	if err != nil {
		panic(err) // The key size is valid.
	}
	aead, err := chacha20poly1305.NewX(key)
	if err != nil {
		panic(err) // The key size is valid.
	}
	return aead
}

func seal(aead cipher.AEAD, records []byte) []byte {
	nonce := make([]byte, aead.NonceSize(), aead.NonceSize()+len(records)+aead.Overhead())
	_, _ = rand.Read(nonce) // crypto/rand.Read never returns an error.
	return aead.Seal(nonce, nonce, records, nil)
}

func (s *Store) unseal(sealed []byte) ([]byte, error) {
	if nonceSize := s.aead.NonceSize(); len(sealed) >= nonceSize {
		if records, err := s.aead.Open(nil, sealed[:nonceSize], sealed[nonceSize:], nil); err == nil {
			return records, nil
		}
	}
	return nil, fmt.Errorf("%w: the log was not written with the seed in %s", ErrCorrupt, KeyFileName)
}
