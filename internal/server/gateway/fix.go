package gateway

import (
	"bytes"
	"cmp"
	"time"

	"example.com/lodestone/internal/channel"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/protocol/ticket"
	"example.com/lodestone/internal/server/flowcontrol"
	"example.com/lodestone/internal/server/relay"
	"example.com/lodestone/internal/wire"
)

// HandleBundles ends the notices that bundles decline, and holds their fixes. It does not retain bundles.
func (g *Gateway) HandleBundles(bundles []relay.RepairBundle, now time.Duration) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	for index := range bundles {
		if bundle := &bundles[index]; bundle.Header.Declined != 0 {
			g.endNotice(bundle.Header.Declined, bundle.Endpoint, now)
		} else {
			g.holdFix(bundle, now)
		}
	}
}

// holdFix drops a fix for unknown or replaced tickets.
func (g *Gateway) holdFix(bundle *relay.RepairBundle, now time.Duration) {
	r, frame := g.repairs[bundle.Header.Repair], bundle.Envelope.Frame
	if r == nil || r.state < stateNotified || r.source == nil || uint32(r.source.id) != bundle.Header.Collection {
		return
	}
	if wire.IsFragment(frame) {
		if r.fragments == nil {
			r.fragments = new(wire.Reassembly)
		}
		frame = r.fragments.AddFragment(frame, r.getMaxFrameSize())
	}
	if !channel.IsRequest(frame) || len(frame) > r.getMaxFrameSize() {
		return
	}
	fixID, _ := channel.ParseRequestID(frame)
	isFirst := r.state < stateHeld
	// A wallet seals its fix again if the target could not open it.
	if !isFirst && (r.state != stateAnswered || fixID == r.fixID) {
		return
	}
	if isFirst && bundle.Endpoint.Stream == 0 {
		delay := time.Duration(uint16(now.Milliseconds())-bundle.Header.SentAt) * time.Millisecond
		g.fixDelay.AddSample(delay, cmp.Or(r.roundTrip, delay)+g.load.Queueing, now)
	}
	g.repeatCount = max(g.repeatCount-1, 0)
	r.frame, r.fixID, r.heardAt = bytes.Clone(frame), fixID, now
	g.targets[r.target].held.Push(g.setState(r, stateHeld, now))
	if r.subscription == nil {
		r.path.Renew(bundle.Endpoint, bundle.Envelope.Client, len(frame))
	} else if isFirst {
		g.noteAnswer(r, now)
	}
}

func (r *repair) getMaxFrameSize() int { return maxFixOverhead + maxFixCoinSize*len(r.coins) }

// forwardFixes sends server the held fixes that it allows, and queues those whose tickets are void for new ones.
func (g *Gateway) forwardFixes(server coin.ServerIndex, linkQueueing, now time.Duration) {
	t := &g.targets[server]
	timeout := minReplyTimeout + linkQueueing + t.replyDelay.GetTimeout(g.load.GetCycle())
	// A target in catch-up defers its answers, and drops the fixes of an earlier epoch.
	if !g.view.Serving.Has(server) {
		t.recoveringAt = now
	}
	isLost := func(r *repair) bool {
		//safeguard:replace relay-unanswered-fix-repeated timeout => 100*timeout
		return !t.isReady || r.source.view.Epoch != g.view.Epoch || now-max(r.changedAt, t.recoveringAt) > timeout
	}
	for r := t.forwarded.peek(); r != nil && isLost(r); r = t.forwarded.peek() {
		t.held.Push(g.setState(r, stateHeld, now))
	}
	if t.referredAt != 0 && now-t.referredAt > absenceGrace {
		t.referredAt = now
		g.referStandingRepairs(t, now)
	}
	// After a late Tick, more may leave at once.
	room, interval := 0, max(relay.FlushInterval, min(now-t.forwardedAt, g.load.GetCycle()))
	t.forwardedAt = now
	if allowance := int(t.status.Allowance); t.isReady {
		// The allowance leaves over half a cycle, so that the target's payments wait behind no burst.
		spread := int64(max(g.load.GetCycle()/2, min(t.replyDelay.GetSmoothed(), 4*g.load.GetCycle())))
		//safeguard:replace relay-fixes-stay-within-allowance allowance-t.coinCounts[stateForwarded] => allowance
		room = min(allowance-t.coinCounts[stateForwarded], 1+int(int64(allowance)*int64(interval)/spread))
	}
	var fixes []wire.RelayedFrame
	for r := t.held.peek(); r != nil; r = t.held.peek() {
		issuers := g.findValidIssuers(r, now)
		canCheck := (issuers & t.issuers).Len() >= g.size.Quorum()
		//safeguard:false relay-void-fix-gets-new-tickets
		if issuers.Len() < g.size.Quorum() || !canCheck && t.isReady && now-t.issuerLostAt > absenceGrace {
			g.voidRepair(r, now)
			continue
		}
		if room <= 0 || !canCheck {
			break
		}
		room -= len(r.coins)
		t.forwarded.Push(g.setState(r, stateForwarded, now))
		fixes = append(fixes, wire.RelayedFrame{
			Kind: wire.RelayedPulledFix, Group: uint32(r.id >> 32), Client: uint32(r.id), Frame: r.frame,
		})
	}
	if len(fixes) > 0 {
		g.forwarder.ForwardFixes(server, fixes)
	}
}

// findValidIssuers returns the issuers whose tickets for r can still be accepted.
func (g *Gateway) findValidIssuers(r *repair, now time.Duration) quorum.Set {
	issuers, issuedIn := r.issuers, r.source.view
	if issuedIn.Epoch != g.view.Epoch || now-r.source.sentAt > ticket.TTL-expiryMargin {
		return 0
	}
	if issuedIn != g.view {
		for issuer := range issuers.Members() {
			if issuedIn.Processes[issuer] != g.view.Processes[issuer] {
				issuers = issuers.Without(issuer)
			}
		}
	}
	return issuers
}

// voidRepair returns r to the queue for new tickets.
func (g *Gateway) voidRepair(r *repair, now time.Duration) {
	g.counts.VoidedRepairs++
	if r.subscription != nil {
		g.requeueStanding(r, true, now)
	} else {
		g.queueRequest(r, flowcontrol.ComputeCost(1, len(r.coins)), now)
	}
}

// referStandingRepairs replaces the held standing repairs of t by notices, which name the relays that reach it.
// Their wallets repeat no request, and would otherwise hear nothing.
func (g *Gateway) referStandingRepairs(t *target, now time.Duration) {
	for index := range t.held.Len() {
		if held := *t.held.At(index); !held.IsObsolete() && held.repair.subscription != nil {
			g.requeueStanding(held.repair, false, now)
		}
	}
}

// HandleFixReplies returns the replies of target from to their wallets. It does not retain them.
func (g *Gateway) HandleFixReplies(
	out *Output, from coin.ServerIndex, replies []wire.RelayedFrame, now time.Duration,
) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	for _, reply := range replies {
		r := g.repairs[uint64(reply.Group)<<32|uint64(reply.Client)]
		fixID, _ := channel.ParseRequestID(reply.Frame)
		//safeguard:false relay-only-target-answers-fix r.target != from
		if r == nil || r.target != from || r.state != stateHeld && r.state != stateForwarded || fixID != r.fixID ||
			len(reply.Frame) > r.getMaxFrameSize() {
			continue
		}
		t, delay := &g.targets[from], now-r.changedAt
		if r.state == stateHeld {
			delay += minReplyTimeout
		}
		if r.changedAt > t.recoveringAt {
			t.replyDelay.AddSample(delay)
		}
		t.answeredCount, t.answeredAt = t.answeredCount+len(r.coins), now
		//safeguard:drop subscription-keeps-one-result-for-each-target
		g.removeEarlierResult(r, now)
		answered := g.setState(r, stateAnswered, now)
		r.frame = bytes.Clone(reply.Frame)
		switch {
		case r.subscription == nil:
			g.answered.Push(answered)
			out.addResult(r)
		case reply.Kind != wire.RelayedPassedFixReply:
			// The notice reaches a wallet that loses the refusal.
			out.addResult(r)
			//safeguard:drop refused-push-gets-a-notice
			g.requeueStanding(r, false, now)
		// A wallet would close a connection on which its fix gets no reply.
		case g.isPaced && r.subscription.path.Endpoint.Stream == 0:
			g.counts.DeferredResults++
		default:
			out.addResult(r)
		}
	}
}

// removeEarlierResult precedes the answer to r. A wallet awaits one pushed repair for each target, and its polls
// keep every result for a busy target, so the earlier ones would accumulate.
func (g *Gateway) removeEarlierResult(r *repair, now time.Duration) {
	if r.subscription == nil {
		return
	}
	for other := r.subscription.repairs; other != nil; other = other.next {
		if other.target == r.target && other.state == stateAnswered {
			g.setState(other, stateRemoved, now)
		}
	}
}
