package frontend

import (
	"encoding/binary"
	"slices"
	"time"

	"example.com/lodestone/internal/channel"
	"example.com/lodestone/internal/fifo"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/server/flowcontrol"
	"example.com/lodestone/internal/server/outbox"
	"example.com/lodestone/internal/server/route"
	"example.com/lodestone/internal/wire"
)

// repairFlow is the state with which Tick regulates repairs.
type repairFlow struct {
	signal    flowcontrol.Signal
	allowance *flowcontrol.Allowance
	holdFill  float64
}

// tickRepairs measures the load, advances the repairs and grants of this relay, and tells each peer what it may send.
func (f *Frontend) tickRepairs(b *requestBatch, servingDelay time.Duration) {
	links, peers := f.config.Relay.GetDelays(), b.view.Serving&f.others
	load := f.flow.signal.Measure(&links, peers, f.config.Repairs.GetWalletDelay(), b.now)
	// The rate follows the target's at this share of the hold. A full hold would admit repairs in bursts.
	const steadyFill = 2.0 / 3
	load.Ratio = max(load.Ratio, f.flow.holdFill/steadyFill)
	isPaced := f.config.Pacer.Update(load, b.now)
	allowances, isPulling := f.flow.allowance.Update(load, &links, peers, b.now)
	reach, heldCounts := f.config.Repairs.Tick(&b.repairs, b.view, &links, load, b.now)
	b.repairs.Pushes = f.config.Subscriptions.Tick(b.repairs.Pushes, b.view, &reach, load, b.now)
	f.flow.holdFill, f.flow.signal.IsBacklogged = reach.Fill, isPaced || isPulling
	isLagging := f.config.Subscriptions.IsLagging()
	for peer := range f.others.Members() {
		f.config.Relay.Announce(peer, load.Queueing, wire.RepairStatus{
			Process: b.view.Processes[f.config.Self], Epoch: b.view.Epoch, Issuers: peers, ServingDelay: servingDelay, Allowance: allowances[peer],
			Targets: reach.Own, HeldCoins: heldCounts[peer], IsBacklogged: f.flow.signal.IsBacklogged, IsLagging: isLagging,
		})
	}
}

func (f *Frontend) serveCollect(b *requestBatch, origin *route.Origin, nonce channel.Nonce) {
	isGranted := b.request.Collect.Grant != 0 && f.config.Subscriptions.AnswerGrant(b.request.Collect.Grant, origin.Route.Endpoint, b.now)
	origin.IsProven = !isGranted && origin.IsKeyed && f.config.Subscriptions.IsProven(origin.KeyCoin, origin.Route.Endpoint)
	f.config.Repairs.HandleRequest(&b.repairs, max(binary.LittleEndian.Uint64(nonce[:]), 1), &b.request, origin, isGranted, b.now)
}

// handleRepairBundles passes on the declined grants and the fixes of b.
func (f *Frontend) handleRepairBundles(b *requestBatch) {
	if len(b.inbound.Bundles) == 0 {
		return
	}
	for index := range b.inbound.Bundles {
		if bundle := &b.inbound.Bundles[index]; bundle.Header.Declined != 0 {
			f.config.Subscriptions.AnswerGrant(bundle.Header.Declined, bundle.Endpoint, b.now)
		}
	}
	f.config.Repairs.HandleFixes(b.inbound.Bundles, b.now)
	b.inbound.Bundles = fifo.Truncate(b.inbound.Bundles)
}

// answerIssueRequest issues tickets only while this server serves in the epoch of request, and answers once their records are synced.
func (f *Frontend) answerIssueRequest(b *requestBatch, from coin.ServerIndex, request *wire.IssueRequest) {
	self, view := f.config.Self, f.config.Members.GetView()
	reply := &wire.IssueReply{Exchange: wire.Exchange{ID: request.ID, Epoch: view.Epoch}, Process: view.Processes[self]}
	if f.config.Outbox.IsFull() {
		return
	}
	//safeguard:true relay-boxes-need-issuer-epoch view.Epoch == request.Epoch
	if view.Serving.Has(self) && view.Epoch == request.Epoch && f.others.Has(request.Target) {
		b.counters.TicketsIssued += uint64(f.config.Issuer.IssueBoxes(request, reply, f.config.Network.Now()))
	}
	message := outbox.Message{Peer: from, IsUrgent: true}
	if from == self {
		message.Deliver = func() {
			own := f.newRequestBatch()
			f.config.Repairs.HandleIssueReply(&own.repairs, self, reply, own.now)
			f.finishRequestBatch(own)
		}
	} else {
		message.Data = wire.EncodePeerMessage(reply)
	}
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
