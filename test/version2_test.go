//go:build unix

package test

import (
	"path/filepath"
	"testing"

	"example.com/lodestone/internal/localfleet"
	"example.com/lodestone/internal/server/membership"
	"example.com/lodestone/wallet"
)

// requireHealthy fails unless the wallet has coinCount coins that pass on all servers without a repair.
func (w *testWallet) requireHealthy(coinCount int) {
	w.f.t.Helper()
	report, err := w.Check(w.f.newContext(longTimeout), wallet.CheckRequest{})
	if err != nil || report.Healthy != coinCount {
		w.f.t.Fatalf("check = %+v with error %v, expected %d healthy coins", report, err, coinCount)
	}
}

// Release v0.2.0 wrote the archive. The owner minted 6 coins, server 7 wrote
// a snapshot and was wiped, and the owner minted 2 more and repaired all.
func TestVersion2ServerDataOpensWhole(t *testing.T) {
	const target = 7
	f := createOwnFleet(t, func(directory string, options localfleet.Options) (*localfleet.Fleet, error) {
		return extractFleet("testdata/version2-fleet.zip", directory, options, "owner")
	})
	f.startServers()
	owner := f.openWallet(filepath.Join(f.Directory, "../owner"))
	owner.requireHealthy(8)
	for _, server := range listServersExcept() {
		if status := f.getStatus(server); status.DiscardCause != "" || server == target && status.Incarnations != 3 {
			t.Fatalf("server %d has discard cause %q and incarnation %d, expected no discard, and 3 on server %d", server, status.DiscardCause, status.Incarnations, target)
		}
	}

	f.killServers(target)
	requireNoError(t, f.Restore(target, filepath.Join(f.Directory, "../snapshot-07")))
	f.startServers()
	if status := f.getStatus(target); status.DiscardCause != membership.DiscardAbandoned || status.Coins.WithoutNumber != 2 {
		t.Errorf("the snapshot has discard cause %q and lacks %d ANs, expected an abandoned disk and 2", status.DiscardCause, status.Coins.WithoutNumber)
	}
	owner.runRepair()
	owner.requireHealthy(8)
}
