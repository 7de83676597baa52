package wallet_test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	"example.com/lodestone/fleet"
	"example.com/lodestone/internal/vfs"
	"example.com/lodestone/wallet"
)

func getCounterPath() string { return localFleet.GetMintKeyPath() + ".counter" }

func writeCounter(t *testing.T, content []byte) {
	requireError(t, os.WriteFile(getCounterPath(), content, 0o600), nil)
}

func buildMintRequest(count int) wallet.MintRequest {
	return wallet.MintRequest{KeyPath: localFleet.GetMintKeyPath(), Count: count}
}

func TestMintRefusesAnEarlierCounterThatPointsIntoAGap(t *testing.T) {
	w := createTestWallet(t, 1)
	earlier := must(os.ReadFile(getCounterPath()))
	must(createTestWallet(t, 0).ReserveIDs(t.Context(), buildMintRequest(3)))
	must(w.Mint(t.Context(), buildMintRequest(2)))
	defer writeCounter(t, must(os.ReadFile(getCounterPath())))

	writeCounter(t, earlier)
	_, err := createTestWallet(t, 0).Mint(t.Context(), buildMintRequest(4))
	requireError(t, err, wallet.ErrStaleMintCounter)
}

func TestLoweredNextIDFreesNoReservedID(t *testing.T) {
	firstID := must(createTestWallet(t, 0).ReserveIDs(t.Context(), buildMintRequest(3)))
	current := must(os.ReadFile(getCounterPath()))
	defer writeCounter(t, current)
	lowered := regexp.MustCompile(`"next_id":\d+`).ReplaceAll(current, fmt.Appendf(nil, `"next_id":%d`, firstID+1))
	writeCounter(t, lowered)
	_, err := createTestWallet(t, 0).Mint(t.Context(), buildMintRequest(3))
	requireError(t, err, wallet.ErrStaleMintCounter)
}

func TestMintsThroughLinksShareOneCounterAndLock(t *testing.T) {
	w := createTestWallet(t, 1)
	for _, suffixes := range [][]string{{""}, {"", ".counter"}} {
		linked := wallet.MintRequest{KeyPath: filepath.Join(t.TempDir(), "key"), Count: 1}
		for _, suffix := range suffixes {
			requireError(t, os.Symlink(localFleet.GetMintKeyPath()+suffix, linked.KeyPath+suffix), nil)
		}
		id := must(w.Mint(t.Context(), linked)).Coins[0].ID
		requireEqual(t, "next minted ID", must(w.Mint(t.Context(), buildMintRequest(1))).Coins[0].ID, id+1)

		lock := must(vfs.OS.Lock(getCounterPath() + ".lock"))
		_, err := w.Mint(startShortTimeout(t), linked)
		requireError(t, lock.Close(), nil)
		requireError(t, err, context.DeadlineExceeded)
	}
	requireError(t, os.Link(getCounterPath(), filepath.Join(t.TempDir(), "counter")), nil)
	_, err := w.Mint(t.Context(), buildMintRequest(1))
	requireEqual(t, "refusal of a hard link", err != nil, true)
}

func TestMintEndsAtItsDeadlineBehindAnotherMint(t *testing.T) {
	w := createTestWallet(t, 0)
	runWithoutQuorum(t, func(context.Context) {
		firstCtx, cancel := context.WithTimeout(t.Context(), time.Minute)
		var first sync.WaitGroup
		defer first.Wait()
		defer cancel()
		requireError(t, os.RemoveAll(getCounterPath()+".lock"), nil)
		first.Go(func() { _, _ = w.Mint(firstCtx, buildMintRequest(1)) })
		for _, err := os.Stat(getCounterPath() + ".lock"); err != nil; _, err = os.Stat(getCounterPath() + ".lock") {
			requireError(t, firstCtx.Err(), nil)
			time.Sleep(time.Millisecond)
		}
		_, err := w.Mint(startShortTimeout(t), buildMintRequest(1))
		requireError(t, firstCtx.Err(), nil)
		requireError(t, err, wallet.ErrNoQuorum)
	})
}

func TestConcurrentMintsOfOneWalletGetDistinctIDs(t *testing.T) {
	w := createTestWallet(t, 0)
	var mints sync.WaitGroup
	for range 8 {
		mints.Go(func() { must(w.Mint(t.Context(), buildMintRequest(50))) })
	}
	mints.Wait()
	requireEqual(t, "owned coins", w.Balance().Owned, 400)
}

func TestFirstReservationThroughALinkCreatesTheCounterBesideItsTarget(t *testing.T) {
	w := createTestWallet(t, 0)
	target, link := filepath.Join(t.TempDir(), "key"), filepath.Join(t.TempDir(), "key")
	requireError(t, os.WriteFile(target, nil, 0o600), nil)
	requireError(t, os.Symlink(target, link), nil)
	_, _ = w.ReserveIDs(t.Context(), wallet.MintRequest{KeyPath: link, Count: 1}) // Another test may have minted coin 0.
	_, err := os.Stat(target + ".counter.lock")
	requireError(t, err, nil)
}

func TestRepeatedMintNeedsNoKey(t *testing.T) {
	w, request := createTestWallet(t, 0), buildMintRequest(2)
	request.IdempotencyKey = "batch"
	first := must(w.Mint(t.Context(), request))
	request.KeyPath = filepath.Join(t.TempDir(), "deleted")
	repeat, err := w.Mint(t.Context(), request)
	requireError(t, err, nil)
	requireEqual(t, "ID of the repeat", repeat.ID, first.ID)
	requireEqual(t, "coins of the repeat", repeat.Saved, 2)
	requireEqual(t, "IsRepeat", repeat.IsRepeat, true)
}

// abandonMint leaves a mint of coin id with 12 votes, which stay because server 0 is down. It returns a copy of the issuer from before that mint.
func abandonMint(t *testing.T) (earlierCopy *testWallet, id wallet.CoinID) {
	issuer, earlierCopy := createTestWallet(t, 0), &testWallet{directory: createDirectory()}
	requireError(t, os.CopyFS(earlierCopy.directory, os.DirFS(issuer.directory)), nil)
	id = must(issuer.ReserveIDs(t.Context(), buildMintRequest(1)))
	t.Cleanup(startServers)
	restarted := []int{1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12}
	requireError(t, localFleet.Kill(append(restarted, 0)...), nil)
	requireError(t, issuer.MintReservedID(startShortTimeout(t), must(fleet.LoadMintKey(localFleet.GetMintKeyPath())), id), nil)
	waitUntil(t, "12 servers have voted", func() bool {
		return must(issuer.CountMintVotes(startShortTimeout(t), id)) == 12
	})
	requireError(t, issuer.Close(), nil)
	requireError(t, localFleet.Start(restarted...), nil)
	requireError(t, localFleet.WaitUntilServing(t.Context(), restarted...), nil)
	earlierCopy.Wallet = must(wallet.Open(t.Context(), earlierCopy.directory, wallet.Options{}))
	t.Cleanup(func() { _ = earlierCopy.Close() })
	return earlierCopy, id
}

func TestMintSkipsItsLostReservationThatHasVotes(t *testing.T) {
	w, lostID := abandonMint(t)
	result, err := w.Mint(t.Context(), buildMintRequest(1))
	requireError(t, err, nil)
	requireError(t, result.Err(), nil)
	requireEqual(t, "minted ID", result.Coins[0].ID, lostID+1)
	requireEqual(t, "votes for the lost mint", must(w.CountMintVotes(t.Context(), lostID)), 12)
}

func TestMintWithAnEarlierCounterNamesTheVotesForItsNextID(t *testing.T) {
	createTestWallet(t, 1)
	earlier := must(os.ReadFile(getCounterPath()))
	w, _ := abandonMint(t)
	defer writeCounter(t, must(os.ReadFile(getCounterPath())))
	writeCounter(t, earlier)
	_, err := w.Mint(t.Context(), buildMintRequest(1))
	requireError(t, err, wallet.ErrNoQuorum)
	if expected := "12 servers show an unfinished mint of it, so the counter file may be an old copy; nothing was minted; before any retry"; !strings.Contains(err.Error(), expected) {
		t.Errorf("error is %q, expected the cause %q", err, expected)
	}
	requireEqual(t, "counter", string(must(os.ReadFile(getCounterPath()))), string(earlier))
}
