package client

import (
	"errors"
	"io"
	"sync"
	"time"

	"example.com/lodestone/internal/channel"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/wire"
)

// plaintextPool holds the buffers in which requests are encoded before they are sealed.
var plaintextPool = sync.Pool{New: func() any { return new([]byte) }}

// call is one sealed request to one server.
type call struct {
	server coin.ServerIndex
	// request is an empty poll after releaseRequest.
	request *wire.Request
	// onReply runs for the first reply other than StatusBusy, and for every reply to a poll.
	// Its reply is nil if the server cannot open a request under key shares.
	onReply func(*call, *wire.Reply)

	id      channel.RequestID
	session channel.Session
	frame   []byte
	// keyCoin has generation 0 for a request under the public key or key shares.
	keyCoin   coin.Version
	hasShares bool

	isAnswered bool
	sendCount  uint8
	sentAt     time.Duration
	via        path
	// replacement repeats the request under another key after a hint. The original
	// stays open, since the hint may be forged.
	replacement, original *call
}

// callKey selects the key of a call: shares if it is not nil, else the AN number of keyCoin if its generation is not 0, else the server's public key.
type callKey struct {
	shares  *channel.Shares
	keyCoin coin.Version
	number  coin.AuthenticityNumber
}

// chooseKey returns the key of a coin that probably passes on server, or its public key.
func (c *Client) chooseKey(server coin.ServerIndex) callKey {
	if keyCoin, ok := c.chooseKeyCoin(server); ok {
		return callKey{keyCoin: keyCoin, number: c.config.Seed.DeriveNumber(keyCoin, server)}
	}
	return callKey{}
}

// newCall seals request for server under key and registers it. The caller transmits and closes it.
func (c *Client) newCall(server coin.ServerIndex, request *wire.Request, key *callKey, onReply func(*call, *wire.Reply)) *call {
	k := &call{server: server, request: request, onReply: onReply}
	k.original = k
	c.sealCall(k, key)
	return k
}

// nonceBuffer holds random bytes for the calls of one hold of a Client's lock. It is not
// kept longer, so that a resumed memory image of an idle wallet repeats no nonce.
type nonceBuffer struct {
	storage [16 * len(channel.Nonce{})]byte
	unused  []byte
}

var nonceBufferPool = sync.Pool{New: func() any { return new(nonceBuffer) }}

// fillRandom fills buffer, which is no longer than a nonce, with secret random bytes.
func (c *Client) fillRandom(buffer []byte) {
	if c.nonces == nil {
		c.nonces, _ = nonceBufferPool.Get().(*nonceBuffer)
		c.nonces.unused = nil
	}
	if len(c.nonces.unused) < len(buffer) {
		c.nonces.unused = c.nonces.storage[:]
		if _, err := io.ReadFull(c.config.Random, c.nonces.unused); err != nil {
			panic(err) // crypto/rand.Reader never fails.
		}
	}
	c.nonces.unused = c.nonces.unused[copy(buffer, c.nonces.unused):]
}

func (c *Client) sealCall(k *call, key *callKey) {
	var nonce channel.Nonce
	for isUnique := false; !isUnique; isUnique = c.calls[k.id] == nil {
		c.fillRandom(nonce[:])
		k.id = nonce.GetRequestID()
	}
	c.calls[k.id] = k
	buffer, _ := plaintextPool.Get().(*[]byte)
	defer plaintextPool.Put(buffer)
	plaintext := k.request.Append((*buffer)[:0])
	*buffer = plaintext
	var err error
	switch k.keyCoin, k.hasShares = key.keyCoin, key.shares != nil; {
	case k.hasShares:
		k.session, k.frame = channel.NewTicketKeyedSession(key.shares, nonce, plaintext)
	case k.keyCoin.Generation != 0:
		k.session, k.frame = channel.NewKeyedSession(k.keyCoin.Coin, key.number, nonce, plaintext)
	default:
		k.session, k.frame, err = channel.NewPublicKeySession(c.config.Fleet.ChannelKeys[k.server], nonce, plaintext)
	}
	if err != nil {
		// The pinned key is unusable, so the call times out like one to an unreachable server.
		delete(c.calls, k.id)
	}
}

// closeCall unregisters k, which may be nil, and its replacements.
func (c *Client) closeCall(k *call) {
	for ; k != nil; k = k.replacement {
		if c.calls[k.id] == k {
			delete(c.calls, k.id)
		}
	}
}

// getLatest returns the last replacement of k, or k.
func (k *call) getLatest() *call {
	for k.replacement != nil {
		k = k.replacement
	}
	return k
}

var emptyPoll = &wire.Request{Op: wire.OpPoll}

// releaseRequest frees what a poll that stays open for pushed notices no longer needs. k is not sent again.
func (k *call) releaseRequest() {
	for k.isAnswered = true; k != nil; k = k.replacement {
		k.request, k.frame = emptyPoll, nil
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
	buffer, _ := plaintextPool.Get().(*[]byte)
	defer plaintextPool.Put(buffer)
	plaintext, err := k.session.OpenReply((*buffer)[:0], envelope.Frame)
	if errors.Is(err, channel.ErrUnknownKey) {
		c.replaceKey(k)
	}
	if err != nil {
		return
	}
	*buffer = plaintext
	reply, err := wire.ParseReply(plaintext)
	if err != nil || !isAnswerTo(&reply, k.request) || reply.Status == wire.StatusBusy {
		return
	}
	original := k.original
	if !original.isAnswered {
		c.measureRoundTrip(k)
	}
	original.isAnswered = true
	if k.request.Op != wire.OpPoll {
		c.closeCall(original)
	}
	if c.config.Observer != nil {
		c.config.Observer.ObserveReply(k.server, k.request, &reply, original.sentAt)
	}
	if c.serving = c.serving.Without(k.server); reply.Status == wire.StatusOK {
		c.serving = c.serving.With(k.server)
	}
	original.onReply(original, &reply)
}

// replaceKey repeats k under the next key, once. Key shares have no next key: an epoch or an issuer has changed, which voids the tickets too.
func (c *Client) replaceKey(k *call) {
	if k.hasShares {
		k.isAnswered = true
		c.closeCall(k)
		k.onReply(k, nil)
		return
	}
	if k.replacement != nil || k.keyCoin.Generation == 0 {
		return
	}
	keyCount := 0
	for attempt := k.original; attempt != nil; attempt = attempt.replacement {
		keyCount++
	}
	if c.noteKeyMiss(k.server, k.keyCoin); !k.original.isAnswered {
		var key callKey
		if keyCount < maxKeyMisses {
			key = c.chooseKey(k.server)
		}
		k.replacement = &call{server: k.server, request: k.request, original: k.original}
		c.sealCall(k.replacement, &key)
		c.transmit([]*call{k.replacement}, k.via)
	}
}

// isAnswerTo reports whether reply has the operation and the length that request calls for.
func isAnswerTo(reply *wire.Reply, request *wire.Request) bool {
	return reply.Op == request.Op && (reply.Status != wire.StatusOK || len(reply.Reports)+len(reply.Results) == len(request.Coins))
}
