package wallet_test

import (
	"testing"

	"example.com/lodestone/internal/client/claim"
	"example.com/lodestone/wallet"
)

func TestStoredTransferToABusyPayeeIsRetriedWithoutABackoff(t *testing.T) {
	host := createDollarHost(t)
	alice := createAccount(t, host, "alice", 500)
	createAccount(t, host, "bob")
	must(host.StoreTransfer(t.Context(), buildTransfer("alice", "bob", 500)))
	emptyBacklog := must(alice.FillBacklog())
	requireEqual(t, "delay of the next attempt", alice.RunLateClaimTask(t.Context()), claim.MinDelay)
	requireEqual(t, "balances", formatBalances(host, "alice", "bob"), "0* 0")
	emptyBacklog()
	for alice.RunLateClaimTask(t.Context()) == claim.MinDelay { // A slow machine may exceed the timeout of an attempt.
	}
	requireEqual(t, "balances", formatBalances(host, "alice", "bob"), "0 500")
}

func TestTransferToABusyPayeeStoresNothing(t *testing.T) {
	host := createDollarHost(t)
	mintCoins(t, createAccount(t, host, "alice"), 1, 256)
	createAccount(t, host, "bob")
	emptyPendingCoins := host.FillPendingCoins()
	requireTransferError(t, host, buildTransfer("alice", "bob", 256), wallet.ErrBusy)
	requireEqual(t, "balances", formatBalances(host, "alice", "bob"), "256 0")
	emptyPendingCoins()
	requireTransferError(t, host, buildTransfer("alice", "bob", 256), nil)
}
