package walletapi

import (
	"crypto/rand"
	"crypto/sha256"
	"crypto/subtle"
	"errors"
	"fmt"
	"path/filepath"
	"time"

	"go.etcd.io/bbolt"

	"example.com/lodestone/internal/vfs"
)

const tokenStoreFileName = "tokens.db"

// tokenBucket maps a wallet ID to the SHA-256 of its token. Its name carries the format version.
// A token has 130 random bits, so its digest needs neither a salt nor a slow hash.
var tokenBucket = []byte("token-digests-1")

// TokenStore holds the digest of one token for each hosted wallet. It is safe for concurrent use.
type TokenStore struct{ database *bbolt.DB }

// OpenTokenStore opens or creates the store in directory, whose lock the caller must hold.
func OpenTokenStore(directory string) (*TokenStore, error) {
	path := filepath.Join(directory, tokenStoreFileName)
	database, err := bbolt.Open(path, 0o600, &bbolt.Options{Timeout: time.Second})
	if err != nil {
		return nil, fmt.Errorf("open %s: %w; if it is damaged, delete it and issue new tokens", path, err)
	}
	err = database.Update(func(transaction *bbolt.Tx) error {
		_, err := transaction.CreateBucketIfNotExists(tokenBucket)
		return err
	})
	if err = errors.Join(err, vfs.OS.SyncDirectory(directory)); err != nil {
		return nil, errors.Join(fmt.Errorf("open %s: %w", path, err), database.Close())
	}
	return &TokenStore{database}, nil
}

// Close closes the store's file.
func (s *TokenStore) Close() error { return s.database.Close() }

// issueToken durably replaces the token of walletID with a random one, and returns that.
func (s *TokenStore) issueToken(walletID string) (string, error) {
	token := rand.Text()
	digest := sha256.Sum256([]byte(token))
	return token, s.database.Update(func(transaction *bbolt.Tx) error {
		return transaction.Bucket(tokenBucket).Put([]byte(walletID), digest[:])
	})
}

// isValid reports whether token is the current one of walletID.
func (s *TokenStore) isValid(walletID, token string) (isValid bool) {
	digest := sha256.Sum256([]byte(token))
	// A closed store accepts no token.
	_ = s.database.View(func(transaction *bbolt.Tx) error {
		isValid = subtle.ConstantTimeCompare(transaction.Bucket(tokenBucket).Get([]byte(walletID)), digest[:]) == 1
		return nil
	})
	return isValid
}
