//go:build unix

package test

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"example.com/lodestone/fleet"
	"example.com/lodestone/internal/cli"
	"example.com/lodestone/internal/protocol/replica"
	"example.com/lodestone/wallet"
)

// A rollback saves the state of a running server, and returns the function that
// puts that state back while the server is down.
type rollback func(f *testFleet, server int) (restore func())

func prepareSnapshotRestore(f *testFleet, server int) func() {
	snapshotDirectory := filepath.Join(f.t.TempDir(), "snapshot")
	f.runCommand(cli.ExitOK, "server", "snapshot", "--dir", f.GetServerDirectory(server), snapshotDirectory)
	return func() {
		f.runCommand(cli.ExitOK, "server", "restore", "--dir", f.GetServerDirectory(server), "--yes", "--ignore-rollback-bound", snapshotDirectory)
	}
}

func preparePlainCopyRestore(f *testFleet, server int) func() {
	dataDirectory, copyDirectory := f.GetDataDirectory(server), filepath.Join(f.t.TempDir(), "copy")
	requireNoError(f.t, f.Stop(server))
	requireNoError(f.t, exec.Command("cp", "-r", dataDirectory, copyDirectory).Run())
	f.startServers()
	return func() {
		requireNoError(f.t, os.RemoveAll(dataDirectory))
		requireNoError(f.t, exec.Command("cp", "-r", copyDirectory, dataDirectory).Run())
	}
}

func prepareWipe(f *testFleet, server int) func() {
	return func() { requireNoError(f.t, os.RemoveAll(f.GetDataDirectory(server))) }
}

// Every coin of the payee is fractured on the target, so the payee has no channel key there.
func TestRepairAfterRollback(t *testing.T) {
	const target, coinCount = 7, 20
	for name, prepare := range map[string]rollback{
		"snapshot":        prepareSnapshotRestore,
		"plain copy":      preparePlainCopyRestore,
		"empty directory": prepareWipe,
	} {
		t.Run(name, func(t *testing.T) {
			f := acquireFleet(t)
			payer, payee := f.newWallet(), f.newWallet()
			spent := payer.mintCoins(coinCount)
			restore := prepare(f, target)
			payee.receivePayment(payer.sendCoins(coinCount), wallet.OutcomeSaved)
			received := payee.repairCoins()

			f.killServers(target)
			restore()
			f.startServers()
			f.requireNotPassing([]int{target}, spent...)
			f.requireNotPassing([]int{target}, received...)
			report, err := payee.Check(f.newContext(longTimeout), wallet.CheckRequest{})
			requireNoError(t, err)
			if expected := ".......N................."; report.Fractured != coinCount || report.Coins[0].Servers != expected {
				t.Fatalf("check = %+v, expected %d fractured coins with servers %s", report, coinCount, expected)
			}

			payee.repairCoins()
			if fixCount := f.getStatus(target).Counters.FixResults[replica.ResultPass]; fixCount < coinCount {
				t.Errorf("the target applied %d fixes, expected at least %d", fixCount, coinCount)
			}
			payer.cancelPayments(coinCount, wallet.OutcomeTaken)
		})
	}
}

func TestCoinSavedOn14ServersSurvivesTwoRollbacks(t *testing.T) {
	f := acquireFleet(t)
	payer, payee := f.newWallet(), f.newWallet()
	payer.mintCoins(1)
	restores := []func(){prepareSnapshotRestore(f, 0), prepareSnapshotRestore(f, 13)}
	f.killServers(listServers(14, 25)...)
	payee.receivePayment(payer.sendCoins(1), wallet.OutcomeSaved)
	payee.reopenWallet()

	// 13 disks now show the payer as the owner, and only 12 the payee.
	f.killServers(0, 13)
	for _, restore := range restores {
		restore()
	}
	f.startServers()
	f.requireNotPassing(listServersExcept(listServers(1, 13)...), payee.listOwnedCoins()...)
	payer.cancelPayments(1, wallet.OutcomeTaken)
	payee.repairCoins()
}

func TestAllServersKilledAndRestarted(t *testing.T) {
	for name, isReboot := range map[string]bool{"witnesses kept": false, "witnesses lost": true} {
		t.Run(name, func(t *testing.T) {
			f := acquireFleet(t)
			payer, payee := f.newWallet(), f.newWallet()
			payer.mintCoins(6)
			payee.receivePayment(payer.sendCoins(3), wallet.OutcomeSaved)
			epochBefore := f.getStatus(0).Epoch
			f.killServers()
			if isReboot {
				for server := range fleet.ServerCount {
					requireNoError(t, os.RemoveAll(f.GetRuntimeDirectory(server)))
				}
			}
			f.startServers()
			if hasRecovered := f.getStatus(0).Epoch != epochBefore; hasRecovered != isReboot {
				t.Fatalf("the epoch changed = %t, expected %t", hasRecovered, isReboot)
			}

			// An intact disk loses no AN, so these coins need no repair.
			f.waitUntilPassing(listServersExcept(), payer.listOwnedCoins()...)
			payer.cancelPayments(3, wallet.OutcomeTaken)
			payee.receivePayment(payer.sendCoins(3), wallet.OutcomeSaved)
			if coinCount := len(payee.repairCoins()); coinCount != 6 {
				t.Errorf("the payee owns %d coins, expected 6", coinCount)
			}
		})
	}
}
