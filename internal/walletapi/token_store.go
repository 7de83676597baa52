package walletapi

import (
	"crypto/rand"
	"crypto/sha256"
	"crypto/subtle"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"example.com/lodestone/internal/treefile"
	"example.com/lodestone/internal/vfs"
	"example.com/lodestone/wallet"
)

const (
	tokenStoreFileName = "tokens.db"
	// version1TokenBucket holds the rows of a token store of version 1, which is a bbolt file.
	version1TokenBucket = "token-digests-1"
)

// TokenStore maps the ID of each hosted wallet to the SHA-256 of its token. A token has 130 random
// bits, so its digest needs neither a salt nor a slow hash. It is safe for concurrent use.
type TokenStore struct{ database *treefile.File }

// OpenTokenStore opens, migrates or creates the store in directory, whose lock the caller must hold.
func OpenTokenStore(directory string) (*TokenStore, error) {
	path := filepath.Join(directory, tokenStoreFileName)
	database, err := treefile.Open(vfs.OS, path)
	if isVersion1 := errors.Is(err, treefile.ErrBoltFormat); isVersion1 || errors.Is(err, fs.ErrNotExist) {
		if err = createTokenStore(path, isVersion1); err == nil {
			database, err = treefile.Open(vfs.OS, path)
		}
	}
	if err != nil {
		return nil, addTokenStoreAdvice(err)
	}
	return &TokenStore{database}, nil
}

func createTokenStore(path string, replacesVersion1 bool) error {
	return treefile.Create(vfs.OS, path, 0, func(database *treefile.File) error {
		if !replacesVersion1 {
			return nil
		}
		return database.Update(func(rows *treefile.Transaction) error {
			return treefile.ReadBoltBucket(vfs.OS, path, version1TokenBucket, rows.Put)
		})
	})
}

func addTokenStoreAdvice(err error) error {
	if !errors.Is(err, treefile.ErrDamaged) {
		return err
	}
	return fmt.Errorf("%w: %w; no coin is affected: stop the daemon, remove %s and issue new tokens", wallet.ErrCorrupt, err, tokenStoreFileName)
}

// Close closes the store's file.
func (s *TokenStore) Close() error { return s.database.Close() }

// issueToken durably replaces the token of walletID with a random one, and returns that.
func (s *TokenStore) issueToken(walletID string) (string, error) {
	token := rand.Text()
	digest := sha256.Sum256([]byte(token))
	return token, addTokenStoreAdvice(s.database.Update(func(rows *treefile.Transaction) error { return rows.Put([]byte(walletID), digest[:]) }))
}

// checkToken reports whether token is the current one of walletID.
func (s *TokenStore) checkToken(walletID, token string) (isValid bool, err error) {
	digest := sha256.Sum256([]byte(token))
	err = s.database.View(func(rows *treefile.Transaction) error {
		isValid = subtle.ConstantTimeCompare(rows.Get([]byte(walletID)), digest[:]) == 1
		return nil
	})
	return isValid, addTokenStoreAdvice(err)
}

// hasToken reports whether walletID has a token.
func (s *TokenStore) hasToken(walletID string) (hasToken bool, err error) {
	err = s.database.View(func(rows *treefile.Transaction) error {
		hasToken = rows.Get([]byte(walletID)) != nil
		return nil
	})
	return hasToken, addTokenStoreAdvice(err)
}
