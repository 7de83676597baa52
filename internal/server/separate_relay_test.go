package server

import (
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/server/relaynode"
	"example.com/lodestone/internal/server/relaytable"
	"example.com/lodestone/internal/wire"
)

// relayDialTime outlasts the recovery of a restored server, so its peers reach it before any relay does.
const relayDialTime = 300 * time.Millisecond

// testRelay is the Driver of one separate relay of a walletFleet. Its port is its index in walletFleet.relays.
type testRelay struct {
	*relaynode.Node
	fleet    *walletFleet
	operator coin.ServerIndex
	address  netip.AddrPort
	links    [coin.MaxServers]*RelayLink
	// isSilent makes it lose all input and stop ticking, without closing its links.
	isSilent bool
}

// startRelays gives each server one more relay.
func (f *walletFleet) startRelays() {
	for operator := range f.size.All().Members() {
		address := netip.AddrPortFrom(netip.MustParseAddr("2001:db8::1"), uint16(len(f.relays)))
		r := &testRelay{fleet: f, operator: operator, address: address}
		r.Node = relaynode.New(relaynode.Config{
			Operator: operator, Size: f.size, Driver: r, Random: rand.NewChaCha8([32]byte{byte(len(f.relays))}),
			Redial: func(server coin.ServerIndex) { f.startTimer(relayDialTime, func() { r.connect(server) }) },
		})
		f.relays = append(f.relays, r)
		for server := range f.size.All().Members() {
			r.connect(server)
		}
		r.runTick()
	}
}

func (r *testRelay) receive(handle func()) {
	r.fleet.startTimer(r.fleet.delay, func() {
		if !r.isSilent {
			handle()
		}
	})
}

func (r *testRelay) connect(server coin.ServerIndex) {
	node := r.fleet.drivers[server].node
	if link := r.links[server]; link != nil && link.node == node {
		return
	}
	var err error
	r.links[server], err = node.AddRelay(relaytable.Connection{
		Operator: r.operator, Key: []byte(r.address.String()), Address: r.address,
		Send: func(message []byte, _ bool) { r.receive(func() { r.HandleServerMessages(server, [][]byte{message}) }) },
	})
	r.fleet.requireNoError(err)
}

func (r *testRelay) runTick() {
	if r.isSilent {
		return
	}
	r.Tick()
	r.fleet.startTimer(TickInterval, r.runTick)
}

func (r *testRelay) Now() time.Duration { return r.fleet.now }

func (r *testRelay) SendPeer(peer coin.ServerIndex, message []byte, _ bool) {
	link := r.links[peer]
	r.fleet.startTimer(r.fleet.delay, func() {
		if link.node == r.fleet.drivers[peer].node {
			link.HandleMessages([][]byte{message})
		}
	})
}

func (r *testRelay) SendPackets(packets []wire.Packet) {
	for _, packet := range packets {
		r.fleet.relayPacketCount++
		for envelope := range wire.ParseEnvelopes(packet.Data) {
			r.fleet.startTimer(r.fleet.delay, func() { r.fleet.wallets[envelope.Client].handleEnvelope(envelope) })
		}
	}
}

func (w *testWallet) SendToRelay(_ coin.ServerIndex, address netip.AddrPort, packet []byte) {
	if w.dropOversized(packet) {
		return
	}
	w.fleet.relayPacketCount++
	r := w.fleet.relays[address.Port()]
	r.receive(func() { r.HandlePackets([]wire.Packet{{Data: packet}}) })
}

func (f *walletFleet) sumRelayCounts(getCount func(relaynode.Status) int) (sum int) {
	for _, r := range f.relays {
		sum += getCount(r.GetStatus())
	}
	return sum
}

// newRelayedFleet returns a fleet with two relays for each server, which have the primary subscription of every wallet.
func newRelayedFleet(t *testing.T) *restorableFleet {
	const walletCount = 1500
	f := newRestorableServers(t, walletCount)
	f.startRelays()
	f.startRelays()
	f.runFor(time.Second)
	f.startRestorableWallets(walletCount)
	if count := f.sumRelayCounts(func(s relaynode.Status) int { return s.Gateway.Subscribers }); count != walletCount {
		t.Fatalf("the relays have %d subscribers, expected %d", count, walletCount)
	}
	return f
}

func TestStormThroughSeparateRelaysSparesTheServers(t *testing.T) {
	t.Parallel()
	f, serverPacketCount := newRelayedFleet(t), 0
	for _, w := range f.wallets {
		w.carryPacket = func(_ coin.ServerIndex, _ int, deliver func()) {
			serverPacketCount++
			deliver()
		}
	}
	f.relayPacketCount = 0
	f.restoreTarget()
	f.awaitHeal(2 * time.Second)
	t.Logf("%d packets with servers, %d with relays", serverPacketCount, f.relayPacketCount)
	// Only the wallets of the restored server itself need their backups.
	if serverPacketCount > len(f.wallets)/2 || f.relayPacketCount > len(f.wallets)*7/2 {
		t.Errorf("%d wallets exchanged %d packets with servers and %d with relays, expected at most 0.5 and 3.5 each",
			len(f.wallets), serverPacketCount, f.relayPacketCount)
	}
}

func TestStormSurvivesTheLossOfEveryRelayWhileItHoldsFixes(t *testing.T) {
	t.Parallel()
	f := newRelayedFleet(t)
	records := f.drivers[repairTarget].node.TakeSubscriptionRecords(nil)
	f.restoreTarget()
	f.drivers[repairTarget].node.RestoreSubscriptions(records)
	f.waitUntil("the relays hold fixes", 2*time.Second, func() bool {
		return f.sumRelayCounts(func(s relaynode.Status) int { return s.Gateway.HeldCoins }) > 0
	})
	for _, r := range f.relays {
		r.isSilent = true
	}
	f.runFor(wire.RelayTimeout / 2)
	if missingCount := f.countMissingNumbers(f.size.All()); missingCount < len(f.wallets)/4 {
		t.Fatalf("%d coins were fractured after the loss, expected at least a quarter", missingCount)
	}
	f.runFor(wire.RelayTimeout)
	for index, w := range f.wallets {
		// The restored server counts no relay as lost for wire.RelayLinkTime.
		hasNumber := f.drivers[repairTarget].node.store.Get(coin.ID(2*index + 1)).HasNumber
		if !hasNumber && !w.polledServers.Has(repairTarget) {
			t.Fatalf("wallet %d, which has a backup, has not repaired its coin", index)
		}
	}
	f.awaitHeal(wire.RelayLinkTime)
	f.waitUntil("every wallet has its result", wire.PollInterval, func() bool {
		return !slices.ContainsFunc(f.wallets, func(w *testWallet) bool { return !w.isConfirmed() })
	})
}

func TestWalletLeavesASeparateRelayThatItsFixDoesNotReach(t *testing.T) {
	t.Parallel()
	const coinCount = 20
	f := newWalletFleet(t, coinCount, 10*time.Millisecond)
	f.startRelays()
	f.runFor(time.Second)
	f.startWallets(coinCount)
	if count := f.sumRelayCounts(func(s relaynode.Status) int { return s.Gateway.Subscribers }); count != 1 {
		t.Fatalf("the relays have %d subscribers, expected 1", count)
	}
	w := f.wallets[0]
	w.mtu = 900
	f.wipeTarget()
	f.waitUntil("a fix is dropped", 10*time.Second, func() bool { return w.oversizedCount > 0 })
	f.waitUntil("every coin is healed", 10*time.Second, func() bool { return f.countMissingNumbers(f.size.All()) == 0 })
}
