package fleet

import (
	"crypto/ed25519"
	"fmt"
	"slices"
)

// GenerateOperatorKey returns a new random key with which an operator signs successions. It belongs on no
// server, so that no copy of the servers, such as a rehearsal, can make a succession that is valid in production.
func GenerateOperatorKey() ed25519.PrivateKey { return generateSigningKey() }

// SaveOperatorKey writes key to a new file at path with mode 0600. It never replaces a file.
func SaveOperatorKey(path string, key ed25519.PrivateKey) error {
	return saveKey(path, formatOperatorKey, key.Seed(), privateFileMode)
}

// LoadOperatorKey reads a file that [SaveOperatorKey] wrote.
func LoadOperatorKey(path string) (ed25519.PrivateKey, error) {
	return loadPrivateKey(path, formatOperatorKey)
}

// SaveOperatorPublicKey writes key to a new file at path.
func SaveOperatorPublicKey(path string, key ed25519.PublicKey) error {
	return saveKey(path, formatOperatorPublicKey, key, publicFileMode)
}

// LoadOperatorPublicKey reads a file that [SaveOperatorPublicKey] wrote.
func LoadOperatorPublicKey(path string) (ed25519.PublicKey, error) {
	return loadKey(path, formatOperatorPublicKey)
}

// HasOperatorKeys reports whether operator keys sign the next succession. Otherwise f was assembled
// without them, and its identity keys sign until the succession of [Fleet.ProposeRegistration].
func (f *Fleet) HasOperatorKeys() bool { return len(f.Servers[0].OperatorKey) > 0 }

// checkOperatorKeyCount returns an error unless all of servers have an operator key, or none has.
func checkOperatorKeyCount(servers []Server) error {
	hasKey := func(server Server) bool { return len(server.OperatorKey) > 0 }
	index := slices.IndexFunc(servers, func(server Server) bool { return !hasKey(server) })
	if index >= 0 && slices.ContainsFunc(servers, hasKey) {
		return fmt.Errorf("%w: server %d has no operator_key, expected one for every server or for none", ErrInvalid,
			index)
	}
	return nil
}
