package relaytable

import (
	"math"
	"net/netip"
	"slices"
	"testing"
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/server/relay"
	"example.com/lodestone/internal/wire"
)

// testTable is the Table of server 0, and its clock.
type testTable struct {
	*Table
	relay.Network
	t   *testing.T
	now time.Duration
}

type testRelay struct {
	*Link
	received [][]byte
	isClosed bool
}

func (f *testTable) Now() time.Duration { return f.now }

func newTestTable(t *testing.T) *testTable {
	f := &testTable{t: t, now: time.Second}
	f.Table = New(0, f)
	return f
}

// addRelay adds a ready relay of operator, whose key and ID are id, and which holds heldCount coins.
func (f *testTable) addRelay(operator coin.ServerIndex, id byte, heldCount uint32) *testRelay {
	r := new(testRelay)
	var err error
	r.Link, err = f.AddLink(Connection{
		Operator: operator, Key: []byte{id}, Address: netip.MustParseAddrPort("192.0.2.1:7400"),
		Send:  func(message []byte, _ bool) { r.received = append(r.received, message) },
		Close: func() { r.isClosed = true },
	})
	if err != nil {
		f.t.Fatal(err)
	}
	r.ReadMessages([][]byte{wire.EncodePeerMessage(&wire.RelayStatus{ID: uint32(id), IsReady: true})}, f.now)
	r.HandlePing(&wire.Ping{Repair: wire.RepairStatus{HeldCoins: heldCount, LaggingGroups: 3}})
	return r
}

// readLatest returns the allowance of the last ping that r has received, and whether it has received a view.
func (r *testRelay) readLatest() (allowance uint32, hasView bool) {
	for _, data := range r.received {
		message, _ := wire.ParseMessageToRelay(data)
		if ping, isPing := message.(*wire.Ping); isPing {
			allowance = ping.Repair.Allowance
		}
		_, isView := message.(*wire.RelayView)
		hasView = hasView || isView
	}
	return allowance, hasView
}

func TestOperatorSharesOneAllowanceWithItsRelays(t *testing.T) {
	f := newTestTable(t)
	var relays []*testRelay
	announcement := Announcement{View: &wire.RelayView{Version: 1}}
	for operator := range coin.ServerIndex(coin.MaxServers) {
		for index := range byte(wire.MaxRelaysPerServer) {
			relays = append(relays, f.addRelay(operator, 1+index, 1000))
		}
		announcement.Allowances[operator], announcement.ServerHeldCoins[operator] = 900, 1000
	}
	summary := f.Summarize(f.now)
	serverAllowances := f.Tick(&summary, &announcement, f.now)
	for _, r := range relays {
		allowance, hasView := r.readLatest()
		if allowance != 100 || serverAllowances[r.Operator] != 100 || summary.HeldCoins[r.Operator] != 8000 {
			t.Fatalf("a relay of server %d has allowance %d, and the server %d, expected 100 each",
				r.Operator, allowance, serverAllowances[r.Operator])
		}
		if hasView != (r.Operator == 0) {
			t.Fatalf("a relay of server %d has a view: %t, expected one only for server 0", r.Operator, hasView)
		}
	}
}

func TestFalseCountLeavesTheOtherRelaysAShare(t *testing.T) {
	for _, test := range []struct {
		allowance           uint32
		heldCoins, expected []uint32
	}{
		{600, []uint32{math.MaxUint32, math.MaxUint32, 50}, []uint32{299, 299, 100}},
		{600, []uint32{300, 0, 0}, []uint32{400, 100, 100}},
		{0, []uint32{300, 0}, []uint32{0, 0}},
	} {
		if actual := divideAllowance(test.allowance, test.heldCoins); !slices.Equal(actual, test.expected) {
			t.Errorf("divideAllowance(%d, %v) is %v, expected %v", test.allowance, test.heldCoins, actual, test.expected)
		}
	}
}

func TestKeyHasOneSlotAndOperatorABoundedNumber(t *testing.T) {
	f := newTestTable(t)
	first := f.addRelay(3, 1, 0)
	for id := range byte(wire.MaxRelaysPerServer) {
		f.addRelay(3, 1+id, 0)
	}
	f.RemoveLink(first.Link)
	_, err := f.AddLink(Connection{Operator: 3, Key: []byte{100}})
	if _, linkCount := f.DescribeRelays(); !first.isClosed || err == nil || linkCount != wire.MaxRelaysPerServer {
		t.Errorf("isClosed is %t, with %d links and the error %v, expected true, %d and an error",
			first.isClosed, linkCount, err, wire.MaxRelaysPerServer)
	}
}

func TestOnlyOwnLiveRelaysGetWalletsAndSpeakForTheServer(t *testing.T) {
	f, wallet := newTestTable(t), netip.MustParseAddr("::ffff:192.0.2.9")
	f.addRelay(1, 1, 0)
	if f.ChooseRelay(wallet, 0, f.now) != nil || f.Summarize(f.now).LaggingGroups != 0 {
		t.Error("another operator's relay was chosen, or speaks for this server")
	}
	own := f.addRelay(0, 2, 0)
	if f.ChooseRelay(wallet, 0, f.now) != own.Link || f.Summarize(f.now).LaggingGroups != 3 {
		t.Error("the own relay was not chosen, or does not speak for this server")
	}
	if f.ChooseRelay(netip.MustParseAddr("2001:db8::9"), 0, f.now) != nil {
		t.Error("an IPv6 wallet was referred to an IPv4 relay")
	}
	f.now += wire.RelayTimeout + 1
	if f.ChooseRelay(wallet, 0, f.now) != nil || f.Summarize(f.now).Operators != 0 {
		t.Error("a silent relay was chosen, or counts as live")
	}
}

func TestRelayCanSendOnlyFixesAndRequestsForTicketsAtABoundedRate(t *testing.T) {
	f := newTestTable(t)
	r := f.addRelay(3, 1, 0)
	var batch []byte
	for kind := range wire.RelayedPassedFixReply + 1 {
		batch = wire.AppendRelayed(batch, wire.RelayedFrame{Kind: kind, Frame: []byte{byte(kind)}})
	}
	in := r.ReadMessages([][]byte{
		batch, wire.EncodePeerMessage(&wire.Heartbeat{}), wire.EncodePeerMessage(&wire.TicketCheckReply{}),
	}, f.now)
	if len(in.Fixes) != 1 || in.Fixes[0].Frame[0] != byte(wire.RelayedPulledFix) || in.MalformedCount != 6 {
		t.Fatalf("read %+v, expected one fix and 6 refusals", in)
	}
	f.SendFixReply(&in.Fixes[0].Route, wire.RelayedFrame{Kind: wire.RelayedPulledFixReply})
	if len(r.received) == 0 || !wire.IsRelayed(r.received[0]) {
		t.Errorf("the relay received %v, expected the reply to its fix", r.received)
	}
	request := wire.EncodePeerMessage(&wire.IssueRequest{Coins: make([]coin.Version, 1024), Lengths: []uint16{1024}})
	in = r.ReadMessages(slices.Repeat([][]byte{request}, 1000), f.now)
	if count := len(in.IssueRequests); count == 0 || count > workBurst/1024 || int(in.LimitedCount) != 1000-count {
		t.Errorf("%d requests were read and %d dropped, expected 1 to %d read", count, in.LimitedCount, workBurst/1024)
	}
}

func TestShortFixesCountTowardTheRateOfALink(t *testing.T) {
	f := newTestTable(t)
	var batch []byte
	for range workBurst / 2 {
		batch = wire.AppendRelayed(batch, wire.RelayedFrame{Kind: wire.RelayedPulledFix, Frame: []byte{0}})
	}
	in := f.addRelay(3, 1, 0).ReadMessages([][]byte{batch}, f.now)
	if count := len(in.Fixes); count == 0 || count > workBurst/fixWork {
		t.Errorf("%d fixes were read, expected 1 to %d", count, workBurst/fixWork)
	}
}
