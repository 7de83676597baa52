package serverdir

import (
	"crypto/ed25519"
	"errors"
	"os"
	"testing"

	"example.com/lodestone/fleet"
)

// A restore stores the records of a server with a read-only directory in its data directory.
func TestRevocationInTheDataDirectoryCounts(t *testing.T) {
	records, key := Records{Directory: t.TempDir(), DataDirectory: t.TempDir()}, make(ed25519.PublicKey, ed25519.PublicKeySize)
	if err := errors.Join(records.CheckRevocation(key),
		os.WriteFile(GetRevocationPath(records.DataDirectory, key), nil, 0o600)); err != nil {
		t.Fatal(err)
	}
	if err := records.CheckRevocation(key); !errors.Is(err, fleet.ErrInvalid) {
		t.Errorf("error %v, expected %v", err, fleet.ErrInvalid)
	}
	if files, err := records.ReadAll(); err != nil || len(files) != 1 {
		t.Errorf("a snapshot gets %d files and the error %v, expected the revocation", len(files), err)
	}
}
