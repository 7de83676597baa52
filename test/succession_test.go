//go:build unix

package test

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/lodestone/fleet"
	"example.com/lodestone/internal/localfleet"
	"example.com/lodestone/internal/serverdir"
	"example.com/lodestone/internal/vfs"
	"example.com/lodestone/wallet"
)

// signSuccession changes f.Description, and no file, so that identity replaces server index.
func (f *testFleet) signSuccession(index int, identity *fleet.Identity) {
	t, addresses := f.t, f.Description.Servers[index].Addresses
	proposal, err := f.Description.ProposeServer(index, identity.DescribeServer(addresses))
	requireNoError(t, err)
	for _, signer := range listServersExcept(index)[:fleet.SignatureThreshold] {
		key, err := fleet.LoadOperatorKey(filepath.Join(f.GetOperatorDirectory(signer), serverdir.OperatorKeyFileName))
		requireNoError(t, err)
		signed, err := f.Description.SignAsOperator(proposal, key)
		requireNoError(t, err)
		requireNoError(t, proposal.AddSignatures(signed))
	}
	f.Description, err = f.Description.Apply(proposal)
	requireNoError(t, err)
}

// replaceOperator gives the running server index new keys and an empty directory.
func (f *testFleet) replaceOperator(index int) {
	t, identity, addresses := f.t, fleet.GenerateIdentity(), f.Description.Servers[index].Addresses
	f.signSuccession(index, identity)
	requireNoError(t, vfs.WriteFile(vfs.OS, f.GetFleetPath(), f.Description.Encode()))
	waitUntil(t, func() error {
		if log, _ := os.ReadFile(f.GetLogPath(index)); f.IsRunning(index) || !strings.Contains(string(log), "was replaced") {
			return fmt.Errorf("server %d has not exited because of its retired key", index)
		}
		return nil
	})
	requireNoError(t, errors.Join(os.RemoveAll(f.GetServerDirectory(index)),
		serverdir.Create(f.GetServerDirectory(index), identity, addresses, nil)))
	f.startServers(index)
}

// startPayments makes each of wallets pay the next in a loop. stop checks that every payment was saved, and returns their number.
func (f *testFleet) startPayments(wallets []*testWallet) (stop func() int64) {
	var payers errgroup.Group
	var isStopped atomic.Bool
	var savedCount atomic.Int64
	for index, payer := range wallets {
		payers.Go(func() error {
			for !isStopped.Load() {
				sent, err := payer.Send(f.t.Context(), wallet.SendRequest{Count: 1})
				if errors.Is(err, wallet.ErrInsufficientCoins) {
					index++
					payer = wallets[index%len(wallets)]
					continue
				} else if err != nil {
					return err
				}
				result, err := wallets[(index+1)%len(wallets)].Receive(f.t.Context(), wallet.ReceiveRequest{Payment: sent.Payment})
				if err := errors.Join(err, result.Err()); err != nil {
					return err
				}
				savedCount.Add(1)
			}
			return nil
		})
	}
	return func() int64 {
		isStopped.Store(true)
		requireNoError(f.t, payers.Wait())
		return savedCount.Load()
	}
}

func TestOperatorsAreReplacedUnderLoad(t *testing.T) {
	f := acquireDisposableFleet(t)
	first, offline := f.Description, f.newWallet()
	offline.mintCoins(5)
	backup := offline.createBackup(wallet.BackupOptions{})
	export, exportErr := offline.ExportWatchOnly()
	requireNoError(t, exportErr)
	offline.closeWallet()
	// The last wallet runs, but makes no payment.
	online := []*testWallet{f.newWallet(), f.newWallet(), f.newWallet(), f.newWallet()}
	for _, w := range online {
		w.mintCoins(50)
		defer w.startRunning()()
	}

	stopPayments := f.startPayments(online[:3])
	for _, index := range []int{7, 20, 7} {
		f.replaceOperator(index)
	}
	f.startServers()
	if savedCount := stopPayments(); savedCount < 10 {
		t.Fatalf("%d payments ran during the replacements, expected at least 10", savedCount)
	}
	for _, w := range online {
		f.waitUntilPassing(listServersExcept(), w.listOwnedCoins()...)
	}

	offline.reopenWallet()
	offline.repairCoins()
	offline.reopenWallet()
	copied := &testWallet{Wallet: offline.Wallet, f: f, directory: t.TempDir()}
	_, err := wallet.Restore(t.Context(), copied.directory, backup, wallet.RestoreOptions{})
	requireNoError(t, err)
	copied.reopenWallet()
	defer copied.closeWallet()
	for index, w := range append(online, offline, copied) {
		if actual := w.Fleet(); actual.GetSequence() != 3 || actual.ID != first.ID {
			t.Errorf("wallet %d has sequence %d of fleet %x, expected 3 of %x", index, actual.GetSequence(), actual.ID, first.ID)
		}
	}
	if report, err := wallet.CheckWatchOnly(t.Context(), export, nil); err != nil || report.Healthy != 5 {
		t.Errorf("watch-only report is %+v with error %v, expected 5 healthy coins", report, err)
	}
}

func TestReplacedServerWithAnOldFleetFileStops(t *testing.T) {
	const replaced = 7
	f := acquireDisposableFleet(t)
	f.killServers(replaced)
	f.signSuccession(replaced, fleet.GenerateIdentity())
	requireNoError(t, vfs.WriteFile(vfs.OS, f.GetFleetPath(), f.Description.Encode()))
	// A peer that had not yet read the succession would later pass it on over its link.
	for _, peer := range listServersExcept(replaced) {
		waitUntil(t, func() error {
			if log, _ := os.ReadFile(f.GetLogPath(peer)); !strings.Contains(string(log), "adopted a succession") {
				return fmt.Errorf("server %d has not adopted the succession", peer)
			}
			return nil
		})
	}
	// Without --fleet the server reads the file in its own directory, which lacks the succession.
	output, err := exec.CommandContext(f.newContext(30*time.Second), binaryPath, "server", "run", "--dir", f.GetServerDirectory(replaced)).CombinedOutput()
	if err == nil || !strings.Contains(string(output), "was replaced") {
		t.Fatalf("the replaced server ended with %v, expected it to stop because it was replaced:\n%s", err, output)
	}
}

func TestRestoreStartsOverAfterItLearnsASuccession(t *testing.T) {
	f := acquireDisposableFleet(t)
	first, original := f.Description, f.newWallet()
	seed := original.createBackup(wallet.BackupOptions{SeedOnly: true})
	original.mintCoins(3)
	f.replaceOperator(7)
	countScanSteps := func(servers *fleet.Fleet) int64 {
		var count atomic.Int64
		report, err := wallet.Restore(t.Context(), t.TempDir(), seed, wallet.RestoreOptions{Fleet: servers, OnProgress: func(wallet.Progress) { count.Add(1) }})
		if err != nil || report.Found != 3 {
			t.Fatalf("report = %+v with error %v, expected 3 found coins", report, err)
		}
		return count.Load()
	}
	if outdated, current := countScanSteps(first), countScanSteps(f.Description); outdated != 2*current {
		t.Errorf("the restore has %d steps with the outdated fleet file, expected twice the %d with the current one", outdated, current)
	}
}

func TestRestoreIgnoresAFleetThatIsOlderThanItsBackup(t *testing.T) {
	f := createOwnFleet(t, localfleet.Create)
	first := f.Description
	f.signSuccession(7, fleet.GenerateIdentity())
	backup := f.newWallet().createBackup(wallet.BackupOptions{})
	directory := t.TempDir()
	if _, err := wallet.Restore(f.newContext(2*time.Second), directory, backup, wallet.RestoreOptions{Fleet: first}); !errors.Is(err, wallet.ErrNoQuorum) {
		t.Fatalf("the restore without servers ended with %v, expected no quorum", err)
	}
	stored, err := fleet.Load(filepath.Join(directory, serverdir.FleetFileName))
	if requireNoError(t, err); stored.GetSequence() != 1 {
		t.Errorf("the restored wallet has fleet sequence %d, expected 1", stored.GetSequence())
	}
}
