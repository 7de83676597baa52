package walletapi

import (
	"cmp"
	"crypto/tls"
	"errors"
	"fmt"
	"sync/atomic"

	"example.com/lodestone/internal/textinput"
)

const maxPEMFileSize = 1 << 20

// CredentialFiles holds the paths of a daemon's secrets. See [LoadOrCreateToken] for the tokens.
type CredentialFiles struct {
	// Token can spend. MetricsToken opens only /metrics, and BackupToken only the backup routes.
	Token, MetricsToken, BackupToken string
	// Certificate and Key are PEM files, or empty for plain HTTP.
	Certificate, Key string
}

// Credentials holds the last valid content of each of some CredentialFiles. It is safe for concurrent use.
type Credentials struct {
	files                            CredentialFiles
	token, metricsToken, backupToken atomic.Pointer[string]
	certificate                      atomic.Pointer[tls.Certificate]
}

// LoadCredentials reads files. [Serve] then follows their changes.
func LoadCredentials(files CredentialFiles) (*Credentials, error) {
	credentials := &Credentials{files: files}
	return credentials, credentials.reloadFiles()
}

// reloadFiles keeps the previous value of each file that fails, and returns their errors.
func (c *Credentials) reloadFiles() error {
	err := errors.Join(reloadToken(&c.token, c.files.Token), reloadToken(&c.metricsToken, c.files.MetricsToken), reloadToken(&c.backupToken, c.files.BackupToken))
	if c.files.Certificate == "" {
		return err
	}
	certificate, certificateErr := c.files.LoadCertificate()
	if certificateErr == nil {
		c.certificate.Store(&certificate)
	}
	return errors.Join(err, certificateErr)
}

func (c *Credentials) getTokens() [3]string {
	return [...]string{*c.token.Load(), *c.metricsToken.Load(), *c.backupToken.Load()}
}

func reloadToken(current *atomic.Pointer[string], path string) error {
	token, err := LoadOrCreateToken(path)
	if err == nil {
		current.Store(&token)
	}
	return err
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
