package servers

import (
	"net/netip"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"example.com/lodestone/internal/daemon"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/server"
	"example.com/lodestone/internal/verify/bench/control"
	"example.com/lodestone/internal/verify/bench/workload"
	"example.com/lodestone/internal/wire"
)

// twoRegions has the servers 0 to 19 in its first region.
var twoRegions = workload.Regions{
	ServerCounts: []int{20, 5}, WalletRoundTrips: []workload.Milliseconds{30, 200},
	PeerRoundTrips: [][]workload.Milliseconds{{10, 300}, {300, 10}},
}

// arrivalLog notes when packets and peer messages pass.
type arrivalLog struct {
	server.Driver
	daemon.Handler
	mutex sync.Mutex
	times []time.Time
}

func (l *arrivalLog) addArrivals(count int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.times = append(l.times, slices.Repeat([]time.Time{time.Now()}, count)...)
}

func (l *arrivalLog) SendPackets(packets []wire.Packet)       { l.addArrivals(len(packets)) }
func (l *arrivalLog) HandlePackets(packets []wire.Packet)     { l.addArrivals(len(packets)) }
func (l *arrivalLog) SendPeer(coin.ServerIndex, []byte, bool) { l.addArrivals(1) }

// expectDelays calls send, and expects arrivals after the given milliseconds within the next second.
func (l *arrivalLog) expectDelays(t *testing.T, send func(), expected ...int64) {
	t.Helper()
	sentAt := time.Now()
	send()
	time.Sleep(time.Second)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	var delays []int64
	for _, at := range l.times {
		delays = append(delays, at.Sub(sentAt).Milliseconds())
	}
	l.times = nil
	if !slices.Equal(delays, expected) {
		t.Errorf("the delays are %v ms, expected %v", delays, expected)
	}
}

func buildPackets(clientID uint32, stream uint64) []wire.Packet {
	endpoint := wire.Endpoint{Address: netip.MustParseAddrPort("127.0.0.1:9"), Stream: stream}
	return []wire.Packet{{Endpoint: endpoint, Data: wire.AppendEnvelope(nil, wire.Envelope{Client: clientID})}}
}

func TestPeerMessagesTakeTheRoundTripOfTheirRegions(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, log := &workload.Workload{Network: workload.Network{RoundTrip: 4}, Regions: twoRegions}, &arrivalLog{}
		driver := newFaultyDriver(t.Context(), log, func() *conditions { return &conditions{} }, w, 19)
		log.expectDelays(t, func() { driver.SendPeer(0, nil, false) }, 7)
		log.expectDelays(t, func() { driver.SendPeer(20, nil, false) }, 152)
	})
}

func (l *arrivalLog) HandleServerMessages(_ coin.ServerIndex, messages [][]byte) {
	l.addArrivals(len(messages))
}

func TestRelayHearsServersAfterTheirDelayAndNotAcrossAPartition(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, log := &workload.Workload{Network: workload.Network{RoundTrip: 4}, Regions: twoRegions}, &arrivalLog{}
		partition := &conditions{IsPartitioned: true, UnreachablePeers: 1 << 1}
		handler := newFaultyRelayHandler(t.Context(), log, func() *conditions { return partition }, w, 19)
		log.expectDelays(t, func() { handler.HandleServerMessages(0, make([][]byte, 2)) }, 7, 7)
		log.expectDelays(t, func() { handler.HandleServerMessages(20, make([][]byte, 1)) }, 152)
		log.expectDelays(t, func() { handler.HandleServerMessages(1, make([][]byte, 1)) })
		log.expectDelays(t, func() { handler.HandlePackets(buildPackets(1, 0)) })
	})
}

func TestHostLinkAppliesTheRegionAndTheNAT(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := &workload.Workload{Hosts: 1, Network: workload.Network{RoundTrip: 4}, Regions: twoRegions, NATTimeout: 30}
		link, log := newHostLink(t.Context(), w, 20), &arrivalLog{}
		driver, handler := link.wrapDriver(log), link.wrapHandler(log)
		time.Sleep(time.Minute)
		log.expectDelays(t, func() { handler.HandlePackets(buildPackets(1, 0)) }, 102)
		log.expectDelays(t, func() { driver.SendPackets(buildPackets(1, 0)) }, 102)
		time.Sleep(30 * time.Second)
		log.expectDelays(t, func() { handler.HandlePackets(buildPackets(1, 7)) }, 102)
		log.expectDelays(t, func() { driver.SendPackets(buildPackets(1, 0)) })
		log.expectDelays(t, func() { driver.SendPackets(buildPackets(1, 7)) }, 102)
		log.expectDelays(t, func() { handler.HandlePackets(buildPackets(control.AuditorClientBit, 7)) }, 0)
		if traffic, expected := link.getTraffic(), (hostTraffic{3, 1, 1, 1}); traffic != expected {
			t.Errorf("the traffic is %+v, expected %+v", traffic, expected)
		}
	})
}

func TestHostLinkLosesAndDuplicatesOnlyDatagrams(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := &workload.Workload{Hosts: 1, Network: workload.Network{RequestLoss: 1, Duplicate: 1}}
		link, log := newHostLink(t.Context(), w, 0), &arrivalLog{}
		driver, handler := link.wrapDriver(log), link.wrapHandler(log)
		log.expectDelays(t, func() { handler.HandlePackets(buildPackets(1, 0)) })
		log.expectDelays(t, func() { handler.HandlePackets(buildPackets(1, 7)) }, 0)
		log.expectDelays(t, func() { driver.SendPackets(buildPackets(1, 0)) }, 0, 0)
	})
}
