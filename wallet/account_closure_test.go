package wallet_test

import (
	"fmt"
	"testing"

	"example.com/lodestone/wallet"
)

func TestDamagedPayeeBlocksOnlyTheClosureOfAPayerThatAwaitsChange(t *testing.T) {
	directory := createDirectory()
	host := must(wallet.CreateHost(t.Context(), directory, getDollarFleet().Description, wallet.Options{}))
	shop := createAccount(t, host, "shop", 100, 100)
	for _, id := range []string{"exact", "repaid", "unpaid"} {
		createAccount(t, host, id, 500)
	}
	requireTransferError(t, host, buildTransfer("repaid", "shop", 400), nil)
	requireTransferError(t, host, buildTransfer("exact", "shop", 500), nil)
	claim := sendCoins(t, must(host.Wallet("repaid")), 100)
	receivePayment(t, createAccount(t, host, "other"), claim.Payment)
	must(must(host.Wallet("repaid")).Check(t.Context(), wallet.CheckRequest{}))
	id := must(host.StoreTransfer(t.Context(), buildTransfer("unpaid", "shop", 400)))
	requireError(t, must(host.Wallet("unpaid")).DeliverSend(t.Context(), id), nil)
	requireEqual(t, "sent amount of the payee", shop.Balance().Sent, 100)
	requireError(t, host.Close(), nil)
	damageLedger(t, directory, 0)

	host = must(wallet.OpenHost(t.Context(), directory, wallet.Options{}))
	defer host.Close()
	requireEqual(t, "damaged wallets", fmt.Sprint(host.ListDamagedWallets()), "[shop]")
	for id, expected := range map[string]error{"exact": nil, "repaid": nil, "unpaid": wallet.ErrNotEmpty} {
		t.Run(id, func(t *testing.T) { requireError(t, host.CloseAccount(id, wallet.CloseAccountOptions{}), expected) })
	}
}
