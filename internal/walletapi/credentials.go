package walletapi

import (
	"cmp"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"

	"example.com/lodestone/internal/textinput"
)

const maxPEMFileSize = 1 << 20

// CredentialFiles holds the paths of a daemon's secrets. See [LoadOrCreateToken] for the tokens.
type CredentialFiles struct {
	// Token can spend. MetricsToken opens only /metrics, and BackupToken only the backup routes.
	Token, MetricsToken, BackupToken string
	// ReadToken, ReceiveToken and SendToken have that scope in every wallet. Each may be empty, for no such token.
	ReadToken, ReceiveToken, SendToken string
	// Certificate and Key are PEM files, or empty for plain HTTP.
	Certificate, Key string
}

// Credentials holds the content of some CredentialFiles. It is safe for concurrent use.
type Credentials struct {
	files                            CredentialFiles
	token, metricsToken, backupToken atomic.Pointer[string]
	// scopedTokens is indexed like scopeNames. An element without a file is nil.
	scopedTokens [len(scopeNames)]atomic.Pointer[string]
	certificate  atomic.Pointer[tls.Certificate]
}

// LoadCredentials reads files. [Serve] then follows their changes.
func LoadCredentials(files CredentialFiles) (*Credentials, error) {
	credentials := &Credentials{files: files}
	return credentials, credentials.reloadFiles()
}

// reloadFiles returns the errors of the files that fail. It keeps the previous certificate; see reloadToken for a token.
func (c *Credentials) reloadFiles() error {
	err := errors.Join(reloadToken(&c.token, c.files.Token), reloadToken(&c.metricsToken, c.files.MetricsToken), reloadToken(&c.backupToken, c.files.BackupToken))
	for index, path := range [...]string{c.files.ReadToken, c.files.ReceiveToken, c.files.SendToken} {
		if path != "" {
			err = errors.Join(err, reloadToken(&c.scopedTokens[index], path))
		}
	}
	if c.files.Certificate == "" {
		return err
	}
	certificate, certificateErr := c.files.LoadCertificate()
	if certificateErr == nil {
		c.certificate.Store(&certificate)
	}
	return errors.Join(err, certificateErr)
}

func (c *Credentials) getTokens() [3 + len(scopeNames)]string {
	tokens := [3 + len(scopeNames)]string{*c.token.Load(), *c.metricsToken.Load(), *c.backupToken.Load()}
	for index := range c.scopedTokens {
		if token := c.scopedTokens[index].Load(); token != nil {
			tokens[3+index] = *token
		}
	}
	return tokens
}

// hasToken reports whether any of the files holds token.
func (c *Credentials) hasToken(token string) bool {
	tokens := c.getTokens()
	return token != "" && slices.ContainsFunc(tokens[:], func(expected string) bool { return isSameSecret(token, expected) })
}

// findScopes returns the scopes whose files hold token. One file may serve several.
func (c *Credentials) findScopes(token string) (scopes scopeSet) {
	for index := range c.scopedTokens {
		if expected := c.scopedTokens[index].Load(); expected != nil && isSameSecret(token, *expected) {
			scopes |= 1 << index
		}
	}
	return scopes
}

// reloadToken sets current to the token in path. If that file is refused, and no longer holds current, it revokes
// current by a random token that nobody knows.
func reloadToken(current *atomic.Pointer[string], path string) error {
	token, err := LoadOrCreateToken(path)
	if err == nil {
		current.Store(&token)
	} else if previous := current.Load(); previous != nil && !mayHoldToken(path, *previous) {
		current.Store(new(rand.Text()))
		return fmt.Errorf("%w; the previous token of this file is revoked", err)
	}
	return err
}

// mayHoldToken reports whether the file at path holds token, or a transient fault of the machine prevents its read.
func mayHoldToken(path, token string) bool {
	content, err := textinput.ReadFile(path, maxTokenFileSize)
	if errno, ok := errors.AsType[syscall.Errno](err); ok {
		return slices.Contains([]syscall.Errno{syscall.EMFILE, syscall.ENFILE, syscall.ENOMEM, syscall.EIO}, errno)
	}
	return err == nil && isSameSecret(strings.TrimSpace(string(content)), token)
}

// LoadCertificate reads f.Certificate and f.Key.
func (f *CredentialFiles) LoadCertificate() (certificate tls.Certificate, err error) {
	chain, chainErr := textinput.ReadFile(f.Certificate, maxPEMFileSize)
	key, keyErr := textinput.ReadFile(f.Key, maxPEMFileSize)
	if err = cmp.Or(chainErr, keyErr); err == nil {
		certificate, err = tls.X509KeyPair(chain, key)
	}
	if err != nil {
		return certificate, fmt.Errorf("load --tls-cert and --tls-key: %w", err)
	}
	return certificate, nil
}

func (c *Credentials) getCertificate(*tls.ClientHelloInfo) (*tls.Certificate, error) {
	return c.certificate.Load(), nil
}
