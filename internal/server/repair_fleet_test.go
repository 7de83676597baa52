package server

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/lodestone/internal/channel"
	"example.com/lodestone/internal/coin"
	"example.com/lodestone/internal/quorum"
	"example.com/lodestone/internal/replica"
	"example.com/lodestone/internal/store"
	"example.com/lodestone/internal/vfs/memfs"
	"example.com/lodestone/internal/wire"
)

const (
	// repairTarget lacks the AN of every coin of a repairFleet but repairKeyCoin.
	repairTarget  coin.ServerIndex = 0
	repairKeyCoin coin.ID          = 0
)

// repairFleet is 25 serving Nodes with one wallet's coins, on a lossless network and a manual clock.
type repairFleet struct {
	tb      testing.TB
	seed    coin.Seed
	records []quorum.Record
	now     time.Duration
	members [coin.MaxServers]repairMember
	// replies maps each unanswered request to where its reply goes.
	replies  map[uint32]*expectedReply
	lastID   uint32
	requests [coin.MaxServers][]wire.Packet
}

type expectedReply struct {
	session channel.Session
	reply   *wire.Reply
}

// repairMember is one Node and its Host.
type repairMember struct {
	fleet *repairFleet
	node  *Node
	// outgoing holds the undelivered messages for each peer, and packets those for the wallet.
	outgoing [coin.MaxServers][][]byte
	packets  []wire.Packet
	// busyTime is the real time spent in the Node.
	busyTime time.Duration
}

func (m *repairMember) Now() time.Duration                { return m.fleet.now }
func (m *repairMember) RequestFlush()                     {}
func (m *repairMember) SendPackets(packets []wire.Packet) { m.packets = append(m.packets, packets...) }

func (m *repairMember) SendPeer(peer coin.ServerIndex, message []byte, _ bool) {
	m.outgoing[peer] = append(m.outgoing[peer], message)
}

func (m *repairMember) measureCall(call func()) {
	start := time.Now()
	call()
	m.busyTime += time.Since(start)
}

func newRepairFleet(tb testing.TB, coinCount int) *repairFleet {
	f := &repairFleet{tb: tb, seed: coin.Seed{1}, now: time.Second, replies: map[uint32]*expectedReply{}}
	for id := range coin.ID(coinCount) {
		f.records = append(f.records, quorum.Record{Generation: 1, Tag: f.buildTree(id).Tag()})
	}
	for server := range coin.ServerIndex(coin.MaxServers) {
		f.startMember(server)
	}
	f.awaitServing()
	return f
}

// startMember starts a new process of server on a new disk.
func (f *repairFleet) startMember(server coin.ServerIndex) {
	coins, err := store.Open(store.Options{FS: memfs.New(), DataDirectory: "/data", RuntimeDirectory: "/run", Server: server})
	f.requireNoError(err)
	f.tb.Cleanup(func() { _ = coins.Close() })
	for id, record := range f.records {
		hasNumber := server != repairTarget || coin.ID(id) == repairKeyCoin
		coins.Put(coin.ID(id), replica.State{Report: quorum.Report{Record: record, HasNumber: hasNumber}, Number: f.deriveNumber(coin.ID(id), server)})
	}
	m := &f.members[server]
	m.fleet = f
	m.node, err = NewNode(Config{Self: server, Size: coin.MaxServers, Store: coins, Host: m, RandomSeed: sha256.Sum256(fmt.Append(nil, server, f.now))})
	f.requireNoError(err)
}

// awaitServing runs until every server sees all its peers serving in one epoch.
func (f *repairFleet) awaitServing() {
	f.runUntil(func() bool {
		return !slices.ContainsFunc(f.members[:], func(m repairMember) bool {
			status := m.node.GetStatus()
			return status.ServingPeers.Len() < coin.MaxServers-1 || status.Epoch != f.members[0].node.epoch
		})
	})
}

// castVote gives server a vote for the next owner of coin id.
func (f *repairFleet) castVote(server coin.ServerIndex, id coin.ID) {
	n := f.members[server].node
	t := n.beginTurn()
	defer n.endTurn(t)
	state := n.store.Get(id)
	state.HasVote = true
	n.putCoin(t, id, &state)
	n.noteVote(t, id, &state)
}

func (f *repairFleet) requireNoError(err error) {
	f.tb.Helper()
	if err != nil {
		f.tb.Fatal(err)
	}
}

func (f *repairFleet) deriveNumber(id coin.ID, server coin.ServerIndex) coin.AuthenticityNumber {
	return f.seed.DeriveNumber(coin.Version{Coin: id, Generation: 1}, server)
}

func (f *repairFleet) buildTree(id coin.ID) *coin.Tree {
	tree, version := new(coin.Tree), coin.Version{Coin: id, Generation: 1}
	tree.Build(version, f.seed.DeriveTokens(version, coin.MaxServers))
	return tree
}

// runUntil ticks every Node and delivers its output until isDone.
func (f *repairFleet) runUntil(isDone func() bool) {
	for deadline := f.now + time.Minute; !isDone(); f.now += TickInterval {
		if f.now > deadline {
			f.tb.Fatalf("%d requests are unanswered after a minute", len(f.replies))
		}
		for server := range f.members {
			f.runMember(coin.ServerIndex(server))
		}
	}
}

func (f *repairFleet) runMember(server coin.ServerIndex) {
	m := &f.members[server]
	m.measureCall(func() {
		for packets := range slices.Chunk(f.requests[server], 16) {
			m.node.HandlePackets(packets)
		}
		for from := range f.members {
			if messages := f.members[from].outgoing[server]; len(messages) > 0 {
				f.members[from].outgoing[server] = nil
				m.node.HandlePeerMessages(coin.ServerIndex(from), messages)
			}
		}
		m.node.Tick()
	})
	_, err := m.node.store.Flush()
	f.requireNoError(err)
	m.measureCall(func() { f.requireNoError(m.node.Flush()) })
	for _, packet := range m.packets {
		for envelope := range wire.ParseEnvelopes(packet.Data) {
			expected := f.replies[envelope.Client]
			delete(f.replies, envelope.Client)
			plaintext, err := expected.session.OpenReply(envelope.Frame)
			f.requireNoError(err)
			*expected.reply, err = wire.ParseReply(plaintext)
			f.requireNoError(err)
		}
	}
	f.requests[server], m.packets = nil, nil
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
	f.requests[relay] = append(f.requests[relay], wire.Packet{Data: packet})
}

func (f *repairFleet) awaitReplies() { f.runUntil(func() bool { return len(f.replies) == 0 }) }

func (f *repairFleet) buildRequest(op wire.Op, ids []coin.ID, server coin.ServerIndex) *wire.Request {
	request := &wire.Request{Op: op, Target: repairTarget}
	for _, id := range ids {
		proof := wire.Proof{Number: f.deriveNumber(id, server)}
		if op == wire.OpFix {
			proof.Path = new(f.buildTree(id).Path(server))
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
