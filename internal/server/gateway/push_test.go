package gateway

import (
	"slices"
	"testing"
	"time"

	"example.com/lodestone/internal/flow"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/replica"
	"example.com/lodestone/internal/wire"
)

const testHorizon replica.Stamp = 100

// subscribeWallet returns a wallet whose address is proven, and that lists coins 9, 5 and 7.
// The last is below testHorizon.
func (r *testRelay) subscribeWallet() *testWallet {
	w := r.addWallet(0)
	w.origin.Size = wire.MinPollSize
	w.poll = wire.Poll{Partner: testPartner, Stamps: wire.Stamps{Vote: testHorizon}, Recent: []wire.RecentCoin{
		{Version: coin.Version{Coin: 9, Generation: 2}, Stamp: testHorizon},
		{Version: coin.Version{Coin: 5, Generation: 2}, Stamp: testHorizon},
		{Version: coin.Version{Coin: 7, Generation: 2}, Stamp: testHorizon - 1},
	}}
	w.poll.Cookie = r.sendPoll(w).Cookie
	r.sendPoll(w)
	return w
}

func (r *testRelay) sendPoll(w *testWallet) *wire.Notice {
	w.poll.Sequence++
	return r.HandlePoll(&w.poll, &w.origin, new(r.view), r.now)
}

func (r *testRelay) recoverTarget() {
	r.view.Incarnations[testTarget]++
	incarnation := replica.Incarnation{
		Server: testTarget, Number: r.view.Incarnations[testTarget], Horizon: testHorizon,
	}
	r.view.Set = append(r.view.Set, incarnation)
}

// pushTickets recovers the target, and fails unless w then gets one notice with the tickets of expected.
func (r *testRelay) pushTickets(w *testWallet, expected ...coin.ID) {
	r.t.Helper()
	w.notices = nil
	r.recoverTarget()
	r.runFor(stepTime)
	requireEqual(r.t, "the number of notices", len(w.notices), 1)
	var ids []coin.ID
	for _, version := range w.notices[0].Coins {
		ids = append(ids, version.Coin)
	}
	if !slices.Equal(ids, expected) || w.notices[0].Tickets == nil != (expected == nil) {
		r.t.Fatalf("the notice is %+v, expected the tickets of coins %v", w.notices[0], expected)
	}
}

// sendPushedFix answers the pushed tickets of w, whose later polls show that.
func (r *testRelay) sendPushedFix(w *testWallet) {
	r.sendFixes(w.buildFix(1))
	w.poll.Handled, w.poll.Busy = r.view.Incarnations, 1<<testTarget
}

func (r *testRelay) acceptFixes() {
	for _, fix := range r.forwarded {
		reply := buildFixReply(fix)
		reply.Kind = wire.RelayedPassedFixReply
		r.sendFixReply(testTarget, reply)
	}
	r.forwarded = nil
}

func TestPushedRepairOfABusyRelayTakesTwoDatagrams(t *testing.T) {
	r := newTestRelay(t)
	r.isPaced = true
	w := r.subscribeWallet()
	r.pushTickets(w, 5, 9)
	r.sendPushedFix(w)
	if answer := r.sendPoll(w); answer.Held != 1<<testTarget || len(answer.Results) != 0 {
		t.Fatalf("before the target's reply the answer is %+v, expected a held fix", answer)
	}
	r.acceptFixes()
	r.runFor(wire.PollInterval)
	requireEqual(t, "the numbers of notices and results", [...]int{len(w.notices), len(w.results)}, [...]int{1, 0})
	for range 2 {
		if answer := r.sendPoll(w); answer.Held != 0 || len(answer.Results) != 1 || len(answer.Repairs) != 0 {
			t.Fatalf("the answer is %+v, expected only a result", answer)
		}
	}
	w.poll.Busy = 0
	requireEqual(t, "the number of results once the wallet has one", len(r.sendPoll(w).Results), 0)
	requireEqual(t, "the number of repairs", len(r.repairs), 0)
}

func TestIdleRelayPushesTheResult(t *testing.T) {
	r := newTestRelay(t)
	w := r.subscribeWallet()
	r.pushTickets(w, 5, 9)
	r.sendPushedFix(w)
	r.acceptFixes()
	requireEqual(t, "the number of results", len(w.results), 1)
	r.requireNoState()
}

func TestRefusalIsPushedAtOnceAndFollowedByANotice(t *testing.T) {
	r := newTestRelay(t)
	r.isPaced = true
	w := r.subscribeWallet()
	r.pushTickets(w, 5, 9)
	r.sendPushedFix(w)
	r.answerFixes()
	r.runFor(stepTime)
	requireEqual(t, "the numbers of notices and results", [...]int{len(w.notices), len(w.results)}, [...]int{2, 1})
	requireEqual(t, "the tickets of the second notice", w.notices[1].Tickets, nil)
}

func TestSleepingWalletDrawsOneCollectionAndThreeCopiesOfItsTickets(t *testing.T) {
	r := newTestRelay(t)
	w := r.subscribeWallet()
	r.pushTickets(w, 5, 9)
	r.requireNoState()
	requireEqual(t, "the numbers of orders and notices", [...]int{len(r.orders), len(w.notices)},
		[...]int{1, flow.MaxSendCount})
	for index, notice := range w.notices {
		requireEqual(t, "whether a notice has tickets", notice.Tickets != nil, index < maxTicketPushCount)
	}
}

func TestLateFixCountsAfterTheLastCopyOfItsTickets(t *testing.T) {
	r := newTestRelay(t)
	w := r.subscribeWallet()
	r.pushTickets(w, 5, 9)
	for len(w.notices) <= maxTicketPushCount {
		r.runFor(tickInterval)
	}
	r.sendPushedFix(w)
	requireEqual(t, "the number of forwarded fixes", len(r.forwarded), 1)
}

func TestTicketsGoOnlyToAnAddressThatHasEchoedItsCookie(t *testing.T) {
	r := newTestRelay(t)
	proven, moved := r.subscribeWallet(), r.subscribeWallet()
	moved.origin.Route.Endpoint = buildUDPEndpoint(2)
	r.sendPoll(moved)
	r.pushTickets(proven, 5, 9)
	r.runFor(wire.PollInterval)
	hasTickets := slices.ContainsFunc(moved.notices,
		func(notice wire.RepairNotice) bool { return notice.Tickets != nil })
	if count := len(moved.notices); hasTickets || count == 0 ||
		count*plainNoticeSize > wire.MaxAmplification*wire.MinPollSize {
		t.Errorf("the new address got %+v, expected plain notices within the amplification limit", moved.notices)
	}
}

func TestBallotAddsItsCoinsToTheStandingRequest(t *testing.T) {
	r := newTestRelay(t)
	r.runFor(time.Duration(testHorizon) * replica.StampUnit)
	w := r.subscribeWallet()
	r.CoverBallot(w.origin.KeyCoin, []coin.Version{{Coin: 3, Generation: 1}, {Coin: 9, Generation: 2}}, 0, r.now)
	r.pushTickets(w, 3, 5, 9)
	requireEqual(t, "the rotated coin", w.notices[0].Coins[2], coin.Version{Coin: 9, Generation: 3})
}

func TestSpentCoinsLeaveAPushWithoutAnotherCollection(t *testing.T) {
	for refusedCount, expected := range map[int][]coin.ID{1: {9}, 2: nil} {
		r := newTestRelay(t)
		r.editReply = func(_ coin.ServerIndex, reply *wire.IssueReply) bool {
			reply.Refused = []uint16{0, 1}[:refusedCount]
			return true
		}
		r.pushTickets(r.subscribeWallet(), expected...)
		requireEqual(t, "the number of orders", len(r.orders), 1)
		r.requireNoState()
	}
}

func TestPushedFixPutsItsSubscriptionAtRiskAgain(t *testing.T) {
	r := newTestRelay(t)
	w := r.subscribeWallet()
	r.pushTickets(w, 5, 9)
	r.sendPushedFix(w)
	r.acceptFixes()
	r.runFor(2 * time.Duration(testHorizon) * replica.StampUnit)
	r.recoverTarget()
	r.view.Set[1].Horizon = testHorizon + 1
	r.runFor(stepTime)
	requireEqual(t, "the number of notices", len(w.notices), 2)
}

func TestVoidPushedFixGetsNewTickets(t *testing.T) {
	r := newTestRelay(t)
	r.links[testTarget].Repair.Allowance = 0
	w := r.subscribeWallet()
	r.pushTickets(w, 5, 9)
	r.sendPushedFix(w)
	r.view.Epoch, r.links[testTarget].Repair.Epoch = 1, 1
	r.runFor(stepTime)
	requireEqual(t, "the epoch of the latest tickets", w.tickets.Epoch, 1)
}

func TestWalletHearsThatItsHeldFixCannotReachTheTarget(t *testing.T) {
	r := newTestRelay(t)
	w := r.subscribeWallet()
	r.pushTickets(w, 5, 9)
	r.sendPushedFix(w)
	r.view.Live = r.view.Live.Without(testTarget)
	r.links[5].Repair.Targets, r.links[6].Repair.Targets = 1<<testTarget, 1<<testTarget
	r.runFor(absenceGrace + stepTime)
	if latest := w.notices[len(w.notices)-1]; latest.Tickets != nil || latest.Relays != 1<<5|1<<6 {
		t.Errorf("the latest notice is %+v, expected relays 5 and 6", latest)
	}
}

func TestBackupThatDropsAHeldFixTellsTheWalletAfterThePrimaryHasReturned(t *testing.T) {
	r := newTestRelay(t)
	r.links[testTarget].Repair.Allowance, r.view.Serving = 0, r.view.Serving.Without(testPartner)
	w := r.subscribeWallet()
	w.poll.IsBackup = true
	r.sendPoll(w)
	r.pushTickets(w, 5, 9)
	r.sendPushedFix(w)
	r.view.Serving = fleetSize.All()
	requireEqual(t, "the held targets", r.sendPoll(w).Held, 1<<testTarget)
	r.view.Epoch, r.links[testTarget].Repair.Epoch = 1, 1
	r.runFor(stepTime)
	requireEqual(t, "the epoch of the latest tickets", w.tickets.Epoch, 1)
}

func TestPollOfAWalletWhoseFixIsLostDoesNotEndItsNotices(t *testing.T) {
	r := newTestRelay(t)
	r.view.Serving = r.view.Serving.Without(testIssuer)
	w := r.subscribeWallet()
	r.pushTickets(w, 5, 9)
	w.poll.Handled, w.poll.Busy = r.view.Incarnations, 1<<testTarget
	r.sendPoll(w)
	r.runFor(wire.PollInterval / 2)
	lapsedCount := len(w.notices)
	r.view.Serving = fleetSize.All()
	r.runFor(stepTime)
	requireEqual(t, "the number of notices after a peer has returned", len(w.notices), lapsedCount+1)
}

func TestRepeatedPushedRepairsLeaveOneResultForEachTarget(t *testing.T) {
	const repairCount = 20
	r := newTestRelay(t)
	r.isPaced = true
	w := r.subscribeWallet()
	r.pushTickets(w, 5, 9)
	// The wallet never reports the recovery as handled, nor the result as received.
	w.poll.Busy = 1 << testTarget
	for range repairCount {
		r.sendFixes(w.buildFix(1))
		r.acceptFixes()
		w.poll.IsKeepalive = true
		r.sendPoll(w)
		r.runFor(stepTime)
	}
	requireEqual(t, "the number of deferred results", r.GetCounts().DeferredResults, repairCount)
	requireEqual(t, "the number of repairs, which are one result and one notice", len(r.repairs), 2)
}

func TestAnswerToAKeepaliveCountsTowardTheAmplificationLimit(t *testing.T) {
	r := newTestRelay(t)
	for server := range fleetSize.All().Members() {
		r.view.Incarnations[server], r.links[server].Repair.Issuers = 1, fleetSize.All()
	}
	r.runFor(stepTime)
	w := r.addWallet(0)
	w.origin.Size = wire.MinPollSize
	w.poll = wire.Poll{Partner: testPartner, IsKeepalive: true, Pending: fleetSize.All()}
	size, pushCount := r.sendPoll(w).ComputeMaxPacketSize(), 0
	for end := r.now + wire.PollInterval; r.now < end; r.now += tickInterval {
		var out Output
		r.Tick(&out, new(r.view), &r.links, false, r.now)
		for _, push := range out.Pushes {
			size, pushCount = size+push.Notice.ComputeMaxPacketSize(), pushCount+1
		}
	}
	if limit := wire.MaxAmplification * w.origin.Size; size > limit || pushCount == 0 {
		t.Errorf("the answer and %d pushes have up to %d bytes, expected a push and at most %d", pushCount, size, limit)
	}
}
