package server

import (
	"crypto/hpke"
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"example.com/lodestone/internal/channel"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/protocol/replica"
	"example.com/lodestone/internal/server/step"
	"example.com/lodestone/internal/wire"
)

const (
	// repairTarget lacks the AN of every coin of a repairFleet but repairKeyCoin.
	repairTarget  coin.ServerIndex = 0
	repairKeyCoin coin.ID          = 0
)

// repairFleet is a testFleet of 25 serving Nodes, and one wallet that owns all their coins.
type repairFleet struct {
	*testFleet
	seed         coin.Seed
	accountCount int
	records      []quorum.Record
	// channelKey is the key of every server.
	channelKey hpke.PrivateKey
	// replies maps each unanswered request to where its reply goes.
	replies  map[uint32]*expectedReply
	lastID   uint32
	requests [coin.MaxServers][]wire.Packet
}

type expectedReply struct {
	session channel.Session
	reply   *wire.Reply
}

func newRepairFleet(tb testing.TB, coinCount int) *repairFleet {
	f := startRepairFleet(tb, coinCount)
	f.runUntil(f.isServing)
	return f
}

// startRepairFleet returns a fleet whose Nodes have exchanged no message yet.
func startRepairFleet(tb testing.TB, coinCount int) *repairFleet {
	return startAccountFleet(tb, coinCount, 1)
}

// startAccountFleet is startRepairFleet in which the coins belong to accountCount seeds in turn.
func startAccountFleet(tb testing.TB, coinCount, accountCount int) *repairFleet {
	f := &repairFleet{testFleet: newTestFleet(tb, coin.MaxServers), seed: coin.Seed{1}, replies: map[uint32]*expectedReply{}}
	f.now, f.accountCount = time.Second, accountCount
	var err error
	f.channelKey, err = channel.NewPrivateKey([32]byte{1})
	f.requireNoError(err)
	for id := range coin.ID(coinCount) {
		f.records = append(f.records, quorum.Record{Generation: 1, Tag: coin.BuildTag(f.buildTree(id).Root(), coin.Memo{})})
	}
	for server := range coin.ServerIndex(coin.MaxServers) {
		f.startMember(server)
	}
	return f
}

// startMember starts a new process of server on a new disk.
func (f *repairFleet) startMember(server coin.ServerIndex) {
	coins := f.openEmptyStore(server)
	for id, record := range f.records {
		hasNumber := server != repairTarget || coin.ID(id) == repairKeyCoin
		coins.Put(coin.ID(id), replica.State{Report: quorum.Report{Record: record, HasNumber: hasNumber}, Number: f.deriveNumber(coin.ID(id), server)})
	}
	f.startProcess(Config{Self: server, Store: coins, ChannelKey: f.channelKey})
}

// isServing reports whether every server sees all its peers serving in one epoch.
func (f *repairFleet) isServing() bool {
	return !slices.ContainsFunc(f.drivers, func(driver *testDriver) bool {
		status := driver.node.GetStatus()
		return status.ServingPeers.Len() < coin.MaxServers-1 || status.Epoch != f.drivers[0].node.writer.members.GetEpoch()
	})
}

// castVote gives server a vote for the next owner of coin id.
func (f *repairFleet) castVote(server coin.ServerIndex, id coin.ID) {
	n := f.drivers[server].node
	state := n.store.Get(id)
	state.HasVote = true
	n.writer.RunStep(func(s *step.Step) { n.writer.transfers.StoreVote(s, id, &state) })
}

// getSeed returns the seed that owns coin id.
func (f *repairFleet) getSeed(id coin.ID) coin.Seed {
	seed := f.seed
	binary.LittleEndian.PutUint32(seed[1:], uint32(id)%uint32(f.accountCount))
	return seed
}

func (f *repairFleet) deriveNumber(id coin.ID, server coin.ServerIndex) coin.AuthenticityNumber {
	return new(f.getSeed(id)).DeriveNumber(coin.Version{Coin: id, Generation: 1}, server)
}

func (f *repairFleet) buildTree(id coin.ID) *coin.Tree {
	tree, version := new(coin.Tree), coin.Version{Coin: id, Generation: 1}
	tree.Build(version, new(f.getSeed(id)).DeriveTokens(version, coin.MaxServers))
	return tree
}

// runUntil ticks every Node and delivers its output until isDone.
func (f *repairFleet) runUntil(isDone func() bool) {
	for deadline := f.now + time.Minute; !isDone(); f.now += TickInterval {
		if f.now > deadline {
			f.tb.Fatalf("%d requests are unanswered after a minute", len(f.replies))
		}
		for server := range f.drivers {
			f.runMember(coin.ServerIndex(server))
		}
	}
}

// runMember runs server on the wallet's queued requests, and passes its replies to the wallet.
func (f *repairFleet) runMember(server coin.ServerIndex) {
	for _, packet := range f.runServer(server, f.requests[server]) {
		for envelope := range wire.ParseEnvelopes(packet.Data) {
			expected := f.replies[envelope.Client]
			delete(f.replies, envelope.Client)
			plaintext, err := expected.session.OpenReply(nil, envelope.Frame)
			f.requireNoError(err)
			*expected.reply, err = wire.ParseReply(plaintext)
			f.requireNoError(err)
		}
	}
	f.requests[server] = nil
}

// appendRequest appends request for server to packet. awaitReplies fills the returned Reply.
func (f *repairFleet) appendRequest(packet []byte, server coin.ServerIndex, request *wire.Request) ([]byte, *wire.Reply) {
	f.lastID++
	session, frame := channel.NewKeyedSession(repairKeyCoin, f.deriveNumber(repairKeyCoin, server), channel.Nonce{}, request.Append(nil))
	f.replies[f.lastID] = &expectedReply{session, new(wire.Reply)}
	return wire.AppendEnvelope(packet, wire.Envelope{Client: f.lastID, Server: server, Frame: frame}), f.replies[f.lastID].reply
}

// relayPacket sends packet to the next peer of the target.
func (f *repairFleet) relayPacket(packet []byte) {
	relay := 1 + f.lastID*2654435761>>8%(coin.MaxServers-1)
	f.requests[relay] = append(f.requests[relay], wire.Packet{Endpoint: wire.Endpoint{Stream: 1}, Data: packet})
}

func (f *repairFleet) awaitReplies() { f.runUntil(func() bool { return len(f.replies) == 0 }) }

func (f *repairFleet) buildRequest(op wire.Op, ids []coin.ID, server coin.ServerIndex) *wire.Request {
	request := &wire.Request{Op: op, Target: repairTarget}
	for _, id := range ids {
		proof := wire.Proof{Number: f.deriveNumber(id, server)}
		if op == wire.OpFix {
			proof.Tag = f.records[id].Tag
		}
		request.Coins, request.Proofs = append(request.Coins, coin.Version{Coin: id, Generation: 1}), append(request.Proofs, proof)
	}
	return request
}

// requestTickets asks issuers for tickets over ids.
func (f *repairFleet) requestTickets(ids []coin.ID, issuers quorum.Set) []*wire.Reply {
	var packet []byte
	var replies []*wire.Reply
	for issuer := range issuers.Members() {
		var reply *wire.Reply
		packet, reply = f.appendRequest(packet, issuer, f.buildRequest(wire.OpTicket, ids, issuer))
		replies = append(replies, reply)
	}
	f.relayPacket(packet)
	return replies
}

// requestFix presents the tickets of ticketReplies for ids to the target.
func (f *repairFleet) requestFix(ids []coin.ID, ticketReplies []*wire.Reply) *wire.Reply {
	request := f.buildRequest(wire.OpFix, ids, repairTarget)
	for _, reply := range ticketReplies {
		reply.Ticket.Omitted = wire.FindFailures(reply.Results)
		request.Tickets = append(request.Tickets, reply.Ticket)
	}
	packet, reply := f.appendRequest(nil, repairTarget, request)
	f.relayPacket(packet)
	return reply
}

// chooseIssuers returns count peers of the target.
func chooseIssuers(count, offset int) quorum.Set {
	return quorum.Size(coin.MaxServers).All().Without(repairTarget).Select(count, offset)
}
