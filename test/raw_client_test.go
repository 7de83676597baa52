//go:build unix

package test

import (
	"crypto/rand"
	"errors"
	"fmt"
	"net"
	"slices"
	"time"

	"example.com/lodestone/fleet"
	"example.com/lodestone/internal/channel"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/protocol/replica"
	"example.com/lodestone/internal/transport"
	"example.com/lodestone/internal/wire"
)

const retransmissionInterval = 500 * time.Millisecond

// ownership is one coin version and the seed that derives its secrets.
type ownership struct {
	coin.Version
	seed *coin.Seed
	// memo is needed only for a fix.
	memo coin.Memo
}

func (o ownership) getNumber(server int) coin.AuthenticityNumber {
	return o.seed.DeriveNumber(o.Version, coin.ServerIndex(server))
}

func (o ownership) buildTree() *coin.Tree {
	var tree coin.Tree
	tree.Build(o.Version, o.seed.DeriveTokens(o.Version, fleet.ServerCount))
	return &tree
}

func (o ownership) owns(record quorum.Record) bool {
	return record.Generation == o.Generation && record.Tag.GetRoot() == o.buildTree().Root()
}

func (o ownership) buildProofs(server int) []wire.Proof {
	tree := o.buildTree()
	path, tag := tree.Path(coin.ServerIndex(server)), coin.BuildTag(tree.Root(), o.memo)
	return []wire.Proof{{Number: o.getNumber(server), Path: &path, Tag: tag}}
}

// sealRequest seals request for server with o as the key coin.
func (o ownership) sealRequest(server int, request wire.Request) (channel.Session, []byte) {
	return channel.NewKeyedSession(o.Coin, o.getNumber(server), drawNonce(), request.Append(nil))
}

func drawNonce() (nonce channel.Nonce) {
	rand.Read(nonce[:])
	return nonce
}

func buildPacket(server int, frame []byte) []byte {
	return wire.AppendEnvelope(nil, wire.Envelope{Server: coin.ServerIndex(server), Frame: frame})
}

func (f *testFleet) dialServer(server int) net.Conn {
	f.t.Helper()
	connection, err := net.Dial("udp", f.Description.Servers[server].Address)
	requireNoError(f.t, err)
	return connection
}

// exchangeFrame retransmits frame until server answers it with StatusOK or an
// unknown-key hint. A keyed frame goes over UDP, and a public-key frame over TCP.
func (f *testFleet) exchangeFrame(server int, session channel.Session, frame []byte) (wire.Reply, error) {
	replyFrames := make(chan []byte, longTimeout/retransmissionInterval)
	header, _ := channel.ParseHeader(frame)
	client, err := transport.NewClient([]string{f.Description.Servers[server].Address}, transport.ClientOptions{},
		func(envelope wire.Envelope) {
			// The port may have been that of a wallet to which a server still pushes.
			if id, _ := channel.ParseRequestID(envelope.Frame); id == header.Nonce.GetRequestID() {
				replyFrames <- slices.Clone(envelope.Frame)
			}
		})
	if err != nil {
		return wire.Reply{}, err
	}
	defer client.Close()
	for range cap(replyFrames) {
		client.Send(0, buildPacket(server, frame), header.Kind != channel.KindKeyed)
		select {
		case replyFrame := <-replyFrames:
			plaintext, err := session.OpenReply(nil, replyFrame)
			if err != nil {
				return wire.Reply{}, err
			}
			if reply, err := wire.ParseReply(plaintext); err != nil || reply.Status == wire.StatusOK {
				return reply, err
			}
			time.Sleep(retransmissionInterval)
		case <-time.After(retransmissionInterval):
		}
	}
	return wire.Reply{}, fmt.Errorf("no reply from server %d in %s", server, longTimeout)
}

// sealRequest seals request to the public key of server.
func (f *testFleet) sealRequest(server int, request wire.Request) (channel.Session, []byte) {
	f.t.Helper()
	key, err := channel.ParsePublicKey(f.Description.Servers[server].ChannelKey)
	requireNoError(f.t, err)
	session, frame, err := channel.NewPublicKeySession(key, drawNonce(), request.Append(nil))
	requireNoError(f.t, err)
	return session, frame
}

func (f *testFleet) sendRequest(server int, request wire.Request) wire.Reply {
	f.t.Helper()
	session, frame := f.sealRequest(server, request)
	reply, err := f.exchangeFrame(server, session, frame)
	requireNoError(f.t, err)
	return reply
}

// buildCheck returns a request that only reads: it names generation 0, so the
// server has no reason to look for a newer record.
func buildCheck(id coin.ID) wire.Request {
	return wire.Request{Op: wire.OpCheck, Coins: []coin.Version{{Coin: id}}}
}

func (f *testFleet) getReport(server int, id coin.ID) quorum.Report {
	f.t.Helper()
	return f.sendRequest(server, buildCheck(id)).Reports[0]
}

// isPassing reports whether server opens a frame under the AN of o, and holds
// o's record without a vote or fence.
func (f *testFleet) isPassing(server int, o ownership) bool {
	f.t.Helper()
	session, frame := o.sealRequest(server, buildCheck(o.Coin))
	reply, err := f.exchangeFrame(server, session, frame)
	if errors.Is(err, channel.ErrUnknownKey) {
		return false
	}
	requireNoError(f.t, err)
	report := reply.Reports[0]
	return o.owns(report.Record) && report.HasNumber && !report.HasVote && !report.Fenced
}

// waitUntilPassing waits until each of coins passes on each of servers. It repairs nothing.
func (f *testFleet) waitUntilPassing(servers []int, coins ...ownership) {
	f.t.Helper()
	for _, o := range coins {
		for _, server := range servers {
			waitUntil(f.t, func() error {
				if f.isPassing(server, o) {
					return nil
				}
				return fmt.Errorf("%+v does not pass on server %d, which reports %+v", o.Version, server, f.getReport(server, o.Coin))
			})
		}
	}
}

func (f *testFleet) requireNotPassing(servers []int, coins ...ownership) {
	f.t.Helper()
	for _, o := range coins {
		for _, server := range servers {
			if f.isPassing(server, o) {
				f.t.Fatalf("%+v passes on server %d, expected it to fail", o.Version, server)
			}
		}
	}
}

func (f *testFleet) requestTicket(issuer, target int, o ownership) wire.Reply {
	f.t.Helper()
	return f.sendRequest(issuer, wire.Request{
		Op: wire.OpTicket, Target: coin.ServerIndex(target), Coins: []coin.Version{o.Version}, Proofs: o.buildProofs(issuer),
	})
}

func (f *testFleet) collectTickets(issuers []int, target int, o ownership) []wire.Ticket {
	f.t.Helper()
	var tickets []wire.Ticket
	for _, issuer := range issuers {
		reply := f.requestTicket(issuer, target, o)
		if reply.Results[0] != replica.ResultPass {
			f.t.Fatalf("ticket request to server %d: result = %s, expected pass", issuer, reply.Results[0])
		}
		tickets = append(tickets, reply.Ticket)
	}
	return tickets
}

func buildFix(target int, o ownership, tickets []wire.Ticket) wire.Request {
	return wire.Request{Op: wire.OpFix, Coins: []coin.Version{o.Version}, Proofs: o.buildProofs(target), Tickets: tickets}
}

// checkFix sends a fix with aggregated and with separate MACs. It checks its result, and that only a successful one changes the target.
func (f *testFleet) checkFix(name string, target int, o ownership, tickets []wire.Ticket, expected replica.Result) {
	f.t.Helper()
	before := f.getReport(target, o.Coin)
	aggregated := buildFix(target, o, tickets)
	aggregated.AggregateTickets()
	for _, fix := range []wire.Request{aggregated, buildFix(target, o, tickets)} {
		if actual := f.sendRequest(target, fix).Results[0]; actual != expected {
			f.t.Fatalf("fix with %s, IsAggregated = %t: result = %s, expected %s", name, fix.IsAggregated, actual, expected)
		}
	}
	// At any time the target may learn its peers' record, without the AN.
	if after := f.getReport(target, o.Coin); expected != replica.ResultPass && after != before &&
		after != (quorum.Report{Record: f.getReport(target-1, o.Coin).Record}) {
		f.t.Fatalf("the refused fix with %s changed the target from %+v to %+v", name, before, after)
	}
	if isPassing := f.isPassing(target, o); isPassing != (expected == replica.ResultPass) {
		f.t.Fatalf("after the fix with %s: passes on the target = %t", name, isPassing)
	}
}
