package relaynode

import (
	"errors"
	"testing"
	"time"

	"example.com/lodestone/internal/channel"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/protocol/replica"
	"example.com/lodestone/internal/wire"
)

const (
	testSize     quorum.Size      = 5
	testOperator coin.ServerIndex = 2
)

// testRelay is a Node and its Driver.
type testRelay struct {
	*Node
	now      time.Duration
	view     wire.RelayView
	packets  []wire.Packet
	statuses [testSize]wire.RelayStatus
}

func (r *testRelay) Now() time.Duration { return r.now }

func (r *testRelay) SendPackets(packets []wire.Packet) { r.packets = append(r.packets, packets...) }

func (r *testRelay) SendPeer(peer coin.ServerIndex, data []byte, _ bool) {
	message, _ := wire.ParseMessageFromRelay(data)
	if status, isStatus := message.(*wire.RelayStatus); isStatus {
		r.statuses[peer] = *status
	}
}

// startRelay returns a ready relay.
func startRelay() *testRelay {
	r := &testRelay{now: time.Second}
	r.Node = New(Config{Operator: testOperator, Size: testSize, Driver: r})
	r.view = wire.RelayView{
		Version: 5, Live: testSize.All(), Serving: testSize.All(), Clock: time.Hour, FleetSequence: 1,
	}
	r.view.Processes[testOperator], r.view.Incarnations[4] = 1, 3
	r.sendView(testOperator)
	r.runTick(testSize.All())
	return r
}

func (r *testRelay) sendView(from coin.ServerIndex) {
	r.HandleServerMessages(from, [][]byte{wire.EncodePeerMessage(&r.view)})
}

// runTick advances the clock beyond wire.RelayTimeout, and ticks after a ping from each of linked.
func (r *testRelay) runTick(linked quorum.Set) {
	r.now += wire.RelayTimeout + 1
	for server := range linked.Members() {
		r.HandleServerMessages(server, [][]byte{wire.EncodePeerMessage(&wire.Ping{})})
	}
	r.Tick()
}

var errNoReply = errors.New("no reply")

// sendRequest returns the reply to request, under a session that the operator has granted until expiry.
func (r *testRelay) sendRequest(request *wire.Request, expiry time.Duration) (wire.Reply, error) {
	key := channel.RelayKey(r.statuses[testOperator].SessionKey)
	token := channel.NewRelayToken(7, uint32(expiry/replica.StampUnit), channel.Nonce{})
	secret := key.DeriveSecret(&token, 1)
	session, frame := channel.NewRelaySession(&token, &secret, channel.Nonce{1}, request.Append(nil))
	r.packets = nil
	r.HandlePackets([]wire.Packet{{Data: wire.AppendEnvelope(nil, wire.Envelope{Server: testOperator, Frame: frame})}})
	for _, packet := range r.packets {
		for envelope := range wire.ParseEnvelopes(packet.Data) {
			plaintext, err := session.OpenReply(nil, envelope.Frame)
			if err != nil {
				return wire.Reply{}, err
			}
			return wire.ParseReply(plaintext)
		}
	}
	return wire.Reply{}, errNoReply
}

func TestRelayServesOnlyCurrentSessionsWhileItsServerServes(t *testing.T) {
	poll, all := &wire.Request{Op: wire.OpPoll, Poll: &wire.Poll{Sequence: 1}}, testSize.All()
	sendChangedView := func(change func(*wire.RelayView)) func(*testRelay) {
		return func(r *testRelay) {
			change(&r.view)
			r.sendView(testOperator)
			r.runTick(all)
		}
	}
	for name, test := range map[string]struct {
		change   func(*testRelay)
		expected error
	}{
		"no change":     {func(*testRelay) {}, nil},
		"outdated view": {sendChangedView(func(v *wire.RelayView) { v.Version, v.Serving = 4, 0 }), nil},
		"server restarted": {sendChangedView(func(v *wire.RelayView) {
			v.Version, v.Processes[testOperator] = 1, 2
		}), nil},
		"session expired": {sendChangedView(func(v *wire.RelayView) { v.Clock = 2 * time.Hour }), channel.ErrUnknownKey},
		"succession":      {sendChangedView(func(v *wire.RelayView) { v.FleetSequence = 2 }), channel.ErrUnknownKey},
		"server recovers": {sendChangedView(func(v *wire.RelayView) {
			v.Version, v.Serving = 6, all.Without(testOperator)
		}), channel.ErrUnknownKey},
		"server lost":   {func(r *testRelay) { r.runTick(all.Without(testOperator)) }, channel.ErrUnknownKey},
		"too few links": {func(r *testRelay) { r.runTick(0b00110) }, channel.ErrUnknownKey},
		"view of a peer": {func(r *testRelay) {
			r.view.Version, r.view.Serving = 6, 0
			r.sendView(0)
			r.runTick(all)
		}, nil},
	} {
		r := startRelay()
		test.change(r)
		reply, err := r.sendRequest(poll, 2*time.Hour)
		if !errors.Is(err, test.expected) ||
			err == nil && (!reply.Notice.IsSubscribed || len(reply.Notice.Recoveries) != 1) {
			t.Errorf("%s: notice %+v with error %v, expected %v", name, reply.Notice, err, test.expected)
		}
	}
}

func TestRelayAnswersNoRequestAboutCoins(t *testing.T) {
	r, coins := startRelay(), []coin.Version{{Coin: 7, Generation: 1}}
	for _, request := range []*wire.Request{
		{Op: wire.OpCheck, Coins: coins}, {Op: wire.OpAdmit}, {Op: wire.OpCollect, Coins: coins, Target: testOperator},
		{Op: wire.OpCollect, Coins: coins, Target: 24},
	} {
		if reply, err := r.sendRequest(request, 2*time.Hour); !errors.Is(err, errNoReply) {
			t.Errorf("%v for target %d got %+v with error %v, expected no reply", request.Op, request.Target, reply, err)
		}
	}
}

func TestOnlyTheOperatorLearnsTheSessionKey(t *testing.T) {
	for server, status := range startRelay().statuses {
		if hasKey := status.SessionKey != [32]byte{}; !status.IsReady || hasKey != (server == int(testOperator)) {
			t.Errorf("server %d has IsReady %t and a session key: %t", server, status.IsReady, hasKey)
		}
	}
}

func TestOnlyRepairsAndNewViewsCountAsActivity(t *testing.T) {
	sendPoll := func(pending quorum.Set) func(*testRelay) {
		return func(r *testRelay) {
			poll := &wire.Poll{Sequence: 1, Pending: pending, Handled: r.view.Incarnations}
			_, _ = r.sendRequest(&wire.Request{Op: wire.OpPoll, Poll: poll}, 2*time.Hour)
		}
	}
	for name, test := range map[string]struct {
		run      func(*testRelay)
		expected bool
	}{
		"tick":          {func(r *testRelay) { r.Tick() }, false},
		"idle poll":     {sendPoll(0), false},
		"repeated view": {func(r *testRelay) { r.sendView(testOperator) }, false},
		"waiting poll":  {sendPoll(1), true},
		"new view":      {func(r *testRelay) { r.view.Version++; r.sendView(testOperator) }, true},
	} {
		r, isActive := startRelay(), false
		r.now += wire.RelayLinkTime
		r.runTick(testSize.All())
		r.onActivity = func() { isActive = true }
		test.run(r)
		if isActive != test.expected {
			t.Errorf("%s counts as activity: %t, expected %t", name, isActive, test.expected)
		}
	}
}
