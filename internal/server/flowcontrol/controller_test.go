package flowcontrol

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/protocol/replica"
	"example.com/lodestone/internal/server/membership"
	"example.com/lodestone/internal/server/relay"
	"example.com/lodestone/internal/server/route"
	"example.com/lodestone/internal/wire"
)

const (
	fleetSize                     quorum.Size      = coin.MaxServers
	self, testTarget, testPartner coin.ServerIndex = 0, 1, 2
	tickInterval                                   = 10 * time.Millisecond
	linkRoundTrip                                  = 20 * time.Millisecond
)

// behavior is how a testWallet answers a grant.
type behavior uint8

const (
	// sendsFix accepts after one tick, and completes after another.
	sendsFix behavior = iota
	// acceptsOnly accepts, never sends a fix, and asks again after reaskInterval.
	acceptsOnly
	ignoresGrants
)

const reaskInterval = time.Second

type testWallet struct {
	behavior behavior
	poll     wire.Poll
	origin   PollOrigin
	// header is the answer to a grant, without its ID.
	header wire.BundleHeader
	grants []wire.Grant
	// grantTimes holds when each of grants was sent.
	grantTimes []time.Duration
	isFixed    bool
}

// testServer runs one Controller and its wallets on a manual clock.
type testServer struct {
	*Controller
	t       *testing.T
	now     time.Duration
	view    membership.View
	delays  [coin.MaxServers]relay.LinkDelay
	wallets []*testWallet
	events  map[time.Duration][]func()
}

func newTestServer(t *testing.T) *testServer {
	s := &testServer{t: t, now: time.Hour, events: map[time.Duration][]func(){}}
	s.Controller = New(self, fleetSize, membership.NewClock(0, s.now), [32]byte{}, s.now)
	s.view.Version, s.view.Live, s.view.Serving = 1, fleetSize.All(), fleetSize.All()
	for server := range fleetSize.All().Members() {
		s.view.Processes[server], s.delays[server].RoundTrip = 1, linkRoundTrip
	}
	s.runFor(tickInterval)
	return s
}

func (s *testServer) setServing(serving quorum.Set) {
	s.view.Version++
	s.view.Serving = serving
}

// setQueueing gives the links to servers a standing queue.
func (s *testServer) setQueueing(servers quorum.Set, queueing time.Duration) {
	for server := range servers.Members() {
		s.delays[server].Queueing, s.delays[server].Standing = queueing, queueing
	}
}

// recoverTarget makes testTarget serve under a new incarnation with horizon.
func (s *testServer) recoverTarget(horizon replica.Stamp) {
	s.view.Incarnations[testTarget]++
	s.view.Set = append(s.view.Set, replica.Incarnation{Server: testTarget, Number: s.view.Incarnations[testTarget], Horizon: horizon})
	s.setServing(s.view.Serving.With(testTarget))
}

// addWallet returns a wallet on TCP with a key coin of its own. It has not polled.
func (s *testServer) addWallet(behavior behavior) *testWallet {
	index := uint32(len(s.wallets))
	w := &testWallet{
		behavior: behavior, header: wire.BundleHeader{FixCount: 1, CoinCount: 1}, poll: wire.Poll{Subscriber: 1, Partner: testPartner},
		origin: PollOrigin{Route: route.NewDirect(wire.Endpoint{Stream: 1}, index, 0), KeyCoin: coin.ID(index), IsKeyed: true, Size: wire.MinPollSize},
	}
	s.wallets = append(s.wallets, w)
	return w
}

// subscribeWallets adds count wallets that have polled.
func (s *testServer) subscribeWallets(count int, behavior behavior) []*testWallet {
	for range count {
		s.sendPoll(s.addWallet(behavior))
	}
	return s.wallets[len(s.wallets)-count:]
}

func (s *testServer) sendPoll(w *testWallet) *wire.Notice {
	w.poll.Sequence++
	return s.repeatPoll(w)
}

func (s *testServer) repeatPoll(w *testWallet) *wire.Notice {
	notice := s.HandlePoll(&w.poll, &w.origin, new(s.view), s.now)
	s.deliverNotice(w, notice)
	return notice
}

// requestGrant polls with testTarget pending.
func (s *testServer) requestGrant(w *testWallet) *wire.Notice {
	w.poll.Pending = w.poll.Pending.With(testTarget)
	return s.sendPoll(w)
}

func (s *testServer) schedule(delay time.Duration, event func()) {
	s.events[s.now+delay] = append(s.events[s.now+delay], event)
}

func (s *testServer) deliverNotice(w *testWallet, notice *wire.Notice) {
	for _, grant := range notice.Grants {
		w.grants, w.grantTimes = append(w.grants, grant), append(w.grantTimes, s.now)
		if w.behavior == ignoresGrants {
			continue
		}
		header := w.header
		header.Grant = grant.ID
		s.schedule(tickInterval, func() { s.ObserveBundle(header, int(header.CoinCount)*bytesPerCredit/coinsPerCredit, s.now) })
		if w.behavior == acceptsOnly {
			s.schedule(reaskInterval, func() { s.requestGrant(w) })
			continue
		}
		s.schedule(2*tickInterval, func() {
			s.ObserveFixes([]relay.CompletedFix{{Grant: grant.ID, Delay: tickInterval}}, s.now)
			w.isFixed = true
		})
	}
}

func (s *testServer) runFor(duration time.Duration) {
	for range duration / tickInterval {
		s.now += tickInterval
		for _, event := range s.events[s.now] {
			event()
		}
		delete(s.events, s.now)
		for _, push := range s.Tick(nil, new(s.view), s.delays, s.now) {
			s.deliverNotice(s.wallets[push.Route.Client], &push.Notice)
		}
	}
}

// waitUntil returns how long isDone took to become true, and fails after timeout.
func (s *testServer) waitUntil(condition string, timeout time.Duration, isDone func() bool) time.Duration {
	s.t.Helper()
	startedAt := s.now
	for ; !isDone(); s.runFor(tickInterval) {
		if s.now-startedAt > timeout {
			s.t.Fatalf("expected within %v that %s; counts = %+v", timeout, condition, s.GetCounts())
		}
	}
	return s.now - startedAt
}

// getWindow returns the window of testTarget. Counts.Window is the largest of all targets.
func (s *testServer) getWindow() float64 { return s.targets[testTarget].window.size }

func (s *testServer) requireGrantCount(name string, w *testWallet, expected int) {
	s.t.Helper()
	if len(w.grants) != expected {
		s.t.Fatalf("%s got %d grants, expected %d", name, len(w.grants), expected)
	}
}

func buildUDPEndpoint(port uint16) wire.Endpoint {
	return wire.Endpoint{Address: netip.AddrPortFrom(netip.IPv6Loopback(), port)}
}

func TestGrantNeedsAProvedCoin(t *testing.T) {
	for _, isKeyed := range []bool{true, false} {
		s := newTestServer(t)
		w := s.addWallet(sendsFix)
		w.origin.IsKeyed = isKeyed
		notice := s.requestGrant(w)
		if s.runFor(time.Second); notice.IsSubscribed != isKeyed || len(notice.Grants) > 0 != isKeyed || w.isFixed != isKeyed {
			t.Errorf("keyed poll %t: notice = %+v, and the wallet got %d grants", isKeyed, notice, len(w.grants))
		}
	}
}

func TestOnlyWalletsAtRiskGetAGrant(t *testing.T) {
	const horizon = 100
	for stamps, expected := range map[wire.Stamps]int{
		{Vote: horizon - 1}: 0,
		{Vote: horizon}:     1,
		{Repair: horizon, Repaired: 1 << testTarget}:     1,
		{Repair: horizon - 1, Repaired: 1 << testTarget}: 0,
		{Repair: horizon, Repaired: 1 << testPartner}:    0,
	} {
		s := newTestServer(t)
		subscribed, waking := s.addWallet(sendsFix), s.addWallet(sendsFix)
		subscribed.poll.Stamps, waking.poll.Stamps = stamps, stamps
		s.sendPoll(subscribed)
		s.recoverTarget(horizon)
		s.runFor(time.Second)
		notice := s.sendPoll(waking)
		if len(subscribed.grants) != expected || len(waking.grants) != expected || !slices.Equal(notice.Recoveries, []wire.Recovery{{Server: testTarget, To: 1, Horizon: horizon}}) {
			t.Errorf("%+v: %d grants were pushed and a poll got %+v, expected %d grants each and the recovery", stamps, len(subscribed.grants), notice, expected)
		}
	}
}

func TestBallotPutsASubscriptionAtRisk(t *testing.T) {
	s := newTestServer(t)
	wallets := s.subscribeWallets(2, sendsFix)
	stamp := s.CoverBallot(wallets[0].origin.KeyCoin, 0, s.now)
	s.recoverTarget(stamp)
	s.runFor(time.Second)
	s.requireGrantCount("the payee", wallets[0], 1)
	s.requireGrantCount("the other wallet", wallets[1], 0)
	if stamp := s.CoverBallot(wallets[1].origin.KeyCoin, 0, s.now); stamp != 0 {
		t.Errorf("a wallet that has not heard of the recovery is covered up to %d, expected 0", stamp)
	}
}

func TestBackupGetsGrantsOnceItsPrimaryIsLost(t *testing.T) {
	for name, losePrimary := range map[string]func(s *testServer){
		"a stopped primary": func(s *testServer) { s.setServing(fleetSize.All().Without(testPartner)) },
		"a restarted primary": func(s *testServer) {
			s.view.Processes[testPartner]++
			s.view.Version++
		},
	} {
		s := newTestServer(t)
		w := s.addWallet(sendsFix)
		w.poll.IsBackup, w.poll.Partner = true, testPartner
		s.requestGrant(w)
		s.runFor(time.Second)
		s.requireGrantCount("the backup of a serving primary", w, 0)
		losePrimary(s)
		s.runFor(time.Second)
		s.requireGrantCount("the backup of "+name, w, 1)
	}
}

func TestNothingIsGrantedForASilentTargetOrWithoutAQuorum(t *testing.T) {
	for name, serving := range map[string]quorum.Set{
		"a silent target":    fleetSize.All().Without(testTarget),
		"no quorum":          fleetSize.All().Select(fleetSize.Quorum()-1, 0),
		"a recovering relay": fleetSize.All().Without(self),
	} {
		s := newTestServer(t)
		s.setServing(serving)
		w := s.addWallet(sendsFix)
		s.requestGrant(w)
		s.runFor(wire.PollInterval)
		s.requireGrantCount("with "+name+", the wallet", w, 0)
		s.setServing(fleetSize.All())
		s.runFor(tickInterval)
		s.requireGrantCount("after "+name+", the wallet", w, 1)
	}
}

func TestUnansweredGrantIsRepeatedAndThenQueuedLast(t *testing.T) {
	s := newTestServer(t)
	// A small window keeps the other wallets waiting for longer than the first repeats take.
	s.setQueueing(1<<testTarget, 100*maxTargetQueueing)
	sleeping, others := s.subscribeWallets(1, ignoresGrants)[0], s.subscribeWallets(16*initialWindow, sendsFix)
	s.recoverTarget(0)
	s.runFor(wire.SubscriptionTTL)
	s.requireGrantCount("the sleeping wallet", sleeping, maxSendCount)
	lastOtherAt := others[len(others)-1].grantTimes[0]
	if sleeping.grantTimes[immediateSendCount-1] >= lastOtherAt || sleeping.grantTimes[immediateSendCount] < lastOtherAt {
		t.Errorf("grants were sent at %v, expected %d of them before the last other wallet's at %v", sleeping.grantTimes, immediateSendCount, lastOtherAt)
	}
	if counts := s.GetCounts(); counts.GrantsLapsed != 1 || counts.CreditsInUse != 0 || sleeping.grants[0].ID != sleeping.grants[maxSendCount-1].ID {
		t.Errorf("counts = %+v, expected one lapsed grant with one ID, and no credit in use", counts)
	}
}

func TestFirstWindowIsPacedAndThenWaitsForReturnedCredits(t *testing.T) {
	s := newTestServer(t)
	for server := range s.delays {
		s.delays[server].RoundTrip = 5 * linkRoundTrip
	}
	s.subscribeWallets(4*initialWindow, ignoresGrants)
	s.recoverTarget(0)
	fillTime := s.waitUntil("the window is full", time.Minute, func() bool { return s.GetCounts().CreditsInUse >= initialWindow })
	if cycle := s.estimateCycle(); fillTime < time.Duration(float64(cycle)/pacingGain/2) {
		t.Errorf("the window was spent in %v, expected pacing over the cycle of %v", fillTime, cycle)
	}
	s.runFor(s.estimateCycle() - fillTime)
	if counts := s.GetCounts(); counts.GrantsIssued != initialWindow || counts.WaitingWallets != 3*initialWindow {
		t.Errorf("counts = %+v before any answer or timeout, expected %d grants", counts, initialWindow)
	}
}

func TestWindowGrowsOnlyWithCompletedFixesWhileWalletsWait(t *testing.T) {
	for _, test := range []struct {
		behavior    behavior
		walletCount int
		isGrowing   bool
	}{{sendsFix, 16 * initialWindow, true}, {sendsFix, 1, false}, {acceptsOnly, 16 * initialWindow, false}, {ignoresGrants, 16 * initialWindow, false}} {
		s := newTestServer(t)
		s.subscribeWallets(test.walletCount, test.behavior)
		s.recoverTarget(0)
		if s.runFor(idleTimeout / 2); s.GetCounts().Window > initialWindow != test.isGrowing || s.GetCounts().GrantsIssued == 0 {
			t.Errorf("%+v: counts = %+v", test, s.GetCounts())
		}
	}
}

func TestWindowIsBoundedAndResetWhenIdle(t *testing.T) {
	s := newTestServer(t)
	wallets := s.subscribeWallets(4*maxWindow, sendsFix)
	s.recoverTarget(0)
	s.waitUntil("the last wallet is fixed", time.Minute, func() bool { return wallets[len(wallets)-1].isFixed })
	if window := s.GetCounts().Window; window != maxWindow {
		t.Errorf("window = %d, expected %d", window, maxWindow)
	}
	if s.runFor(2 * idleTimeout); s.GetCounts().Window != initialWindow {
		t.Errorf("idle window = %d, expected %d", s.GetCounts().Window, initialWindow)
	}
}

func TestWindowShrinksWithTheDelayOfTheTargetOrOfMostIssuers(t *testing.T) {
	for name, test := range map[string]struct {
		queued      quorum.Set
		isShrinking bool
	}{
		"the target":   {1 << testTarget, true},
		"most issuers": {fleetSize.All().Without(testTarget), true},
		"one issuer":   {1 << testPartner, false},
	} {
		s := newTestServer(t)
		wallets := s.subscribeWallets(64*initialWindow, sendsFix)
		s.recoverTarget(0)
		s.runFor(tickInterval)
		s.setQueueing(test.queued, 100*maxTargetQueueing)
		if s.runFor(idleTimeout / 2); s.getWindow() == minWindow != test.isShrinking {
			t.Fatalf("with a queue at %s, window = %v", name, s.getWindow())
		}
		if !test.isShrinking {
			if issuers := wallets[initialWindow].grants[0].Issuers; issuers != fleetSize.All()&^test.queued {
				t.Errorf("a grant names the issuers %b, expected all but the slow one", issuers)
			}
			continue
		}
		s.setQueueing(test.queued, 0)
		s.waitUntil("the window grows again", time.Second, func() bool { return s.getWindow() > 2*minWindow })
	}
}

func TestWalletsThatNeverFixDoNotStarveAnHonestOne(t *testing.T) {
	const idleCount, timeout = 1100, 4 * time.Second
	s := newTestServer(t)
	for _, w := range s.subscribeWallets(idleCount, acceptsOnly) {
		w.header.CoinCount = wire.MinGrantCoins
	}
	first := s.subscribeWallets(1, sendsFix)[0]
	s.recoverTarget(0)
	t.Log("behind their first grants:", s.waitUntil("the wallet at the end of the queue is fixed", timeout, func() bool { return first.isFixed }))
	for range 10 {
		s.runFor(reaskInterval + tickInterval)
		w := s.addWallet(sendsFix)
		s.requestGrant(w)
		s.waitUntil("a later wallet is fixed", timeout/8, func() bool { return w.isFixed })
	}
	if counts := s.GetCounts(); counts.GrantsLapsed < idleCount || counts.GrantsIssued < 2*idleCount {
		t.Errorf("counts = %+v, expected %d wallets that let a grant lapse and asked again", counts, idleCount)
	}
}

func TestWalletsThatLetAGrantLapseLeavePartOfTheWindowFree(t *testing.T) {
	s := newTestServer(t)
	wallets := s.subscribeWallets(2*initialWindow, ignoresGrants)
	s.recoverTarget(0)
	s.waitUntil("every grant has lapsed", wire.SubscriptionTTL, func() bool { return s.GetCounts().GrantsLapsed == uint64(len(wallets)) })
	s.runFor(tickInterval)
	for _, w := range wallets {
		s.requestGrant(w)
	}
	s.runFor(s.estimateCycle())
	if counts := s.GetCounts(); counts.CreditsInUse == 0 || counts.CreditsInUse >= counts.Window || counts.WaitingWallets == 0 {
		t.Errorf("counts = %+v before any timeout, expected fewer credits in use than the window", counts)
	}
}

func TestPassingQueueAtTheTargetPausesGrantsAndKeepsTheWindow(t *testing.T) {
	s := newTestServer(t)
	s.subscribeWallets(16*initialWindow, acceptsOnly)
	s.recoverTarget(0)
	s.delays[testTarget].Queueing = 100 * maxTargetQueueing
	if s.runFor(s.estimateCycle()); s.GetCounts().CreditsInUse != minWindow || s.getWindow() != initialWindow {
		t.Errorf("counts = %+v with a window of %v, expected %d credits in use of %d", s.GetCounts(), s.getWindow(), minWindow, initialWindow)
	}
}

func TestCoinLimitGrowsOnlyAfterACompletedGrant(t *testing.T) {
	for _, behavior := range []behavior{sendsFix, acceptsOnly} {
		s := newTestServer(t)
		w := s.addWallet(behavior)
		w.header.CoinCount, w.header.HasMore = wire.MaxGrantCoins, true
		s.requestGrant(w)
		s.waitUntil("the wallet has a second grant", 2*reaskInterval, func() bool { return len(w.grants) > 1 })
		if first, second := int(w.grants[0].CoinLimit), int(w.grants[1].CoinLimit); first != wire.MinGrantCoins || second > first != (behavior == sendsFix) || second > coinLimitGrowth*first {
			t.Errorf("behavior %d: coin limits are %d and %d", behavior, first, second)
		}
	}
}

func TestSubscriptionsAreBoundedAndExpire(t *testing.T) {
	s := newTestServer(t)
	w := s.addWallet(sendsFix)
	for w.poll.Subscriber = range 3 {
		s.sendPoll(w)
	}
	if count := s.GetCounts().Subscribers; count != 2 {
		t.Fatalf("one key coin has %d subscriptions, expected 2", count)
	}
	for w.origin.KeyCoin = range coin.ID(maxSubscriptions) {
		if isSubscribed := s.sendPoll(w).IsSubscribed; isSubscribed != (w.origin.KeyCoin < maxSubscriptions-1) {
			t.Fatalf("key coin %d is subscribed: %t, with a limit of %d", w.origin.KeyCoin, isSubscribed, maxSubscriptions)
		}
	}
	if w.origin.KeyCoin = 1; !s.sendPoll(w).IsSubscribed {
		t.Error("a full table refused a renewal")
	}
	if s.runFor(wire.SubscriptionTTL); s.GetCounts().Subscribers != maxSubscriptions {
		t.Fatalf("%d subscriptions lasted for their TTL, expected all", s.GetCounts().Subscribers)
	}
	s.waitUntil("all subscriptions expire", wire.SubscriptionTTL, func() bool { return s.GetCounts().Subscribers == 0 })
	if s.sendPoll(w); len(s.unjournaled) > maxSubscriptions {
		t.Errorf("%d subscriptions wait for TakeRecords, expected at most %d", len(s.unjournaled), maxSubscriptions)
	}
}

func TestExpiredSubscriptionsLeaveTheQueueOfASilentTarget(t *testing.T) {
	const walletCount = 1000
	s := newTestServer(t)
	s.setServing(fleetSize.All().Without(testTarget))
	for range 5 {
		for range walletCount {
			s.requestGrant(s.addWallet(sendsFix))
		}
		s.runFor(2 * wire.SubscriptionTTL)
	}
	if counts := s.GetCounts(); counts.Subscribers != 0 || counts.WaitingWallets > walletCount {
		t.Errorf("counts = %+v, expected no growth of the queue with expired subscriptions", counts)
	}
}

// requestAllGrants polls with every server pending, and returns the number of pushes that follow.
func (s *testServer) requestAllGrants(w *testWallet, afterPoll func()) int {
	w.poll.Pending = fleetSize.All()
	s.sendPoll(w)
	afterPoll()
	previousCount := s.GetCounts().NoticesPushed
	s.runFor(wire.PollInterval)
	return int(s.GetCounts().NoticesPushed - previousCount)
}

func TestPushesToAnUnprovenAddressStayWithinMaxAmplification(t *testing.T) {
	const maxPushCount = wire.MaxAmplification * wire.MinPollSize / maxNoticeSize
	for name, test := range map[string]struct {
		// The wallet polls from port 1 and then from lastPort, and may then answer its first grant.
		lastPort             uint16
		isAnswered, isProven bool
	}{"no answer": {1, false, false}, "an answer": {1, true, true}, "an answer to a grant for an earlier address": {2, true, false}} {
		s := newTestServer(t)
		w := s.addWallet(ignoresGrants)
		w.origin.Route.Endpoint = buildUDPEndpoint(1)
		s.requestGrant(w)
		w.origin.Route.Endpoint = buildUDPEndpoint(test.lastPort)
		pushCount := s.requestAllGrants(w, func() {
			if test.isAnswered {
				s.ObserveBundle(wire.BundleHeader{Grant: w.grants[0].ID}, 0, s.now)
			}
		})
		if pushCount == 0 || pushCount > maxPushCount != test.isProven {
			t.Errorf("%s: %d notices were pushed, with a limit of %d for an unproven address", name, pushCount, maxPushCount)
		}
	}
}

func TestReplayedPollNeitherRedirectsNorStopsPushes(t *testing.T) {
	for replayPort := range uint16(2) {
		s := newTestServer(t)
		w := s.addWallet(sendsFix)
		w.origin.Route.Endpoint = buildUDPEndpoint(0)
		s.sendPoll(w)
		w.origin.Route.Endpoint = buildUDPEndpoint(replayPort)
		for range 100 {
			s.repeatPoll(w)
		}
		s.recoverTarget(0)
		pushes := s.Tick(nil, new(s.view), s.delays, s.now+tickInterval)
		if len(pushes) != 1 || pushes[0].Route.Endpoint != buildUDPEndpoint(0) {
			t.Errorf("after replays from port %d, %d notices were pushed, expected one to port 0", replayPort, len(pushes))
		}
	}
}
