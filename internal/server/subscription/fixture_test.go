package subscription

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/protocol/replica"
	"example.com/lodestone/internal/server/flowcontrol"
	"example.com/lodestone/internal/server/membership"
	"example.com/lodestone/internal/server/repairrelay"
	"example.com/lodestone/internal/server/route"
	"example.com/lodestone/internal/wire"
)

const (
	fleetSize                     quorum.Size      = coin.MaxServers
	self, testTarget, testPartner coin.ServerIndex = 0, 1, 2
	tickInterval                                   = 10 * time.Millisecond
	// grantRate is the number of credits a second of a testServer's Pacer.
	grantRate = 1000
)

type testWallet struct {
	// isAsleep makes the wallet ignore its grants. Otherwise it answers each in the next tick.
	isAsleep bool
	poll     wire.Poll
	origin   route.Origin
	grants   []wire.Grant
	// grantTimes holds when each of grants was sent.
	grantTimes   []time.Duration
	hasAnswered  bool
	lastEndpoint wire.Endpoint
}

// testServer runs one Service and its wallets on a manual clock.
type testServer struct {
	*Service
	t       *testing.T
	now     time.Duration
	view    membership.View
	wallets []*testWallet
	lagging quorum.Set
	answers []func()
}

func newTestServer(t *testing.T) *testServer {
	s := &testServer{t: t, now: time.Hour}
	s.Service = New(self, fleetSize, membership.NewClock(0, s.now), flowcontrol.NewPacer(), [32]byte{})
	s.view.Version, s.view.Live, s.view.Serving = 1, fleetSize.All(), fleetSize.All()
	for server := range fleetSize.All().Members() {
		s.view.Processes[server] = 1
	}
	s.runFor(tickInterval)
	return s
}

func (s *testServer) setServing(serving quorum.Set) {
	s.view.Version++
	s.view.Serving = serving
}

// recoverTarget makes testTarget serve under a new incarnation with horizon.
func (s *testServer) recoverTarget(horizon replica.Stamp) {
	s.view.Incarnations[testTarget]++
	s.view.Set = append(s.view.Set, replica.Incarnation{Server: testTarget, Number: s.view.Incarnations[testTarget], Horizon: horizon})
	s.setServing(s.view.Serving.With(testTarget))
}

// addWallet returns a wallet on TCP with a key coin of its own. It has not polled.
func (s *testServer) addWallet() *testWallet {
	index := uint32(len(s.wallets))
	w := &testWallet{
		poll:   wire.Poll{Subscriber: 1, Partner: testPartner},
		origin: route.Origin{Route: route.NewDirect(wire.Endpoint{Stream: 1}, index, 0), KeyCoin: coin.ID(index), IsKeyed: true, Size: wire.MinPollSize},
	}
	s.wallets = append(s.wallets, w)
	return w
}

// subscribeWallets adds count wallets that have polled.
func (s *testServer) subscribeWallets(count int) []*testWallet {
	for range count {
		s.sendPoll(s.addWallet())
	}
	return slices.Clone(s.wallets[len(s.wallets)-count:])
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

func (s *testServer) deliverNotice(w *testWallet, notice *wire.Notice) {
	for _, granted := range notice.Grants {
		if w.grants, w.grantTimes = append(w.grants, granted), append(w.grantTimes, s.now); !w.isAsleep {
			s.answers = append(s.answers, func() {
				s.AnswerGrant(granted.ID, w.origin.Route.Endpoint, s.now)
				w.hasAnswered = true
			})
		}
	}
}

// refillPacer sets the credits to those of one tick at grantRate, so that no test depends on the Pacer's regulation.
func (s *testServer) refillPacer() {
	for s.pacer.HasCredit() {
		s.pacer.Spend(1, 0)
	}
	s.pacer.Spend(-int(grantRate*tickInterval/time.Second), 0)
}

func (s *testServer) runFor(duration time.Duration) {
	for range duration / tickInterval {
		s.now += tickInterval
		for _, answer := range s.answers {
			answer()
		}
		s.answers = nil
		s.refillPacer()
		for _, push := range s.Tick(nil, new(s.view), &repairrelay.Reach{Open: s.view.Serving, Own: s.view.Serving, Lagging: s.lagging}, flowcontrol.Load{}, s.now) {
			w := s.wallets[push.Route.Client]
			w.lastEndpoint = push.Route.Endpoint
			s.deliverNotice(w, push.Notice)
		}
	}
}

// waitUntil fails unless isDone becomes true within timeout.
func (s *testServer) waitUntil(condition string, timeout time.Duration, isDone func() bool) {
	s.t.Helper()
	for startedAt := s.now; !isDone(); s.runFor(tickInterval) {
		if s.now-startedAt > timeout {
			s.t.Fatalf("expected within %v that %s; counts = %+v", timeout, condition, s.GetCounts())
		}
	}
}

func (s *testServer) awaitAnswers(timeout time.Duration, wallets ...*testWallet) {
	s.t.Helper()
	s.waitUntil("the wallets answer a grant", timeout, func() bool {
		return !slices.ContainsFunc(wallets, func(w *testWallet) bool { return !w.hasAnswered })
	})
}

func (s *testServer) requireGrantCount(name string, w *testWallet, expected int) {
	s.t.Helper()
	if len(w.grants) != expected {
		s.t.Fatalf("%s got %d grants, expected %d", name, len(w.grants), expected)
	}
}

func buildUDPEndpoint(port uint16) wire.Endpoint {
	return wire.Endpoint{Address: netip.AddrPortFrom(netip.IPv6Loopback(), port)}
}
