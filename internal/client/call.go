package client

import (
	"errors"
	"sync"
	"time"

	"example.com/lodestone/internal/channel"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/wire"
)

// The most reports, and the most results, that surely fit a reply datagram. A server drops a larger reply.
const (
	maxDatagramReports = 18
	maxDatagramResults = 512
)

// plaintextPool holds the buffers in which requests are encoded before they are sealed.
var plaintextPool = sync.Pool{New: func() any { return new([]byte) }}

// call is one sealed request to one server.
type call struct {
	server  coin.ServerIndex
	request *wire.Request
	// onReply runs for the first reply other than StatusBusy, and for every reply to a poll.
	onReply func(*call, *wire.Reply)

	id      channel.RequestID
	session channel.Session
	frame   []byte
	// keyCoin has generation 0 for a public-key request.
	keyCoin    coin.Version
	sentAt     time.Duration
	sendCount  int
	via        path
	isAnswered bool
	// replacement repeats the request under another key after a hint. The original
	// stays open, since the hint may be forged.
	replacement, original *call
}

// newCall seals request for server and registers it. The caller transmits and closes it.
func (c *Client) newCall(server coin.ServerIndex, request *wire.Request, onReply func(*call, *wire.Reply)) *call {
	k := &call{server: server, request: request, onReply: onReply}
	k.original = k
	c.sealCall(k, true)
	return k
}

func (c *Client) sealCall(k *call, mayUseKeyCoin bool) {
	var nonce channel.Nonce
	for isUnique := false; !isUnique; isUnique = c.calls[k.id] == nil {
		_, _ = c.random.Read(nonce[:])
		k.id = nonce.GetRequestID()
	}
	c.calls[k.id] = k
	buffer, _ := plaintextPool.Get().(*[]byte)
	defer plaintextPool.Put(buffer)
	plaintext := k.request.Append((*buffer)[:0])
	*buffer = plaintext
	if keyCoin, ok := c.chooseKeyCoin(k.server); ok && mayUseKeyCoin {
		k.keyCoin = keyCoin
		k.session, k.frame = channel.NewKeyedSession(keyCoin.Coin, c.config.Seed.DeriveNumber(keyCoin, k.server), nonce, plaintext)
		return
	}
	session, frame, err := channel.NewPublicKeySession(c.config.Fleet.ChannelKeys[k.server], nonce, plaintext)
	if err != nil {
		// The pinned key is unusable, so the call times out like one to an unreachable server.
		delete(c.calls, k.id)
		return
	}
	k.session, k.frame = session, frame
}

// closeCall unregisters k, which may be nil, and its replacements.
func (c *Client) closeCall(k *call) {
	for ; k != nil; k = k.replacement {
		if c.calls[k.id] == k {
			delete(c.calls, k.id)
		}
	}
}

// needsStream reports whether the request or its reply may not travel as a datagram.
func (k *call) needsStream() bool {
	return k.request.Op.NeedsStream(k.keyCoin.Generation != 0) || k.request.Op == wire.OpCheck && len(k.request.Coins) > maxDatagramReports ||
		len(k.request.Coins) > maxDatagramResults || wire.PacketHeaderSize+wire.MaxEnvelopeOverhead+len(k.frame) > wire.MaxDatagramSize
}

// path says how calls travel. The zero path is one datagram to each server.
type path struct {
	useStream bool
	useRelay  bool
	relay     coin.ServerIndex
	// excluded holds the servers that must not be the relay.
	excluded quorum.Set
}

// transmit sends the newest frame of each unanswered call.
func (c *Client) transmit(calls []*call, via path) {
	var bundle []byte
	now := c.now()
	for _, k := range calls {
		if k.original.isAnswered {
			continue
		}
		for k.replacement != nil {
			k = k.replacement
		}
		if k.sendCount++; k.sendCount == 1 {
			k.sentAt = now
		}
		if c.config.Observer != nil {
			c.config.Observer.ObserveRequest(k.server, k.request)
		}
		envelope := wire.Envelope{Client: c.config.ID, Server: k.server, Frame: k.frame}
		envelopeSize := wire.MaxEnvelopeOverhead + len(k.frame)
		k.via = via
		if useStream := via.useStream || k.needsStream(); useStream || !via.useRelay {
			c.config.Host.Send(k.server, wire.AppendEnvelope(make([]byte, 0, wire.PacketHeaderSize+envelopeSize), envelope), useStream)
			continue
		}
		if len(bundle)+envelopeSize > wire.MaxDatagramSize {
			c.config.Host.Send(via.relay, bundle, false)
			bundle = nil
		}
		if bundle == nil {
			bundle = make([]byte, 0, min(wire.PacketHeaderSize+len(calls)*envelopeSize, wire.MaxDatagramSize))
		}
		bundle = wire.AppendEnvelope(bundle, envelope)
	}
	if bundle != nil {
		c.config.Host.Send(via.relay, bundle, false)
	}
}

// HandleEnvelope handles one frame from a server. It does not retain the frame.
func (c *Client) HandleEnvelope(envelope wire.Envelope) {
	id, ok := channel.ParseRequestID(envelope.Frame)
	c.mutex.Lock()
	defer c.unlock()
	k := c.calls[id]
	if !ok || k == nil || k.server != envelope.Server || c.closeError != nil {
		return
	}
	plaintext, err := k.session.OpenReply(envelope.Frame)
	if errors.Is(err, channel.ErrUnknownKey) {
		c.replaceKey(k)
	}
	if err != nil {
		return
	}
	reply, err := wire.ParseReply(plaintext)
	if err != nil || !isAnswerTo(&reply, k.request) || reply.Status == wire.StatusBusy {
		return
	}
	original := k.original
	if !original.isAnswered && k.sendCount == 1 {
		c.addRoundTrip(max(c.now()-k.sentAt, 1))
	}
	original.isAnswered = true
	if k.request.Op != wire.OpPoll {
		c.closeCall(original)
	}
	if c.config.Observer != nil {
		c.config.Observer.ObserveReply(k.server, k.request, &reply, original.sentAt)
	}
	if reply.Status == wire.StatusOK {
		c.noteIncarnations(k.server, reply.Incarnations)
	} else {
		c.background.serving = c.background.serving.Without(k.server)
	}
	original.onReply(original, &reply)
}

// replaceKey repeats k under the next key, once.
func (c *Client) replaceKey(k *call) {
	if k.replacement != nil || k.keyCoin.Generation == 0 || k.original.isAnswered {
		return
	}
	c.noteKeyMiss(k.server, k.keyCoin)
	keyCount := 0
	for attempt := k.original; attempt != nil; attempt = attempt.replacement {
		keyCount++
	}
	k.replacement = &call{server: k.server, request: k.request, original: k.original}
	c.sealCall(k.replacement, keyCount < maxKeyMisses)
	c.transmit([]*call{k.replacement}, k.via)
}

// isAnswerTo reports whether reply has the operation and the length that request calls for.
func isAnswerTo(reply *wire.Reply, request *wire.Request) bool {
	return reply.Op == request.Op && (reply.Status != wire.StatusOK || len(reply.Reports)+len(reply.Results)+len(reply.Lookups) == len(request.Coins))
}
