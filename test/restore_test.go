//go:build unix

package test

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"flag"
	"path/filepath"
	"runtime"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/lodestone/fleet"
	"example.com/lodestone/internal/localfleet"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/protocol/replica"
	"example.com/lodestone/internal/store"
	"example.com/lodestone/internal/testenv"
	"example.com/lodestone/internal/vfs"
	"example.com/lodestone/internal/walletstore"
	"example.com/lodestone/internal/wire"
	"example.com/lodestone/wallet"
)

var restoreCoinCount = flag.Int("restore-coins", 150_000, "number of coins in the fleets of the restore tests")

var restoredSeed = coin.Seed{1}

// ownCoinCount is the number of coins of the restored wallet. They are spread over all IDs.
const ownCoinCount = 30

// createOwnFleet returns a stopped fleet that no other test uses.
func createOwnFleet(t *testing.T, create func(directory string, options localfleet.Options) (*localfleet.Fleet, error)) *testFleet {
	t.Helper()
	t.Parallel()
	fleetSlots <- struct{}{}
	t.Cleanup(func() { <-fleetSlots })
	t.Cleanup(testenv.WaitForFleetSlot())
	created, err := create(filepath.Join(t.TempDir(), "fleet"), localfleet.Options{Binary: binaryPath})
	requireNoError(t, err)
	f := &testFleet{Fleet: created, t: t}
	t.Cleanup(f.closeFleet)
	return f
}

// startSeededFleet returns a fleet of restoreCoinCount coins, and the seed backup of
// ownCoinCount of them. Unless hasLabels, the seed is of version 1 and every memo is zero.
func startSeededFleet(t *testing.T, hasLabels bool) (*testFleet, []byte) {
	t.Helper()
	f := createOwnFleet(t, localfleet.Create)
	var backup walletstore.Backup
	backup.FleetID, backup.Seed, backup.HasLabels = f.Description.ID, restoredSeed, hasLabels
	text, err := backup.Encode("")
	requireNoError(t, err)
	options := make([]store.Options, fleet.ServerCount)
	for index := range options {
		options[index] = store.Options{
			FS: vfs.OS, DataDirectory: f.GetDataDirectory(index), Fleet: f.Description.ID, Server: coin.ServerIndex(index), Parallelism: min(runtime.NumCPU(), 8),
		}
	}
	labeler, stride := coin.NewLabeler(backup.Seed.DeriveFindKey()), *restoreCoinCount/ownCoinCount
	requireNoError(t, store.BuildMany(options, stride*ownCoinCount, func(id coin.ID, states []replica.State) {
		owned, isOwn := ownership{Version: coin.Version{Coin: id, Generation: 1}, seed: &backup.Seed}, int(id)%stride == stride-1
		filler := sha256.Sum256(binary.LittleEndian.AppendUint32(nil, uint32(id)))
		root, memo := coin.Root(filler[:]), coin.Memo(filler[16:])
		if isOwn {
			root, memo = owned.buildTree().Root(), labeler.BuildMemo(id, 1)
		}
		if !hasLabels {
			memo = coin.Memo{}
		}
		for server := range states {
			states[server].Report = quorum.Report{Record: quorum.Record{Generation: 1, Tag: coin.BuildTag(root, memo)}, HasNumber: true}
			if states[server].Number = coin.AuthenticityNumber(filler[8:]); isOwn {
				states[server].Number = owned.getNumber(server)
			}
		}
	}))
	f.startServers()
	return f, text
}

// startRestoreProxy returns a proxy that opens the frames of restoredSeed.
func (f *testFleet) startRestoreProxy() *proxy {
	p := f.startProxy()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.seed = restoredSeed
	return p
}

// restoreWallet restores text into directory through servers, and requires that it then owns ownedCount coins.
func (f *testFleet) restoreWallet(directory string, text []byte, servers *fleet.Fleet, ownedCount int) wallet.RestoreReport {
	f.t.Helper()
	report, err := wallet.Restore(f.t.Context(), directory, text, wallet.RestoreOptions{Fleet: servers})
	requireNoError(f.t, err)
	if report.Balance.Owned != ownedCount || report.Balance.RestoreUnfinished {
		f.t.Fatalf("report = %+v, expected a finished restore with %d owned coins", report, ownedCount)
	}
	return report
}

// measureRestore logs the time of three restores and returns the bytes of the frames of a fourth.
func (f *testFleet) measureRestore(text []byte) (byteCount int) {
	f.t.Helper()
	for range 3 {
		startTime := time.Now()
		f.restoreWallet(f.t.TempDir(), text, f.Description, ownCoinCount)
		f.t.Logf("restore of %d coins among %d: %v", ownCoinCount, *restoreCoinCount, time.Since(startTime))
	}
	p := f.startProxy()
	f.restoreWallet(f.t.TempDir(), text, p.description, ownCoinCount)
	for _, m := range p.findMessages(func(message) bool { return true }) {
		byteCount += wire.PacketHeaderSize + wire.MaxEnvelopeOverhead + len(m.frame)
	}
	f.t.Logf("%d bytes sent and received", byteCount)
	return byteCount
}

func TestRestoreDownloadsOnlyItsOwnCoins(t *testing.T) {
	const maxByteCount = 1_000_000
	f, text := startSeededFleet(t, true)
	if byteCount := f.measureRestore(text); byteCount > maxByteCount {
		t.Errorf("the restore moved %d bytes, expected at most %d", byteCount, maxByteCount)
	}
}

func TestRestoreOfAnUnlabeledSeedDownloadsEachCoinOnce(t *testing.T) {
	// One entry has 7 bytes. The rest allows for retransmissions.
	const maxBytesPerCoin = 20
	f, text := startSeededFleet(t, false)
	if byteCount := f.measureRestore(text); byteCount > maxBytesPerCoin**restoreCoinCount {
		t.Errorf("the restore moved %d bytes, expected at most %d for each of %d coins", byteCount, maxBytesPerCoin, *restoreCoinCount)
	}
}

func TestInterruptedRestoreContinuesThroughANewFleetFile(t *testing.T) {
	const firstBlockedID = 1 << 17
	f, text := startSeededFleet(t, false)
	isScanBelow := func(m message) bool { return m.request.Op == wire.OpScan && m.request.Scan.Start < firstBlockedID }
	directory, blocked := t.TempDir(), f.startRestoreProxy()
	blocked.setFilter(func(m message) bool { return m.request.Op != wire.OpScan || isScanBelow(m) })
	first, err := wallet.Restore(t.Context(), directory, text, wallet.RestoreOptions{Fleet: blocked.description})
	expectedCount := firstBlockedID / (*restoreCoinCount / ownCoinCount)
	if !errors.Is(err, wallet.ErrNoQuorum) || first.Found != expectedCount || !first.Balance.RestoreUnfinished {
		t.Fatalf("report = %+v with error %v, expected %d coins and no quorum", first, err, expectedCount)
	}

	open := f.startRestoreProxy()
	if second := f.restoreWallet(directory, text, open.description, ownCoinCount); second.Found != ownCoinCount-expectedCount {
		t.Errorf("the second restore found %d coins, expected %d", second.Found, ownCoinCount-expectedCount)
	}
	if repeated := open.findMessages(func(m message) bool { return isScanBelow(m) && m.request.Scan.IncludesUnlabeled }); len(repeated) > 0 {
		t.Errorf("the second restore has %d scan messages for unlabeled coins below coin %d, expected none", len(repeated), firstBlockedID)
	}
}

func TestConcurrentSendsDuringARestoreShareOneCheck(t *testing.T) {
	const coinCount = 20
	f := acquireFleet(t)
	original, p := f.newProxiedWallet()
	original.mintCoins(coinCount)
	backup := original.createBackup(wallet.BackupOptions{})
	restored := &testWallet{Wallet: original.Wallet, f: f, directory: t.TempDir()}
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	original.closeWallet()
	p.setFilter(func(m message) bool {
		if m.request.Op == wire.OpScan {
			cancel()
		}
		return m.request.Op != wire.OpScan
	})
	if _, err := wallet.Restore(ctx, restored.directory, backup, wallet.RestoreOptions{}); !errors.Is(err, context.Canceled) {
		t.Fatalf("the restore ended with %v, expected it to be cancelled", err)
	}
	var err error
	restored.Wallet, err = wallet.Open(t.Context(), restored.directory, wallet.Options{})
	requireNoError(t, err)
	defer restored.closeWallet()

	// A retransmission has the frame of the first request.
	countChecks := func() int {
		frames := map[string]bool{}
		for _, m := range p.findMessages(func(m message) bool { return m.request.Op == wire.OpCheck && !m.isReply && m.server == 0 }) {
			frames[string(m.frame)] = true
		}
		return len(frames)
	}
	earlierCount := countChecks()
	var sends sync.WaitGroup
	for range coinCount {
		sends.Go(func() {
			// The refusal follows the check, which decides how many coins are owned.
			if _, err := restored.Send(t.Context(), wallet.SendRequest{Count: 1}); !errors.Is(err, wallet.ErrRestoredCoins) {
				t.Errorf("a send ended with %v, expected ErrRestoredCoins", err)
			}
		})
	}
	sends.Wait()
	if checkCount := countChecks() - earlierCount; checkCount != 1 {
		t.Errorf("%d sends made %d checks, expected 1", coinCount, checkCount)
	}
}

// Separate scans would miss a coin that one wallet pays to the other between them.
func TestRestoredHostOfTwoWalletsSharesOneScan(t *testing.T) {
	f := acquireFleet(t)
	p := f.startProxy()
	original, err := wallet.CreateHost(t.Context(), t.TempDir(), p.description, wallet.Options{})
	requireNoError(t, err)
	_, aliceErr := original.CreateWallet(t.Context(), "alice")
	_, bobErr := original.CreateWallet(t.Context(), "bob")
	var backup bytes.Buffer
	requireNoError(t, errors.Join(aliceErr, bobErr, original.WriteBackup(t.Context(), &backup, wallet.BackupOptions{}), original.Close()))
	restored, err := wallet.RestoreHost(t.Context(), t.TempDir(), &backup, wallet.RestoreOptions{})
	requireNoError(t, err)
	var running errgroup.Group
	running.Go(func() error { return restored.Run(t.Context()) })
	defer func() { _, _ = restored.Close(), running.Wait() }()
	var scans []message
	waitUntil(t, func() error {
		if scans = p.findMessages(func(m message) bool { return m.request.Op == wire.OpScan }); len(scans) == 0 {
			return errors.New("the host has sent no scan")
		}
		return nil
	})
	if !scans[0].request.Scan.ListsLabels {
		t.Error("the host scans for one wallet, expected it to list all labels")
	}
}
