package wallet_test

import (
	"encoding/binary"
	"os"
	"path/filepath"
	"testing"

	"example.com/lodestone/fleet"
	"example.com/lodestone/internal/armor"
	"example.com/lodestone/internal/walletstore"
	"example.com/lodestone/wallet"
)

// createDollarWallet returns a wallet with one coin of each of values.
func createDollarWallet(t *testing.T, values ...int) *testWallet {
	servers := &valuedFleet{Fleet: getDollarFleet()}
	return servers.createWallet(t, servers.Description, values...)
}

// runOffline calls run while w reaches no server.
func (w *testWallet) runOffline(t *testing.T, run func()) {
	servers := w.Fleet().Encode()
	useUnusedAddresses(t, w.directory)
	w.reopen(t)
	run()
	requireError(t, os.WriteFile(filepath.Join(w.directory, walletstore.FleetFileName), servers, 0o600), nil)
	w.reopen(t)
}

// forgePayment returns a payment of the newly minted coin held, with spend tokens of zero.
func forgePayment(fleetID fleet.ID, held wallet.Coin) *wallet.Payment {
	const tokenSize = 16
	body := binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(fleetID[:], uint32(held.ID)), 1)
	body = binary.BigEndian.AppendUint32(append(body, make([]byte, fleet.ServerCount*tokenSize)...), uint32(held.Value))
	return must(wallet.ParsePayment(armor.EncodeVersion("payment", 2, body)))
}

func TestForgedPaymentOfAReservedCoinWithholdsNoChange(t *testing.T) {
	payer, payee := createDollarWallet(t, 20), createDollarWallet(t, 5)
	request := wallet.ReceiveRequest{Payment: sendAmount(t, payer, 20), Amount: 15, IdempotencyKey: "order"}
	forged := wallet.ReceiveRequest{IdempotencyKey: "forged"}
	forged.Payment = forgePayment(payee.Fleet().ID, must(payee.Coins(wallet.CoinQuery{})).Coins[0])
	payee.runOffline(t, func() {
		requireEqual(t, "pending amount", must(payee.Receive(startShortTimeout(t), request)).Pending, 20)
		requireEqual(t, "pending forged amount", must(payee.Receive(startShortTimeout(t), forged)).Pending, 5)
	})
	result := must(payee.Receive(t.Context(), request))
	requireError(t, result.Err(), nil)
	requireEqual(t, "invalid amount", must(payee.Receive(t.Context(), forged)).Invalid, 5)
	requireEqual(t, "balance", getAmounts(payee), wallet.Balance{Owned: 20, Sent: 5, Unit: dollar})
	change := must(payer.Receive(t.Context(), wallet.ReceiveRequest{Payment: result.Change.Payment}))
	requireEqual(t, "received change", change.Saved, 5)
	must(payee.Check(t.Context(), wallet.CheckRequest{}))
	requireHistoryAddsUp(t, payee.Wallet, 20)
}
