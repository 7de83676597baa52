package hosts

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"encoding/hex"
	"encoding/pem"
	"errors"
	"math/big"
	"os"
	"path/filepath"
	"time"

	"example.com/lodestone/internal/verify/bench/workload"
)

const (
	tokenFileName = "api.token"
	// certificateFileName holds the certificate and its key.
	certificateFileName = "tls.pem"
	// serverName is in every request and certificate, since a host accepts it without --allow-host.
	serverName = "localhost"
)

// deriveToken returns the administrator's token of every host of w.
func deriveToken(w *workload.Workload) string {
	secret := w.DeriveSecret("host token", 0)
	return hex.EncodeToString(secret[:])
}

// deriveCertificate returns the self-signed certificate of every host of w, and its key, as PEM.
func deriveCertificate(w *workload.Workload) ([]byte, error) {
	seed := w.DeriveSecret("host certificate", 0)
	key := ed25519.NewKeyFromSeed(seed[:])
	template := &x509.Certificate{
		SerialNumber: big.NewInt(1), DNSNames: []string{serverName},
		NotBefore: time.Unix(0, 0), NotAfter: time.Date(9999, time.January, 1, 0, 0, 0, 0, time.UTC),
	}
	certificate, certificateErr := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	encodedKey, keyErr := x509.MarshalPKCS8PrivateKey(key)
	text := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate})
	text = append(text, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encodedKey})...)
	return text, errors.Join(certificateErr, keyErr)
}

func writeCredentials(w *workload.Workload, directory string) error {
	certificate, err := deriveCertificate(w)
	return errors.Join(err,
		os.WriteFile(filepath.Join(directory, tokenFileName), []byte(deriveToken(w)), 0o600),
		os.WriteFile(filepath.Join(directory, certificateFileName), certificate, 0o600))
}
