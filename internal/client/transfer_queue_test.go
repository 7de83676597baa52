package client

import (
	"testing"
	"time"

	"example.com/lodestone/internal/client/transfer"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/wire"
)

const (
	fakeWindow        = transfer.MinPaymentWindow + int(fakeRoundTrip/transfer.SlotInterval)
	firstReceivedCoin = 1000
)

// receiveBurst starts paymentCount payments at once, in descending order of their coins.
func (f *fakeFleet) receiveBurst(paymentCount int) {
	for offset := paymentCount - 1; offset >= 0; offset-- {
		f.receiveCoin(coin.ID(firstReceivedCoin + offset))
	}
}

func (f *fakeFleet) requireOwnedCount(expected int) {
	f.t.Helper()
	if balance := f.client.GetBalance(); balance.Owned != expected {
		f.t.Fatalf("at %v, the balance is %+v, expected %d owned coins", f.now, balance, expected)
	}
}

func TestPaymentsBeyondTheWindowShareTransfers(t *testing.T) {
	const paymentCount = fakeWindow + transfer.MaxCoins + 1
	f := startFakeFleet(t, 1)
	f.receiveBurst(paymentCount)
	f.runFor(fakeRoundTrip)
	f.requireOwnedCount(1 + fakeWindow)
	f.runFor(fakeRoundTrip)
	f.requireOwnedCount(1 + paymentCount)
	f.requireRequestCount(wire.OpVote, (fakeWindow+2)*coin.MaxServers)
}

func TestFullTransfersExceedTheWindowOfANearbyWallet(t *testing.T) {
	const fullCount = transfer.MaxWindow - transfer.MinPaymentWindow
	f := startFakeFleet(t, 1)
	f.client.rpc.AddRoundTrip(time.Millisecond)
	f.receiveBurst(transfer.MinPaymentWindow + (fullCount+2)*transfer.MaxCoins)
	f.runFor(fakeRoundTrip)
	f.requireOwnedCount(1 + transfer.MinPaymentWindow + fullCount*transfer.MaxCoins)
}

func TestUndecidedPaymentsLeaveTheWindow(t *testing.T) {
	f := startFakeFleet(t, 1)
	f.editReply = func(_ coin.ServerIndex, request *wire.Request, _ *wire.Reply) bool {
		return request.Op != wire.OpVote || request.Coins[0].Coin < firstReceivedCoin
	}
	f.receiveBurst(fakeWindow)
	f.receiveCoin(1)
	f.runFor(20 * time.Second)
	f.requireOwnedCount(2)
}

func TestTwoGenerationsOfOneCoinDoNotShareATransfer(t *testing.T) {
	f := startFakeFleet(t, 1)
	f.receiveBurst(fakeWindow)
	f.receiveCoin(1)
	f.client.Receive(buildOffers(1, 3), 0, 0, func([]TransferResult, error) {})
	f.runFor(2 * fakeRoundTrip)
	f.requireRequestCount(wire.OpVote, (fakeWindow+2)*coin.MaxServers)
}
