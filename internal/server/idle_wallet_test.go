package server

import (
	"testing"
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/wire"
)

func TestIdleWalletExchangesAtMost330PacketsAnHour(t *testing.T) {
	t.Parallel()
	const walletCount, duration = 1000, 2 * wire.PollInterval
	f, packetCount := newWalletFleet(t, walletCount, time.Millisecond), 0
	f.startWallets(1)
	// The window starts and ends between two rounds of polls.
	f.runFor(wire.PollInterval / 2)
	pollCount := f.countWalletPolls()
	for _, w := range f.wallets {
		w.carryPacket = func(_ coin.ServerIndex, _ int, deliver func()) {
			packetCount++
			deliver()
		}
	}
	f.runFor(duration)
	pollCount = f.countWalletPolls() - pollCount
	// The interval is drawn from the last second of wire.PollInterval.
	hourlyPollCount := 2 * time.Hour.Seconds() / (wire.PollInterval.Seconds() - 0.5)
	if rate := hourlyPollCount * float64(packetCount) / float64(pollCount); pollCount != 4*walletCount || rate > 330 {
		t.Errorf("%d polls in %d packets make %.0f an hour, expected %d and at most 330", pollCount, packetCount, rate,
			4*walletCount)
	}
}
