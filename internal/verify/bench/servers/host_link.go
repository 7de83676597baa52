package servers

import (
	"bytes"
	"cmp"
	"context"
	"net/netip"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"example.com/lodestone/internal/daemon"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/server"
	"example.com/lodestone/internal/verify/bench/control"
	"example.com/lodestone/internal/verify/bench/delay"
	"example.com/lodestone/internal/verify/bench/workload"
	"example.com/lodestone/internal/wire"
)

// hostTraffic counts the packets between a server and the hosts. Datagrams includes the lost ones.
type hostTraffic struct{ Datagrams, StreamRequests, StreamReplies, NATDrops uint64 }

// hostLink applies the workload's network and NAT at a server, because the hosts are unmodified programs.
// It delays every packet, and loses or duplicates only datagrams. It is nil, and does nothing, without hosts.
type hostLink struct {
	ctx        context.Context
	network    workload.Network
	natTimeout time.Duration
	startedAt  time.Time

	datagramCount, streamRequestCount, streamReplyCount, natDropCount atomic.Uint64

	mutex sync.Mutex
	// lastSentAt holds when each address last sent a datagram to this server.
	lastSentAt map[netip.AddrPort]time.Time
}

func newHostLink(ctx context.Context, w *workload.Workload, self coin.ServerIndex) *hostLink {
	if w.Hosts == 0 {
		return nil
	}
	return &hostLink{
		ctx: ctx, network: w.GetWalletNetwork(self), natTimeout: w.NATTimeout.Duration(),
		startedAt: time.Now(), lastSentAt: map[netip.AddrPort]time.Time{},
	}
}

type linkedDriver struct {
	server.Driver
	send func([]wire.Packet)
}

func (h linkedDriver) SendPackets(packets []wire.Packet) { h.send(packets) }

type linkedHandler struct {
	daemon.Handler
	handle func([]wire.Packet)
}

func (h linkedHandler) HandlePackets(packets []wire.Packet) { h.handle(packets) }

func (l *hostLink) wrapDriver(driver server.Driver) server.Driver {
	if l == nil {
		return driver
	}
	return linkedDriver{driver, l.buildDirection(l.drawReplyCount, driver.SendPackets)}
}

func (l *hostLink) wrapHandler(handler daemon.Handler) daemon.Handler {
	if l == nil {
		return handler
	}
	return linkedHandler{handler, l.buildDirection(l.drawRequestCount, handler.HandlePackets)}
}

// buildDirection returns a function that passes drawCopyCount copies of each packet to deliver, after their delays.
func (l *hostLink) buildDirection(
	drawCopyCount func(wire.Endpoint) int, deliver func([]wire.Packet),
) func([]wire.Packet) {
	var lines []*delay.Line[wire.Packet]
	for l.network.GetMaxRoundTrip() > 0 && len(lines) < runtime.GOMAXPROCS(0) {
		lines = append(lines, delay.NewBatchLine(l.ctx, deliver))
	}
	return func(packets []wire.Packet) {
		undelayed := make([]wire.Packet, 0, len(packets))
		for _, packet := range packets {
			if isAuditorPacket(packet) {
				undelayed = append(undelayed, packet)
				continue
			}
			for copyIndex := range drawCopyCount(packet.Endpoint) {
				if copyIndex > 0 || len(lines) > 0 {
					packet.Data = bytes.Clone(packet.Data)
				}
				if len(lines) == 0 {
					undelayed = append(undelayed, packet)
				} else {
					lines[int(packet.Endpoint.Address.Port())%len(lines)].Add(l.network.DrawDelay(), packet)
				}
			}
		}
		if len(undelayed) > 0 {
			deliver(undelayed)
		}
	}
}

func isAuditorPacket(packet wire.Packet) bool {
	for envelope := range wire.ParseEnvelopes(packet.Data) {
		return packet.Endpoint.Stream != 0 && envelope.Client&control.AuditorClientBit != 0
	}
	return false
}

func (l *hostLink) drawRequestCount(source wire.Endpoint) int {
	if source.Stream != 0 {
		l.streamRequestCount.Add(1)
		return 1
	}
	l.datagramCount.Add(1)
	if l.natTimeout > 0 {
		l.mutex.Lock()
		l.lastSentAt[source.Address] = time.Now()
		l.mutex.Unlock()
	}
	return l.network.DrawCopyCount(l.network.RequestLoss)
}

func (l *hostLink) drawReplyCount(destination wire.Endpoint) int {
	if destination.Stream != 0 {
		l.streamReplyCount.Add(1)
		return 1
	}
	l.datagramCount.Add(1)
	if l.natTimeout > 0 && l.isMappingExpired(destination.Address) {
		l.natDropCount.Add(1)
		return 0
	}
	return l.network.DrawCopyCount(l.network.ReplyLoss)
}

// isMappingExpired counts from the start of the process for an address that has sent it nothing,
// since that address may have sent a datagram to the previous process.
func (l *hostLink) isMappingExpired(address netip.AddrPort) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return time.Since(cmp.Or(l.lastSentAt[address], l.startedAt)) > l.natTimeout
}

func (l *hostLink) getTraffic() hostTraffic {
	if l == nil {
		return hostTraffic{}
	}
	return hostTraffic{
		l.datagramCount.Load(), l.streamRequestCount.Load(), l.streamReplyCount.Load(), l.natDropCount.Load(),
	}
}
