package rpc

import (
	"errors"
	"sync"
	"time"

	"example.com/lodestone/internal/channel"
	"example.com/lodestone/internal/client/ledger"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/wire"
)

// plaintextPool holds the buffers in which requests are encoded before they are sealed.
var plaintextPool = sync.Pool{New: func() any { return new([]byte) }}

// Call is one sealed request to one server.
type Call struct {
	Server coin.ServerIndex
	// Request is an empty poll after ReleaseRequest.
	Request *wire.Request
	// OnReply runs for the first reply other than StatusBusy, and for every reply to an OpPoll or OpCollect.
	// Its reply is nil if the server cannot open a request under key shares, or a separate relay cannot open a poll.
	OnReply func(*Call, *wire.Reply)

	id      channel.RequestID
	session channel.Session
	frame   []byte
	// binding is that of Server when the call was sealed.
	binding *channel.Binding
	// relay is nil unless the call is sealed for a separate relay of Server.
	relay *relaySession
	// keyCoin has generation 0 for a request under the public key or key shares.
	keyCoin   coin.Version
	hasShares bool

	// Baseline dates the call among the recoveries of Server.
	Baseline ledger.Baseline

	isAnswered bool
	sendCount  uint8
	SentAt     time.Duration
	via        Path
	// replacement repeats the request under another key after a hint. The original
	// stays open, since the hint may be forged.
	replacement, original *Call
}

// IsRetransmitted reports whether the request of k was sent more than once under one key.
func (k *Call) IsRetransmitted() bool {
	return k.sendCount > 1 || k.replacement != nil && k.replacement.IsRetransmitted()
}

// Key selects the key of a call: Shares if it is not nil, else the AN Number of KeyCoin if its generation is not 0, else the server's public key.
type Key struct {
	Shares  *channel.Shares
	KeyCoin coin.Version
	Number  coin.AuthenticityNumber
}

// ChooseKey returns the key of a coin that probably passes on server, or its public key.
func (c *Caller) ChooseKey(server coin.ServerIndex) Key {
	if keyCoin, ok := c.ChooseKeyCoin(server); ok {
		return Key{KeyCoin: keyCoin, Number: c.Engine.Config.Seed.DeriveNumber(keyCoin, server)}
	}
	return Key{}
}

// NewCall seals request for server under key and registers it. The caller transmits and closes it.
func (c *Caller) NewCall(server coin.ServerIndex, request *wire.Request, key *Key, onReply func(*Call, *wire.Reply)) *Call {
	k := &Call{Server: server, Request: request, OnReply: onReply, Baseline: c.Engine.Ledger.GetBaseline(server)}
	k.original = k
	c.sealCall(k, key)
	return k
}

func (c *Caller) sealCall(k *Call, key *Key) {
	var nonce channel.Nonce
	for isUnique := false; !isUnique; isUnique = c.calls[k.id] == nil {
		c.Engine.FillRandom(nonce[:])
		k.id = nonce.GetRequestID()
	}
	c.calls[k.id] = k
	buffer, _ := plaintextPool.Get().(*[]byte)
	defer plaintextPool.Put(buffer)
	plaintext := k.Request.Append((*buffer)[:0])
	*buffer = plaintext
	var err error
	k.binding = c.Engine.Config.Fleet.GetBinding(k.Server)
	k.keyCoin, k.hasShares, k.relay = key.KeyCoin, key.Shares != nil, nil
	if k.Request.Op == wire.OpPoll || k.Request.Op == wire.OpCollect {
		k.relay = c.findRelay(k.Server)
	}
	switch {
	case k.relay != nil:
		k.session, k.frame = channel.NewRelaySession(&k.relay.token, &k.relay.secret, nonce, plaintext)
	case k.hasShares:
		k.session, k.frame = channel.NewTicketKeyedSession(key.Shares, nonce, plaintext)
	//safeguard:false succession-requests-bound-to-new-key k.binding != nil
	case k.binding != nil && k.keyCoin.Generation != 0:
		k.session, k.frame = k.binding.NewSession(k.keyCoin.Coin, key.Number, nonce, plaintext)
	case k.keyCoin.Generation != 0:
		k.session, k.frame = channel.NewKeyedSession(k.keyCoin.Coin, key.Number, nonce, plaintext)
	case c.Engine.Config.SharesDatagrams:
		var shared *channel.Binding
		shared, err = c.Engine.Config.Fleet.GetSharedBinding(k.Server)
		if err == nil {
			k.session, k.frame = shared.NewCoinlessSession(nonce, plaintext)
		}
	default:
		k.session, k.frame, err = channel.NewPublicKeySession(c.Engine.Config.Fleet.GetChannelKey(k.Server), nonce, plaintext)
	}
	if err != nil {
		// The pinned key is unusable, so the call times out like one to an unreachable server.
		delete(c.calls, k.id)
	}
}

// hasRetiredKey reports whether the server of k was replaced after k was sealed, so that its former operator could answer.
func (c *Caller) hasRetiredKey(k *Call) bool {
	return k.binding != c.Engine.Config.Fleet.GetBinding(k.Server)
}

// resealCall seals k again, under its key coin or else under the public key.
func (c *Caller) resealCall(k *Call) {
	if c.calls[k.id] == k {
		delete(c.calls, k.id)
		c.sealCall(k, &Key{KeyCoin: k.keyCoin, Number: c.Engine.Config.Seed.DeriveNumber(k.keyCoin, k.Server)})
	}
}

// CloseCall unregisters k, which may be nil, and its replacements.
func (c *Caller) CloseCall(k *Call) {
	for ; k != nil; k = k.replacement {
		if c.calls[k.id] == k {
			delete(c.calls, k.id)
		}
	}
}

// getLatest returns the last replacement of k, or k.
func (k *Call) getLatest() *Call {
	for k.replacement != nil {
		k = k.replacement
	}
	return k
}

// GetKeyCoin returns the key coin under which k was last sealed. Its generation is 0 if there is none.
func (k *Call) GetKeyCoin() coin.Version { return k.getLatest().keyCoin }

var emptyPoll = &wire.Request{Op: wire.OpPoll}

// ReleaseRequest frees what an answered call, or a poll that stays open for pushed notices, no longer needs. k is not sent again.
func (k *Call) ReleaseRequest() {
	for k.isAnswered = true; k != nil; k = k.replacement {
		k.Request, k.frame = emptyPoll, nil
	}
}

// IsReleased reports whether ReleaseRequest was called.
func (k *Call) IsReleased() bool { return k.Request == emptyPoll }

// HandleEnvelope handles one frame from a server. It does not retain the frame.
func (c *Caller) HandleEnvelope(envelope wire.Envelope) {
	id, ok := channel.ParseRequestID(envelope.Frame)
	k := c.calls[id]
	//safeguard:false succession-replies-under-retired-key-ignored c.hasRetiredKey(k)
	if !ok || k == nil || k.Server != envelope.Server || c.hasRetiredKey(k) || c.Engine.GetCloseError() != nil {
		return
	}
	if c.hasLeftRelay(k) {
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
	if err != nil || !isAnswerTo(&reply, k.Request) {
		return
	}
	// 14 servers knew a range before any coin in it was minted. So the others are no quorum, and a wallet that ignores
	// these replies until it has the succession stores no coin with a wrong value. The Observer starts that download.
	//safeguard:false reply-waits-for-value-range
	if c.Engine.Config.Fleet.MayLackValues(reply.FleetSequence, k.Request.Coins) {
		if c.Engine.Config.Observer != nil {
			c.Engine.Config.Observer.ObserveReply(k.Server, k.Request, &reply, k.original.SentAt)
		}
		return
	}
	if reply.Status == wire.StatusBusy {
		if k.Request.Op == wire.OpVote {
			c.Load.NeedsAdmission, c.loadAt = true, c.Engine.Now()
		}
		return
	}
	// A separate relay speaks for its server only in a notice, which two servers verify.
	isFromServer := k.relay == nil
	if isFromServer {
		c.Load, c.loadAt = reply.Load, c.Engine.Now()
	}
	if reply.Op == wire.OpVote && reply.Status == wire.StatusOK {
		c.FleetRoundTrip = reply.Delays.FleetRoundTrip
	}
	original := k.original
	// An OpCollect stays open and may be repeated. So does a poll that has only drawn a push.
	// The answer that starts a repair says nothing of the link under that load.
	if k.Request.Op != wire.OpCollect && (reply.Notice == nil || !reply.Notice.IsPushed) {
		if !original.isAnswered && (reply.Notice == nil || len(reply.Notice.Repairs) == 0) {
			c.measureRoundTrip(k)
		}
		if original.isAnswered = true; k.Request.Op != wire.OpPoll {
			c.CloseCall(original)
		}
	}
	if c.Engine.Config.Observer != nil {
		c.Engine.Config.Observer.ObserveReply(k.Server, k.Request, &reply, original.SentAt)
	}
	var entries []ledger.Entry
	if c.Serving = c.Serving.Without(k.Server); reply.Status == wire.StatusOK {
		c.Serving = c.Serving.With(k.Server)
	}
	if reply.Status == wire.StatusOK && isFromServer {
		entries = c.Engine.Ledger.AcceptIncarnation(k.Server, original.Baseline, &reply)
	}
	needsRepair := len(entries) > 0 && entries[0].Kind == ledger.EntryRecovery
	c.Engine.Commit(entries, nil)
	if original.OnReply(original, &reply); needsRepair {
		c.Repairs.ScheduleRepair(quorum.Set(0).With(k.Server))
	}
}

// replaceKey repeats k under the next key, once. Key shares have no next key: an epoch or an issuer has changed, which voids the tickets too.
func (c *Caller) replaceKey(k *Call) {
	if k.relay != nil {
		// The hint says nothing of a coin. A request for tickets times out, and moves to another server.
		if k.Request.Op == wire.OpPoll && k.OnReply != nil {
			k.OnReply(k, nil)
		}
		return
	}
	if k.hasShares {
		k.isAnswered = true
		c.CloseCall(k)
		k.OnReply(k, nil)
		return
	}
	if k.replacement != nil || k.keyCoin.Generation == 0 {
		return
	}
	keyCount := 0
	for attempt := k.original; attempt != nil; attempt = attempt.replacement {
		keyCount++
	}
	if c.noteKeyMiss(k.Server, k.keyCoin); !k.original.isAnswered {
		var key Key
		// A server that lacks the oldest coin probably lacks all, and a payment does not wait to find out.
		if keyCount < maxKeyMisses && k.Request.Op != wire.OpVote {
			key = c.ChooseKey(k.Server)
		}
		k.replacement = &Call{Server: k.Server, Request: k.Request, original: k.original}
		c.sealCall(k.replacement, &key)
		c.Transmit([]*Call{k.replacement}, k.via)
	}
}

// isAnswerTo reports whether reply has the operation and the length that request calls for.
func isAnswerTo(reply *wire.Reply, request *wire.Request) bool {
	return reply.Op == request.Op && (reply.Status != wire.StatusOK || reply.Op == wire.OpCollect || len(reply.Reports)+len(reply.Results) == len(request.Coins))
}
