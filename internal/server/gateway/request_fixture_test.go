package gateway

import (
	"bytes"
	"cmp"
	"net/netip"
	"testing"
	"time"

	"example.com/lodestone/internal/channel"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/protocol/ticket"
	"example.com/lodestone/internal/server/flowcontrol"
	"example.com/lodestone/internal/server/membership"
	"example.com/lodestone/internal/server/relay"
	"example.com/lodestone/internal/server/route"
	"example.com/lodestone/internal/wire"
)

const (
	fleetSize quorum.Size = coin.MaxServers
	// testIssuer belongs to the first quorum that self asks.
	self, testTarget, testIssuer coin.ServerIndex = 0, 1, 2
	tickInterval                                  = 10 * time.Millisecond
	// stepTime is enough for one stage of a repair, and too short for a timeout.
	stepTime = 5 * tickInterval
	fixSize  = 400
)

// testWallet is the sender of one OpCollect, and records what it receives.
type testWallet struct {
	id      uint64
	request wire.Request
	origin  route.Origin
	replies []*wire.CollectReply
	// tickets is the latest of replies that has tickets.
	tickets      *wire.CollectReply
	results      [][]byte
	poll         wire.Poll
	notices      []wire.RepairNotice
	lastEndpoint wire.Endpoint
}

func (w *testWallet) addNotice(notice *wire.Notice) {
	for _, repair := range notice.Repairs {
		w.notices, w.tickets = append(w.notices, repair), cmp.Or(repair.Tickets, w.tickets)
	}
}

// testRelay runs one Gateway on a manual clock, with scripted issuers and target.
type testRelay struct {
	*Gateway
	t       *testing.T
	now     time.Duration
	view    View
	links   flowcontrol.Links
	wallets []*testWallet
	orders  []Order
	// extraCredits are added to the Pacer in each tick until the queue is empty.
	extraCredits float64
	// forwarded holds the fixes that testTarget has not answered.
	forwarded []wire.RelayedFrame
	// editReply, which may be nil, may change an issuer's reply, and drops it by returning false.
	editReply func(issuer coin.ServerIndex, reply *wire.IssueReply) bool
}

func newTestRelay(t *testing.T) *testRelay {
	r := &testRelay{t: t, now: time.Hour}
	r.Gateway = New(Config{Self: self, Size: fleetSize, Clock: membership.NewClock(0, r.now), Forwarder: r})
	r.view.Live, r.view.Serving = fleetSize.All(), fleetSize.All()
	r.links[testTarget].Repair = wire.RepairStatus{Issuers: fleetSize.All(), Allowance: 1000}
	r.runFor(tickInterval)
	return r
}

func (r *testRelay) ForwardFixes(target coin.ServerIndex, fixes []wire.RelayedFrame) {
	requireEqual(r.t, "the receiver of fixes", target, testTarget)
	r.forwarded = append(r.forwarded, fixes...)
}

func requireEqual[T comparable](t *testing.T, name string, actual, expected T) {
	t.Helper()
	if actual != expected {
		t.Fatalf("%s = %v, expected %v", name, actual, expected)
	}
}

func buildUDPEndpoint(port uint16) wire.Endpoint {
	return wire.Endpoint{Address: netip.AddrPortFrom(netip.IPv6Loopback(), port)}
}

// addWallet returns a wallet on UDP with a key coin of its own. It has sent nothing.
func (r *testRelay) addWallet(coinCount int) *testWallet {
	index := uint32(len(r.wallets))
	w := &testWallet{
		id: 1<<40 + uint64(index),
		request: wire.Request{
			Op: wire.OpCollect, Target: testTarget, Coins: make([]coin.Version, coinCount), Collect: wire.Collect{
				Holders: fleetSize.All(),
			},
		},
		origin: route.Origin{
			Route: route.NewDirect(buildUDPEndpoint(1), index, 0), KeyCoin: coin.ID(index), IsKeyed: true,
			Size: wire.MinCollectSize,
		},
	}
	for coinIndex := range coinCount {
		w.request.Coins[coinIndex].Coin = coin.ID(coinIndex)
	}
	r.wallets = append(r.wallets, w)
	return w
}

// deliverOutput passes what produce adds to its Output to the wallets and issuers.
func (r *testRelay) deliverOutput(produce func(out *Output)) {
	var out Output
	produce(&out)
	for _, push := range out.Pushes {
		w := r.wallets[push.Route.Client]
		if push.Notice != nil {
			w.addNotice(push.Notice)
			continue
		}
		if w.replies, w.lastEndpoint =
			append(w.replies, push.Collect), push.Route.Endpoint; push.Collect.State == wire.CollectTicketed {
			w.tickets = push.Collect
		}
	}
	for _, packet := range out.Packets {
		for envelope := range wire.ParseEnvelopes(packet.Data) {
			w := r.wallets[envelope.Client]
			w.results, w.lastEndpoint = append(w.results, envelope.Frame), packet.Endpoint
		}
	}
	for _, order := range out.Orders {
		r.orders = append(r.orders, order)
		for issuer := range order.Issuers.Members() {
			if reply := buildIssueReply(order.Request); r.editReply == nil || r.editReply(issuer, reply) {
				r.sendIssueReply(issuer, reply)
			}
		}
	}
}

func buildIssueReply(request *wire.IssueRequest) *wire.IssueReply {
	return &wire.IssueReply{Exchange: request.Exchange, Boxes: make([]ticket.Box, len(request.Lengths))}
}

func (r *testRelay) sendIssueReply(issuer coin.ServerIndex, reply *wire.IssueReply) {
	r.deliverOutput(func(out *Output) { r.HandleIssueReply(out, issuer, reply, r.now) })
}

func (r *testRelay) runFor(duration time.Duration) {
	for range duration / tickInterval {
		r.now += tickInterval
		r.pacer.Update(flowcontrol.Load{}, 1, r.now)
		if r.targets[testTarget].coinCounts[stateQueued] == 0 {
			r.extraCredits = 0
		}
		r.pacer.Spend(-r.extraCredits)
		r.view.Version++
		r.deliverOutput(func(out *Output) { r.advance(out, new(r.view), &r.links, r.now) })
	}
}

// sendRequest sends the request of w. If isNotified, it answers a notice, and the Pacer has credit for it.
func (r *testRelay) sendRequest(w *testWallet, isNotified bool) {
	request := w.request
	if isNotified {
		request.Collect.Notice = r.addNotice(w)
		r.extraCredits += flowcontrol.ComputeCost(0, len(request.Coins))
	}
	r.deliverOutput(func(out *Output) { r.HandleRequest(out, w.id, &request, &w.origin, r.now) })
}

// addNotice returns the ID of a notice that the relay has sent to w.
func (r *testRelay) addNotice(w *testWallet) uint32 {
	s := &subscription{path: route.PushPath{Endpoint: w.origin.Route.Endpoint}}
	s.repairs = &repair{id: 1, subscription: s, target: testTarget}
	r.setState(s.repairs, stateNotified, r.now)
	return uint32(s.repairs.id)
}

// startRepair returns a wallet that has sent a notified request one stepTime ago.
func (r *testRelay) startRepair(coinCount int) *testWallet {
	w := r.addWallet(coinCount)
	r.sendRequest(w, true)
	r.runFor(stepTime)
	return w
}

// buildFix returns a fix with request ID fixID for the latest tickets of w.
func (w *testWallet) buildFix(fixID byte) relay.RepairBundle {
	frame := make([]byte, fixSize)
	frame[0], frame[1] = byte(channel.KindTicketKeyed), fixID
	return relay.RepairBundle{
		Header:   wire.BundleHeader{Repair: w.tickets.Repair, Collection: w.tickets.Collection},
		Endpoint: w.origin.Route.Endpoint, Envelope: wire.Envelope{
			Client: w.origin.Route.Client, Server: testTarget, Frame: frame,
		},
	}
}

func (r *testRelay) sendFixes(fixes ...relay.RepairBundle) {
	r.HandleBundles(fixes, r.now)
	r.runFor(stepTime)
}

func buildFixReply(fix wire.RelayedFrame) wire.RelayedFrame {
	fix.Kind, fix.Frame = wire.RelayedPulledFixReply, bytes.Clone(fix.Frame[:channel.ReplyOverhead])
	return fix
}

func (r *testRelay) sendFixReply(from coin.ServerIndex, reply wire.RelayedFrame) {
	r.deliverOutput(func(out *Output) { r.HandleFixReplies(out, from, []wire.RelayedFrame{reply}, r.now) })
}

func (r *testRelay) answerFixes() {
	for _, fix := range r.forwarded {
		r.sendFixReply(testTarget, buildFixReply(fix))
	}
	r.forwarded = nil
}

// finishRepair fails unless the fix for the latest tickets of w is forwarded and answered once.
func (r *testRelay) finishRepair(w *testWallet) {
	r.t.Helper()
	requireEqual(r.t, "whether the wallet has tickets", w.tickets != nil, true)
	r.sendFixes(w.buildFix(1))
	requireEqual(r.t, "the number of forwarded fixes", len(r.forwarded), 1)
	r.answerFixes()
	requireEqual(r.t, "the number of results", len(w.results), 1)
}

// requireNoState fails unless the relay forgets every repair once the wallets are silent.
func (r *testRelay) requireNoState() {
	r.t.Helper()
	r.runFor(3 * ticket.TTL)
	requireEqual(r.t, "the number of repairs, open counts and collections",
		len(r.repairs)+len(r.senders)+len(r.collector.sent), 0)
	requireEqual(r.t, "the numbers of stored and active coins", [...]int{r.coinCount, r.GetCounts().ActiveCoins},
		[...]int{0, 0})
}
