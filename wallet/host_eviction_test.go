package wallet_test

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"

	"example.com/lodestone/wallet"
)

// createFundedHost returns a host whose wallets ids have coinCount coins each.
func createFundedHost(t *testing.T, directory string, coinCount int, ids ...string) *wallet.Host {
	host, payer := createTestHost(t, directory), createTestWallet(t, coinCount*len(ids))
	for _, id := range ids {
		receivePayment(t, must(host.CreateWallet(t.Context(), id)), sendCoins(t, payer.Wallet, coinCount).Payment)
	}
	return host
}

func waitUntilEvicted(t *testing.T, host *wallet.Host, loadedCount int) {
	t.Helper()
	waitUntil(t, fmt.Sprint(loadedCount, " wallets are in memory"), func() bool {
		return host.EvictIdleWallets() == loadedCount
	})
}

func TestHandleOutlastsTheEvictionOfIdleWallets(t *testing.T) {
	host := createFundedHost(t, createDirectory(), 2, "alice", "bob", "carol")
	startRun(t, host.Run)
	alice := must(host.Wallet("alice"))
	events := must(host.Wallet("bob")).Subscribe(t.Context())
	waitUntilEvicted(t, host, 2)
	requireEqual(t, "alice's second handle", must(host.Wallet("alice")), alice)
	receivePayment(t, must(host.Wallet("bob")), sendCoins(t, alice, 1).Payment)
	event := <-events
	for event.Kind == wallet.EventRepair { // A slow server may have missed the mint.
		event = <-events
	}
	requireEqual(t, "kind of bob's event", event.Kind, wallet.EventChange)
	requireHistoryAddsUp(t, must(host.Wallet("carol")), 2)
}

func TestConcurrentCreationAndLookupsGetOneWallet(t *testing.T) {
	host := createTestHost(t, createDirectory())
	for round := range 20 {
		id, wallets := fmt.Sprint("user-", round), make([]*wallet.Wallet, 4)
		var calls sync.WaitGroup
		var createdCount atomic.Int32
		for index := range wallets {
			calls.Go(func() {
				w, err := host.CreateWallet(t.Context(), id)
				if errors.Is(err, wallet.ErrExists) {
					w, err = host.Wallet(id)
				} else {
					createdCount.Add(1)
				}
				wallets[index] = must(w, err)
				must(w.History(wallet.HistoryQuery{}))
			})
		}
		calls.Wait()
		requireEqual(t, "creation count", createdCount.Load(), 1)
		for _, w := range wallets {
			requireEqual(t, "wallet", w, wallets[0])
		}
	}
}

// Each request is followed by an eviction, during the requests and commits of the other payers and the repairs.
func TestEvictionDuringPaymentsAndRepairsLosesNothing(t *testing.T) {
	const coinCount, paymentCount = 6, 5
	ids := []string{"a", "b", "c", "d", "e", "f", "idle"}
	restoreServer := takeSnapshot(t.Context())
	host := createFundedHost(t, createDirectory(), coinCount, ids...)
	startRun(t, host.Run)
	waitUntilEvicted(t, host, 0)
	var payers sync.WaitGroup
	for index, payer := range ids[:6] {
		payers.Go(func() {
			for payment := range paymentCount {
				payRepeatedly(t, host, payer, ids[(index+1+payment)%6], fmt.Sprint(payer, payment))
			}
		})
	}
	restoreServer()
	payers.Wait()
	waitUntil(t, "every claim is noticed", func() bool { return host.Balance().Sent == 0 })
	requireEqual(t, "owned count", host.Balance().Owned, coinCount*len(ids))
	for _, id := range ids {
		requireHistoryAddsUp(t, must(host.Wallet(id)), coinCount)
		// A check through the wallet would start the repair itself.
		export := must(must(host.Wallet(id)).ExportWatchOnly())
		waitUntil(t, "the coins of "+id+" are healed", func() bool {
			return must(wallet.CheckWatchOnly(t.Context(), export, nil)).Healthy == coinCount
		})
	}
	waitUntilEvicted(t, host, 0)
}

// payRepeatedly pays one coin under key, and repeats each request, through a new lookup each time.
func payRepeatedly(t *testing.T, host *wallet.Host, payer, payee, key string) {
	var sent wallet.SendResult
	for _, isRepeat := range []bool{false, true} {
		sent = must(must(host.Wallet(payer)).Send(t.Context(), wallet.SendRequest{Count: 1, IdempotencyKey: key}))
		if sent.IsRepeat != isRepeat {
			t.Errorf("send %s has IsRepeat %t, expected %t", key, sent.IsRepeat, isRepeat)
		}
		host.EvictIdleWallets()
	}
	for _, isRepeat := range []bool{false, true} {
		request := wallet.ReceiveRequest{Payment: sent.Payment, IdempotencyKey: key}
		result := must(must(host.Wallet(payee)).Receive(t.Context(), request))
		if result.Saved != 1 || result.IsRepeat != isRepeat {
			t.Errorf("receive %s is %+v, expected 1 saved coin and IsRepeat %t", key, result, isRepeat)
		}
		host.EvictIdleWallets()
	}
}

// reopenHost closes host, and opens its directory again.
func reopenHost(t *testing.T, host *wallet.Host, directory string) *wallet.Host {
	requireError(t, host.Close(), nil)
	reopened := must(wallet.OpenHost(t.Context(), directory, wallet.Options{}))
	t.Cleanup(func() { _ = reopened.Close() })
	return reopened
}

func TestRunFinishesTheTransferOfAWalletThatNoRequestLoads(t *testing.T) {
	directory, payer := createDirectory(), createTestWallet(t, 1)
	host := createTestHost(t, directory)
	payee := must(host.CreateWallet(t.Context(), "payee"))
	requireError(t, payee.StoreReceiveWithoutDigest(sendCoins(t, payer.Wallet, 1).Payment, 0), nil)
	host = reopenHost(t, host, directory)
	requireEqual(t, "balance", host.Balance(), wallet.HostBalance{Balance: wallet.Balance{Incoming: 1}, WalletCount: 1})
	requireEqual(t, "IDs", fmt.Sprint(host.ListWallets("", 0)), "[payee]")
	requireEqual(t, "loaded wallet count", host.EvictIdleWallets(), 0)
	startRun(t, host.Run)
	waitUntil(t, "the receive is saved", func() bool {
		return host.EvictIdleWallets() == 0 && host.Balance().Owned == 1
	})
}

func TestHostNoticesClaimsInWalletsThatNoRequestLoads(t *testing.T) {
	original, payee := createFundedHost(t, createDirectory(), 1, "sent", "restored"), createTestWallet(t, 0)
	remembered := sendCoins(t, must(original.Wallet("sent")), 1).Payment
	backup, directory := writeHostBackup(t, original), createDirectory()
	forgotten := sendCoins(t, must(original.Wallet("restored")), 1).Payment
	host := must(wallet.RestoreHost(t.Context(), directory, backup, wallet.RestoreOptions{}))
	requireError(t, host.RestoreBySharedScan(t.Context(), func() { waitUntilEvicted(t, host, 0) }), nil)
	host = reopenHost(t, host, directory)
	balance := host.Balance()
	requireEqual(t, "counts", fmt.Sprint(balance.Sent, balance.Restored, balance.RestoringCount), "1 1 0")
	receivePayment(t, payee.Wallet, remembered)
	receivePayment(t, payee.Wallet, forgotten)
	startRun(t, host.RunClaimChecks)
	waitUntil(t, "both claims are noticed", func() bool { return host.Balance().Balance == wallet.Balance{} })
}
