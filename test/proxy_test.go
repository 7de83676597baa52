//go:build unix

package test

import (
	"path/filepath"
	"slices"
	"sync"
	"testing"

	"example.com/lodestone/fleet"
	"example.com/lodestone/internal/channel"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/serverdir"
	"example.com/lodestone/internal/transport"
	"example.com/lodestone/internal/wire"
)

// maxProxyGeneration is the highest generation whose AN the proxy tries as a channel key.
const maxProxyGeneration = 8

// message is one frame between a wallet and a server, as the proxy decrypted it.
type message struct {
	// server is the frame's destination or origin, which is not the relay.
	server  int
	frame   []byte
	session channel.Session
	// request is zero if the proxy has no key for the frame.
	request wire.Request
	isReply bool
	// reply is zero for a request or an unknown-key hint.
	reply wire.Reply
}

// proxiedRequest is what the proxy needs to return a reply.
type proxiedRequest struct {
	message
	listener *transport.Listener
	endpoint wire.Endpoint
}

// proxy stands between one wallet and the 25 servers, on UDP and TCP. It records
// every frame and forwards those that its filter accepts.
type proxy struct {
	// description is the fleet with the proxy's addresses.
	description *fleet.Fleet
	t           testing.TB
	identities  []*fleet.Identity
	upstream    *transport.Client

	mutex  sync.Mutex
	seed   coin.Seed
	filter func(message) bool
	// isDropExpected is set from setFilter until that filter drops a frame.
	isDropExpected bool
	requests       map[channel.RequestID]proxiedRequest
	messages       []message
	reassembly     wire.Reassembly
	shares         shareTable
}

func (f *testFleet) startProxy() *proxy {
	f.t.Helper()
	p := &proxy{t: f.t, requests: map[channel.RequestID]proxiedRequest{}, shares: newShareTable()}
	var err error
	p.upstream, err = transport.NewClient(f.Description.GetAddresses(), transport.ClientOptions{}, p.handleReply)
	requireNoError(f.t, err)
	f.t.Cleanup(func() {
		p.upstream.Close()
		p.setFilter(nil)
	})

	servers := slices.Clone(f.Description.Servers)
	for index := range servers {
		identity, err := fleet.LoadIdentity(filepath.Join(f.GetServerDirectory(index), serverdir.IdentityFileName))
		requireNoError(f.t, err)
		p.identities = append(p.identities, identity)
	}
	for index := range servers {
		// The port that the kernel chooses for TCP may be in use for UDP.
		var listener *transport.Listener
		waitUntil(f.t, func() error {
			listener, err = transport.Listen("127.0.0.1:0", transport.ListenerOptions{ReaderCount: 1})
			return err
		})
		f.t.Cleanup(func() { listener.Close() })
		servers[index].Address = listener.GetAddress()
		listener.Start(func(packets []wire.Packet) {
			for _, packet := range packets {
				p.handlePacket(index, listener, packet)
			}
		})
	}
	p.description, err = fleet.New(f.Description.MintKey, servers)
	requireNoError(f.t, err)
	return p
}

// setFilter replaces the filter; nil forwards everything. Calls of a filter never overlap, and
// must not block. The test fails if a filter has dropped nothing when it is replaced or the test ends.
func (p *proxy) setFilter(filter func(message) bool) {
	p.t.Helper()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.isDropExpected {
		p.t.Error("the proxy's filter dropped no frame, so its fault did not happen")
	}
	p.filter, p.isDropExpected = filter, filter != nil
}

// blockServers drops every frame to or from servers, also through a relay.
func (p *proxy) blockServers(servers ...int) {
	p.setFilter(func(m message) bool { return !slices.Contains(servers, m.server) })
}

// findMessages returns the recorded messages that satisfy predicate, dropped ones included.
func (p *proxy) findMessages(predicate func(message) bool) []message {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return slices.DeleteFunc(slices.Clone(p.messages), func(m message) bool { return !predicate(m) })
}

func (p *proxy) recordAndFilter(m message) bool {
	p.messages = append(p.messages, m)
	isForwarded := p.filter == nil || p.filter(m)
	p.isDropExpected = p.isDropExpected && isForwarded
	return isForwarded
}

func (p *proxy) handlePacket(receiver int, listener *transport.Listener, packet wire.Packet) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	var forwarded []byte
	for envelope := range wire.ParseEnvelopes(packet.Data) {
		isFragment := wire.IsFragment(envelope.Frame)
		if isFragment {
			envelope.Frame = p.reassembly.AddFragment(envelope.Frame, wire.MaxFragmentedSize)
		}
		if _, isHeader := wire.ParseBundleHeader(envelope.Frame); isHeader {
			forwarded = wire.AppendEnvelope(forwarded, envelope)
			continue
		}
		// A server pushes to a closed wallet's port until the subscription expires, and listener may have that port now.
		if !channel.IsRequest(envelope.Frame) {
			continue
		}
		request := proxiedRequest{listener: listener, endpoint: packet.Endpoint, message: message{
			server: int(envelope.Server), frame: slices.Clone(envelope.Frame),
		}}
		header, _ := channel.ParseHeader(envelope.Frame)
		request.session, request.request = p.openRequest(header, envelope)
		if p.recordAndFilter(request.message) {
			p.requests[header.Nonce.GetRequestID()] = request
			if isFragment {
				p.forwardFragments(coin.ServerIndex(receiver), forwarded, envelope)
				return
			}
			forwarded = wire.AppendEnvelope(forwarded, envelope)
		}
	}
	if forwarded != nil {
		p.upstream.Send(coin.ServerIndex(receiver), forwarded, packet.Endpoint.Stream != 0)
	}
}

// forwardFragments splits the fix in envelope again. bundle is a packet with its header.
func (p *proxy) forwardFragments(relay coin.ServerIndex, bundle []byte, envelope wire.Envelope) {
	id, _ := channel.ParseRequestID(envelope.Frame)
	for _, envelope.Frame = range wire.SplitFrame(uint32(id), envelope.Frame) {
		p.upstream.Send(relay, wire.AppendEnvelope(slices.Clone(bundle), envelope), false)
	}
}

func (p *proxy) openRequest(header channel.Header, envelope wire.Envelope) (channel.Session, wire.Request) {
	session, plaintext, err := channel.OpenPublicKeyRequest(envelope.Frame, p.identities[envelope.Server].GetChannelKey())
	if shares := p.shares.byScope[shareScope{envelope.Server, coin.Version{Coin: header.KeyCoin, Generation: header.Generation}}]; shares != nil {
		shares.Issuers = header.Issuers
		session, plaintext, err = channel.OpenTicketKeyedRequest(nil, envelope.Frame, shares)
	}
	for version := (coin.Version{Coin: header.KeyCoin}); err != nil && version.Generation <= maxProxyGeneration; version = version.Next() {
		session, plaintext, err = channel.OpenKeyedRequest(nil, envelope.Frame, p.seed.DeriveNumber(version, envelope.Server))
	}
	request, _ := new(wire.RequestParser).Parse(plaintext)
	return session, request
}

// openReply returns false if frame answers no recorded request.
func (p *proxy) openReply(frame []byte) (request proxiedRequest, reply message, exists bool) {
	id, _ := channel.ParseRequestID(frame)
	request, exists = p.requests[id]
	reply = request.message
	reply.isReply, reply.frame = true, slices.Clone(frame)
	if plaintext, err := request.session.OpenReply(nil, frame); err == nil {
		reply.reply, _ = wire.ParseReply(plaintext)
	}
	return request, reply, exists
}

func (p *proxy) handleReply(envelope wire.Envelope) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	request, reply, exists := p.openReply(envelope.Frame)
	if !exists {
		return
	}
	p.shares.addReply(p.seed, &reply)
	if notice := reply.reply.Notice; notice != nil {
		for _, result := range notice.Results {
			if _, nested, exists := p.openReply(result.Frame); exists {
				p.messages = append(p.messages, nested)
			}
		}
	}
	if p.recordAndFilter(reply) {
		request.listener.SendPackets([]wire.Packet{{Endpoint: request.endpoint, Data: wire.AppendEnvelope(nil, envelope)}})
	}
}
