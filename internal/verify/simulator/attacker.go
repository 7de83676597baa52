package simulator

import (
	"slices"

	"example.com/lodestone/internal/channel"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/protocol/replica"
	"example.com/lodestone/internal/wire"
)

// Forgery says how a hand-built vote or fix differs from a well-formed one.
type Forgery uint8

// The forgeries.
const (
	forgeryNone Forgery = iota
	// forgeryForeignNumber sends the wallet's own AN with the Merkle path of the next wallet's tag.
	forgeryForeignNumber
	// forgeryCredentials sends a vote with the payee's own tokens or an invalid
	// mint signature, or a fix with altered ticket MACs.
	forgeryCredentials
	// forgeryOtherServer sends a vote with the next server's token, or a fix with the tickets for the next server.
	forgeryOtherServer
	// forgeryDuplicateTickets sends a fix with one ticket many times.
	forgeryDuplicateTickets
	// forgeryOtherCoin sends a fix with the tickets of the other one of coins 0 and 1.
	forgeryOtherCoin
	// forgeryOtherGeneration sends a vote with valid tokens that names the generation after theirs.
	forgeryOtherGeneration
	forgeryCount
	// forgeryWrongNumber sends a fix with valid tickets and an AN that does not belong to the record.
	forgeryWrongNumber
)

// attacker sends hand-built requests with the secrets of any wallet, behind the
// back of that wallet's client. It never retransmits, and keeps every ticket.
type attacker struct {
	world    *world
	requests map[channel.RequestID]*rawRequest
	tickets  map[ticketKey][]wire.Ticket
	// sent holds every packet, for replay.
	sent []rawPacket
	// outcome is the result of the last fix that was answered.
	outcome string
}

type rawRequest struct {
	wallet     WalletIndex
	request    *wire.Request
	session    channel.Session
	isAnswered bool
}

type rawPacket struct {
	server coin.ServerIndex
	data   []byte
}

type ticketKey struct {
	version coin.Version
	target  coin.ServerIndex
}

// findOwner returns the owner of the generation that step names, or nil for generation 0.
func (a *attacker) findOwner(step *Step) *ownership {
	history := &a.world.checker.coins[getCoinIndex(step.Coin)]
	switch {
	case step.Generation == votedGeneration && history.latestVoted != nil:
		return history.latestVoted
	case history.latest == nil:
		return nil
	case step.Generation == previousGeneration:
		return history.owners[history.latest.version.Generation-1]
	case history.owners[coin.Generation(step.Generation)] != nil:
		return history.owners[coin.Generation(step.Generation)]
	default:
		return history.latest
	}
}

// vote asks step.Servers to vote for step.Wallet as the next owner.
func (a *attacker) vote(step *Step) {
	w := a.world
	w.needsManualRepair[getCoinIndex(step.Coin)] = true
	payer, spent := a.findOwner(step), coin.Version{Coin: step.Coin}
	var spentRoot coin.Root
	if payer != nil {
		spent, spentRoot = payer.version, payer.tree.Root()
	}
	if step.Forgery == forgeryOtherGeneration && payer != nil {
		spent = spent.Next()
	}
	payee := deriveOwnership(w.layout.Size, step.Wallet, spent.Next())
	var signature *[64]byte
	switch {
	case step.Forgery == forgeryCredentials:
		payer, signature = deriveOwnership(w.layout.Size, step.Wallet, spent), new([64]byte)
	case payer == nil:
		signature = payee.signMint()
		w.checker.authorize(spent, walletP, step.Wallet)
	case step.Forgery != forgeryOtherServer && step.Forgery != forgeryOtherGeneration:
		w.checker.authorize(spent, payer.wallet, step.Wallet)
	}
	for server := range step.Servers.Members() {
		ballot := wire.Ballot{Round: step.Round, Number: payee.numbers[server], Path: a.getPath(step, payee, server), Memo: payee.buildAttackerMemo(), MintSignature: signature}
		if spent.Generation > 0 {
			tokenServer := server
			if step.Forgery == forgeryOtherServer {
				tokenServer = a.getNextServer(server)
			}
			path := payer.tree.Path(tokenServer)
			ballot.Token, ballot.TokenPath, ballot.MintSignature = payer.tokens[tokenServer], &path, nil
		}
		if spent.Generation > 0 && step.Count == 1 {
			ballot.Token, ballot.TokenPath = ballot.Token.BindToRoot(spentRoot), nil
		}
		if step.Round == serverRound {
			ballot.Round = w.machines[server].getState(step.Coin).Round
		}
		a.send(step.Wallet, server, &wire.Request{Op: wire.OpVote, Coins: []coin.Version{spent}, Ballots: []wire.Ballot{ballot}})
	}
}

func (a *attacker) getNextServer(server coin.ServerIndex) coin.ServerIndex {
	return (server + 1) % coin.ServerIndex(a.world.layout.Size)
}

// getPath returns the Merkle path that goes with owner's AN, or a rival's path under forgeryForeignNumber.
func (a *attacker) getPath(step *Step, owner *ownership, server coin.ServerIndex) coin.Path {
	if step.Forgery != forgeryForeignNumber {
		return owner.tree.Path(server)
	}
	path := deriveOwnership(a.world.layout.Size, (owner.wallet+1)%maxWalletCount, owner.version).tree.Path(server)
	a.world.checker.strayRoots[path.ComputeRoot(owner.version, server, owner.tokens[server])] = true
	return path
}

// resolve asks step.Servers to collect their peers' attestations.
func (a *attacker) resolve(step *Step) {
	for server := range step.Servers.Members() {
		a.send(step.Wallet, server, &wire.Request{Op: wire.OpCheck, Resolve: true, Coins: []coin.Version{{Coin: step.Coin}}})
	}
}

func (o *ownership) buildWrongNumber(server coin.ServerIndex) coin.AuthenticityNumber {
	number := o.numbers[server]
	number[len(number)-1] ^= 1
	return number
}

// buildAttackerMemo returns the memo of the attacker's votes for o.
func (o *ownership) buildAttackerMemo() coin.Memo {
	seed := o.wallet.getSeed()
	return coin.NewLabeler(seed.DeriveFindKey()).BuildMemo(o.version.Coin, 1)
}

// findMemo returns the memo under which the most servers have voted for owner.
func (a *attacker) findMemo(owner *ownership) (memo coin.Memo) {
	bestCount := 0
	for _, voters := range a.world.checker.coins[getCoinIndex(owner.version.Coin)].voters {
		if count := countServers(voters.servers); owner.owns(voters.record) && count > bestCount {
			memo, bestCount = voters.record.Tag.GetMemo(), count
		}
	}
	return memo
}

func (a *attacker) buildProof(step *Step, op wire.Op, owner *ownership, server coin.ServerIndex) *wire.Request {
	path := a.getPath(step, owner, server)
	root := path.ComputeRoot(owner.version, server, owner.tokens[server])
	proof := wire.Proof{Number: owner.numbers[server], Path: &path, Tag: coin.BuildTag(root, a.findMemo(owner))}
	if op == wire.OpFix && step.Forgery == forgeryWrongNumber {
		proof.Number = owner.buildWrongNumber(server)
		a.world.checker.wrongNumbers[proof.Number] = true
		// Unasked, a wallet finds the AN only in its audit, hours later.
		a.world.needsManualRepair[getCoinIndex(owner.version.Coin)] = true
	}
	return &wire.Request{Op: op, Coins: []coin.Version{owner.version}, Proofs: []wire.Proof{proof}}
}

// collectTickets asks step.Peers for tickets for each of step.Servers.
func (a *attacker) collectTickets(step *Step) {
	owner := a.findOwner(step)
	if owner == nil {
		return
	}
	if step.Forgery == forgeryCredentials {
		owner = deriveOwnership(a.world.layout.Size, (owner.wallet+1)%maxWalletCount, owner.version)
	}
	for target := range step.Servers.Members() {
		for issuer := range step.Peers.Without(target).Members() {
			request := a.buildProof(step, wire.OpTicket, owner, issuer)
			request.Target = target
			a.send(owner.wallet, issuer, request)
		}
	}
}

// fix presents the tickets that it has kept to each of step.Servers.
func (a *attacker) fix(step *Step) {
	owner := a.findOwner(step)
	if a.outcome = ""; owner == nil {
		return
	}
	for target := range step.Servers.Members() {
		request := a.buildProof(step, wire.OpFix, owner, target)
		if request.Tickets = a.selectTickets(step.Forgery, ticketKey{owner.version, target}); step.IsAggregated {
			request.AggregateTickets()
		}
		a.send(owner.wallet, target, request)
	}
}

func (a *attacker) selectTickets(forgery Forgery, key ticketKey) []wire.Ticket {
	if forgery == forgeryOtherServer {
		key.target = a.getNextServer(key.target)
	}
	if forgery == forgeryOtherCoin {
		key.version.Coin = 1 - min(key.version.Coin, 1)
	}
	tickets := slices.Clone(a.tickets[key])
	if forgery == forgeryDuplicateTickets && len(tickets) > 0 {
		return slices.Repeat(tickets[:1], int(a.world.layout.Size))
	}
	if forgery == forgeryCredentials {
		// Each ticket changes in another bit, so that the changes do not cancel in an aggregate.
		for index := range tickets {
			issuer := tickets[index].Issuer
			tickets[index].MAC[issuer/8] ^= 1 << (issuer % 8)
		}
	}
	return tickets
}

// replay sends every earlier packet for servers again.
func (a *attacker) replay(servers quorum.Set) {
	for _, packet := range a.sent {
		if servers.Has(packet.server) {
			a.world.network.sendRequest(attackerPort, packet.server, packet.data, true)
		}
	}
}

func (a *attacker) send(wallet WalletIndex, server coin.ServerIndex, request *wire.Request) {
	seed := a.world.drawSeed()
	nonce := channel.Nonce(seed[:])
	session, frame := a.seal(server, nonce, request.Append(nil))
	a.requests[nonce.GetRequestID()] = &rawRequest{wallet: wallet, request: request, session: session}
	a.world.checker.observeRequest(wallet, server, request)
	packet := wire.AppendEnvelope(nil, wire.Envelope{Server: server, Frame: frame})
	a.sent = append(a.sent, rawPacket{server, packet})
	a.world.network.sendRequest(attackerPort, server, packet, true)
}

// seal uses the AN of the last coin that server holds one for, and HPKE if there is none.
func (a *attacker) seal(server coin.ServerIndex, nonce channel.Nonce, plaintext []byte) (channel.Session, []byte) {
	for index, state := range slices.Backward(a.world.machines[server].history.states[:]) {
		if state.HasNumber {
			return channel.NewKeyedSession(coinIDs[index], state.Number, nonce, plaintext)
		}
	}
	session, frame, err := channel.NewPublicKeySession(a.world.machines[server].getChannelKey().PublicKey(), nonce, plaintext)
	if err != nil {
		panic(err) // The keys are valid, and Run reports the panic.
	}
	return session, frame
}

func (a *attacker) handleEnvelope(envelope wire.Envelope) {
	id, _ := channel.ParseRequestID(envelope.Frame)
	sent := a.requests[id]
	if sent == nil {
		return
	}
	plaintext, err := sent.session.OpenReply(nil, envelope.Frame)
	if err != nil {
		return
	}
	sent.isAnswered = true
	reply, err := wire.ParseReply(plaintext)
	if err != nil {
		a.world.checker.failUnlessFaulty(envelope.Server, "S%d sent a reply that does not parse: %v", envelope.Server,
			err)
		return
	}
	a.world.checker.observeReply(sent.wallet, envelope.Server, sent.request, &reply)
	switch {
	case reply.Status != wire.StatusOK:
	case reply.Op == wire.OpFix:
		a.outcome = reply.Results[0].String()
	case reply.Op == wire.OpTicket && reply.Results[0] == replica.ResultPass:
		key := ticketKey{sent.request.Coins[0], sent.request.Target}
		others := slices.DeleteFunc(a.tickets[key], func(kept wire.Ticket) bool { return kept.Issuer == envelope.Server })
		a.tickets[key] = append(others, reply.Ticket)
	}
}
