package client

import (
	"crypto/hpke"
	"math/rand/v2"
	"slices"
	"sort"
	"testing"
	"time"

	"example.com/lodestone/internal/channel"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/wire"
)

const (
	fakeRoundTrip = 100 * time.Millisecond
	// fakeTarget is the server that tests silence.
	fakeTarget coin.ServerIndex = 7
)

// fakeEvent is a callback at a virtual time. It implements Timer.
type fakeEvent struct {
	at       time.Duration
	callback func()
}

func (e *fakeEvent) Stop() bool {
	e.callback = func() {}
	return true
}

// fakeFleet is the Driver of one Client, with a virtual clock and 25 scripted
// servers. It checks which requests a wallet sends and when; the simulator checks their content.
type fakeFleet struct {
	t      *testing.T
	client *Client
	now    time.Duration
	events []*fakeEvent

	// channelKey is the private key of every server.
	channelKey hpke.PrivateKey
	// tags caches the records of the wallet's coins.
	tags map[coin.Version]coin.Tag

	// editReply, which may be nil, may change a reply, and drops it by returning false.
	editReply func(server coin.ServerIndex, request *wire.Request, reply *wire.Reply) bool
	// onTicketKeyed, which may be nil, receives each fix under key shares.
	onTicketKeyed func(header channel.Header, frame []byte)
	// wipedServers know no key coin.
	wipedServers quorum.Set
	// syncDelay is how long Append takes.
	syncDelay time.Duration
	// queueDelay is added to the round trip.
	queueDelay time.Duration
	// requestCounts counts the transmissions by operation and server.
	requestCounts [wire.OpCount][coin.MaxServers]int
	packetCount   int
}

// startFakeFleet returns a fleet whose wallet owns coins 0 to coinCount-1, and
// has just subscribed. Coin 0 is its key coin.
func startFakeFleet(t *testing.T, coinCount int) *fakeFleet {
	t.Helper()
	channelKey, err := channel.NewPrivateKey([32]byte{1})
	if err != nil {
		t.Fatal(err)
	}
	f := &fakeFleet{t: t, channelKey: channelKey, tags: map[coin.Version]coin.Tag{}}
	var entries []Entry
	for id := range coin.ID(coinCount) {
		entries = append(entries, Entry{Kind: EntrySaved, Version: coin.Version{Coin: id, Generation: 1}})
	}
	for server := range coin.ServerIndex(coin.MaxServers) {
		entries = append(entries, Entry{Kind: EntryChecked, Server: server, Incarnations: 1})
	}
	fleet := &Fleet{Size: coin.MaxServers, ChannelKeys: slices.Repeat([]hpke.PublicKey{channelKey.PublicKey()}, coin.MaxServers)}
	f.client = New(Config{Fleet: fleet, Driver: f, Random: rand.NewChaCha8([32]byte{})}, slices.Values(entries))
	f.client.Start()
	for f.requestCounts[wire.OpPoll] == [coin.MaxServers]int{} {
		f.runFor(fakeRoundTrip)
	}
	f.runFor(fakeRoundTrip)
	return f
}

func (f *fakeFleet) Now() time.Duration { return f.now }

func (f *fakeFleet) AfterFunc(delay time.Duration, callback func()) Timer {
	event := &fakeEvent{f.now + delay, callback}
	f.events = slices.Insert(f.events, sort.Search(len(f.events), func(index int) bool { return f.events[index].at > event.at }), event)
	return event
}

func (f *fakeFleet) Append(_ []Entry, done func(error)) {
	if done != nil {
		f.AfterFunc(f.syncDelay, func() { done(nil) })
	}
}

func (f *fakeFleet) Send(_ coin.ServerIndex, packet []byte, _ bool) {
	f.packetCount++
	for envelope := range wire.ParseEnvelopes(packet) {
		header, isRequest := channel.ParseHeader(envelope.Frame)
		if !isRequest {
			continue
		}
		if header.Kind == channel.KindTicketKeyed && f.onTicketKeyed != nil {
			f.onTicketKeyed(header, envelope.Frame)
			continue
		}
		if header.Kind == channel.KindKeyed && f.wipedServers.Has(envelope.Server) {
			envelope.Frame = channel.BuildUnknownKeyFrame(header)
			f.AfterFunc(fakeRoundTrip, func() { f.client.HandleEnvelope(envelope) })
			continue
		}
		held, _ := f.client.engine.Ledger.GetHolding(header.KeyCoin)
		number := f.client.engine.Config.Seed.DeriveNumber(coin.Version{Coin: header.KeyCoin, Generation: max(held.Generation, 1)}, envelope.Server)
		session, plaintext, err := channel.OpenKeyedRequest(nil, envelope.Frame, number)
		if header.Kind == channel.KindPublicKey {
			session, plaintext, err = channel.OpenPublicKeyRequest(envelope.Frame, f.channelKey)
		}
		if err != nil {
			f.t.Fatal(err)
		}
		request, err := new(wire.RequestParser).Parse(plaintext)
		if err != nil {
			f.t.Fatal(err)
		}
		f.requestCounts[request.Op][envelope.Server]++
		reply := f.buildReply(envelope.Server, &request)
		if f.editReply != nil && !f.editReply(envelope.Server, &request, reply) {
			continue
		}
		envelope.Frame = session.SealReply(channel.Nonce{}, reply.Append(nil))
		f.AfterFunc(fakeRoundTrip+f.queueDelay, func() { f.client.HandleEnvelope(envelope) })
	}
}

func (f *fakeFleet) buildReply(server coin.ServerIndex, request *wire.Request) *wire.Reply {
	reply := &wire.Reply{Op: request.Op, Incarnations: 1, Notice: &wire.Notice{Serving: f.client.engine.Size.All(), IsSubscribed: true}}
	for index, ballot := range request.Ballots {
		version := request.Coins[index]
		tag := coin.BuildTag(ballot.Path.ComputeRoot(version.Next(), server, ballot.Number.DeriveToken()), ballot.Memo)
		reply.Reports = append(reply.Reports, quorum.Report{
			Record: quorum.Record{Generation: version.Generation}, HasNumber: true,
			Round: ballot.Round, VoteRound: ballot.Round, HasVote: true, HasVoteNumber: true, Vote: tag,
		})
	}
	if request.Op == wire.OpCheck {
		for _, version := range request.Coins {
			reply.Reports = append(reply.Reports, quorum.Report{Record: quorum.Record{Generation: version.Generation, Tag: f.getTag(version)}, HasNumber: true})
		}
	}
	return reply
}

// getTag returns the tag with which the wallet owns version.
func (f *fakeFleet) getTag(version coin.Version) coin.Tag {
	if _, isCached := f.tags[version]; !isCached {
		f.tags[version] = coin.BuildTag(coin.ComputeRoot(version, f.client.engine.Config.Seed.DeriveTokens(version, coin.MaxServers)), coin.Memo{})
	}
	return f.tags[version]
}

func (f *fakeFleet) runFor(duration time.Duration) {
	deadline := f.now + duration
	for len(f.events) > 0 && f.events[0].at <= deadline {
		next := f.events[0]
		f.events, f.now = f.events[1:], next.at
		next.callback()
	}
	f.now = deadline
}

// buildOffers returns a payment of one coin, with spend tokens that a fakeFleet does not check.
func buildOffers(id coin.ID, generation coin.Generation) []Offer {
	return []Offer{{Version: coin.Version{Coin: id, Generation: generation}, Tokens: make([]coin.SpendToken, coin.MaxServers)}}
}

// receiveCoin starts a payment of generation 1 of coin id to the wallet.
func (f *fakeFleet) receiveCoin(id coin.ID) {
	f.client.Receive(buildOffers(id, 1), 0, 0, func([]TransferResult, error) {})
}

// requireRequestCount fails unless all servers together have received expected requests of op.
func (f *fakeFleet) requireRequestCount(op wire.Op, expected int) {
	f.t.Helper()
	total := 0
	for _, count := range f.requestCounts[op] {
		total += count
	}
	if total != expected {
		f.t.Fatalf("at %v, the wallet has sent %d %v requests, expected %d", f.now, total, op, expected)
	}
}
