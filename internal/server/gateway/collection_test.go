package gateway

import (
	"slices"
	"testing"
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/ticket"
	"example.com/lodestone/internal/wire"
)

func TestRepairsShareACollectionAndGetTheirOwnBoxes(t *testing.T) {
	r := newTestRelay(t)
	r.editReply = func(issuer coin.ServerIndex, reply *wire.IssueReply) bool {
		reply.Boxes, reply.Refused = []ticket.Box{{0, byte(issuer)}, {1, byte(issuer)}}, []uint16{0, 3}
		return true
	}
	for coinCount := range 2 {
		w := r.addWallet(2 + coinCount)
		w.request.Collect.AsksAll = true
		r.sendRequest(w, true)
	}
	r.runFor(stepTime)
	requireEqual(t, "the number of orders", len(r.orders), 1)
	for index, w := range r.wallets {
		requireEqual(t, "the number of tickets", len(w.tickets.Tickets), coin.MaxServers-1)
		for _, boxed := range w.tickets.Tickets {
			if boxed.Box != (ticket.Box{byte(index), byte(boxed.Issuer)}) ||
				!slices.Equal(boxed.Omitted, []uint16{uint16(index)}) {
				t.Fatalf("wallet %d got the ticket %+v", index, boxed)
			}
		}
	}
}

func TestNoCollectionExceedsMaxCheckedCoins(t *testing.T) {
	r := newTestRelay(t)
	for range wire.MaxCheckedCoins/wire.MaxRequestCoins + 1 {
		r.sendRequest(r.addWallet(wire.MaxRequestCoins), true)
	}
	r.runFor(stepTime)
	requireEqual(t, "the number of orders", len(r.orders), 2)
	requireEqual(t, "the number of coins in the first", len(r.orders[0].Request.Coins), wire.MaxCheckedCoins)
}

func TestOnlyHoldersAreAskedUnlessTheyAreTooFew(t *testing.T) {
	issuers := fleetSize.All().Without(testTarget)
	for _, holderCount := range []int{fleetSize.Quorum(), fleetSize.Quorum() - 1} {
		r := newTestRelay(t)
		w, expected := r.addWallet(1), issuers.Select(holderCount, 5)
		if w.request.Collect.Holders = expected; holderCount < fleetSize.Quorum() {
			expected = issuers
		}
		r.sendRequest(w, true)
		r.runFor(stepTime)
		requireEqual(t, "the set of asked issuers", r.orders[0].Issuers, expected)
	}
}

func TestFaultyIssuerIsReplaced(t *testing.T) {
	for name, edit := range map[string]func(reply *wire.IssueReply){
		"unknown ID":           func(reply *wire.IssueReply) { reply.ID += 100 },
		"other epoch":          func(reply *wire.IssueReply) { reply.Epoch++ },
		"no box":               func(reply *wire.IssueReply) { reply.Boxes = nil },
		"excess box":           func(reply *wire.IssueReply) { reply.Boxes = make([]ticket.Box, 2) },
		"refusal":              func(reply *wire.IssueReply) { reply.Refused = []uint16{0} },
		"refusal out of range": func(reply *wire.IssueReply) { reply.Refused = []uint16{1} },
	} {
		t.Run(name, func(t *testing.T) {
			r := newTestRelay(t)
			r.editReply = func(issuer coin.ServerIndex, reply *wire.IssueReply) bool {
				if issuer == testIssuer {
					edit(reply)
				}
				return true
			}
			w := r.startRepair(1)
			r.runFor(2 * lateDelay)
			r.finishRepair(w)
			if tickets := w.tickets.Tickets; len(tickets) < fleetSize.Quorum() ||
				slices.ContainsFunc(tickets, func(boxed wire.BoxedTicket) bool { return boxed.Issuer == testIssuer }) {
				t.Errorf("tickets = %v, expected a quorum without issuer %d", tickets, testIssuer)
			}
		})
	}
}

func TestLateIssuerIsAvoidedUntilItsDelayFades(t *testing.T) {
	r := newTestRelay(t)
	r.editReply = func(issuer coin.ServerIndex, _ *wire.IssueReply) bool { return issuer != testIssuer }
	first := r.startRepair(1)
	requireEqual(t, "the tickets before lateDelay", first.tickets, nil)
	r.runFor(3 * lateDelay)
	r.sendIssueReply(testIssuer, buildIssueReply(r.orders[0].Request))
	r.finishRepair(first)
	r.finishRepair(r.startRepair(1))
	r.runFor(finalTimeout + (10 * timeConstant))
	r.startRepair(1)
	requireEqual(t, "the set of asked issuers", r.orders[len(r.orders)-1].Issuers, r.orders[0].Issuers)
}

func TestTicketsWaitForAQuorumOfDistinctIssuers(t *testing.T) {
	r := newTestRelay(t)
	r.editReply = func(issuer coin.ServerIndex, reply *wire.IssueReply) bool {
		r.sendIssueReply(testIssuer, reply)
		r.sendIssueReply(testTarget, reply)
		return int(issuer) < fleetSize.Quorum()
	}
	w := r.startRepair(1)
	r.runFor(3 * finalTimeout)
	requireEqual(t, "the tickets of 12 issuers", w.tickets, nil)
	r.editReply = nil
	r.runFor(finalTimeout + time.Second)
	r.finishRepair(w)
}

func TestWalletLearnsThatEveryIssuerRefused(t *testing.T) {
	r := newTestRelay(t)
	r.editReply = func(_ coin.ServerIndex, reply *wire.IssueReply) bool {
		reply.Refused = []uint16{0}
		return true
	}
	w := r.startRepair(1)
	requireEqual(t, "the number of tickets", len(w.tickets.Tickets), 0)
	requireEqual(t, "the set of answering issuers", w.tickets.Answered, fleetSize.All().Without(testTarget))
	r.requireNoState()
}

func TestIssuerWithAQueuedLinkIsAskedOnlyIfNeeded(t *testing.T) {
	r := newTestRelay(t)
	r.links[testIssuer].Queueing = lateDelay / 2
	r.runFor(timeConstant)
	r.finishRepair(r.startRepair(1))
	w := r.addWallet(1)
	w.request.Collect.Holders = fleetSize.All().Without(testTarget).Select(fleetSize.Quorum(), 0)
	r.sendRequest(w, true)
	r.runFor(stepTime)
	requireEqual(t, "whether each order has the slow issuer",
		[...]bool{r.orders[0].Issuers.Has(testIssuer), r.orders[1].Issuers.Has(testIssuer)}, [...]bool{false, true})
}

func TestLateReplyOfANeededIssuerCounts(t *testing.T) {
	r := newTestRelay(t)
	r.view.Serving = fleetSize.All().Select(fleetSize.Quorum()+1, 0)
	r.editReply = func(issuer coin.ServerIndex, _ *wire.IssueReply) bool { return issuer != testIssuer }
	w := r.startRepair(1)
	r.runFor(2 * finalTimeout)
	requireEqual(t, "whether the relay has asked again", len(r.orders) > 1, true)
	r.sendIssueReply(testIssuer, buildIssueReply(r.orders[0].Request))
	r.finishRepair(w)
}

func TestFewRefusedCoinsOfALargeRepairCauseNoSecondCollection(t *testing.T) {
	const coinCount = 2 * wire.MaxSmallRepairCoins
	const maxRefusedCount = coinCount / maxUncoveredShare
	for refusedCount, expected := range map[uint16]int{maxRefusedCount: 1, maxRefusedCount + 1: 2} {
		r := newTestRelay(t)
		r.editReply = func(_ coin.ServerIndex, reply *wire.IssueReply) bool {
			for index := range refusedCount {
				reply.Refused = append(reply.Refused, index)
			}
			return true
		}
		w := r.startRepair(coinCount)
		requireEqual(t, "the number of orders", len(r.orders), expected)
		requireEqual(t, "the number of omitted coins", len(w.tickets.Tickets[0].Omitted), int(refusedCount))
	}
}

func TestSlowDisksOnMostIssuersCauseNoSecondCollection(t *testing.T) {
	r := newTestRelay(t)
	for issuer := range fleetSize.All().Members() {
		r.links[issuer].Overload.SyncDelay = wire.ConvertSyncDelay(time.Second)
	}
	r.editReply = func(coin.ServerIndex, *wire.IssueReply) bool { return false }
	r.startRepair(1)
	r.runFor(time.Second)
	requireEqual(t, "the number of orders", len(r.orders), 1)
}
