package transport

import (
	"sync"
	"sync/atomic"
	"time"

	"example.com/lodestone/internal/flow"
)

const (
	// retransmissionAge is how long a server must have been silent for a packet to count as a retransmission.
	retransmissionAge = 150 * time.Millisecond
	// Once UDP has worked, TCP is tried after fallbackDatagramCount unanswered datagrams and fallbackSilence.
	fallbackDatagramCount = 3
	fallbackSilence       = time.Second
	// sharedFallbackDatagramCount replaces fallbackDatagramCount on a path of many wallets, whose keepalives get no reply.
	sharedFallbackDatagramCount = 256
	// After keepaliveGap without a datagram, an earlier silence is no evidence: it may follow a keepalive.
	keepaliveGap = 20 * time.Second
	// refreshSilence is how long a server must have been silent before its name is looked up again.
	refreshSilence = 3 * time.Second
	// maxStreamTrials bounds the packets for a silent server that are copied to TCP in one trialInterval.
	maxStreamTrials = 16
	trialInterval   = time.Second
	// A server that is reached over TCP is pinged at intervals that double from minPingInterval to maxPingInterval.
	minPingInterval = 250 * time.Millisecond
	maxPingInterval = time.Minute
)

// datagramEvidence is what a Client last learned about UDP, from any server.
type datagramEvidence struct{ atomic.Int32 }

const (
	datagramsUntested int32 = iota
	datagramsWork
	datagramsBlocked
)

// route says how one packet that fits a datagram travels.
type route struct {
	useDatagram, useStream bool
	// usePing asks for a ping datagram of the packet's size.
	usePing bool
}

// pathSelector chooses between UDP and TCP for one server. It copies packets to
// TCP while datagrams stay unanswered, moves to TCP when only that gets a reply,
// and moves back at the first datagram from the server.
type pathSelector struct {
	evidence *datagramEvidence
	isShared bool
	// silentSince is the monotonicTime of the first datagram since the server's last one, or 0.
	silentSince atomic.Int64

	mutex           sync.Mutex
	unansweredCount int
	sentAt          monotonicTime
	// trialCount counts the packets copied to TCP since trialsStartedAt. It is 0 if none was since silentSince.
	trialCount      int
	trialsStartedAt monotonicTime
	prefersStream   bool
	pingCount       int
	pingDueAt       monotonicTime
}

func (p *pathSelector) selectRoute() route {
	now := readClock()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.prefersStream {
		usePing := now >= p.pingDueAt
		if usePing {
			p.pingDueAt = now + flow.Backoff{Min: minPingInterval, Max: maxPingInterval}.ComputeDelay(p.pingCount)
			p.pingCount++
		}
		return route{useStream: true, usePing: usePing}
	}
	if p.sentAt != 0 && now-p.sentAt > keepaliveGap && p.trialCount == 0 && p.evidence.Load() == datagramsWork {
		p.silentSince.Store(0)
		p.unansweredCount = 0
	}
	p.sentAt = now
	p.silentSince.CompareAndSwap(0, int64(now))
	silence := now - monotonicTime(p.silentSince.Load())
	p.unansweredCount++
	switch p.evidence.Load() {
	case datagramsUntested:
		return route{useDatagram: true, useStream: silence >= retransmissionAge && p.startTrial(now)}
	case datagramsWork:
		isSilent := p.unansweredCount > fallbackDatagramCount && silence >= fallbackSilence &&
			(!p.isShared || p.unansweredCount > sharedFallbackDatagramCount)
		return route{useDatagram: true, useStream: isSilent && p.startTrial(now)}
	default:
		return route{useDatagram: true, useStream: p.startTrial(now)}
	}
}

// startTrial reports whether another packet may be copied to TCP.
func (p *pathSelector) startTrial(now monotonicTime) bool {
	if p.trialCount == 0 || now-p.trialsStartedAt >= trialInterval {
		p.trialCount, p.trialsStartedAt = 0, now
	}
	p.trialCount++
	return p.trialCount <= maxStreamTrials
}

// getSilence returns how long datagrams have been unanswered, or 0 while TCP is preferred.
func (p *pathSelector) getSilence() time.Duration {
	since := monotonicTime(p.silentSince.Load())
	if since == 0 {
		return 0
	}
	return readClock() - since
}

func (p *pathSelector) recordDatagramReply() {
	if p.evidence.Load() != datagramsWork {
		p.evidence.Store(datagramsWork)
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.silentSince.Store(0)
	p.unansweredCount, p.trialCount, p.prefersStream = 0, 0, false
}

func (p *pathSelector) recordStreamReply() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.trialCount > 0 {
		p.evidence.Store(datagramsBlocked)
		p.silentSince.Store(0)
		p.unansweredCount, p.trialCount, p.prefersStream, p.pingCount, p.pingDueAt = 0, 0, true, 0, 0
	}
}

// recordStreamFailure returns to sending on both paths.
func (p *pathSelector) recordStreamFailure() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.prefersStream = false
}
