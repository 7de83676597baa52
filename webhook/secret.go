package webhook

import (
	"crypto/rand"
	"encoding/base64"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"runtime"
	"strings"

	standardwebhooks "github.com/standard-webhooks/standard-webhooks/libraries/go"

	"example.com/lodestone/internal/textinput"
	"example.com/lodestone/internal/vfs"
)

const (
	secretPrefix = "whsec_"
	// The standard allows secrets of minSecretSize to maxSecretSize bytes.
	minSecretSize, newSecretSize, maxSecretSize = 24, 32, 64
	maxSecretFileSize                           = 1024
)

// ErrInvalidSecret reports a file of secrets that is malformed or accessible to other users.
var ErrInvalidSecret = errors.New("invalid webhook secret file")

// LoadOrCreateSecrets returns a signer and verifier for each line of the file at path: "whsec_", and 24 to 64 bytes in
// base64. If the file is missing, it writes a random secret there with mode 0600. No error contains a secret.
func LoadOrCreateSecrets(path string) ([]*standardwebhooks.Webhook, error) {
	secrets, err := loadSecrets(path)
	if !errors.Is(err, fs.ErrNotExist) {
		return secrets, err
	}
	var key [newSecretSize]byte
	_, _ = rand.Read(key[:]) // crypto/rand.Read never returns an error.
	line := secretPrefix + base64.StdEncoding.EncodeToString(key[:]) + "\n"
	if err := vfs.WriteFile(vfs.OS, path, []byte(line)); err != nil {
		return nil, err
	}
	return loadSecrets(path)
}

func loadSecrets(path string) (secrets []*standardwebhooks.Webhook, err error) {
	info, err := os.Stat(path)
	if err != nil {
		return nil, err
	}
	// A mounted secret grants its access to a group. Windows has access control lists instead of permission bits.
	if mode := info.Mode(); !mode.IsRegular() || mode&0o007 != 0 && runtime.GOOS != "windows" {
		return nil, fmt.Errorf("%w: %s has mode %v, expected a regular file without access for other users",
			ErrInvalidSecret, path, mode)
	}
	content, err := textinput.ReadFile(path, maxSecretFileSize)
	if err != nil {
		return nil, err
	}
	for text := range strings.FieldsSeq(string(content)) {
		encoded, hasPrefix := strings.CutPrefix(text, secretPrefix)
		key, err := base64.StdEncoding.DecodeString(encoded)
		if err != nil || !hasPrefix || len(key) < minSecretSize || len(key) > maxSecretSize {
			return nil, fmt.Errorf("%w: secret %d of %s is malformed, expected %s and %d to %d bytes in base64",
				ErrInvalidSecret, len(secrets)+1, path, secretPrefix, minSecretSize, maxSecretSize)
		}
		secret, _ := standardwebhooks.NewWebhookRaw(key) // It fails only for an empty key.
		secrets = append(secrets, secret)
	}
	if len(secrets) == 0 {
		return nil, fmt.Errorf("%w: %s is empty; name a new file to get a random secret", ErrInvalidSecret, path)
	}
	return secrets, nil
}
