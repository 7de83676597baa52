package server

import (
	"math/rand/v2"
	"testing"
	"time"

	"example.com/lodestone/internal/client"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/wire"
)

// In this fleet a refusal, and a request for admission, cost a server as much as a ballot.
func TestPaymentsAtThreeTimesTheCapacityFractureFewCoins(t *testing.T) {
	const capacity, paymentCount, coinsPerWallet = 1000, 6000, 4
	const walletCount = paymentCount / (coinsPerWallet - 1)
	f := newWalletFleet(t, walletCount*coinsPerWallet, stepTime)
	f.startWallets(coinsPerWallet)
	for server := range f.queues {
		f.queues[server].serviceTime = time.Second / capacity
	}
	// With jitter, full sockets drop the ballots of different payments.
	random := rand.New(rand.NewPCG(1, 1))
	for _, w := range f.wallets {
		w.carryPacket = func(_ coin.ServerIndex, _ int, deliver func()) {
			f.startTimer(time.Duration(random.IntN(10))*stepTime, deliver)
		}
	}
	savedCount := 0
	for index := range paymentCount {
		owner := index % walletCount
		f.wallets[owner].Rotate([]coin.ID{coin.ID(owner*coinsPerWallet + 1 + index/walletCount)}, 0, 0, func(results []client.TransferResult, _ error) {
			if results[0].Outcome == client.OutcomeSaved {
				savedCount++
			}
		})
		if index%3 == 2 {
			f.runFor(time.Second / capacity)
		}
	}
	f.waitUntil("every payment is saved", time.Minute, func() bool { f.runFor(100 * time.Millisecond); return savedCount == paymentCount })
	requests := f.drivers[0].node.GetStatus().Counters.Requests
	if requests[wire.OpAdmit] == 0 || requests[wire.OpFix] > paymentCount/50 || requests[wire.OpVote] > paymentCount*5/4 {
		t.Errorf("%d payments took %d requests for admission, %d fixes and %d ballots, expected some, at most 2%% and at most 125%%",
			paymentCount, requests[wire.OpAdmit], requests[wire.OpFix], requests[wire.OpVote])
	}
}

func TestRefusedWalletHearsOfTheOverloadFromAnyQuorum(t *testing.T) {
	t.Parallel()
	const period = 8
	for residue := range coin.ServerIndex(period) {
		f := newWalletFleet(t, 1, time.Millisecond)
		// Every server hears that its peers limit admissions.
		f.isDropped = func(from, to coin.ServerIndex, data []byte) bool {
			ping := parseAs[*wire.Ping](data)
			if ping != nil {
				ping.Overload.IsLimiting = true
				f.drivers[to].queues[from] = append(f.drivers[to].queues[from], wire.EncodePeerMessage(ping))
			}
			return ping != nil
		}
		f.runFor(time.Second)
		w := f.openWallet(f.listSavedEntries(0))
		w.carryPacket = func(server coin.ServerIndex, _ int, deliver func()) {
			if server%period != residue {
				deliver()
			}
		}
		var results []client.TransferResult
		w.Rotate([]coin.ID{0}, 0, 10*time.Second, func(r []client.TransferResult, _ error) { results = r })
		f.waitUntil("the rotation ends", 20*time.Second, func() bool { return results != nil })
		if refusalCount := f.drivers[(residue+1)%period].node.GetStatus().Counters.BusyReplies; refusalCount == 0 || results[0].Outcome != client.OutcomeSaved {
			t.Errorf("without servers %d modulo %d: outcome %v after %d refusals, expected saved and a refusal", residue, period, results[0].Outcome, refusalCount)
		}
	}
}
