package gateway

import (
	"slices"
	"testing"
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/ticket"
	"example.com/lodestone/internal/server/relay"
	"example.com/lodestone/internal/wire"
)

// holdFix returns a wallet whose fix waits for testTarget to serve.
func (r *testRelay) holdFix() *testWallet {
	r.view.Serving, r.links[testTarget].Repair.ServingDelay = r.view.Serving.Without(testTarget), time.Second
	r.links[testTarget].Repair.Allowance = 0
	w := r.startRepair(1)
	r.sendFixes(w.buildFix(1))
	r.runFor(time.Second)
	requireEqual(r.t, "the numbers of held coins, replies and forwarded fixes",
		[...]int{r.GetCounts().HeldCoins, len(w.replies), len(r.forwarded)}, [...]int{1, 1, 0})
	return w
}

func (r *testRelay) startServing() {
	r.view.Serving, r.links[testTarget].Repair.ServingDelay = r.view.Serving.With(testTarget), 0
	r.links[testTarget].Repair.Allowance = wire.MaxRequestCoins
	r.runFor(stepTime)
}

// forwardEarlyFix has testTarget pull a fix in its catch-up, and not answer it for a long time.
func (r *testRelay) forwardEarlyFix() {
	r.holdFix()
	r.links[testTarget].Repair.Allowance = wire.MaxRequestCoins
	r.runFor(5 * minReplyTimeout)
	requireEqual(r.t, "the number of forwarded fixes", len(r.forwarded), 1)
}

func TestDeferredFixIsRepeatedOnlyATimeoutAfterTheTargetServes(t *testing.T) {
	r := newTestRelay(t)
	r.forwardEarlyFix()
	r.startServing()
	r.runFor(minReplyTimeout / 2)
	requireEqual(t, "the number of forwarded fixes within the timeout", len(r.forwarded), 1)
	r.runFor(minReplyTimeout)
	requireEqual(t, "the number of forwarded fixes after it", len(r.forwarded), 2)
}

func TestDeferredFixGetsNewTicketsInANewEpoch(t *testing.T) {
	r := newTestRelay(t)
	r.forwardEarlyFix()
	r.view.Epoch, r.links[testTarget].Repair.Epoch = 1, 1
	r.runFor(stepTime)
	requireEqual(t, "the number of voided repairs", r.GetCounts().VoidedRepairs, 1)
}

func TestFixIsHeldUntilTheTargetGivesAnAllowance(t *testing.T) {
	r := newTestRelay(t)
	w := r.holdFix()
	requireEqual(t, "whether the announced wait covers the serving delay", w.tickets.Wait >= time.Second, true)
	r.startServing()
	r.answerFixes()
	requireEqual(t, "the number of results", len(w.results), 1)
}

func TestVoidFixIsNotForwardedAndGetsNewTickets(t *testing.T) {
	for name, voidFix := range map[string]func(r *testRelay){
		"epoch change":   func(r *testRelay) { r.view.Epoch, r.links[testTarget].Repair.Epoch = 1, 1 },
		"issuer restart": func(r *testRelay) { r.view.Processes[testIssuer]++ },
		"issuer stop": func(r *testRelay) {
			r.view.Serving = r.view.Serving.Without(testIssuer)
			r.runFor(absenceGrace + lateDelay)
		},
		"issuer without a target link": func(r *testRelay) {
			r.links[testTarget].Repair.Issuers = fleetSize.All().Without(testIssuer)
			r.runFor(absenceGrace + lateDelay)
		},
		"expiry": func(r *testRelay) { r.runFor(ticket.TTL - expiryMargin) },
	} {
		t.Run(name, func(t *testing.T) {
			r := newTestRelay(t)
			w := r.holdFix()
			earlierFix := w.buildFix(1)
			voidFix(r)
			r.startServing()
			r.sendFixes(earlierFix)
			requireEqual(t, "the number of forwarded fixes", len(r.forwarded), 0)
			requireEqual(t, "the number of voided repairs", r.GetCounts().VoidedRepairs, 1)
			r.finishRepair(w)
		})
	}
}

func TestUnreachableTargetIsReportedWithItsRelays(t *testing.T) {
	for name, disconnect := range map[string]func(r *testRelay){
		"silent target":            func(r *testRelay) { r.view.Live = r.view.Live.Without(testTarget) },
		"status of an old process": func(r *testRelay) { r.view.Processes[testTarget]++ },
		"one-way link": func(r *testRelay) {
			r.links[testTarget].Repair.Issuers =
				fleetSize.All().Without(self)
		},
		"12 issuers": func(r *testRelay) { r.links[testTarget].Repair.Issuers = 1<<13 - 1 },
		"long recovery": func(r *testRelay) {
			r.links[testTarget].Repair.ServingDelay =
				wire.MaxRepairWait
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := newTestRelay(t)
			w := r.startRepair(1)
			disconnect(r)
			for peer := 5; peer <= 6; peer++ {
				r.links[peer].Repair.Targets = 1 << testTarget
				r.runFor(tickInterval)
				requireEqual(t, "whether the target is open", r.reach.open.Has(testTarget), peer == 6)
			}
			r.sendRequest(w, false)
			if reply := w.replies[1]; reply.State != wire.CollectUnreachable || reply.Relays != 1<<5|1<<6 ||
				len(r.repairs) != 0 {
				t.Errorf("reply = %+v with %d repairs left, expected relays 5 and 6 and no repair", reply,
					len(r.repairs))
			}
		})
	}
}

func TestDuplicatedFixAndReplyAreForwardedOnce(t *testing.T) {
	r := newTestRelay(t)
	w := r.startRepair(1)
	r.sendFixes(w.buildFix(1), w.buildFix(1))
	reply := buildFixReply(r.forwarded[0])
	r.finishRepair(w)
	r.sendFixReply(testTarget, reply)
	r.sendFixes(w.buildFix(1))
	requireEqual(t, "the numbers of results and unanswered fixes", [...]int{len(w.results), len(r.forwarded)},
		[...]int{1, 0})
	r.sendFixes(w.buildFix(2))
	requireEqual(t, "the number of forwarded fixes under a new key", len(r.forwarded), 1)
}

func TestUnansweredFixIsForwardedAgainAfterItsTimeout(t *testing.T) {
	r := newTestRelay(t)
	w := r.startRepair(1)
	r.sendFixes(w.buildFix(1))
	r.forwarded = nil
	r.runFor(minReplyTimeout - stepTime)
	requireEqual(t, "the number of repetitions within minReplyTimeout", len(r.forwarded), 0)
	r.runFor(minReplyTimeout)
	r.answerFixes()
	requireEqual(t, "the number of results", len(w.results), 1)
}

func TestInvalidFixesAndRepliesAreDropped(t *testing.T) {
	r := newTestRelay(t)
	w, queued := r.startRepair(1), r.addWallet(1)
	r.sendRequest(queued, false)
	fixes := []relay.RepairBundle{w.buildFix(1), w.buildFix(1), w.buildFix(1), w.buildFix(1), w.buildFix(1)}
	fixes[0].Header.Repair, fixes[1].Header.Repair, fixes[2].Header.Collection = 7, queued.id|requestedBit, 7
	fixes[3].Envelope.Frame, fixes[4].Envelope.Frame = make([]byte, fixSize), slices.Repeat(fixes[4].Envelope.Frame, 3)
	r.sendFixes(fixes...)
	requireEqual(t, "the number of forwarded fixes", len(r.forwarded), 0)

	r.sendFixes(w.buildFix(0))
	reply := buildFixReply(r.forwarded[0])
	r.sendFixReply(testIssuer, reply)
	for _, reply.Frame = range [][]byte{w.buildFix(2).Envelope.Frame, make([]byte, wire.MaxDatagramSize-100)} {
		r.sendFixReply(testTarget, reply)
	}
	requireEqual(t, "the number of results", len(w.results), 0)
	r.finishRepair(w)
}

func TestUnansweredFixesStayWithinTheAllowance(t *testing.T) {
	const allowance, coinCount, roundCount = 20, 2, 3
	r := newTestRelay(t)
	r.links[testTarget].Repair.Allowance = 0
	for range roundCount * allowance / coinCount {
		r.sendFixes(r.startRepair(coinCount).buildFix(1))
	}
	requireEqual(t, "the number of fixes without an allowance", len(r.forwarded), 0)
	r.links[testTarget].Repair.Allowance = allowance
	for range roundCount {
		r.runFor(minReplyTimeout / 2)
		requireEqual(t, "the number of unanswered coins", len(r.forwarded)*coinCount, allowance)
		r.answerFixes()
	}
	// A fix that exceeds the whole allowance must not block the queue.
	r.finishRepair(r.startRepair(2 * allowance))
}

func TestTargetThatPullsNothingBoundsTheHeldFixes(t *testing.T) {
	r := newTestRelay(t)
	for r.links[testTarget].Repair.Allowance = 0; r.reach.open.Has(testTarget); {
		if heldCoins := r.GetCounts().HeldCoins; heldCoins > maxActiveCoins || r.GetCounts().VoidedRepairs > 0 {
			t.Fatalf("the target is open with %d held coins after %d repairs", heldCoins, len(r.wallets))
		}
		r.sendFixes(r.startRepair(wire.MaxRequestCoins).buildFix(1))
	}
	r.runFor(ticket.TTL)
	r.requireNoState()
}

func TestTicketsForAnUnreachableTargetAnnounceNoWait(t *testing.T) {
	r := newTestRelay(t)
	r.editReply = func(issuer coin.ServerIndex, _ *wire.IssueReply) bool { return issuer != testIssuer }
	w := r.startRepair(1)
	r.links[testTarget].Repair.ServingDelay = wire.MaxRepairWait
	r.runFor(tickInterval)
	r.sendIssueReply(testIssuer, buildIssueReply(r.orders[0].Request))
	requireEqual(t, "the wait", w.tickets.Wait, 0)
}

func TestHeldFixOutlastsAShortAbsenceOfAnIssuer(t *testing.T) {
	r := newTestRelay(t)
	w := r.holdFix()
	r.view.Serving = r.view.Serving.Without(testIssuer)
	r.startServing()
	r.runFor(absenceGrace - 2*stepTime)
	requireEqual(t, "the number of fixes forwarded during the absence", len(r.forwarded), 0)
	r.view.Serving = fleetSize.All()
	r.finishRepair(w)
	requireEqual(t, "the number of orders", len(r.orders), 1)
}
