package wallets

import (
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/transport"
	"example.com/lodestone/internal/verify/bench/delay"
	"example.com/lodestone/internal/verify/bench/workload"
	"example.com/lodestone/internal/wire"
)

// newIsolatedWallet returns a wallet whose network has no sockets, and loses every request.
func newIsolatedWallet() (*wallet, *network) {
	s := &shard{origin: time.Now(), wallets: make([]wallet, 1)}
	s.wallets[0].shard, s.network = s, &network{shard: s}
	for server := range s.network.links {
		s.network.links[server].RequestLoss = 1
	}
	return &s.wallets[0], s.network
}

func TestNATAdmitsDatagramsOnlyFromRecentDestinations(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, n := newIsolatedWallet()
		n.natTimeout = 30 * time.Second
		expectArrival := func(source transport.Source, origin coin.ServerIndex, expected bool) {
			t.Helper()
			w.packetCount.Store(0)
			n.receive(reply{source, wire.Envelope{Server: origin}})
			if hasArrived := w.packetCount.Load() == 1; hasArrived != expected {
				t.Errorf("at %v the envelope from %+v arrived: %t, expected %t", w.Now(), source, hasArrived, expected)
			}
		}
		time.Sleep(time.Second)
		w.Send(3, nil, false)
		w.Send(4, nil, true)
		time.Sleep(29 * time.Second)
		expectArrival(transport.Source{Server: 3}, 5, true)
		expectArrival(transport.Source{Server: 4}, 3, false)
		time.Sleep(2 * time.Second)
		expectArrival(transport.Source{Server: 3}, 3, false)
		expectArrival(transport.Source{Server: 3, IsStream: true}, 3, true)
		if count := n.natDropCount.Load(); count != 2 {
			t.Errorf("natDropCount is %d, expected 2", count)
		}
	})
}

func TestRelayedReplyTakesTheDelayOfItsRelay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, n := newIsolatedWallet()
		n.links[3], n.links[4] = workload.Network{RoundTrip: 30}, workload.Network{RoundTrip: 200}
		arrivals := make(chan time.Duration, 1)
		n.replyLines = append(n.replyLines, delay.NewLine(t.Context(), func(reply) { arrivals <- n.shard.getTime() }))
		n.receive(reply{transport.Source{Server: 3}, wire.Envelope{Server: 4}})
		if at := <-arrivals; at != 15*time.Millisecond {
			t.Errorf("the reply arrived after %v, expected 15ms", at)
		}
	})
}

func TestSeparateRelayHasItsServersDelayAndAMappingOfItsOwn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const server, number = 3, 1 + coin.MaxServers + 3
		w, n := newIsolatedWallet()
		address := netip.MustParseAddrPort("192.0.2.1:7400")
		n.natTimeout, n.relayNumbers = 30*time.Second, map[netip.AddrPort]uint8{address: number}
		n.links[server].RoundTrip = 30
		n.replyLines = append(n.replyLines, delay.NewLine(t.Context(), n.deliver))
		time.Sleep(time.Second)
		w.SendToRelay(server, address, nil)
		w.packetCount.Store(0)
		for _, source := range []transport.Source{{Relay: number}, {Relay: 1 + server}, {Server: server}} {
			n.receive(reply{source: source})
		}
		time.Sleep(14 * time.Millisecond)
		earlyCount := w.packetCount.Load()
		time.Sleep(2 * time.Millisecond)
		count, dropCount := w.packetCount.Load(), n.natDropCount.Load()
		if earlyCount != 0 || count != 1 || dropCount != 2 {
			t.Errorf("%d replies arrived within 14 ms, %d within 16 ms, and %d were dropped; expected 0, 1 and 2",
				earlyCount, count, dropCount)
		}
	})
}
