package wallet_test

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"example.com/lodestone/wallet"
)

// salvageScenario is a closed wallet with an operation of each kind, and the requests that made them.
type salvageScenario struct {
	directory  string
	receives   []wallet.ReceiveRequest
	results    []wallet.TransferResult
	sendIDs    []wallet.OperationID
	heldAmount int
	// unused is a payment that nobody has received.
	unused *wallet.Payment
}

func buildSalvageScenario(t *testing.T) *salvageScenario {
	payer, shop := createDollarWallet(t, 20, 20, 50, 2), createDollarWallet(t, 5, 5, 5, 10)
	s := &salvageScenario{directory: shop.directory, unused: sendAmount(t, payer, 2)}
	mintCoins(t, payer.Wallet, 1, 120)
	for index, request := range []wallet.ReceiveRequest{{Amount: 15}, {Amount: 20}, {RequiredCount: 50}, {RequiredCount: 120}} {
		request.Payment, request.IdempotencyKey = sendAmount(t, payer, max(request.RequiredCount, 20)), fmt.Sprint("order-", index)
		s.receives, s.results = append(s.receives, request), append(s.results, must(shop.Receive(t.Context(), request)))
	}
	var smallCoins []wallet.CoinID
	for _, outcome := range s.results[3].Coins[:110] {
		smallCoins = append(smallCoins, outcome.ID)
	}
	large := must(shop.Send(t.Context(), wallet.SendRequest{Coins: smallCoins, IdempotencyKey: "large"}))
	must(shop.Cancel(t.Context(), wallet.CancelRequest{Coins: smallCoins[:3], IdempotencyKey: "undo"}))
	claimed := must(shop.Send(t.Context(), wallet.SendRequest{Amount: 50, IdempotencyKey: "claimed"}))
	receivePayment(t, payer.Wallet, claimed.Payment)
	must(shop.Check(t.Context(), wallet.CheckRequest{}))
	for range 30 { // These spread the history over several pages.
		must(shop.Rotate(t.Context(), wallet.RotateRequest{Coins: []wallet.CoinID{s.results[3].Coins[119].ID}}))
	}
	s.sendIDs, s.heldAmount = []wallet.OperationID{large.ID, claimed.ID, s.results[0].Change.ID}, shop.Balance().Owned+shop.Balance().Sent
	requireError(t, shop.Close(), nil)
	return s
}

// requireConsistency checks w, which is restored from a salvage of s. It changes no coin on the servers.
func (s *salvageScenario) requireConsistency(t *testing.T, w *wallet.Wallet) {
	requireHistoryAddsUp(t, w, s.heldAmount)
	requireError(t, w.AcknowledgeGap(w.Gap().RestoreID), nil)
	unclaimedAmount := 0
	for _, operation := range must(w.History(wallet.HistoryQuery{})).Operations {
		unclaimedAmount += operation.Pending
	}
	if balance := w.Balance(); unclaimedAmount > balance.Sent || balance.Reserved != 0 {
		t.Errorf("the history has %d unclaimed, and the balance is %+v", unclaimedAmount, balance)
	}
	for index, request := range s.receives {
		_, err := w.Receive(t.Context(), wallet.ReceiveRequest{Payment: s.unused, IdempotencyKey: request.IdempotencyKey})
		requireError(t, err, wallet.ErrKeyReused)
		first, repeat := s.results[index], must(w.Receive(t.Context(), request))
		if repeat.Saved+repeat.Uncertain != first.Saved || repeat.Change != nil && repeat.Change.ID != first.Change.ID {
			t.Errorf("the repeat of receive %d is %+v, expected %+v, or an uncertain or withheld result", index, repeat, first)
		}
	}
	for _, key := range []string{"large", "claimed"} {
		if send, err := w.OperationByKey(key); !errors.Is(err, wallet.ErrKeyReused) && !slices.Contains(s.sendIDs, send.ID) {
			t.Errorf("key %s has the operation %+v and the error %v, expected its send or a refusal", key, send, err)
		}
	}
}

func TestSalvageWithoutAnyOnePageIsConsistent(t *testing.T) {
	const pageSize = 4096
	s, salvagedCount := buildSalvageScenario(t), 0
	original := must(os.ReadFile(filepath.Join(s.directory, "wallet.db")))
	for offset := 2 * pageSize; offset < len(original); offset += pageSize {
		damaged, content := copyFiles(s.directory), slices.Clone(original)
		clear(content[offset:][:pageSize])
		requireError(t, os.WriteFile(filepath.Join(damaged, "wallet.db"), content, 0o600), nil)
		opened, err := wallet.OpenDamaged(t.Context(), damaged, movedOptions)
		if errors.Is(err, wallet.ErrCorrupt) {
			continue // It was the root page.
		}
		var backup bytes.Buffer
		requireError(t, errors.Join(err, opened.WriteBackup(t.Context(), &backup, wallet.BackupOptions{}), opened.Close()), nil)
		t.Run(fmt.Sprint("page ", offset/pageSize), func(t *testing.T) {
			directory := createDirectory()
			must(wallet.RestoreFrom(t.Context(), directory, &backup, wallet.RestoreOptions{}))
			s.requireConsistency(t, openTestWallet(t, directory).Wallet)
		})
		salvagedCount++
	}
	requireEqual(t, "salvaged count", salvagedCount, len(original)/pageSize-3)
}
