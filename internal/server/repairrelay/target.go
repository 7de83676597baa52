package repairrelay

import (
	"bytes"
	"cmp"
	"time"

	"example.com/lodestone/internal/channel"
	"example.com/lodestone/internal/flow"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/protocol/ticket"
	"example.com/lodestone/internal/server/flowcontrol"
	"example.com/lodestone/internal/server/relay"
	"example.com/lodestone/internal/wire"
)

const (
	// maxActiveCoins bounds the memory of the fixes for one target, to about 100 MB.
	maxActiveCoins = 3 << 16
	// A fix is at most maxFixOverhead bytes, plus maxFixCoinSize for each coin. A reply is smaller.
	maxFixOverhead, maxFixCoinSize = 512, 160
	// minReplyTimeout is added to the measured timeout of a forwarded fix, which only a broken link loses.
	minReplyTimeout = time.Second
	// maxDrainTime bounds the held fixes by the time that the target needs for them. More would only load the fleet sooner.
	maxDrainTime = 3 * time.Second
	// timeConstant is the time over which a target's rate and an issuer's delay are averaged.
	timeConstant = time.Second
	// absenceGrace is how long held fixes wait for an issuer that has fallen silent, which is usually a stall of its machine.
	absenceGrace = 1500 * time.Millisecond
	// expiryMargin is how long before its tickets expire a fix is last forwarded.
	expiryMargin = 4 * time.Second
)

// Reach says through which servers each target can be repaired.
type Reach struct {
	Relays [coin.MaxServers]quorum.Set
	// Own holds the targets of which this server is a relay.
	Own quorum.Set
	// Open holds the targets for which more repairs may start now, here or through another relay.
	Open quorum.Set
	// Lagging holds the peers at which wallets wait long for a grant.
	Lagging quorum.Set
	// Fill is the lowest share of maxDrainTime that the fixes of any target with repairs take, or 0.
	Fill float64
}

// target holds the repairs for one server.
type target struct {
	status wire.RepairStatus
	// issuers holds the serving servers that both this server and the target hear.
	issuers quorum.Set
	// issuerLostAt is when issuers last lost a member.
	issuerLostAt time.Duration
	// isReachable means that the target will soon accept fixes from here, and isReady that it also shares the epoch.
	isReachable, isReady bool
	queued               admissionQueue
	held, forwarded      queue
	coinCounts           [stateCount]int
	// replyDelay runs from forwarding a fix to its reply.
	replyDelay flow.Estimator
	// rate is the number of coins a second that the target answers while fixes wait. It has answered answeredCount since measuredAt.
	rate          float64
	answeredCount int
	measuredAt    time.Duration
}

func (t *target) countHeldCoins() int { return t.coinCounts[stateHeld] + t.coinCounts[stateForwarded] }

func (t *target) countActiveCoins() int {
	return t.coinCounts[stateCollecting] + t.coinCounts[stateTicketed] + t.countHeldCoins()
}

func (s *Service) updateReach(links *flowcontrol.Links, now time.Duration) {
	s.reach = Reach{}
	isFirst := true
	for relay := range s.view.Serving.Without(s.self).Members() {
		if links[relay].Repair.IsLagging {
			s.reach.Lagging = s.reach.Lagging.With(relay)
		}
		for server := range (links[relay].Repair.Targets & s.size.All()).Members() {
			s.reach.Relays[server] = s.reach.Relays[server].With(relay)
		}
	}
	for server := range s.size.All().Members() {
		t := &s.targets[server]
		issuers := s.view.Serving.Without(server) & links[server].Repair.Issuers
		if t.issuers&^issuers != 0 {
			t.issuerLostAt = now
		}
		t.status, t.issuers = links[server].Repair, issuers
		t.isReachable = s.view.Live.Has(server) && t.status.Process == s.view.Processes[server] &&
			t.issuers.Has(s.self) && t.issuers.Len() >= s.size.Quorum() && t.status.ServingDelay < wire.MaxRepairWait
		t.isReady = t.isReachable && t.status.Epoch == s.view.Epoch
		if t.isReachable {
			s.reach.Own, s.reach.Relays[server] = s.reach.Own.With(server), s.reach.Relays[server].With(s.self)
		}
		// One peer's word does not send wallets to it.
		if s.hasRoom(t) || !t.isReachable && s.reach.Relays[server].Len() > 1 {
			s.reach.Open = s.reach.Open.With(server)
		}
		fill := min(float64(t.estimateDrainTime())/float64(maxDrainTime), 1)
		if t.countActiveCoins()+t.coinCounts[stateAnswered] == 0 {
			t.replyDelay = flow.Estimator{}
		} else if t.isReady && (isFirst || fill < s.reach.Fill) {
			s.reach.Fill, isFirst = fill, false
		}
	}
}

// hasRoom reports whether another repair's tickets would be used well within their life.
func (s *Service) hasRoom(t *target) bool {
	return t.isReady && t.coinCounts[stateCollecting]+t.countHeldCoins() < maxActiveCoins && t.estimateDrainTime() < maxDrainTime && s.estimateWait(t) < wire.MaxRepairWait
}

// estimateWait returns the time until the target answers a fix that arrives now.
// It returns 0 for an unreachable target, so that the wallet soon asks again and learns of that.
func (s *Service) estimateWait(t *target) time.Duration {
	if !t.isReachable {
		return 0
	}
	return min(t.status.ServingDelay+max(s.load.GetCycle(), t.replyDelay.GetSmoothed())+t.estimateDrainTime(), wire.MaxRepairWait)
}

func (t *target) estimateDrainTime() time.Duration {
	return time.Duration(float64(t.coinCounts[stateHeld]) / max(t.rate, 1) * float64(time.Second))
}

// measureRate averages the rate while the target is what held fixes wait for. Otherwise the rate returns to the expected one.
func (t *target) measureRate(isServing bool, now time.Duration) {
	elapsed := max(now-t.measuredAt, 1)
	sample := float64(t.answeredCount) / elapsed.Seconds()
	if !isServing || t.coinCounts[stateHeld] == 0 {
		sample = flowcontrol.ExpectedInstallRate / coin.MaxServers
	}
	t.rate += (sample - t.rate) * min(float64(elapsed)/float64(timeConstant), 1)
	t.answeredCount, t.measuredAt = 0, now
}

// HandleFixes holds the fixes of bundles, which it does not retain. It drops those of unknown or replaced tickets.
func (s *Service) HandleFixes(bundles []relay.RepairBundle, now time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for index := range bundles {
		bundle := &bundles[index]
		r, frame := s.repairs[bundle.Header.Repair], bundle.Envelope.Frame
		fixID, _ := channel.ParseRequestID(frame)
		if !channel.IsRequest(frame) || r == nil || r.state < stateTicketed || uint32(r.source.id) != bundle.Header.Collection || len(frame) > r.getMaxFrameSize() {
			continue
		}
		// A wallet seals its fix again if the target could not open it.
		if r.state != stateTicketed && (r.state != stateAnswered || fixID == r.fixID) {
			continue
		}
		if r.state == stateTicketed && bundle.Endpoint.Stream == 0 {
			delay := time.Duration(uint16(now.Milliseconds())-bundle.Header.SentAt) * time.Millisecond
			s.fixDelay.AddSample(delay, cmp.Or(r.roundTrip, delay), now)
		}
		s.repeatCount = max(s.repeatCount-1, 0)
		r.path.Renew(bundle.Endpoint, bundle.Envelope.Client, len(frame))
		r.frame, r.fixID, r.heardAt = bytes.Clone(frame), fixID, now
		s.targets[r.target].held.Push(s.setState(r, stateHeld, now))
	}
}

func (r *repair) getMaxFrameSize() int { return maxFixOverhead + maxFixCoinSize*len(r.coins) }

// forwardFixes sends server the held fixes that it allows, and queues those whose tickets are void for new ones.
func (s *Service) forwardFixes(server coin.ServerIndex, linkQueueing, now time.Duration) {
	t := &s.targets[server]
	timeout := minReplyTimeout + linkQueueing + t.replyDelay.GetTimeout(s.load.GetCycle())
	//safeguard:replace relay-unanswered-fix-repeated timeout => 100*timeout
	for r := t.forwarded.peek(); r != nil && (!t.isReady || now-r.changedAt > timeout); r = t.forwarded.peek() {
		t.held.Push(s.setState(r, stateHeld, now))
	}
	room := 0
	if allowance := int(t.status.Allowance); t.isReady && s.view.Serving.Has(server) {
		// The allowance leaves over half a cycle, so that the target's payments wait behind no burst.
		//safeguard:replace relay-fixes-stay-within-allowance allowance-t.coinCounts[stateForwarded] => allowance
		room = min(allowance-t.coinCounts[stateForwarded], 1+int(int64(allowance)*int64(relay.FlushInterval)/int64(max(s.load.GetCycle()/2, min(t.replyDelay.GetSmoothed(), 4*s.load.GetCycle())))))
	}
	var fixes []wire.RelayedFrame
	for r := t.held.peek(); r != nil; r = t.held.peek() {
		issuers := s.findValidIssuers(r, now)
		canCheck := (issuers & t.issuers).Len() >= s.size.Quorum()
		//safeguard:false relay-void-fix-gets-new-tickets
		if issuers.Len() < s.size.Quorum() || !canCheck && t.isReady && now-t.issuerLostAt > absenceGrace {
			s.counts.VoidedRepairs++
			s.queueRepair(r, now)
			continue
		}
		if room <= 0 || !canCheck {
			break
		}
		room -= len(r.coins)
		t.forwarded.Push(s.setState(r, stateForwarded, now))
		fixes = append(fixes, wire.RelayedFrame{Kind: wire.RelayedPulledFix, Group: uint32(r.id >> 32), Client: uint32(r.id), Frame: r.frame})
	}
	if len(fixes) > 0 {
		s.forwarder.ForwardFixes(server, fixes)
	}
}

// findValidIssuers returns the issuers whose tickets for r can still be accepted.
func (s *Service) findValidIssuers(r *repair, now time.Duration) quorum.Set {
	issuers, issuedIn := r.issuers, r.source.view
	if issuedIn.Epoch != s.view.Epoch || now-r.source.sentAt > ticket.TTL-expiryMargin {
		return 0
	}
	if issuedIn != s.view {
		for issuer := range issuers.Members() {
			if issuedIn.Processes[issuer] != s.view.Processes[issuer] {
				issuers = issuers.Without(issuer)
			}
		}
	}
	return issuers
}

// HandleFixReplies returns the replies of target from to their wallets. It does not retain them.
func (s *Service) HandleFixReplies(out *Output, from coin.ServerIndex, replies []wire.RelayedFrame, now time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, reply := range replies {
		r := s.repairs[uint64(reply.Group)<<32|uint64(reply.Client)]
		fixID, _ := channel.ParseRequestID(reply.Frame)
		//safeguard:false relay-only-target-answers-fix r.target != from
		if r == nil || r.target != from || r.state != stateHeld && r.state != stateForwarded || fixID != r.fixID || len(reply.Frame) > r.getMaxFrameSize() {
			continue
		}
		delay := now - r.changedAt
		if r.state == stateHeld {
			delay += minReplyTimeout
		}
		s.targets[from].replyDelay.AddSample(delay)
		s.targets[from].answeredCount += len(r.coins)
		s.answered.Push(s.setState(r, stateAnswered, now))
		r.frame = bytes.Clone(reply.Frame)
		out.addResult(r)
	}
}
