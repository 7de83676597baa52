package fleetwatch

import (
	"bytes"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"example.com/lodestone/fleet"
)

func generateFleet(t *testing.T) (*fleet.Fleet, *fleet.Secrets) {
	addresses := make([]fleet.Addresses, fleet.ServerCount)
	for index := range addresses {
		addresses[index] = fleet.BuildAddresses("127.0.0.1", 20000+3*index)
	}
	generated, secrets, err := fleet.Generate(addresses)
	if err != nil {
		t.Fatal(err)
	}
	return generated, secrets
}

func TestOnlyNewAddressesOfTheSameFleetAreApplied(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		current, _ := generateFleet(t)
		other, _ := generateFleet(t)
		path := filepath.Join(t.TempDir(), "fleet.toml")
		moved := bytes.Replace(current.Encode(), []byte("127.0.0.1:20000"), []byte("127.0.0.2:20000"), 1)
		var log bytes.Buffer
		var applied []string
		go NewTracker(path, current, slog.New(slog.NewTextHandler(&log, nil)), func(loaded *fleet.Fleet) {
			applied = append(applied, loaded.Servers[0].Address)
		}).WatchFile(t.Context())
		for _, content := range [][]byte{current.Encode(), moved[:len(moved)/2], other.Encode(), moved, current.Encode()} {
			if err := os.WriteFile(path, content, 0o600); err != nil {
				t.Fatal(err)
			}
			time.Sleep(3 * pollInterval)
			synctest.Wait()
		}
		if expected := []string{"127.0.0.2:20000", "127.0.0.1:20000"}; !slices.Equal(applied, expected) {
			t.Errorf("applied %q, expected %q", applied, expected)
		}
		if actual := strings.Count(log.String(), "fleet file ignored"); actual != 2 {
			t.Errorf("%d warnings, expected one for the truncated file and one for the other fleet:\n%s", actual, &log)
		}
	})
}
