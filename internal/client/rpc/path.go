package rpc

import (
	"cmp"
	"time"

	"example.com/lodestone/internal/flow"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/wire"
)

const (
	// initialTimeout stands in for the round trip's timeout before the first reply.
	initialTimeout = 200 * time.Millisecond
	// maxQueueing limits what late replies, as from paused servers, add to a timeout. The doubling of timeouts covers longer queues.
	maxQueueing = 500 * time.Millisecond
	// After minimumLifetime without a sample near it, the minimum round trip doubles and gains minimumStep, at most.
	minimumLifetime, minimumStep = 10 * time.Second, 100 * time.Millisecond
)

// Path says how calls travel. The zero path is one datagram to each server. The Driver falls back to TCP where UDP is blocked.
type Path struct {
	UseStream bool
	UseRelay  bool
	Relay     coin.ServerIndex
	Header    wire.BundleHeader
}

// roundTrip estimates the time to a direct reply.
type roundTrip struct {
	estimator flow.Estimator
	// minimum is the latency of the nearest server without a queue, or 0 before the first reply. It was
	// last seen at minimumAt. A flow.Baseline needs several samples a second, which few wallets have.
	minimum, minimumAt time.Duration
}

// AddRoundTrip adds the latency of a direct reply to the estimates. A much shorter one replaces
// them, because an idle wallet has few samples, and would otherwise remember an overload for minutes.
func (c *Caller) AddRoundTrip(sample time.Duration) {
	r := &c.roundTrip
	if sample < r.estimator.GetSmoothed()/4 {
		r.estimator = flow.Estimator{}
	}
	r.estimator.AddSample(sample)
	switch now := c.Engine.Now(); {
	case r.minimum == 0 || sample <= r.minimum*5/4+time.Millisecond:
		r.minimum, r.minimumAt = max(min(cmp.Or(r.minimum, sample), sample), 1), now
	case now-r.minimumAt > minimumLifetime && !c.Load.NeedsAdmission:
		r.minimum, r.minimumAt = min(sample, 2*r.minimum+minimumStep), now
	}
}

// GetTimeout returns the time after which a direct reply is late, without the server's work.
func (c *Caller) GetTimeout() time.Duration {
	timeout := max(c.roundTrip.estimator.GetTimeout(initialTimeout), c.GetFarthestRoundTrip())
	return min(timeout, 2*c.roundTrip.minimum+maxQueueing)
}

// GetFarthestRoundTrip estimates the latency of the distant servers, which the wallet may never have asked.
func (c *Caller) GetFarthestRoundTrip() time.Duration {
	return c.roundTrip.minimum + min(c.FleetRoundTrip.GetDuration(), maxQueueing)
}

// GetRoundTrip returns the smoothed time to a direct reply.
func (c *Caller) GetRoundTrip() time.Duration { return c.roundTrip.estimator.GetSmoothed() }

// GetMinRoundTrip returns the latency of the nearest server without a queue, or 0 before the first.
func (c *Caller) GetMinRoundTrip() time.Duration { return c.roundTrip.minimum }

// measureRoundTrip learns from the first reply to k, unless that may answer a retransmission or has waited in a relay or a slow stream.
func (c *Caller) measureRoundTrip(k *Call) {
	if k.sendCount == 1 && !k.via.UseRelay && !k.isOnStream(c.Engine.GetSlowStreams()) {
		c.AddRoundTrip(c.Engine.Now() - k.SentAt)
	}
}

// isOnStream reports whether k was sent on the TCP connection to one of servers.
func (k *Call) isOnStream(servers quorum.Set) bool {
	if k.via.UseRelay {
		return k.via.UseStream && servers.Has(k.via.Relay)
	}
	return k.via.UseStream && servers.Has(k.Server)
}

// IsFirstDatagram reports whether k was sent once, as a datagram straight to its server.
func (k *Call) IsFirstDatagram() bool { return k.sendCount == 1 && k.via == Path{} }

// needsStream reports whether the request or its reply may not travel as a datagram.
func (k *Call) needsStream() bool {
	return k.Request.Op.NeedsStream(k.keyCoin.Generation != 0) || k.Request.Op == wire.OpCheck && len(k.Request.Coins) > wire.MaxDatagramReports ||
		bundleOverhead+wire.MaxEnvelopeOverhead+len(k.frame) > wire.MaxDatagramSize
}

// mayExceedMTU reports whether one datagram with the requests of calls, or with their replies, may be too large for a path with the least MTU of IPv4.
func mayExceedMTU(calls ...*Call) bool {
	const maxSafeDatagramSize = 576 - 28
	size, coinCount := wire.PacketHeaderSize, 0
	for _, k := range calls {
		size, coinCount = size+wire.MaxEnvelopeOverhead+len(k.getLatest().frame), coinCount+len(k.Request.Coins)
	}
	return size > maxSafeDatagramSize || coinCount >= wire.MaxDatagramReports*maxSafeDatagramSize/wire.MaxDatagramSize
}

// bundleOverhead is the size of a packet to a relay before its first request.
const bundleOverhead = wire.PacketHeaderSize + wire.MinEnvelopeOverhead + wire.BundleHeaderSize

// Transmit sends the newest frame of each unanswered call.
func (c *Caller) Transmit(calls []*Call, via Path) {
	now, frames, frameBytes := c.Engine.Now(), make([]*Call, 0, coin.MaxServers), 0
	via.UseStream = via.UseStream && c.findBundleRelay(via) == nil
	for _, k := range calls {
		if k.original.isAnswered {
			continue
		}
		//safeguard:false succession-open-calls-sealed-again
		if k = k.getLatest(); c.hasRetiredKey(k) {
			c.resealCall(k)
		}
		if c.hasLeftRelay(k) {
			c.resealCall(k)
		}
		if k.sendCount = min(k.sendCount+1, 2); k.sendCount == 1 {
			k.SentAt = now
		}
		if c.Engine.Config.Observer != nil {
			c.Engine.Config.Observer.ObserveRequest(k.Server, k.Request)
		}
		k.via = via
		size := wire.MaxEnvelopeOverhead + len(k.frame)
		if k.needsFragments(via) {
			c.sendFragments(k, via)
			continue
		}
		if via.UseRelay {
			frames, frameBytes = append(frames, k), frameBytes+size
			via.UseStream = via.UseStream || k.needsStream()
			k.via.UseStream = via.UseStream
			continue
		}
		k.via.UseStream = k.relay == nil && (via.UseStream || k.needsStream())
		packet := wire.AppendEnvelope(make([]byte, 0, wire.PacketHeaderSize+size), wire.Envelope{Client: c.Engine.Config.ID, Server: k.Server, Frame: k.frame})
		c.sendPacket(k.Server, k.relay, packet, k.via.UseStream)
	}
	if len(frames) > 0 {
		c.sendBundles(frames, frameBytes, via)
	}
}

// needsFragments reports whether k is a fix that takes several datagrams on via.
func (k *Call) needsFragments(via Path) bool {
	return via.Header.Repair != 0 && !via.UseStream && k.needsStream() && len(k.frame) <= wire.MaxFragmentedSize
}

func (c *Caller) sendFragments(k *Call, via Path) {
	header := wire.Envelope{Client: c.Engine.Config.ID, Server: via.Relay, Frame: via.Header.Encode()}
	for _, fragment := range wire.SplitFrame(uint32(k.id), k.frame) {
		packet := wire.AppendEnvelope(make([]byte, 0, bundleOverhead+wire.MaxEnvelopeOverhead+len(fragment)), header)
		packet = wire.AppendEnvelope(packet, wire.Envelope{Client: c.Engine.Config.ID, Server: k.Server, Frame: fragment})
		c.sendPacket(via.Relay, c.findBundleRelay(via), packet, false)
	}
}

// sendBundles sends the frames of calls, which have frameBytes in all, to the relay of via in as few packets as fit.
func (c *Caller) sendBundles(calls []*Call, frameBytes int, via Path) {
	maxSize := wire.MaxDatagramSize
	if via.UseStream {
		maxSize = wire.MaxPacketSize
	}
	header := wire.Envelope{Client: c.Engine.Config.ID, Server: via.Relay, Frame: via.Header.Encode()}
	for isFirst := true; isFirst || len(calls) > 0; isFirst = false {
		packet := wire.AppendEnvelope(make([]byte, 0, min(bundleOverhead+frameBytes, maxSize)), header)
		for len(calls) > 0 && (len(packet) == bundleOverhead || len(packet)+wire.MaxEnvelopeOverhead+len(calls[0].frame) <= maxSize) {
			packet = wire.AppendEnvelope(packet, wire.Envelope{Client: c.Engine.Config.ID, Server: calls[0].Server, Frame: calls[0].frame})
			calls, frameBytes = calls[1:], frameBytes-len(calls[0].frame)
		}
		c.sendPacket(via.Relay, c.findBundleRelay(via), packet, via.UseStream)
	}
}

// DeclineNotice tells relay that notice needs no repetition.
func (c *Caller) DeclineNotice(notice uint32, relay coin.ServerIndex) {
	header := wire.BundleHeader{Declined: notice}
	c.sendBundles(nil, 0, Path{Relay: relay, Header: header, UseStream: c.Engine.Config.IsHost})
}

// ChooseRelay returns the path through a random serving server outside excluded, or the direct one if there is none.
func (c *Caller) ChooseRelay(excluded quorum.Set) Path {
	candidates := c.Serving &^ excluded
	if candidates == 0 {
		return Path{}
	}
	return Path{UseRelay: true, Relay: c.ChooseServers(candidates, 1).First()}
}

// ChooseServers returns up to count servers of candidates, starting at a random one.
func (c *Caller) ChooseServers(candidates quorum.Set, count int) quorum.Set {
	return candidates.Select(count, int(c.Engine.Jitter.Uint64()>>34))
}
