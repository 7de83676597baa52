package gateway

import (
	"math/rand/v2"
	"testing"
	"time"

	"example.com/lodestone/internal/channel"
	"example.com/lodestone/internal/flow"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/ticket"
	"example.com/lodestone/internal/server/flowcontrol"
	"example.com/lodestone/internal/wire"
)

func TestRepairWithoutLossSendsEachMessageOnce(t *testing.T) {
	r := newTestRelay(t)
	w := r.startRepair(2)
	requireEqual(t, "the number of tickets", len(w.tickets.Tickets), fleetSize.Quorum())
	requireEqual(t, "whether the target was asked for a ticket", r.orders[0].Issuers.Has(testTarget), false)
	r.finishRepair(w)
	r.requireNoState()
	requireEqual(t, "the numbers of orders, replies, unanswered fixes and results",
		[...]int{len(r.orders), len(w.replies), len(r.forwarded), len(w.results)}, [...]int{1, 1, 0, 1})
}

func TestRepeatedRequestGetsTheLastMessage(t *testing.T) {
	r := newTestRelay(t)
	w := r.addWallet(1)
	requireState := func(expected wire.CollectState) {
		t.Helper()
		w.replies = nil
		r.sendRequest(w, false)
		requireEqual(t, "the number of replies", len(w.replies), 1)
		requireEqual(t, "the state", w.replies[0].State, expected)
	}
	r.sendRequest(w, false)
	requireState(wire.CollectWaiting)
	r.runFor(stepTime)
	requireState(wire.CollectTicketed)
	r.sendFixes(w.buildFix(1))
	requireState(wire.CollectWaiting)
	r.answerFixes()
	r.sendRequest(w, false)
	requireEqual(t, "the number of results", len(w.results), 2)
	requireEqual(t, "the number of orders", len(r.orders), 1)
}

func TestRequestOfAnotherSessionCannotRedirectARepair(t *testing.T) {
	r := newTestRelay(t)
	w, other := r.startRepair(1), r.addWallet(1)
	other.id = w.id
	other.origin.Session, _ = channel.NewKeyedSession(1, coin.AuthenticityNumber{1}, channel.Nonce{}, nil)
	r.sendRequest(other, false)
	r.runFor(time.Second)
	requireEqual(t, "the number of replies to the other session", len(other.replies), 0)
	r.finishRepair(w)
}

func TestTicketsAreRepeatedWithinTheLimitOfTheirPath(t *testing.T) {
	for name, test := range map[string]struct {
		endpoint      wire.Endpoint
		isNotified    bool
		expectedCount int
	}{"a proven address": {buildUDPEndpoint(1), true, flow.MaxSendCount},
		"an unproven address": {buildUDPEndpoint(1), false, 1}, "TCP": {wire.Endpoint{Stream: 1}, true, 1}} {
		r := newTestRelay(t)
		w := r.addWallet(1)
		w.origin.Route.Endpoint, w.request.Collect.AsksAll = test.endpoint, true
		r.sendRequest(w, test.isNotified)
		r.requireNoState()
		requireEqual(t, "the number of transmissions to "+name, len(w.replies), test.expectedCount)
		requireEqual(t, "the number of abandoned repairs", r.GetCounts().AbandonedRepairs, 1)
	}
}

func TestNewAddressGetsTheMessagesButIsNotProven(t *testing.T) {
	r := newTestRelay(t)
	w := r.startRepair(1)
	w.origin.Route.Endpoint, w.replies = buildUDPEndpoint(2), nil
	r.sendRequest(w, false)
	r.runFor(ticket.TTL / 2)
	requireEqual(t, "the endpoint of the tickets", w.lastEndpoint, buildUDPEndpoint(2))
	requireEqual(t, "the number of transmissions", len(w.replies),
		wire.MaxAmplification*w.origin.Size/w.tickets.ComputeMaxPacketSize())
	w.origin.Route.Endpoint = buildUDPEndpoint(3)
	r.finishRepair(w)
	requireEqual(t, "the endpoint of the result", w.lastEndpoint, buildUDPEndpoint(3))
}

func TestRequestThatAnswersANoticePaysOnlyForItsCoins(t *testing.T) {
	r := newTestRelay(t)
	r.pacer.Spend(1 << 30)
	unprompted, notified := r.addWallet(1), r.addWallet(1)
	r.sendRequest(unprompted, false)
	r.sendRequest(notified, true)
	r.runFor(stepTime)
	requireEqual(t, "the number of orders without credit", len(r.orders), 0)
	costs := [...]float64{r.repairs[unprompted.id|requestedBit].cost, r.repairs[notified.id|requestedBit].cost}
	requireEqual(t, "the costs", costs, [...]float64{flowcontrol.ComputeCost(1, 1), flowcontrol.ComputeCost(0, 1)})
	r.runFor(2 * time.Second) // The Pacer's debt ends.
	r.finishRepair(notified)
	r.finishRepair(unprompted)
	r.requireNoState()
}

func TestOpenRepairsOfOneKeyCoinAreBounded(t *testing.T) {
	r := newTestRelay(t)
	for range maxOpenCount + 1 {
		w := r.addWallet(1)
		w.origin.KeyCoin = 0
		r.sendRequest(w, true)
	}
	refused := r.wallets[maxOpenCount]
	r.finishRepair(r.startRepair(1))
	requireEqual(t, "the tickets beyond maxOpenCount", refused.tickets, nil)
	r.finishRepair(r.wallets[maxOpenCount-1])
	r.sendRequest(refused, true)
	r.runFor(stepTime)
	r.finishRepair(refused)
}

// injectEvent makes w, an issuer or the target act out of turn.
func (r *testRelay) injectEvent(random *rand.Rand, w *testWallet) {
	switch server := coin.ServerIndex(random.IntN(4)); random.IntN(12) {
	case 0:
		r.view.Epoch++
	case 1, 2:
		r.links[testTarget].Repair.Epoch, r.links[testTarget].Repair.Process =
			r.view.Epoch, r.view.Processes[testTarget]
	case 3:
		r.view.Processes[server]++
	case 4:
		r.view.Serving = fleetSize.All().Without(server)
	case 5:
		r.forwarded = nil
	case 6:
		r.answerFixes()
	case 7, 8:
		r.sendRequest(w, server == 0)
	default:
		if w.tickets != nil {
			r.sendFixes(w.buildFix(byte(server)))
		}
	}
}

func TestRepairsFinishAfterRandomEvents(t *testing.T) {
	for seed := range uint64(30) {
		r, random := newTestRelay(t), rand.New(rand.NewPCG(seed, 0))
		for range 4 {
			r.addWallet(1 + random.IntN(8))
		}
		r.editReply = func(coin.ServerIndex, *wire.IssueReply) bool { return random.IntN(20) != 0 }
		for range 200 {
			r.injectEvent(random, r.wallets[random.IntN(len(r.wallets))])
			r.runFor(time.Duration(random.IntN(10)) * tickInterval)
		}
		r.editReply, r.view.Serving = nil, fleetSize.All()
		r.links[testTarget].Repair.Epoch, r.links[testTarget].Repair.Process =
			r.view.Epoch, r.view.Processes[testTarget]
		for _, w := range r.wallets {
			for deadline := r.now + 10*time.Second; len(w.results) == 0; r.runFor(stepTime) {
				if r.sendRequest(w, false); w.tickets != nil {
					r.sendFixes(w.buildFix(1))
				}
				if r.answerFixes(); r.now > deadline {
					t.Fatalf("seed %d: a repair is in state %d after 10s without faults", seed,
						r.repairs[w.id|requestedBit].state)
				}
			}
		}
		r.requireNoState()
	}
}

func TestRequestsWithoutAKeyCoinAreBoundedForEachConnection(t *testing.T) {
	for _, keyCoinCount := range []int{1, maxOpenCount} {
		r := newTestRelay(t)
		owner := r.addWallet(1)
		for index := range 2 * maxOpenCount {
			w := r.addWallet(1)
			w.origin.IsKeyed, w.origin.KeyCoin, w.request.Coins[0].Coin =
				false, 0, owner.origin.KeyCoin+coin.ID(index%keyCoinCount)
			r.sendRequest(w, false)
		}
		requireEqual(t, "the number of repairs", len(r.repairs), maxOpenCount)
		r.sendRequest(owner, true)
		r.runFor(stepTime)
		r.finishRepair(owner)
	}
}

func TestCoinsOfLargeRepairsAreBounded(t *testing.T) {
	r := newTestRelay(t)
	w := r.addWallet(wire.MaxRequestCoins)
	for range 2 * maxCoinCount / wire.MaxRequestCoins {
		w.id, w.origin.KeyCoin = w.id-1, w.origin.KeyCoin-1
		r.sendRequest(w, false)
	}
	if coinCount := len(r.repairs) * wire.MaxRequestCoins; coinCount > maxCoinCount {
		t.Fatalf("the relay stores %d coins, expected at most %d", coinCount, maxCoinCount)
	}
	r.finishRepair(r.startRepair(wire.MaxSmallRepairCoins))
}

// addKeylessWallet returns a wallet that seals its request under the public key.
func (r *testRelay) addKeylessWallet(coinCount int) *testWallet {
	w := r.addWallet(coinCount)
	w.origin.IsKeyed, w.origin.KeyCoin, w.origin.Route.Endpoint.Stream = false, 0, 1
	return w
}

func TestUnusedTicketsWithoutAKeyCoinStopNoOtherRepair(t *testing.T) {
	for _, coinCount := range []int{1, wire.MaxRequestCoins} {
		r := newTestRelay(t)
		keyed := r.startRepair(1)
		capacity := maxKeylessWeight / max(coinCount, wire.MaxSmallRepairCoins)
		for range capacity/maxOpenCount + 1 {
			for range maxOpenCount {
				r.sendRequest(r.addKeylessWallet(coinCount), true)
			}
			r.runFor(stepTime)
		}
		honest := r.addKeylessWallet(coinCount)
		r.sendRequest(honest, true)
		r.runFor(stepTime)
		requireEqual(t, "whether the last wallet has tickets", honest.tickets != nil, true)
		requireEqual(t, "the number of repairs", len(r.repairs), capacity+1)
		r.finishRepair(honest)
		r.finishRepair(keyed)
		r.requireNoState()
		requireEqual(t, "keylessWeight", r.keylessWeight, 0)
	}
}
