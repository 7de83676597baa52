package relay

import (
	"slices"
	"testing"
	"time"

	"example.com/lodestone/internal/channel"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/server/route"
	"example.com/lodestone/internal/wire"
)

const (
	fleetSize quorum.Size = 4
	// frameSize is the size of a request frame, in bytes.
	frameSize = 100
)

var udpEndpoint, tcpEndpoint = wire.Endpoint{}, wire.Endpoint{Stream: 1}

// testServer is the Network of one Relay.
type testServer struct {
	*Relay
	now *time.Duration
	// packets, messages and fixReplies hold the undelivered output.
	packets    []wire.Packet
	messages   [fleetSize][][]byte
	fixReplies []wire.RelayedFrame
	// urgentCount counts the messages that cause a write.
	urgentCount int
}

func (s *testServer) Now() time.Duration { return *s.now }

func (s *testServer) SendPackets(packets []wire.Packet) { s.packets = append(s.packets, packets...) }

func (s *testServer) SendPeer(peer coin.ServerIndex, message []byte, urgent bool) {
	if urgent {
		s.urgentCount++
	}
	s.messages[peer] = append(s.messages[peer], message)
}

// testFleet connects Relays on a manual clock. Wallets send to server 0.
type testFleet struct {
	t       *testing.T
	now     time.Duration
	servers [fleetSize]*testServer
}

func newTestFleet(t *testing.T) *testFleet {
	f := &testFleet{t: t, now: time.Second}
	for server := range fleetSize.All().Members() {
		s := &testServer{now: &f.now}
		// The group IDs wrap around.
		s.Relay, f.servers[server] = New(server, fleetSize, s, ^uint32(0)), s
	}
	return f
}

// buildPacket returns a packet with a request frame of size bytes for each of servers. header may be nil.
func buildPacket(header *wire.BundleHeader, size int, servers ...coin.ServerIndex) (packet []byte) {
	if header != nil {
		packet = wire.AppendEnvelope(nil, wire.Envelope{Frame: header.Encode()})
	}
	frame := make([]byte, size)
	frame[0] = byte(channel.KindKeyed)
	for _, server := range servers {
		packet = wire.AppendEnvelope(packet, wire.Envelope{Server: server, Frame: frame})
	}
	return packet
}

// routePacket passes packet to server 0, and returns its requests for that server.
func (f *testFleet) routePacket(endpoint wire.Endpoint, packet []byte) []route.Request {
	var in Inbound
	f.servers[0].RoutePackets(&in, []wire.Packet{{Endpoint: endpoint, Data: packet}}, fleetSize.All())
	return in.Requests
}

// deliverMessages ticks server from, passes its messages to server to, and returns the requests in them.
func (f *testFleet) deliverMessages(from, to coin.ServerIndex) []route.Request {
	var in Inbound
	f.servers[from].flush(f.servers[from].others, false)
	for _, message := range f.servers[from].messages[to] {
		if wire.IsRelayed(message) {
			f.servers[to].RouteBatch(&in, from, message)
			continue
		}
		parsed, err := wire.ParsePeerMessage(message)
		ping, isPing := parsed.(*wire.Ping)
		if err != nil || !isPing {
			f.t.Fatalf("peer message is %T with error %v, expected a ping", parsed, err)
		}
		f.servers[to].HandlePing(from, ping)
	}
	f.servers[from].messages[to] = nil
	f.servers[to].fixReplies = append(f.servers[to].fixReplies, in.FixReplies...)
	return in.Requests
}

func buildReplies(requests []route.Request, size int) (replies []route.Reply) {
	frame := make([]byte, size)
	for _, request := range requests {
		replies = append(replies, route.Reply{Route: request.Route, Frame: frame})
	}
	return replies
}

// answerRequests makes peer answer each request that server 0 has for it with size bytes.
func (f *testFleet) answerRequests(peer coin.ServerIndex, size int) {
	f.servers[peer].SendReplies(buildReplies(f.deliverMessages(0, peer), size))
	f.deliverMessages(peer, 0)
}

// measureLink exchanges one ping between server 0 and peer, which takes roundTrip.
func (f *testFleet) measureLink(peer coin.ServerIndex, roundTrip time.Duration) {
	f.servers[0].flush(f.servers[0].others, true)
	f.now += roundTrip
	f.deliverMessages(0, peer)
	f.servers[peer].flush(f.servers[peer].others, true)
	f.deliverMessages(peer, 0)
}

// requirePackets fails unless server 0 has sent packets with the replies of the expected servers.
func (f *testFleet) requirePackets(expected ...[]coin.ServerIndex) {
	f.t.Helper()
	actual := make([][]coin.ServerIndex, len(f.servers[0].packets))
	for index, packet := range f.servers[0].packets {
		for envelope := range wire.ParseEnvelopes(packet.Data) {
			actual[index] = append(actual[index], envelope.Server)
		}
		if packet.Endpoint.Stream == 0 && len(packet.Data) > wire.MaxDatagramSize {
			f.t.Fatalf("a datagram has %d bytes, expected at most %d", len(packet.Data), wire.MaxDatagramSize)
		}
	}
	if f.servers[0].packets = nil; !slices.EqualFunc(actual, expected, slices.Equal) {
		f.t.Fatalf("packets hold the replies of servers %v, expected %v", actual, expected)
	}
}

func TestRepliesToOneBundleShareAPacket(t *testing.T) {
	f := newTestFleet(t)
	f.servers[0].SendReplies(buildReplies(f.routePacket(udpEndpoint, buildPacket(&wire.BundleHeader{}, frameSize, 0, 1, 2)), frameSize))
	f.answerRequests(2, frameSize)
	f.requirePackets()
	f.answerRequests(1, frameSize)
	f.requirePackets([]coin.ServerIndex{0, 2, 1})
}

func TestRepliesAreSplitAtTheDatagramSize(t *testing.T) {
	const size = wire.MaxDatagramSize * 2 / 5
	f := newTestFleet(t)
	f.routePacket(udpEndpoint, buildPacket(nil, size/2, 1, 2, 3))
	for peer := range fleetSize.All().Without(0).Members() {
		f.answerRequests(peer, size)
	}
	f.requirePackets([]coin.ServerIndex{1, 2}, []coin.ServerIndex{3})
}

func TestReplyWaitsForASlowPeerOnlyForGroupLinger(t *testing.T) {
	f := newTestFleet(t)
	f.routePacket(udpEndpoint, buildPacket(nil, frameSize, 1, 2))
	f.answerRequests(1, frameSize)
	f.now += groupLinger - 1
	f.servers[0].flush(f.servers[0].others, false)
	f.requirePackets()
	f.now++
	f.servers[0].flush(f.servers[0].others, false)
	f.requirePackets([]coin.ServerIndex{1})
	f.answerRequests(2, frameSize)
	f.requirePackets([]coin.ServerIndex{2})
}

func TestGroupEndsAfterGroupTTL(t *testing.T) {
	f := newTestFleet(t)
	f.routePacket(udpEndpoint, buildPacket(nil, frameSize, 1))
	f.now += groupTTL + 1
	f.answerRequests(1, frameSize)
	f.requirePackets()
}

func TestOldestGroupEndsAtMaxGroupCount(t *testing.T) {
	f := newTestFleet(t)
	packet := buildPacket(nil, frameSize, 0, 0)
	requests := slices.Concat(f.routePacket(udpEndpoint, packet), f.routePacket(udpEndpoint, packet))
	for range maxGroupCount - 1 {
		f.routePacket(udpEndpoint, packet)
	}
	f.servers[0].SendReplies(buildReplies(requests[:2], frameSize))
	f.requirePackets()
	f.servers[0].SendReplies(buildReplies(requests[2:], frameSize))
	f.requirePackets([]coin.ServerIndex{0, 0})
}

func TestOnlyRequestsForLiveServersAreRouted(t *testing.T) {
	f := newTestFleet(t)
	packet := wire.AppendEnvelope(buildPacket(nil, frameSize, 1, 2, coin.ServerIndex(fleetSize), 255), wire.Envelope{Server: 1, Frame: make([]byte, frameSize)})
	f.servers[0].RoutePackets(&Inbound{}, []wire.Packet{{Data: packet}}, fleetSize.All().Without(2))
	if relayedCount, _ := f.servers[0].GetCounts(); relayedCount != 1 {
		t.Fatalf("%d frames were relayed, expected 1", relayedCount)
	}
	f.answerRequests(1, frameSize)
	f.requirePackets([]coin.ServerIndex{1})
}

func TestFramesBeyondMaxPacketFramesAreIgnored(t *testing.T) {
	requests := newTestFleet(t).routePacket(tcpEndpoint, buildPacket(nil, frameSize, make([]coin.ServerIndex, maxPacketFrames+1)...))
	if len(requests) != maxPacketFrames {
		t.Errorf("%d frames were read, expected %d", len(requests), maxPacketFrames)
	}
}

func TestRequestsAreDroppedWhileTheLinkIsQueued(t *testing.T) {
	const roundTrip = 2 * droppingDelay
	f := newTestFleet(t)
	for _, queueing := range []time.Duration{0, droppingDelay, droppingDelay + time.Millisecond, 0} {
		f.measureLink(1, roundTrip+queueing)
		expected := LinkDelay{RoundTrip: roundTrip, PaymentQueueing: queueing, Queueing: queueing}
		if delay := f.servers[0].GetDelay(1); delay != expected {
			t.Fatalf("delay = %+v, expected %+v", delay, expected)
		}
		f.servers[0].packets = nil
		f.routePacket(udpEndpoint, buildPacket(nil, frameSize, 1, 2))
		// The other reply waits for a relayed request, and not for a dropped one.
		if f.answerRequests(2, frameSize); queueing > droppingDelay {
			f.requirePackets([]coin.ServerIndex{2})
		} else {
			f.requirePackets()
		}
		f.servers[0].messages[1] = nil
	}
	if relayedCount, droppedCount := f.servers[0].GetCounts(); relayedCount != 7 || droppedCount != 1 {
		t.Errorf("%d frames were relayed and %d dropped, expected 7 and 1", relayedCount, droppedCount)
	}
}

func TestLongerRouteStopsCountingAsQueueing(t *testing.T) {
	f := newTestFleet(t)
	f.measureLink(1, time.Millisecond)
	for range 2 {
		f.now += time.Minute
		f.measureLink(1, time.Second)
	}
	if delay, expected := f.servers[0].GetDelay(1), (LinkDelay{RoundTrip: time.Second}); delay != expected {
		t.Errorf("delay = %+v, expected %+v", delay, expected)
	}
}

func TestUnacknowledgedBytesAreBoundedWhileThePeerOnlySends(t *testing.T) {
	const size = wire.MaxPacketSize / 2
	f, packet := newTestFleet(t), buildPacket(nil, size, 1)
	f.measureLink(1, time.Millisecond)
	for range 2 * maxUnacknowledgedBytes / size {
		f.routePacket(tcpEndpoint, packet)
		f.now += time.Millisecond
		f.servers[1].flush(f.servers[1].others, true)
		f.deliverMessages(1, 0)
	}
	if queuedSize := size * len(f.deliverMessages(0, 1)); queuedSize < maxUnacknowledgedBytes || queuedSize > maxUnacknowledgedBytes+size {
		t.Fatalf("%d bytes were queued for the peer, expected %d plus at most one frame", queuedSize, maxUnacknowledgedBytes)
	}
	f.deliverMessages(1, 0)
	f.routePacket(tcpEndpoint, packet)
	if requestCount := len(f.deliverMessages(0, 1)); requestCount != 1 {
		t.Errorf("%d requests were relayed after the peer's echo, expected 1", requestCount)
	}
}

func TestBusyLinkBatchesUntilTickOrMaxBatchSize(t *testing.T) {
	f := newTestFleet(t)
	requireBatchCount := func(expected int) {
		t.Helper()
		if batchCount := len(slices.DeleteFunc(slices.Clone(f.servers[0].messages[1]), func(message []byte) bool { return !wire.IsRelayed(message) })); batchCount != expected {
			t.Fatalf("%d batches were sent, expected %d", batchCount, expected)
		}
	}
	for range 3 {
		f.routePacket(udpEndpoint, buildPacket(nil, frameSize, 1))
		requireBatchCount(1)
	}
	f.servers[0].flush(f.servers[0].others, false)
	requireBatchCount(2)
	f.routePacket(tcpEndpoint, buildPacket(nil, maxBatchSize, 1))
	requireBatchCount(3)
}

func TestNoBatchExceedsMaxPeerMessageSize(t *testing.T) {
	const size, replyCount = wire.MaxPacketSize / 2, 4 * wire.MaxPeerMessageSize / wire.MaxPacketSize
	f := newTestFleet(t)
	for range replyCount {
		f.routePacket(tcpEndpoint, buildPacket(nil, frameSize, 1))
	}
	f.servers[1].SendReplies(buildReplies(f.deliverMessages(0, 1), size))
	for _, message := range f.servers[1].messages[0] {
		if len(message) > wire.MaxPeerMessageSize {
			t.Fatalf("a batch has %d bytes, expected at most %d", len(message), wire.MaxPeerMessageSize)
		}
	}
	f.deliverMessages(1, 0)
	f.requirePackets(slices.Repeat([][]coin.ServerIndex{{1}}, replyCount)...)
}

func TestDatagramGetsAtMostMaxAmplificationTimesItsSize(t *testing.T) {
	for _, servers := range [][]coin.ServerIndex{{0}, {1}, {0, 0}, {0, 1}, {1, 1, 1}} {
		packet := buildPacket(nil, frameSize, servers...)
		for replySize := frameSize; replySize < 2*wire.MaxDatagramSize; replySize++ {
			for _, endpoint := range []wire.Endpoint{udpEndpoint, tcpEndpoint} {
				f := newTestFleet(t)
				f.servers[0].SendReplies(buildReplies(f.routePacket(endpoint, packet), replySize))
				f.answerRequests(1, replySize)
				sentSize := 0
				for _, sent := range f.servers[0].packets {
					sentSize += len(sent.Data)
				}
				if endpoint == udpEndpoint && sentSize > wire.MaxAmplification*len(packet) {
					t.Fatalf("servers %v, replies of %d bytes: %d bytes answered a datagram of %d", servers, replySize, sentSize, len(packet))
				}
				if isAllowed := endpoint == tcpEndpoint || replySize <= wire.MaxAmplification*frameSize; isAllowed && sentSize < len(servers)*replySize {
					t.Fatalf("servers %v, %+v: %d bytes were sent, expected every reply of %d bytes", servers, endpoint, sentSize, replySize)
				}
			}
		}
	}
}

// A poll spends its allowance on later pushes, so no other reply may spend it too.
func TestReplyCannotUseTheAllowanceOfAnOwnFrame(t *testing.T) {
	for server := range coin.ServerIndex(2) {
		f := newTestFleet(t)
		requests := f.routePacket(udpEndpoint, buildPacket(nil, frameSize, 0, server))
		f.servers[0].SendReplies(buildReplies(requests[1:], (wire.MaxAmplification+1)*frameSize))
		f.answerRequests(1, (wire.MaxAmplification+1)*frameSize)
		f.now += groupLinger
		f.servers[0].flush(f.servers[0].others, false)
		f.requirePackets()
	}
}

func TestRepairBundlesAreReturnedAndNotForwarded(t *testing.T) {
	for _, header := range []wire.BundleHeader{{Declined: 5}, {Repair: 6, Collection: 7}} {
		f := newTestFleet(t)
		var in Inbound
		packet := buildPacket(&header, frameSize, 1)
		if header.Declined != 0 {
			packet = buildPacket(&header, frameSize)
		}
		f.servers[0].RoutePackets(&in, []wire.Packet{{Endpoint: tcpEndpoint, Data: packet}}, fleetSize.All())
		if len(in.Bundles) != 1 || in.Bundles[0].Header != header || in.Bundles[0].Endpoint != tcpEndpoint || (in.Bundles[0].Envelope.Frame != nil) != (header.Repair != 0) {
			t.Errorf("header %+v: bundles = %+v", header, in.Bundles)
		}
		if requestCount := len(f.deliverMessages(0, 1)); requestCount != 0 {
			t.Errorf("header %+v: %d requests were forwarded, expected 0", header, requestCount)
		}
	}
}

// A host merges the packets of one wallet, so a direct request can follow either header.
func TestRequestAfterADeclineOrAFixIsServed(t *testing.T) {
	decline, fix := &wire.BundleHeader{Declined: 5}, &wire.BundleHeader{Repair: 6}
	for name, test := range map[string]struct {
		packet      []byte
		bundleCount int
	}{
		"decline":                  {buildPacket(decline, frameSize, 0), 1},
		"fix":                      {buildPacket(fix, frameSize, 1, 0), 1},
		"fix for a stopped target": {buildPacket(fix, frameSize, 2, 0), 0},
	} {
		var in Inbound
		newTestFleet(t).servers[0].RoutePackets(&in, []wire.Packet{{Endpoint: udpEndpoint, Data: test.packet}}, fleetSize.All().Without(2))
		if len(in.Requests) != 1 || len(in.Bundles) != test.bundleCount {
			t.Errorf("%s: %d requests and %d bundles, expected 1 and %d", name, len(in.Requests), len(in.Bundles), test.bundleCount)
		}
	}
}

func TestReplyToAPulledFixKeepsItsRepairID(t *testing.T) {
	f := newTestFleet(t)
	f.servers[0].ForwardFixes(1, []wire.RelayedFrame{{Kind: wire.RelayedPulledFix, Group: 2, Client: 3, Frame: make([]byte, frameSize)}})
	f.answerRequests(1, frameSize)
	if replies := f.servers[0].fixReplies; len(replies) != 1 || replies[0].Group != 2 || replies[0].Client != 3 {
		t.Errorf("fix replies = %+v, expected one with group 2 and client 3", replies)
	}
	f.requirePackets()
}

func TestChangedRepairStatusIsAnnouncedAtTheNextTick(t *testing.T) {
	f, status := newTestFleet(t), wire.RepairStatus{Process: 4, Allowance: 5}
	f.servers[0].Announce(1, time.Millisecond, status)
	f.deliverMessages(0, 1)
	if delay := f.servers[1].GetDelay(0); delay.Repair != status || delay.PeerQueueing != time.Millisecond {
		t.Errorf("delay = %+v, expected status %+v and a peer queueing of 1ms", delay, status)
	}
	f.servers[0].Announce(1, time.Millisecond, status)
	if f.servers[0].flush(f.servers[0].others, false); len(f.servers[0].messages[1]) != 0 {
		t.Error("an unchanged status caused a ping")
	}
}

func TestOverdueEchoCountsAsQueueing(t *testing.T) {
	const roundTrip, queueing = 10 * time.Millisecond, 100 * time.Millisecond
	f := newTestFleet(t)
	f.measureLink(1, roundTrip)
	f.measureLink(2, roundTrip)
	f.routePacket(udpEndpoint, buildPacket(nil, frameSize, 1))
	f.now += roundTrip + maxEchoDelay + queueing
	f.servers[0].flush(f.servers[0].others, true)
	if delays := f.servers[0].GetDelays(); delays[1].Queueing != queueing || delays[2].Queueing >= queueing {
		t.Errorf("delays = %v, expected a queueing delay of %v on link 1 only", delays[:fleetSize], queueing)
	}
}

func TestPingBehindRequestsIsEchoedAtTheNextTick(t *testing.T) {
	const roundTrip = 10 * time.Millisecond
	f := newTestFleet(t)
	f.routePacket(udpEndpoint, buildPacket(nil, frameSize, 1))
	f.now += roundTrip
	// The reply leaves, with a ping of its own, before the peer handles the ping.
	messages := &f.servers[0].messages[1]
	var in Inbound
	f.servers[1].RouteBatch(&in, 0, (*messages)[0])
	f.servers[1].SendReplies(buildReplies(in.Requests, frameSize))
	*messages = (*messages)[1:]
	f.deliverMessages(0, 1)
	f.deliverMessages(1, 0)
	if delay := f.servers[0].GetDelay(1); delay.RoundTrip != roundTrip {
		t.Errorf("delay = %+v, expected a round trip of %v", delay, roundTrip)
	}
}

// takeMessages removes and returns the messages of class that server 0 has sent to server 1.
func (f *testFleet) takeMessages(class wire.PeerClass) (taken [][]byte) {
	f.servers[0].messages[1] = slices.DeleteFunc(f.servers[0].messages[1], func(message []byte) bool {
		if wire.GetPeerClass(message) == class {
			taken = append(taken, message)
		}
		return wire.GetPeerClass(message) == class
	})
	return taken
}

func TestQueuedFixesDelayNeitherRequestsNorTheStatus(t *testing.T) {
	const roundTrip, queueing = 10 * time.Millisecond, droppingDelay + time.Millisecond
	f, status := newTestFleet(t), wire.RepairStatus{Allowance: 5}
	f.measureLink(1, roundTrip)
	f.servers[0].ForwardFixes(1, []wire.RelayedFrame{{Kind: wire.RelayedPulledFix, Frame: make([]byte, frameSize)}})
	delayed := f.takeMessages(wire.ClassBulk)
	f.now += roundTrip + queueing
	f.servers[0].Announce(1, 0, status)
	f.deliverMessages(0, 1)
	f.servers[0].messages[1] = delayed
	f.answerRequests(1, frameSize)
	if actual := f.servers[1].GetDelay(0).Repair; actual != status {
		t.Errorf("status = %+v after an overtaken ping, expected %+v", actual, status)
	}
	if delay := f.servers[0].GetDelay(1); delay.Queueing < queueing || delay.PaymentQueueing != 0 {
		t.Errorf("delay = %+v, expected a queueing of %v in the bulk class only", delay, queueing)
	}
	f.routePacket(udpEndpoint, buildPacket(nil, frameSize, 1))
	if requestCount := len(f.deliverMessages(0, 1)); requestCount != 1 {
		t.Errorf("%d requests were relayed beside queued fixes, expected 1", requestCount)
	}
}

func TestBulkClassIsPingedOnlyWhileInUse(t *testing.T) {
	f := newTestFleet(t)
	f.servers[0].NoteBulk(1)
	for _, expected := range []int{1, 1, 0} {
		f.servers[0].Tick(true)
		if pingCount := len(f.takeMessages(wire.ClassBulk)); pingCount != expected {
			t.Errorf("%d bulk pings at %v, expected %d", pingCount, f.now, expected)
		}
		f.now += bulkIdleTime
	}
}

func TestRepliesToFixesShareTheWriteOfTheNextTicketCheck(t *testing.T) {
	f, check := newTestFleet(t), wire.EncodePeerMessage(&wire.TicketCheck{})
	target, reply := f.servers[0], route.Reply{Route: route.Route{Kind: route.PeerRepair, Peer: 1}, Frame: []byte{1}}
	requireWriteCount := func(expected int) {
		t.Helper()
		target.flush(target.others, false)
		if target.urgentCount != expected {
			t.Fatalf("%d writes at %v, expected %d", target.urgentCount, f.now, expected)
		}
	}
	target.Relay.SendPeer(1, check, true)
	target.SendReplies([]route.Reply{reply})
	requireWriteCount(1)
	f.now += maxSharedWriteGap - time.Millisecond
	target.Announce(1, 0, wire.RepairStatus{Allowance: 5})
	target.Relay.SendPeer(1, check, true)
	target.SendReplies([]route.Reply{reply})
	requireWriteCount(2)
	if !slices.ContainsFunc(f.takeMessages(wire.ClassBulk), wire.IsRelayed) {
		t.Fatal("the second write has no reply")
	}
	f.now += maxSharedWriteGap // No further check comes.
	requireWriteCount(3)
}
