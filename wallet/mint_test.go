package wallet_test

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"example.com/lodestone/fleet"
	"example.com/lodestone/wallet"
)

func buildMintRequest(count int, key string) wallet.MintRequest {
	return wallet.MintRequest{KeyPath: localFleet.GetMintKeyPath(), Count: count, IdempotencyKey: key}
}

// createLosingMint returns a wallet with a pending mint of 3 coins under key, and a rival with the first 2.
func createLosingMint(t *testing.T, key string) (loser, rival *testWallet) {
	loser = createTestWallet(t, 0)
	requireError(t, loser.StoreMint(t.Context(), must(fleet.LoadMintKey(localFleet.GetMintKeyPath())), 3, key), nil)
	loser.reopen(t)
	return loser, createTestWallet(t, 2)
}

// requireDistinctCoins expects that each of wallets owns count coins, and that no two have the same.
func requireDistinctCoins(t *testing.T, count int, wallets ...*testWallet) {
	t.Helper()
	isOwned := map[wallet.CoinID]bool{}
	for _, w := range wallets {
		requireEqual(t, "owned and incoming coins", [2]int{w.Balance().Owned, w.Balance().Incoming}, [2]int{count, 0})
		for _, item := range must(w.Coins(wallet.CoinQuery{})).Coins {
			isOwned[item.ID] = true
		}
	}
	requireEqual(t, "number of distinct coins", len(isOwned), count*len(wallets))
}

func TestMintReplacesTheIDsThatAnotherHasWon(t *testing.T) {
	for _, key := range []string{"", "batch"} {
		loser, rival := createLosingMint(t, key)
		result := must(loser.Mint(t.Context(), buildMintRequest(3, key)))
		requireOutcomes(t, result, "[saved saved saved]")
		requireEqual(t, "IsRepeat", result.IsRepeat, true)
		requireEqual(t, "first ID", result.Coins[0].ID, must(rival.Coins(wallet.CoinQuery{})).Coins[1].ID+1)
		loser.reopen(t)
		requireHistoryAddsUp(t, loser.Wallet, 3)
		requireEqual(t, "coins of the operation", must(loser.Operation(result.ID)).CoinCount, 3)
		must(rival.Mint(t.Context(), buildMintRequest(1, "")))
		requireDistinctCoins(t, 3, loser, rival)
	}
}

func TestLostIDsStayPendingUntilARepeatHasTheKey(t *testing.T) {
	loser, _ := createLosingMint(t, "")
	resumed := must(loser.Resume(t.Context()))
	requireEqual(t, "pending and lost coins of the resume", [2]int{resumed.Pending, resumed.LostIDs}, [2]int{2, 2})
	requireError(t, resumed.Err(), wallet.ErrNoQuorum)
	loser.reopen(t)

	request := buildMintRequest(3, "")
	request.KeyPath = filepath.Join(t.TempDir(), "deleted")
	withoutKey := must(loser.Mint(t.Context(), request))
	requireOutcomes(t, withoutKey, "[pending pending saved]")
	requireEqual(t, "mention of the key file", strings.Contains(withoutKey.Err().Error(), request.KeyPath), true)
	runWithoutQuorum(t, func(ctx context.Context) {
		requireOutcomes(t, must(loser.Mint(ctx, buildMintRequest(3, ""))), "[pending pending saved]")
	})

	requireOutcomes(t, must(loser.Mint(t.Context(), buildMintRequest(3, ""))), "[saved saved saved]")
	requireOutcomes(t, must(loser.Resume(t.Context())), "[]")
	requireHistoryAddsUp(t, loser.Wallet, 3)
}

func TestMintDoesNotReplaceACoinThatHasMovedOn(t *testing.T) {
	loser, rival := createLosingMint(t, "batch")
	first := must(rival.Coins(wallet.CoinQuery{})).Coins[0].ID
	requireOutcomes(t, must(rival.Rotate(t.Context(), wallet.RotateRequest{Coins: []wallet.CoinID{first}})), "[saved]")
	requireError(t, must(rival.Repair(t.Context(), wallet.RepairRequest{})).Err(), nil) // Every server has the record.
	for range 2 {
		requireOutcomes(t, must(loser.Mint(t.Context(), buildMintRequest(3, "batch"))), "[taken saved saved]")
	}
	requireHistoryAddsUp(t, loser.Wallet, 2)
}

func TestRestoredWalletDoesNotReplaceLostIDsAgain(t *testing.T) {
	for _, isLossKnown := range []bool{false, true} {
		original, _ := createLosingMint(t, "batch")
		if isLossKnown {
			must(original.Resume(t.Context()))
		}
		backup := createBackup(original, wallet.BackupOptions{})
		requireOutcomes(t, must(original.Mint(t.Context(), buildMintRequest(3, "batch"))), "[saved saved saved]")
		restored := restoreBackup(t, backup)
		repeat := must(restored.Mint(t.Context(), buildMintRequest(3, "batch")))
		requireEqual(t, "taken and pending coins", [2]int{repeat.Taken, repeat.Pending}, [2]int{2, 0})
		requireHistoryAddsUp(t, restored.Wallet, 3)
	}
}

func TestConcurrentMintsGetDistinctIDs(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	wallets := []*testWallet{createTestWallet(t, 0), createTestWallet(t, 0)}
	var mints sync.WaitGroup
	for index, key := range strings.Fields("a b c d e f g h") {
		mints.Go(func() { must(0, must(wallets[index%2].Mint(ctx, buildMintRequest(50, key))).Err()) })
	}
	mints.Wait()
	requireDistinctCoins(t, 200, wallets...)
}

func TestMintEndsAtItsDeadlineBesideAnotherMint(t *testing.T) {
	w := createTestWallet(t, 0)
	runWithoutQuorum(t, func(ctx context.Context) {
		firstCtx, cancel := context.WithTimeout(t.Context(), time.Minute)
		var first sync.WaitGroup
		defer first.Wait()
		defer cancel()
		first.Go(func() { _, _ = w.Mint(firstCtx, buildMintRequest(1, "first")) })
		_, err := w.Mint(ctx, buildMintRequest(1, "second"))
		requireError(t, firstCtx.Err(), nil)
		requireError(t, err, wallet.ErrNoQuorum)
	})
	requireEqual(t, "balance", w.Balance(), wallet.Balance{})
}

func TestMintWritesNothingBesideItsKeyAndARepeatNeedsNone(t *testing.T) {
	w, request, directory := createTestWallet(t, 0), buildMintRequest(2, "batch"), t.TempDir()
	request.KeyPath = filepath.Join(directory, "key")
	requireError(t, os.WriteFile(request.KeyPath, must(os.ReadFile(localFleet.GetMintKeyPath())), 0o400), nil)
	first := must(w.Mint(t.Context(), request))
	requireError(t, os.Remove(request.KeyPath), nil)
	requireEqual(t, "files beside the key", len(must(os.ReadDir(directory))), 0)
	repeat := must(w.Mint(t.Context(), request))
	requireEqual(t, "ID of the repeat", repeat.ID, first.ID)
	requireEqual(t, "coins of the repeat", repeat.Saved, 2)
	requireEqual(t, "IsRepeat", repeat.IsRepeat, true)
}

func TestInvalidMintNamesTheMintKey(t *testing.T) {
	w := createTestWallet(t, 0)
	requireError(t, w.StoreMint(t.Context(), fleet.GenerateMintKey(), 1, ""), nil)
	w.reopen(t)
	err := must(w.Resume(t.Context())).Err()
	requireError(t, err, wallet.ErrUnknownCoin)
	requireEqual(t, "mention of the mint key", strings.Contains(err.Error(), "the mint key was replaced"), true)
}
