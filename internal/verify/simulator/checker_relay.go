package simulator

import (
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/protocol/replica"
	"example.com/lodestone/internal/protocol/ticket"
	"example.com/lodestone/internal/wire"
)

// collectionID identifies an IssueRequest as a wire.CollectReply does.
type collectionID struct {
	relay coin.ServerIndex
	id    uint32
}

type issueRequest struct {
	sentAt time.Duration
	coins  []coin.Version
}

// relayHistory is what the checks of relayed tickets and of notices remember.
type relayHistory struct {
	requests map[collectionID]issueRequest
	// issueTimes holds when each box first left its issuer, by its encrypted MAC.
	issueTimes map[ticketID]time.Duration
	// currentBoxes holds each issuer's encrypted MAC in the reply that is being delivered.
	currentBoxes [coin.MaxServers]ticket.MAC
	// currentResults holds the frame of each target within the current reply.
	currentResults [coin.MaxServers][]byte
	// vouchedNumbers holds each server's highest incarnation number for which another server has durably vouched.
	vouchedNumbers [coin.MaxServers]uint32
}

func newRelayHistory() relayHistory {
	return relayHistory{requests: map[collectionID]issueRequest{}, issueTimes: map[ticketID]time.Duration{}}
}

func (h *relayHistory) noteBox(issuer coin.ServerIndex, box ticket.Box, issuedAt time.Duration) {
	id := ticketID{issuer, ticket.MAC(box[:])}
	if _, isKnown := h.issueTimes[id]; !isKnown {
		h.issueTimes[id] = issuedAt
	}
}

func (h *relayHistory) noteVouches(p *process) {
	for _, incarnation := range p.syncedView.lineage.Set {
		if incarnation.Server != p.machine.index && incarnation.Trust >= replica.TrustVouched {
			h.vouchedNumbers[incarnation.Server] = max(h.vouchedNumbers[incarnation.Server], incarnation.Number)
		}
	}
}

// observeIssueMessage records when boxes are issued, and requires that the coins that they cover are synced.
func (c *checker) observeIssueMessage(p *process, receiver coin.ServerIndex, message wire.PeerMessage) {
	server, now := p.machine.index, c.world.queue.now
	switch message := message.(type) {
	case *wire.IssueRequest:
		c.relayed.requests[collectionID{server, uint32(message.ID)}] = issueRequest{now, message.Coins}
	case *wire.IssueReply:
		for _, box := range message.Boxes {
			c.relayed.noteBox(server, box, now)
		}
		if len(message.Boxes) == 0 || p.machine.isFaulty() || c.world.faulty.everFaulty.Has(receiver) {
			return
		}
		c.checkSetIsSynced(server, p.syncedView, message.Epoch, nil)
		coins := c.relayed.requests[collectionID{receiver, uint32(message.ID)}].coins
		for index := range wire.ListCovered(len(coins), message.Refused) {
			c.checkPassIsSynced(server, p.selectDurableView(message.Epoch), wire.OpCollect, coins[index])
		}
	}
}

// observeBoxes also checks the relay's own box, which no peer message shows, and which it issued when it asked its peers.
func (c *checker) observeBoxes(
	relay coin.ServerIndex, coins []coin.Version, collected *wire.CollectReply, epoch quorum.Epoch,
) {
	for _, boxed := range collected.Tickets {
		c.relayed.currentBoxes[boxed.Issuer] = ticket.MAC(boxed.Box[:])
		// A separate relay gets every box in a message.
		if boxed.Issuer != relay || c.currentReply.syncedView == nil {
			continue
		}
		c.relayed.noteBox(relay, boxed.Box, c.relayed.requests[collectionID{relay, collected.Collection}].sentAt)
		for index := range wire.ListCovered(len(coins), boxed.Omitted) {
			// A repetition in a later epoch may follow the relay's own recovery.
			if epoch == collected.Epoch && c.currentReply.syncedView.isServing {
				c.checkPassIsSynced(relay, c.currentReply.syncedView, wire.OpCollect, coins[index])
			}
		}
	}
}

// observeNotice checks the recoveries and the pushed boxes of reply, and notes the targets' frames within it.
func (c *checker) observeNotice(relay coin.ServerIndex, reply *wire.Reply) {
	c.checkNotice(relay, reply.Notice)
	for _, repair := range reply.Notice.Repairs {
		if repair.Tickets != nil {
			c.observeBoxes(relay, repair.Coins, repair.Tickets, reply.Epoch)
		}
	}
	for _, result := range reply.Notice.Results {
		c.relayed.currentResults[result.Target] = result.Frame
	}
}

// observeOpenedTickets records the tickets that wallet has taken from the current reply. One whose MAC was altered has no issue time.
func (c *checker) observeOpenedTickets(wallet WalletIndex, target coin.ServerIndex, coins []coin.Version, tickets []wire.Ticket) {
	for _, opened := range tickets {
		issuedAt, isIssued := c.relayed.issueTimes[ticketID{opened.Issuer, c.relayed.currentBoxes[opened.Issuer]}]
		if !isIssued {
			continue
		}
		issued := issuedTicket{issuedAt: issuedAt, wallet: wallet, target: target}
		for index := range wire.ListCovered(len(coins), opened.Omitted) {
			issued.versions = append(issued.versions, coins[index])
		}
		c.tickets[ticketID{opened.Issuer, opened.MAC}] = issued
		c.world.coverage[pathBoxOpened]++
	}
}

// checkNotice requires that no crash can undo a recovery that notice announces. A notice does not wait for its sender's sync.
func (c *checker) checkNotice(server coin.ServerIndex, notice *wire.Notice) {
	for _, recovery := range notice.Recoveries {
		if vouched := c.relayed.vouchedNumbers[recovery.Server]; recovery.To > vouched && !c.world.faulty.everFaulty.Has(recovery.Server) {
			c.failUnlessFaulty(server, "S%d announced incarnation %d of S%d, but no peer of that server has synced one above %d", server, recovery.To, recovery.Server, vouched)
		}
	}
}
