package walletapi

import (
	"crypto/rand"
	"crypto/sha256"
	"crypto/subtle"
	"errors"
	"fmt"
	"strings"

	"example.com/lodestone/internal/rowstore"
	"example.com/lodestone/internal/treefile"
	"example.com/lodestone/internal/vfs"
	"example.com/lodestone/internal/walletstore"
	"example.com/lodestone/wallet"
)

const (
	tokenStoreFileName = walletstore.TokenFileName
	// The row of a closed account has closureKeyPrefix, with which no wallet ID starts, and the ID. Its value is closureVersion.
	closureKeyPrefix = walletstore.ClosureKeyPrefix
	closureVersion   = 1
)

// TokenStore maps the ID of each hosted wallet to the SHA-256 of its token, and lists the closed accounts. A token has
// 130 random bits, so its digest needs neither a salt nor a slow hash. It is safe for concurrent use.
type TokenStore struct {
	database rowstore.Store
	// failures gets the error of a failed write, after which no token can be replaced until the store is reopened.
	failures chan error
}

// OpenTokenStore opens, migrates or creates the store in directory, whose lock the caller must hold.
// If the file is an older copy, a wallet whose token was replaced since has none.
func OpenTokenStore(directory string) (*TokenStore, error) {
	database, err := walletstore.OpenTokenFile(vfs.OS, directory)
	if err != nil {
		return nil, addTokenStoreAdvice(err)
	}
	return NewTokenStore(rowstore.Tree{File: database}), nil
}

// NewTokenStore returns the store in database, such as a result of [wallet.Host.TokenRows].
func NewTokenStore(database rowstore.Store) *TokenStore {
	return &TokenStore{database, make(chan error, 1)}
}

func addTokenStoreAdvice(err error) error {
	if !errors.Is(err, treefile.ErrDamaged) {
		return err
	}
	return fmt.Errorf("%w: %w; no coin is affected: stop the daemon, remove %s and issue new tokens", wallet.ErrCorrupt, err, tokenStoreFileName)
}

// Close closes the store's file.
func (s *TokenStore) Close() error { return s.database.Close() }

// update commits the changes of write. After any failure but wallet.ErrCorrupt and
// wallet.ErrUnavailable, s.failures has an error.
func (s *TokenStore) update(write func(rowstore.Rows) error) error {
	err := s.database.Update(write)
	if err == nil || errors.Is(err, treefile.ErrDamaged) || errors.Is(err, wallet.ErrCorrupt) ||
		errors.Is(err, wallet.ErrUnavailable) {
		return addTokenStoreAdvice(err)
	}
	err = fmt.Errorf("%w: write %s: %w", wallet.ErrStorage, tokenStoreFileName, err)
	select {
	case s.failures <- err:
	default:
	}
	return err
}

// issueToken durably replaces the token of walletID and scopes with a random one, and returns that.
// With keepsExisting, it returns "" instead if there is such a token.
func (s *TokenStore) issueToken(walletID string, scopes scopeSet, keepsExisting bool) (token string, err error) {
	key := buildTokenKey(walletID, scopes)
	err = s.update(func(rows rowstore.Rows) error {
		if keepsExisting && rows.Get(key) != nil {
			return nil
		}
		token = scopes.buildTokenPrefix() + rand.Text()
		digest := sha256.Sum256([]byte(token))
		rowstore.AddTag(rows, treefile.ComputeTag(key))
		return rows.Put(key, digest[:])
	})
	return token, err
}

// checkToken reports whether token is a current one of walletID. For that of a closed account, it returns wallet.ErrAccountClosed.
func (s *TokenStore) checkToken(walletID, token string) (isValid bool, err error) {
	digest, key := sha256.Sum256([]byte(token)), buildTokenKey(walletID, parseTokenPrefix(token))
	if strings.Contains(walletID, "/") {
		return false, nil // It could name the row of another wallet's scoped token.
	}
	err = s.database.View(func(rows rowstore.Rows) error {
		if isValid = subtle.ConstantTimeCompare(rows.Get(key), digest[:]) == 1; isValid && rows.Get(buildClosureKey(walletID)) != nil {
			return fmt.Errorf("wallet %q: %w", walletID, wallet.ErrAccountClosed)
		}
		return nil
	})
	return isValid, addTokenStoreAdvice(err)
}

func buildClosureKey(walletID string) []byte { return []byte(closureKeyPrefix + walletID) }

func (s *TokenStore) addClosures(walletIDs ...string) error {
	return s.update(func(rows rowstore.Rows) (err error) {
		for _, id := range walletIDs {
			if key := buildClosureKey(id); err == nil && rows.Get(key) == nil {
				err = rows.Put(key, []byte{closureVersion})
			}
		}
		return err
	})
}

func (s *TokenStore) hasClosure(walletID string) (bool, error) {
	return s.hasRow(buildClosureKey(walletID))
}

// hasToken reports whether walletID, which may be any text, has a token with scopes.
func (s *TokenStore) hasToken(walletID string, scopes scopeSet) (bool, error) {
	if strings.Contains(walletID, "/") {
		return false, nil
	}
	return s.hasRow(buildTokenKey(walletID, scopes))
}

func (s *TokenStore) hasRow(key []byte) (exists bool, err error) {
	err = s.database.View(func(rows rowstore.Rows) error {
		exists = rows.Get(key) != nil
		return nil
	})
	return exists, addTokenStoreAdvice(err)
}

// listClosures returns the IDs that have a closure.
func (s *TokenStore) listClosures() (closedIDs []string, err error) {
	err = s.database.View(func(rows rowstore.Rows) error {
		for key := range rows.Ascend(buildClosureKey(""), buildClosureKey("\xff")) {
			closedIDs = append(closedIDs, string(key[len(closureKeyPrefix):]))
		}
		return nil
	})
	return closedIDs, addTokenStoreAdvice(err)
}
