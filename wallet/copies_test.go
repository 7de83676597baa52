package wallet_test

import (
	"os"
	"sync"
	"testing"

	"example.com/lodestone/wallet"
)

func TestConcurrentCopiesSaveEachCoinOnce(t *testing.T) {
	const copyCount, coinCount, paymentCount = 4, 3, 10
	payer, original := createTestWallet(t, coinCount*paymentCount), createTestWallet(t, 0)
	requireError(t, original.Close(), nil)
	copies := make([]*wallet.Wallet, copyCount)
	for index := range copies {
		directory := createDirectory()
		requireError(t, os.CopyFS(directory, os.DirFS(original.directory)), nil)
		copies[index] = must(wallet.Open(t.Context(), directory, wallet.Options{}))
		defer copies[index].Close()
	}
	for range paymentCount {
		request := wallet.ReceiveRequest{Payment: must(payer.Send(t.Context(), wallet.SendRequest{Count: coinCount})).Payment}
		var results [copyCount]wallet.TransferResult
		var group sync.WaitGroup
		for index, w := range copies {
			group.Go(func() { results[index] = must(w.Receive(t.Context(), request)) })
		}
		group.Wait()
		for position := range coinCount {
			outcomeCounts := map[wallet.Outcome]int{}
			for _, result := range results {
				outcomeCounts[result.Coins[position].Outcome]++
			}
			requireEqual(t, "saved count", outcomeCounts[wallet.OutcomeSaved], 1)
			requireEqual(t, "already_received count", outcomeCounts[wallet.OutcomeAlreadyReceived], copyCount-1)
		}
	}
	for _, w := range copies {
		requireEqual(t, "owned count of a copy", w.Balance().Owned, coinCount*paymentCount)
	}
}
