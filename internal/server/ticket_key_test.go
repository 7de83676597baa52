package server

import (
	"testing"

	"example.com/lodestone/internal/channel"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/replica"
	"example.com/lodestone/internal/protocol/ticket"
	"example.com/lodestone/internal/wire"
)

// buildDatagram returns the packet of one frame for server.
func buildDatagram(server coin.ServerIndex, frame []byte) []wire.Packet {
	return []wire.Packet{{Data: wire.AppendEnvelope(nil, wire.Envelope{Server: server, Frame: frame})}}
}

// requestShares returns the shares that a quorum of issuers gives for coin 1, and their replies.
func (f *repairFleet) requestShares() (*channel.Shares, []*wire.Reply) {
	shares := &channel.Shares{Target: repairTarget, Version: coin.Version{Coin: 1, Generation: 1}, Issuers: chooseIssuers(f.size.Quorum(), 0)}
	replies := f.requestTickets([]coin.ID{1}, shares.Issuers)
	f.awaitReplies()
	for _, reply := range replies {
		shares.Values[reply.Ticket.Issuer] = reply.Share
	}
	return shares, replies
}

func TestTicketKeyOpensOnlyAFixUnderAQuorumOfShares(t *testing.T) {
	t.Parallel()
	type attempt struct {
		fleet  *repairFleet
		shares *channel.Shares
		op     wire.Op
	}
	for name, test := range map[string]struct {
		edit     func(*attempt)
		isServed bool
	}{
		"13 shares":             {func(*attempt) {}, true},
		"12 shares":             {func(a *attempt) { a.shares.Issuers = a.shares.Issuers.Without(1) }, false},
		"no shares":             {func(a *attempt) { a.shares.Issuers = 0 }, false},
		"the target as issuer":  {func(a *attempt) { a.shares.Issuers = a.shares.Issuers.Without(1).With(repairTarget) }, false},
		"another generation":    {func(a *attempt) { a.shares.Version.Generation++ }, false},
		"another coin":          {func(a *attempt) { a.shares.Version.Coin++ }, false},
		"another target":        {func(a *attempt) { a.shares.Target = coin.MaxServers - 1 }, false},
		"a request for tickets": {func(a *attempt) { a.op = wire.OpTicket }, false},
		"a check":               {func(a *attempt) { a.op = wire.OpCheck }, false},
		"another epoch": {func(a *attempt) {
			a.fleet.startMember(coin.MaxServers - 1)
			a.fleet.runUntil(a.fleet.isServing)
		}, false},
	} {
		f := newRepairFleet(t, 3)
		a := attempt{fleet: f, op: wire.OpFix}
		a.shares, _ = f.requestShares()
		test.edit(&a)
		node, request := f.drivers[a.shares.Target].node, f.buildRequest(a.op, []coin.ID{1}, a.shares.Target)
		request.Target = repairTarget + 1
		_, frame := channel.NewTicketKeyedSession(a.shares, channel.Nonce{}, request.Append(nil))
		node.HandlePackets(buildDatagram(a.shares.Target, frame))
		counters := node.GetStatus().Counters
		if isServed := counters.Requests[a.op] == 1; isServed != test.isServed || counters.UnknownKeyFrames+counters.MalformedRequests == 1 == isServed {
			t.Errorf("%s: counters = %+v, expected the request to be served: %t", name, counters.FrontendCounters, test.isServed)
		}
		// The fix has no ticket.
		if f.drivers[repairTarget].node.store.Get(1).HasNumber {
			t.Errorf("%s: shares alone installed an AN", name)
		}
	}
}

func TestShareNeedsTheNumberOfAnIdleRecord(t *testing.T) {
	t.Parallel()
	const issuer = 1
	var seed coin.Seed
	eraseNumber := func(state *replica.State) { state.HasNumber, state.Number = false, coin.AuthenticityNumber{} }
	presentToken := func(request *wire.Request) {
		request.Proofs[0].Number = coin.AuthenticityNumber(request.Proofs[0].Number.DeriveToken())
	}
	tests := map[string]struct {
		// Either function may be nil.
		editState   func(*replica.State)
		editRequest func(*wire.Request)
		hasShare    bool
	}{
		"the AN":                     {hasShare: true},
		"the AN and its path":        {editState: eraseNumber, hasShare: true},
		"a spend token":              {editRequest: presentToken},
		"a spend token and its path": {editState: eraseNumber, editRequest: presentToken},
		"another server's AN": {editState: eraseNumber, editRequest: func(request *wire.Request) {
			request.Proofs[0].Number = seed.DeriveNumber(request.Coins[0], issuer+1)
		}},
		"an earlier owner's AN": {editState: func(state *replica.State) { state.Record.Generation++ }},
		"a later generation":    {editRequest: func(request *wire.Request) { request.Coins[0].Generation++ }},
		"a coin with a vote":    {editState: func(state *replica.State) { state.HasVote = true }},
		"a fenced coin":         {editState: func(state *replica.State) { state.Fenced = true }},
	}
	f, id := newRepairFleet(t, 1+len(tests)), repairKeyCoin
	seed = f.seed
	for name, test := range tests {
		id++
		coins, request := f.drivers[issuer].node.store, f.buildRequest(wire.OpTicket, []coin.ID{id}, issuer)
		request.Proofs[0].Path = new(f.buildTree(id).Path(issuer))
		if state := coins.Get(id); test.editState != nil {
			test.editState(&state)
			coins.Put(id, state)
		}
		if test.editRequest != nil {
			test.editRequest(request)
		}
		packet, reply := f.appendRequest(nil, issuer, request)
		f.requests[issuer] = []wire.Packet{{Data: packet}}
		f.runMember(issuer)
		if hasShare := reply.Share != (ticket.Share{}); len(reply.Results) != 1 || hasShare != test.hasShare || hasShare != (reply.Ticket.MAC != ticket.MAC{}) {
			t.Errorf("%s: reply = %+v with a share: %t, expected %t", name, reply, hasShare, test.hasShare)
		}
	}
}

func TestShareIsForTheFirstCoinThatPasses(t *testing.T) {
	t.Parallel()
	f := newRepairFleet(t, 4)
	f.castVote(1, 1)
	alone, together := f.requestTickets([]coin.ID{2}, chooseIssuers(1, 0)), f.requestTickets([]coin.ID{1, 2, 3}, chooseIssuers(1, 0))
	if f.awaitReplies(); together[0].Results[0] == replica.ResultPass || together[0].Share != alone[0].Share {
		t.Errorf("results = %v, expected a refusal of coin 1 and the share of coin 2", together[0].Results)
	}
}

// The check names only coins and generations, so the reply must tie it to the ticket's process and epoch.
func TestVerdictsOfAnotherProcessOrEpochOrAfterTheExpiryApproveNothing(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		edit     func(*wire.TicketCheckReply)
		expected replica.Result
	}{
		"no change":       {func(*wire.TicketCheckReply) {}, replica.ResultPass},
		"another process": {func(reply *wire.TicketCheckReply) { reply.Process++ }, replica.ResultTicketRefused},
		"another epoch":   {func(reply *wire.TicketCheckReply) { reply.Epoch++ }, replica.ResultTicketRefused},
		"a later uptime":  {func(reply *wire.TicketCheckReply) { reply.Uptime += ticket.RoundUptime(ticket.TTL) }, replica.ResultTicketExpired},
	} {
		f := newRepairFleet(t, 2)
		_, tickets := f.requestShares()
		f.isDropped = func(from, to coin.ServerIndex, message []byte) bool {
			parsed, _ := wire.ParsePeerMessage(message)
			verdicts, isVerdicts := parsed.(*wire.TicketCheckReply)
			if isEdited := isVerdicts && from == 1; !isEdited {
				return false
			}
			test.edit(verdicts)
			f.drivers[to].queues[from] = append(f.drivers[to].queues[from], wire.EncodePeerMessage(verdicts))
			return true
		}
		reply := f.requestFix([]coin.ID{1}, tickets)
		if f.awaitReplies(); reply.Results[0] != test.expected || f.drivers[repairTarget].node.store.Get(1).HasNumber != (test.expected == replica.ResultPass) {
			t.Errorf("%s: result = %v, expected %v", name, reply.Results[0], test.expected)
		}
	}
}
