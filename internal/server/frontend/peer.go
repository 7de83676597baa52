package frontend

import (
	"slices"

	"example.com/lodestone/internal/fifo"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/server/route"
	"example.com/lodestone/internal/wire"
)

// HandlePeerMessages handles messages that arrived on the authenticated link of
// peer from. It does not retain them. Repair traffic takes the writer lock only to install ANs.
func (f *Frontend) HandlePeerMessages(from coin.ServerIndex, messages [][]byte) {
	if !f.others.Has(from) {
		return
	}
	b := f.newRequestBatch()
	var parsed []wire.PeerMessage
	var pings []*wire.Ping
	bulkCount := 0
	for _, data := range messages {
		if wire.GetPeerClass(data) == wire.ClassBulk {
			bulkCount++
		}
		if wire.IsRelayed(data) {
			f.config.Relay.RouteBatch(&b.inbound, from, data)
			continue
		}
		message, err := wire.ParsePeerMessage(data)
		if err != nil {
			b.counters.MalformedPeerMessages++
			continue
		}
		switch message := message.(type) {
		case *wire.Ping:
			pings = append(pings, message)
		case *wire.TicketCheck:
			f.answerTicketCheck(from, message)
		case *wire.TicketCheckReply:
			f.handleVerdicts(from, message)
		case *wire.IssueRequest:
			f.answerIssueRequest(b, from, message)
		case *wire.IssueReply:
			f.config.Gateway.HandleIssueReply(&b.repairs, from, message, b.now)
		default:
			parsed = append(parsed, message)
		}
	}
	if f.config.Store.IsLoading() {
		// Their key coins would be read from the disk, while the catch-up waits for this link. A fix rarely has one.
		b.inbound.Requests = slices.DeleteFunc(b.inbound.Requests, func(request route.Request) bool {
			return request.Route.Kind != route.PeerRepair
		})
	}
	if len(b.inbound.FixReplies) > 0 {
		f.config.Gateway.HandleFixReplies(&b.repairs, from, b.inbound.FixReplies, b.now)
		b.inbound.FixReplies = fifo.Truncate(b.inbound.FixReplies)
	}
	f.config.Writer.HandleStateMessages(from, parsed)
	f.finishRequestBatch(b)
	if bulkCount > len(pings) {
		f.config.Relay.NoteBulk(from)
	}
	// Pings are handled last, so that their round trips include the work that preceded them.
	for _, ping := range pings {
		f.config.Relay.HandlePing(from, ping)
	}
}

// answerTicketCheck answers only if the coins were read within one epoch of serving.
func (f *Frontend) answerTicketCheck(target coin.ServerIndex, check *wire.TicketCheck) {
	self, view := f.config.Self, f.config.Members.GetView()
	reply := f.config.Issuer.ValidateTickets(check, view, f.config.Network.Now())
	if latest := f.config.Members.GetView(); !view.Serving.Has(self) || latest.Epoch != view.Epoch || latest.Processes[self] != view.Processes[self] {
		reply.Process = 0
	}
	f.config.Network.SendPeer(target, wire.EncodePeerMessage(reply), true)
}
