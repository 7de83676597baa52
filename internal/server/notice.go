package server

import (
	"slices"
	"time"

	"example.com/lodestone/internal/channel"
	"example.com/lodestone/internal/fifo"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/wire"
)

const (
	maxSubscribers = 1 << 19
	// noticeBurst is the longest time for which unused notice budget accumulates.
	noticeBurst = 50 * time.Millisecond
)

// subscriber is a poll that may get further replies until it expires.
type subscriber struct {
	endpoint    wire.Endpoint
	session     channel.Session
	client      uint32
	otherServer coin.ServerIndex
	polledAt    time.Duration
}

// noticeTable tells wallets that a server has recovered, no faster than that
// server asks for. A wallet that has not been told sends it nothing, so the
// backlog of a repair storm costs no packets.
type noticeTable struct {
	subscribers fifo.Queue[subscriber]
	// expiredCount is the sequence number of the oldest subscriber.
	expiredCount uint64
	incarnations [coin.MaxServers]uint32
	// unnotified is a stack of the sequence numbers of subscribers that may not know of the recovered peers.
	unnotified  []uint64
	recovered   quorum.Set
	recoveredAt time.Duration
	rate        float64
	budget      tokenBucket
}

func (n *Node) noteServingPeer(t *turn, peer coin.ServerIndex, heartbeat *wire.Heartbeat) {
	notices := &n.notices
	if heartbeat.Incarnations <= notices.incarnations[peer] {
		return
	}
	notices.incarnations[peer] = heartbeat.Incarnations
	notices.recovered, notices.recoveredAt = notices.recovered.With(peer), t.now
	// The newest subscriber is notified first, since its own next poll is the
	// furthest away. An older one has renewed at its other server, and is notified
	// last as a guard against loss, unless that server has lost its subscriptions.
	// A subscriber whose other server has lost them gets its guard from this server.
	var guards, subscribers, orphans []uint64
	for index := range notices.subscribers.Len() {
		s, sequence := notices.subscribers.At(index), notices.expiredCount+uint64(index)
		isOrphan := notices.recovered.Has(s.otherServer)
		if isOrphan {
			guards = append(guards, sequence)
		}
		if isOrphan && t.now-s.polledAt > wire.PollInterval {
			orphans = append(orphans, sequence)
		} else {
			subscribers = append(subscribers, sequence)
		}
	}
	notices.unnotified = slices.Concat(guards, subscribers, orphans)
	n.updateNoticeRate(t)
}

// buildNotice returns the current notice and the sum of its incarnation counts.
func (n *Node) buildNotice() (notice *wire.Notice, incarnationSum uint32) {
	notice = &wire.Notice{Serving: (n.peers.serving &^ n.linkDelays.congested).With(n.config.Self), Incarnations: n.notices.incarnations}
	for peer := range n.peers.serving.Members() {
		notice.Cookies[peer] = n.peers.heartbeats[peer].Cookie
	}
	notice.Incarnations[n.config.Self], notice.Cookies[n.config.Self] = n.countIncarnations(), n.admission.cookies[0]
	for _, count := range notice.Incarnations {
		incarnationSum += count
	}
	return notice, incarnationSum
}

// servePoll subscribes the wallet and answers it. News beyond the budget is withheld and pushed later.
func (n *Node) servePoll(t *turn, c *call) {
	notices := &n.notices
	notice, incarnationSum := n.buildNotice()
	if c.route.kind != routeRelay && notices.subscribers.Len() < maxSubscribers {
		if c.request.KnownIncarnations < incarnationSum && (n.isRecoveredPeerCongested() || !notices.budget.take()) {
			notice.Incarnations = [coin.MaxServers]uint32{}
			notices.unnotified = append(notices.unnotified, notices.expiredCount+uint64(notices.subscribers.Len()))
		}
		notices.subscribers.Push(subscriber{c.route.endpoint, c.session, c.route.client, c.request.Target, t.now})
	}
	c.reply.Notice = notice
	n.reply(t, c)
}

// isRecoveredPeerCongested reports whether a notice now would leave out the news that subscribers wait for.
func (n *Node) isRecoveredPeerCongested() bool {
	return n.notices.recovered&n.peers.serving&n.linkDelays.congested != 0
}

// updateNoticeRate adopts the lowest rate that a serving server asks for.
func (n *Node) updateNoticeRate(t *turn) {
	notices := &n.notices
	notices.rate = n.pacer.noticeRate
	for peer := range n.peers.serving.Members() {
		notices.rate = min(notices.rate, float64(n.peers.heartbeats[peer].NoticeRate))
	}
	notices.budget.refill(t.now, notices.rate, 2+notices.rate*noticeBurst.Seconds())
}

func (n *Node) tickNotices(t *turn) {
	notices := &n.notices
	for notices.subscribers.Len() > 0 && t.now-notices.subscribers.At(0).polledAt > wire.SubscriptionTTL {
		notices.subscribers.Pop()
		notices.expiredCount++
	}
	if len(notices.unnotified) > 2*maxSubscribers {
		notices.unnotified = slices.DeleteFunc(notices.unnotified, func(sequence uint64) bool { return sequence < notices.expiredCount })
	}
	n.updateNoticeRate(t)
	if len(notices.unnotified) == 0 {
		notices.recovered = 0
		return
	}
	if t.now-notices.recoveredAt > wire.SubscriptionTTL {
		notices.recovered = 0
	}
	if notices.recovered != 0 && notices.recovered&n.peers.serving == 0 || n.isRecoveredPeerCongested() {
		return
	}
	// Half of the burst stays for polls, whose replies carry the news at no extra packet.
	reserve := notices.rate * noticeBurst.Seconds() / 2
	notice, _ := n.buildNotice()
	for len(notices.unnotified) > 0 && notices.budget.tokens >= reserve+1 {
		last := len(notices.unnotified) - 1
		sequence := notices.unnotified[last]
		notices.unnotified = notices.unnotified[:last]
		if sequence < notices.expiredCount {
			continue
		}
		notices.budget.take()
		s := notices.subscribers.At(int(sequence - notices.expiredCount))
		n.counters.NoticesPushed++
		n.reply(t, &call{
			route: route{kind: routeDirect, endpoint: s.endpoint, client: s.client}, session: s.session,
			request: wire.Request{Op: wire.OpPoll}, reply: wire.Reply{Notice: notice},
		})
	}
}
