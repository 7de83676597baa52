package server

import (
	"sync"

	"example.com/lodestone/internal/channel"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/protocol/replica"
	"example.com/lodestone/internal/wire"
)

const (
	// publicKeyRate and publicKeyBurst limit HPKE opens, at about 90 µs each, to
	// less than half a core.
	publicKeyRate  = 4000
	publicKeyBurst = 400
	// Requests are refused while more than maxHeldOutputs messages or maxHeldBytes wait for a sync.
	maxHeldOutputs = 1 << 16
	maxHeldBytes   = 128 << 20
	// maxPacketFrames is the most frames that are read from one packet.
	maxPacketFrames = 64
)

// call is one wallet request on its way through the Node.
type call struct {
	route  route
	header channel.Header
	// frame aliases the host's buffer and is nil once it has been opened.
	frame []byte
	// keys holds the ANs that may open a keyed frame: the record's, then the vote's.
	keys     [2]coin.AuthenticityNumber
	keyCount int
	// epoch is the epoch under which tickets were verified.
	epoch quorum.Epoch

	session     channel.Session
	isOpen      bool
	isMalformed bool
	// request aliases parser. Of a fix, only its Op and lengths are valid after openCall.
	request    wire.Request
	parser     wire.RequestParser
	reply      wire.Reply
	replyNonce channel.Nonce

	// ballots, roots and fix are the request's hashes and signatures,
	// evaluated outside the lock. A root is unset for a proof without a path.
	ballots []replica.Ballot
	roots   []coin.Root
	fix     *pendingFix
	// hasQueried means that the peers' reports have been applied for this call.
	hasQueried bool
}

var callPool = sync.Pool{New: func() any { return new(call) }}

// newCall returns an empty call. endTurn recycles it once its reply is sealed.
func newCall() *call {
	c, _ := callPool.Get().(*call)
	return c
}

func recycleCall(c *call) {
	*c = call{parser: c.parser, ballots: c.ballots[:0], roots: c.roots[:0]}
	callPool.Put(c)
}

// HandlePackets serves or relays the frames of packets, which it does not retain.
func (n *Node) HandlePackets(packets []wire.Packet) {
	calls := make([]*call, 0, len(packets))
	relayed := make([]output, 0, maxPacketFrames)
	var envelopes [maxPacketFrames]wire.Envelope
	livePeers := quorum.Set(n.peers.sharedLive.Load())
	for _, packet := range packets {
		frameCount := 0
		for envelope := range wire.ParseEnvelopes(packet.Data) {
			_, isRequest := channel.ParseHeader(envelope.Frame)
			if isRequest && frameCount < len(envelopes) &&
				(envelope.Server == n.config.Self || livePeers.Has(envelope.Server) && n.relayWindow.acquire(envelope.Server)) {
				envelopes[frameCount] = envelope
				frameCount++
			}
		}
		if frameCount == 0 {
			continue
		}
		origin := route{kind: routeDirect, endpoint: packet.Endpoint}
		if frameCount > 1 || envelopes[0].Server != n.config.Self {
			var ok bool
			if origin.group, ok = n.outbox.groups.open(packet.Endpoint, frameCount, n.config.Host.Now()); !ok {
				continue
			}
			origin.kind = routeGroup
		}
		for _, envelope := range envelopes[:frameCount] {
			origin.client = envelope.Client
			if envelope.Server == n.config.Self {
				calls = appendCall(calls, origin, envelope.Frame)
				continue
			}
			message := wire.EncodeRelayed(wire.Relayed{Group: origin.group, Client: envelope.Client, Frame: envelope.Frame})
			relayed = append(relayed, output{route: route{kind: routePeer, peer: envelope.Server}, data: message})
		}
	}
	n.serveCalls(calls)
	n.outbox.deliver(relayed)
}

func appendCall(calls []*call, origin route, frame []byte) []*call {
	header, ok := channel.ParseHeader(frame)
	if !ok {
		return calls
	}
	c := newCall()
	c.route, c.header, c.frame = origin, header, frame
	return append(calls, c)
}

// serveCalls serves the keyed calls, then as many public-key calls as the rate limit admits.
func (n *Node) serveCalls(calls []*call) {
	if len(calls) == 0 {
		return
	}
	var publicKeyCalls []*call
	keyedCalls := calls[:0]
	keyCoins := make([]coin.ID, 0, maxPacketFrames)
	for _, c := range calls {
		keyCoins = append(keyCoins, c.header.KeyCoin)
	}
	n.mutex.Lock()
	n.store.Prefetch(keyCoins)
	for _, c := range calls {
		c.epoch = n.epoch
		if c.header.IsKeyed {
			n.findKeys(c)
			keyedCalls = append(keyedCalls, c)
			continue
		}
		n.publicKeyBudget.refill(n.config.Host.Now(), publicKeyRate, publicKeyBurst)
		if n.publicKeyBudget.take() {
			publicKeyCalls = append(publicKeyCalls, c)
		} else {
			n.counters.RateLimitedFrames++
			n.pacer.hasRefused = true
		}
	}
	n.mutex.Unlock()
	n.openAndDispatch(keyedCalls)
	n.openAndDispatch(publicKeyCalls)
}

func (n *Node) findKeys(c *call) {
	state := n.store.Get(c.header.KeyCoin)
	if state.HasNumber {
		c.keys[c.keyCount] = state.Number
		c.keyCount++
	}
	if state.HasVote {
		c.keys[c.keyCount] = state.VoteNumber
		c.keyCount++
	}
}

func (n *Node) openAndDispatch(calls []*call) {
	if len(calls) == 0 {
		return
	}
	t := newTurn()
	t.ids = t.ids[:0]
	for _, c := range calls {
		n.openCall(t, c)
	}
	n.lockTurn(t)
	n.store.Prefetch(t.ids)
	isOverloaded := n.outbox.heldCount.Load() > maxHeldOutputs || n.outbox.heldBytes.Load() > maxHeldBytes
	for _, c := range calls {
		switch {
		case !c.isOpen && c.header.IsKeyed:
			n.counters.UnknownKeyFrames++
			t.addOutput(false, output{route: c.route, server: n.config.Self, data: channel.BuildUnknownKeyFrame(c.header)})
		case !c.isOpen || c.isMalformed:
			n.counters.MalformedMessages++
		case n.phase != PhaseServing:
			n.refuse(t, c, wire.StatusRecovering)
		case isOverloaded:
			n.refuse(t, c, wire.StatusBusy)
		default:
			n.counters.Requests[c.request.Op]++
			n.dispatch(t, c)
		}
	}
	fixes := n.takeQueuedFixes(false)
	n.endTurn(t)
	n.checkFixes(fixes)
}

// openCall decrypts and parses c, does its hashing, and adds the coins that its
// dispatch reads in full to t.ids. It runs without the lock.
func (n *Node) openCall(t *turn, c *call) {
	var plaintext []byte
	err := channel.ErrUnauthenticated
	if !c.header.IsKeyed {
		c.session, plaintext, err = channel.OpenPublicKeyRequest(c.frame, n.config.ChannelKey)
	}
	for index := 0; index < c.keyCount && err != nil; index++ {
		c.session, plaintext, err = channel.OpenKeyedRequest(t.plaintext[:0], c.frame, c.keys[index])
	}
	c.frame, c.isOpen = nil, err == nil
	if !c.isOpen {
		return
	}
	t.plaintext = plaintext
	c.request, err = t.parser.Parse(plaintext)
	c.isMalformed = err != nil || c.request.Op == wire.OpTicket && !n.others.Has(c.request.Target) ||
		c.request.Op.NeedsStream(c.header.IsKeyed) && c.route.endpoint.Stream == 0
	if c.isMalformed {
		return
	}
	if c.request.Op == wire.OpFix {
		c.fix = n.buildPendingFix(t, c)
		return
	}
	// Any other request is read again, so c keeps its storage.
	c.parser, t.parser = t.parser, c.parser
	n.evaluateBallots(c)
	n.evaluateScan(c)
	n.evaluateProofs(c)
	if op := c.request.Op; op == wire.OpTicket || op == wire.OpVote || op == wire.OpCheck {
		for _, version := range c.request.Coins {
			t.ids = append(t.ids, version.Coin)
		}
	}
}

// dispatch serves c, now or after a query of the peers.
func (n *Node) dispatch(t *turn, c *call) {
	switch c.request.Op {
	case wire.OpPoll:
		n.servePoll(t, c)
	case wire.OpCheck, wire.OpVote:
		n.serveVote(t, c)
	case wire.OpAdmit:
		n.serveAdmit(t, c)
	case wire.OpTicket:
		n.serveTicket(t, c)
	case wire.OpFix:
		n.serveFix(t, c)
	case wire.OpLookup:
		n.serveLookup(t, c)
	case wire.OpScan:
		n.serveScan(t, c)
	default:
	}
}
