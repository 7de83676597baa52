package frontend

import (
	"encoding/binary"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"example.com/lodestone/internal/channel"
	"example.com/lodestone/internal/fifo"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/server/flowcontrol"
	"example.com/lodestone/internal/server/gateway"
	"example.com/lodestone/internal/server/membership"
	"example.com/lodestone/internal/server/outbox"
	"example.com/lodestone/internal/server/relaytable"
	"example.com/lodestone/internal/server/route"
	"example.com/lodestone/internal/wire"
)

// repairFlow is the state with which Tick regulates repairs.
type repairFlow struct {
	allowance *flowcontrol.Allowance
	isPulling bool
	// overload is the status of the previous Tick.
	overload wire.OverloadStatus
	// allowedCoins is the sum of the relays' latest allowances.
	allowedCoins atomic.Int64
	// gatewayView caches the result of getGatewayView.
	gatewayView atomic.Pointer[gateway.View]
}

// getGatewayView returns view without its ticket keys.
func (f *Frontend) getGatewayView(view *membership.View) *gateway.View {
	cached := f.flow.gatewayView.Load()
	if cached == nil || cached.Version < view.Version {
		cached = &gateway.View{
			Version: view.Version, Epoch: view.Epoch, Live: view.Live, Serving: view.Serving,
			Processes: view.Processes, Incarnations: view.Incarnations, Set: view.Set,
		}
		f.flow.gatewayView.Store(cached)
	}
	return cached
}

// tickRepairs advances the gateway, and tells each peer what it may send.
func (f *Frontend) tickRepairs(b *requestBatch, servingDelay time.Duration) {
	links, peers := f.config.Relay.GetDelays(), b.view.Serving&f.others
	separate := f.config.Relays.Summarize(b.now)
	f.config.Gateway.SetRelays(&separate.Ready, b.now)
	// The gate ends a queue that payments cause.
	f.config.Gateway.SetSocketQueue(f.congestion.HasSocketQueue(b.now) && !f.gate.GetLoad().NeedsAdmission)
	summary := f.config.Gateway.Tick(&b.repairs, f.getGatewayView(b.view), &links, f.flow.isPulling, b.now)
	announcement := relaytable.Announcement{
		Queueing: summary.Load.Queueing, Overload: f.flow.overload, ClaimedGroups: summary.ClaimedGroups,
	}
	for peer := range peers.Members() {
		announcement.ServerHeldCoins[peer] = links[peer].Repair.HeldCoins
	}
	announcement.Allowances = f.updateAllowances(b, summary.Load, &links, &separate)
	status := wire.RepairStatus{
		Process: b.view.Processes[f.config.Self], Epoch: b.view.Epoch, Issuers: peers, ServingDelay: servingDelay,
		Targets: summary.Targets, IsBacklogged: summary.IsBacklogged || separate.IsBacklogged,
		LaggingGroups: max(summary.LaggingGroups, separate.LaggingGroups),
	}
	for peer := range peers.Members() {
		status.RoundTrips[peer] = uint8(min(links[peer].RoundTrip/wire.RoundTripUnit, math.MaxUint8))
	}
	announcement.Status = status
	if separate.Operators.Has(f.config.Self) {
		announcement.View = f.buildRelayView(b)
	}
	allowances := f.config.Relays.Tick(&separate, &announcement, b.now)
	var allowedCoins int64
	for peer := range f.others.Members() {
		status.Allowance, status.HeldCoins = allowances[peer], summary.HeldCoins[peer]
		status.ClaimedGroups = summary.ClaimedGroups[peer]
		f.config.Relay.Announce(peer, summary.Load.Queueing, status)
		allowedCoins += int64(status.Allowance)
	}
	f.flow.allowedCoins.Store(allowedCoins)
}

// GetAllowance returns how many coins the relays together may have in unanswered fixes for this server.
func (f *Frontend) GetAllowance() int { return int(f.flow.allowedCoins.Load()) }

func (f *Frontend) serveCollect(b *requestBatch, origin *route.Origin, nonce channel.Nonce) {
	f.config.Gateway.HandleRequest(&b.repairs, binary.LittleEndian.Uint64(nonce[:]), &b.request, origin, b.now)
}

// handleRepairBundles passes on the declined notices and the fixes of b.
func (f *Frontend) handleRepairBundles(b *requestBatch) {
	if len(b.inbound.Bundles) > 0 {
		f.config.Gateway.HandleBundles(b.inbound.Bundles, b.now)
		b.inbound.Bundles = fifo.Truncate(b.inbound.Bundles)
	}
}

// issueBoxes returns the reply for submitBoxes, or nil if the outbox is full.
// It has tickets only while this server serves in the epoch of request.
func (f *Frontend) issueBoxes(b *requestBatch, request *wire.IssueRequest) *wire.IssueReply {
	self, view := f.config.Self, f.config.Members.GetView()
	reply := &wire.IssueReply{Exchange: wire.Exchange{ID: request.ID, Epoch: view.Epoch}, Process: view.Processes[self]}
	if f.config.Outbox.IsFull() {
		return nil
	}
	//safeguard:true relay-boxes-need-issuer-epoch view.Epoch == request.Epoch
	if view.Serving.Has(self) && view.Epoch == request.Epoch && f.others.Has(request.Target) {
		b.counters.TicketsIssued += uint64(f.config.Issuer.IssueBoxes(request, reply, f.config.Network.Now()))
	}
	return reply
}

func (f *Frontend) answerIssueRequest(b *requestBatch, from coin.ServerIndex, request *wire.IssueRequest) {
	self, reply := f.config.Self, f.issueBoxes(b, request)
	if reply == nil {
		return
	}
	message := outbox.Message{Peer: from, IsUrgent: true}
	if from == self {
		message.Deliver = func() {
			own := f.newRequestBatch()
			f.config.Gateway.HandleIssueReply(&own.repairs, self, reply, own.now)
			f.finishRequestBatch(own)
		}
	} else {
		message.Data = wire.EncodePeerMessage(reply)
	}
	f.submitBoxes(message)
}

// submitBoxes sends message once the records that its boxes cover are synced.
func (f *Frontend) submitBoxes(message outbox.Message) {
	//safeguard:replace relay-boxes-wait-for-sync f.config.Store.Position() => 0
	f.config.Outbox.SubmitMessages(f.config.Store.Position(), []outbox.Message{message})
}

// sendRepairOutput sends and empties b.repairs.
func (f *Frontend) sendRepairOutput(b *requestBatch) {
	out := &b.repairs
	for _, order := range out.Orders {
		encoded := wire.EncodePeerMessage(order.Request)
		for issuer := range (order.Issuers & f.others).Members() {
			f.config.Network.SendPeer(issuer, encoded, true)
		}
		if order.Issuers.Has(f.config.Self) {
			f.answerIssueRequest(b, f.config.Self, order.Request)
		}
	}
	if len(out.Packets) > 0 {
		f.config.Network.SendPackets(out.Packets)
	}
	for pushes := range slices.Chunk(out.Pushes, sliceSize) {
		b.sealer.Expect(f.config.Random, len(pushes))
		for index := range pushes {
			push, reply := &pushes[index], f.buildReply(wire.OpPoll, b.view, b.now)
			if reply.Notice, reply.Collect = push.Notice, push.Collect; push.Collect != nil {
				reply.Op, push.Collect.SentAt = wire.OpCollect, uint16(b.now.Milliseconds())
			}
			b.sealer.AddReply(&push.Route, &push.Session, &reply)
		}
		f.sendOutput(b)
	}
	out.Orders, out.Pushes, out.Packets = fifo.Truncate(out.Orders), fifo.Truncate(out.Pushes), fifo.Truncate(out.Packets)
}
