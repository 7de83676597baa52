package gateway

import (
	"slices"
	"testing"
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/protocol/replica"
	"example.com/lodestone/internal/server/flowcontrol"
	"example.com/lodestone/internal/server/membership"
	"example.com/lodestone/internal/server/route"
	"example.com/lodestone/internal/wire"
)

const (
	testPartner coin.ServerIndex = 2
	// noticeRate is the number of credits a second of a testServer's Pacer.
	noticeRate = 1000
)

type testSubscriber struct {
	// isAsleep makes the wallet ignore its notices. Otherwise it answers each in the next tick.
	isAsleep bool
	poll     wire.Poll
	origin   route.Origin
	notices  []wire.RepairNotice
	// noticeTimes holds when each of notices was sent.
	noticeTimes  []time.Duration
	hasAnswered  bool
	lastEndpoint wire.Endpoint
}

// testServer runs one Gateway and its wallets on a manual clock.
type testServer struct {
	*Gateway
	t       *testing.T
	now     time.Duration
	view    View
	wallets []*testSubscriber
	// laggingGroups and claimedGroups hold what each peer announces.
	laggingGroups, claimedGroups [coin.MaxServers]uint8
	answers                      []func()
}

func newTestServer(t *testing.T) *testServer {
	s := &testServer{t: t, now: time.Hour}
	s.Gateway = New(Config{Self: self, Size: fleetSize, Clock: membership.NewClock(0, s.now)})
	s.view.Version, s.view.Live, s.view.Serving = 1, fleetSize.All(), fleetSize.All()
	for server := range fleetSize.All().Members() {
		s.view.Processes[server] = 1
	}
	s.runFor(tickInterval)
	return s
}

func (s *testServer) setServing(serving quorum.Set) {
	s.view.Version++
	s.view.Live, s.view.Serving = serving.With(self), serving
}

// recoverTarget makes testTarget serve under a new incarnation with horizon.
func (s *testServer) recoverTarget(horizon replica.Stamp) {
	s.view.Incarnations[testTarget]++
	s.view.Set = append(s.view.Set, replica.Incarnation{
		Server: testTarget, Number: s.view.Incarnations[testTarget], Horizon: horizon,
	})
	s.setServing(s.view.Serving.With(testTarget))
}

// addWallet returns a wallet on TCP with a key coin of its own. It has not polled.
func (s *testServer) addWallet() *testSubscriber {
	index := uint32(len(s.wallets))
	w := &testSubscriber{
		poll: wire.Poll{Subscriber: 1, Partner: testPartner},
		origin: route.Origin{
			Route: route.NewDirect(wire.Endpoint{Stream: 1}, index, 0), KeyCoin: coin.ID(index), IsKeyed: true,
			Size: wire.MinPollSize,
		},
	}
	s.wallets = append(s.wallets, w)
	return w
}

// subscribeWallets adds count wallets that have polled.
func (s *testServer) subscribeWallets(count int) []*testSubscriber {
	for range count {
		s.sendPoll(s.addWallet())
	}
	return slices.Clone(s.wallets[len(s.wallets)-count:])
}

func (s *testServer) sendPoll(w *testSubscriber) *wire.Notice {
	w.poll.Sequence++
	return s.repeatPoll(w)
}

func (s *testServer) repeatPoll(w *testSubscriber) *wire.Notice {
	notice := s.HandlePoll(&w.poll, &w.origin, new(s.view), s.now)
	s.deliverNotice(w, notice)
	return notice
}

// requestNotice polls with testTarget pending.
func (s *testServer) requestNotice(w *testSubscriber) *wire.Notice {
	w.poll.Pending = w.poll.Pending.With(testTarget)
	return s.sendPoll(w)
}

func (s *testServer) deliverNotice(w *testSubscriber, notice *wire.Notice) {
	for _, notified := range notice.Repairs {
		if w.notices, w.noticeTimes = append(w.notices, notified), append(w.noticeTimes, s.now); !w.isAsleep {
			s.answers = append(s.answers, func() {
				s.endNotice(notified.ID, w.origin.Route.Endpoint, s.now)
				w.hasAnswered = true
			})
		}
	}
}

// refillPacer sets the credits to those of one tick at noticeRate, so that no test depends on the Pacer's regulation.
func (s *testServer) refillPacer() {
	s.pacer = flowcontrol.NewPacer()
	s.pacer.Spend(1 - noticeRate*tickInterval.Seconds())
}

func (s *testServer) runFor(duration time.Duration) {
	for range duration / tickInterval {
		s.now += tickInterval
		for _, answer := range s.answers {
			answer()
		}
		s.answers = nil
		s.refillPacer()
		var links flowcontrol.Links
		for server := range fleetSize.All().Members() {
			links[server].Repair = wire.RepairStatus{
				Process: s.view.Processes[server], Issuers: fleetSize.All(),
				LaggingGroups: s.laggingGroups[server], ClaimedGroups: s.claimedGroups[server],
			}
		}
		var out Output
		s.advance(&out, new(s.view), &links, s.now)
		for _, push := range out.Pushes {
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

func (s *testServer) awaitAnswers(timeout time.Duration, wallets ...*testSubscriber) {
	s.t.Helper()
	s.waitUntil("the wallets answer a notice", timeout, func() bool {
		return !slices.ContainsFunc(wallets, func(w *testSubscriber) bool { return !w.hasAnswered })
	})
}

// addOpenRepair makes the relay await a fix under the key coin of w.
func (s *testServer) addOpenRepair(w *testSubscriber) {
	s.senders[sender(w.origin.KeyCoin)] = senderState{openCount: 1}
}

func (s *testServer) requireNoticeCount(name string, w *testSubscriber, expected int) {
	s.t.Helper()
	if len(w.notices) != expected {
		s.t.Fatalf("%s got %d notices, expected %d", name, len(w.notices), expected)
	}
}
