package walletstore

import (
	"bytes"
	"cmp"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"sync/atomic"

	"example.com/lodestone/internal/vfs"
)

// EncryptionKeySize is the length of [Config.EncryptionKey] in bytes.
const EncryptionKeySize = 32

// encryptionKeyWorkFactor is the lowest that age accepts. A random key needs no stretching.
const encryptionKeyWorkFactor = 1

// ErrInvalidEncryptionKey means that [Config.EncryptionKey] cannot be a random key.
var ErrInvalidEncryptionKey = errors.New("invalid encryption key")

// KeyCache holds the decrypted content of the key file that was last read or written with it. While that file is
// unchanged, Open needs neither its passphrase nor a key derivation. The zero value is empty.
type KeyCache struct{ entry atomic.Pointer[keyCacheEntry] }

type keyCacheEntry struct {
	text []byte
	key  Key
}

func (c *KeyCache) storeKey(text []byte, key Key) {
	if c != nil {
		c.entry.Store(&keyCacheEntry{text, key})
	}
}

func (c *KeyCache) findKey(text []byte) (key Key, exists bool) {
	if c == nil {
		return Key{}, false
	}
	if entry := c.entry.Load(); entry != nil && bytes.Equal(entry.text, text) {
		return entry.key, true
	}
	return Key{}, false
}

// CheckEncryptionKey returns an error wrapping [ErrInvalidEncryptionKey] if key has another length than
// [EncryptionKeySize], or is one repeated byte, as a buffer is that was never filled.
func CheckEncryptionKey(key []byte) error {
	if len(key) != EncryptionKeySize {
		return fmt.Errorf("%w: it has %d bytes, expected %d", ErrInvalidEncryptionKey, len(key), EncryptionKeySize)
	}
	if bytes.Count(key, key[:1]) == len(key) {
		return fmt.Errorf("%w: all its bytes are equal, expected random ones", ErrInvalidEncryptionKey)
	}
	return nil
}

func (c *Config) checkEncryptionKey() error {
	if len(c.EncryptionKey) == 0 {
		return nil
	}
	return CheckEncryptionKey(c.EncryptionKey)
}

// getKeyFilePassphrase returns the passphrase of the key file. That of an EncryptionKey is its hexadecimal form.
func (c *Config) getKeyFilePassphrase() string {
	return cmp.Or(hex.EncodeToString(c.EncryptionKey), c.Passphrase)
}

func writeKeyFile(config *Config, key Key) error {
	if err := config.checkEncryptionKey(); err != nil {
		return err
	}
	backup := &Backup{Key: key}
	if len(config.EncryptionKey) > 0 {
		backup.workFactor = encryptionKeyWorkFactor
	}
	text, err := backup.Encode(config.getKeyFilePassphrase())
	if err != nil {
		return err
	}
	if err := vfs.WriteFile(config.FS, config.getKeyPath(), text); err != nil {
		return err
	}
	config.KeyCache.storeKey(text, key)
	return nil
}

func readKeyFile(config *Config) (Key, error) {
	if config.Key != nil {
		return *config.Key, nil
	}
	if err := config.checkEncryptionKey(); err != nil {
		return Key{}, err
	}
	text, err := vfs.ReadFile(config.FS, config.getKeyPath())
	switch {
	case errors.Is(err, fs.ErrNotExist) && config.IsHost:
		return Key{}, fmt.Errorf("%w host in %s", ErrNotExist, config.Directory)
	case errors.Is(err, fs.ErrNotExist):
		return Key{}, fmt.Errorf("%w in %s", ErrNotExist, config.Directory)
	case err != nil:
		return Key{}, err
	}
	if key, exists := config.KeyCache.findKey(text); exists && key.IsHost == config.IsHost {
		return key, nil
	}
	backup, err := ParseBackup(text, config.getKeyFilePassphrase())
	if err == nil {
		err = backup.checkKind(config.IsHost)
	}
	if err != nil {
		return Key{}, fmt.Errorf("read %s: %w", config.getKeyPath(), err)
	}
	config.KeyCache.storeKey(text, backup.Key)
	return backup.Key, nil
}
