package client

import (
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/rtt"
	"example.com/lodestone/internal/wire"
)

const (
	// initialTimeout stands in for the round trip's timeout before the first reply.
	initialTimeout = 200 * time.Millisecond
	// roundTripTTL is the age after which a sample replaces the estimate, as a much shorter one does. An idle wallet
	// has few samples, and would otherwise remember an overload for minutes.
	roundTripTTL = 5 * time.Second
	// While a slow transfer advances, an operation's timeout is extended in steps of timeoutExtension, to at most
	// maxTimeoutFactor times its length. For a payment, that is enough at about 100 kbit/s.
	timeoutExtension = 5 * time.Second
	maxTimeoutFactor = 25
)

// path says how calls travel. The zero path is one datagram to each server. The Host falls back to TCP where UDP is blocked.
type path struct {
	useStream bool
	useRelay  bool
	relay     coin.ServerIndex
	header    wire.BundleHeader
}

// roundTrip estimates the time to a direct reply.
type roundTrip struct {
	estimator rtt.Estimator
	sampledAt time.Duration
}

func (r *roundTrip) addSample(sample, now time.Duration) {
	if now-r.sampledAt > roundTripTTL || sample < r.estimator.GetSmoothed()/4 {
		r.estimator = rtt.Estimator{}
	}
	r.estimator.AddSample(sample)
	r.sampledAt = now
}

func (r *roundTrip) getTimeout() time.Duration { return r.estimator.GetTimeout(initialTimeout) }

// measureRoundTrip learns from the first reply to k, unless that may answer a retransmission or has waited in a relay or a slow stream.
func (c *Client) measureRoundTrip(k *call) {
	if now := c.now(); k.sendCount == 1 && !k.via.useRelay && !k.isOnStream(c.getSlowStreams()) {
		c.roundTrip.addSample(now-k.sentAt, now)
		c.transfers.noteRoundTrip(max(now-k.sentAt, 1))
	}
}

func (c *Client) getSlowStreams() quorum.Set {
	if c.config.GetSlowStreams == nil {
		return 0
	}
	return c.config.GetSlowStreams()
}

// isOnStream reports whether k was sent on the TCP connection to one of servers.
func (k *call) isOnStream(servers quorum.Set) bool {
	if k.via.useRelay {
		return k.via.useStream && servers.Has(k.via.relay)
	}
	return k.via.useStream && servers.Has(k.server)
}

// needsStream reports whether the request or its reply may not travel as a datagram.
func (k *call) needsStream() bool {
	return k.request.Op.NeedsStream(k.keyCoin.Generation != 0) || k.request.Op == wire.OpCheck && len(k.request.Coins) > wire.MaxDatagramReports ||
		bundleOverhead+wire.MaxEnvelopeOverhead+len(k.frame) > wire.MaxDatagramSize
}

// bundleOverhead is the size of a packet to a relay before its first request.
const bundleOverhead = wire.PacketHeaderSize + wire.MinEnvelopeOverhead + wire.BundleHeaderSize

// transmit sends the newest frame of each unanswered call.
func (c *Client) transmit(calls []*call, via path) {
	now, frames, frameBytes := c.now(), make([]*call, 0, coin.MaxServers), 0
	for _, k := range calls {
		if k.original.isAnswered {
			continue
		}
		k = k.getLatest()
		if k.sendCount = min(k.sendCount+1, 2); k.sendCount == 1 {
			k.sentAt = now
		}
		if c.config.Observer != nil {
			c.config.Observer.ObserveRequest(k.server, k.request)
		}
		k.via = via
		size := wire.MaxEnvelopeOverhead + len(k.frame)
		if via.useRelay {
			frames, frameBytes = append(frames, k), frameBytes+size
			via.useStream = via.useStream || k.needsStream()
			k.via.useStream = via.useStream
			continue
		}
		k.via.useStream = via.useStream || k.needsStream()
		packet := wire.AppendEnvelope(make([]byte, 0, wire.PacketHeaderSize+size), wire.Envelope{Client: c.config.ID, Server: k.server, Frame: k.frame})
		c.config.Host.Send(k.server, packet, k.via.useStream)
	}
	if len(frames) > 0 {
		c.sendBundles(frames, frameBytes, via)
	}
}

// sendBundles sends the frames of calls, which have frameBytes in all, to the relay of via in as few packets as fit.
func (c *Client) sendBundles(calls []*call, frameBytes int, via path) {
	maxSize := wire.MaxDatagramSize
	if via.useStream {
		maxSize = wire.MaxPacketSize
	}
	header := wire.Envelope{Client: c.config.ID, Server: via.relay, Frame: via.header.Encode()}
	for isFirst := true; isFirst || len(calls) > 0; isFirst = false {
		packet := wire.AppendEnvelope(make([]byte, 0, min(bundleOverhead+frameBytes, maxSize)), header)
		for len(calls) > 0 && (len(packet) == bundleOverhead || len(packet)+wire.MaxEnvelopeOverhead+len(calls[0].frame) <= maxSize) {
			packet = wire.AppendEnvelope(packet, wire.Envelope{Client: c.config.ID, Server: calls[0].server, Frame: calls[0].frame})
			calls, frameBytes = calls[1:], frameBytes-len(calls[0].frame)
		}
		c.config.Host.Send(via.relay, packet, via.useStream)
	}
}

// declineGrant returns the credit of grant to relay.
func (c *Client) declineGrant(grant uint32, relay coin.ServerIndex) {
	c.sendBundles(nil, 0, path{relay: relay, header: wire.BundleHeader{Grant: grant}})
}

// chooseRelay returns the path through a random serving server outside excluded, or the direct one if there is none.
func (c *Client) chooseRelay(excluded quorum.Set) path {
	candidates := c.serving &^ excluded
	if candidates == 0 {
		return path{}
	}
	return path{useRelay: true, relay: c.chooseServers(candidates, 1).First()}
}

// chooseServers returns up to count servers of candidates, starting at a random one.
func (c *Client) chooseServers(candidates quorum.Set, count int) quorum.Set {
	return candidates.Select(count, int(c.jitter.Uint64()>>34))
}
