package frontend

import (
	"example.com/lodestone/internal/channel"
	"example.com/lodestone/internal/server/outbox"
	"example.com/lodestone/internal/server/relaytable"
	"example.com/lodestone/internal/server/route"
	"example.com/lodestone/internal/wire"
)

// HandleRelayMessages handles messages that arrived on the link of a separate relay. It does not retain them.
// Nothing in them reaches the membership, the votes or a ticket check, so a relay counts toward no quorum.
func (f *Frontend) HandleRelayMessages(link *relaytable.Link, messages [][]byte) {
	b := f.newRequestBatch()
	in := link.ReadMessages(messages, b.now)
	b.counters.MalformedPeerMessages += in.MalformedCount
	b.counters.RateLimitedFrames += in.LimitedCount
	b.inbound.Requests = append(b.inbound.Requests, in.Fixes...)
	for _, request := range in.IssueRequests {
		if reply := f.issueBoxes(b, request); reply != nil {
			data := wire.EncodePeerMessage(reply)
			f.submitBoxes(outbox.Message{Data: data, Deliver: func() { link.Send(data, true) }})
		}
	}
	f.finishRequestBatch(b)
	for _, ping := range in.Pings {
		link.HandlePing(ping)
	}
}

// servePoll returns a referral to a separate relay, or else the gateway's answer to the poll of b.
func (f *Frontend) servePoll(b *requestBatch, origin *route.Origin) *wire.Notice {
	poll, endpoint := b.request.Poll, origin.Route.Endpoint
	// A relay serves only datagrams, and a backup stays with a server.
	if poll.AcceptsReferral && !poll.IsBackup && !poll.IsKeepalive &&
		origin.IsKeyed && !origin.Route.IsRelayed() && endpoint.Stream == 0 {
		link := f.config.Relays.ChooseRelay(endpoint.Address.Addr(), poll.Subscriber, b.now)
		if link != nil && f.config.Gateway.ReleaseSubscription(poll, origin, b.now) {
			var salt channel.Nonce
			f.config.Random.Fill(salt[:])
			expiry := f.config.Members.Clock.GetStamp(b.now + wire.RelaySessionLifetime)
			token := channel.NewRelayToken(origin.KeyCoin, uint32(expiry), salt)
			b.counters.Referrals++
			notice := f.getGatewayView(b.view).BuildNotice(poll, f.config.Size)
			notice.Referral = link.BuildReferral(token, b.view.FleetSequence)
			return notice
		}
	}
	return f.config.Gateway.HandlePoll(poll, origin, f.getGatewayView(b.view), b.now)
}

// buildRelayView returns the view of b without its ticket keys.
func (f *Frontend) buildRelayView(b *requestBatch) *wire.RelayView {
	view := b.view
	return &wire.RelayView{
		Version: view.Version, Epoch: view.Epoch, Live: view.Live, Serving: view.Serving, Processes: view.Processes,
		Incarnations: view.Incarnations, Set: view.Set, Clock: max(f.config.Members.Clock.GetTime(b.now), 0),
		FleetSequence: view.FleetSequence,
	}
}
