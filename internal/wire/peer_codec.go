package wire

import (
	"math"
	"slices"
	"sync"

	"example.com/lodestone/internal/protocol/replica"
)

// The first byte of a peer message. A blank number is retired: an earlier release gave it another format.
const (
	kindHeartbeat = iota + 1
	kindSetRead
	kindSetReply
	kindQuery
	kindQueryReply
	kindTicketCheck
	kindTicketCheckReply
	kindPropose
	kindEndorse
	kindCertify
	_
	_
	kindRelayed
	kindPing
	_
	kindCompare
	kindCompareReply
	kindFractureList
	kindDiff
	kindDiffReply
	kindAbstain
)

// PeerKindCount is the number of peer message kinds, and the highest first byte of a peer message.
const PeerKindCount = len(peerMessageConstructors) - 1

var peerMessageConstructors = [...]func() PeerMessage{
	kindHeartbeat:        func() PeerMessage { return new(Heartbeat) },
	kindSetRead:          func() PeerMessage { return new(SetRead) },
	kindSetReply:         func() PeerMessage { return new(SetReply) },
	kindQuery:            func() PeerMessage { return new(Query) },
	kindQueryReply:       func() PeerMessage { return new(QueryReply) },
	kindTicketCheck:      func() PeerMessage { return new(TicketCheck) },
	kindTicketCheckReply: func() PeerMessage { return new(TicketCheckReply) },
	kindPropose:          func() PeerMessage { return new(Propose) },
	kindEndorse:          func() PeerMessage { return new(Endorse) },
	kindCertify:          func() PeerMessage { return new(Certify) },
	kindCompare:          func() PeerMessage { return new(Compare) },
	kindCompareReply:     func() PeerMessage { return new(CompareReply) },
	kindRelayed:          func() PeerMessage { return new(Relayed) },
	kindPing:             func() PeerMessage { return new(Ping) },
	kindFractureList:     func() PeerMessage { return new(FractureList) },
	kindDiff:             func() PeerMessage { return new(Diff) },
	kindDiffReply:        func() PeerMessage { return new(DiffReply) },
	kindAbstain:          func() PeerMessage { return new(Abstain) },
}

// EncodePeerMessage returns the encoding of message.
func EncodePeerMessage(message PeerMessage) []byte {
	encoder, _ := encoderPool.Get().(*codec)
	defer encoderPool.Put(encoder)
	encoder.data = append(encoder.data[:0], message.getKind())
	message.code(encoder)
	return slices.Clone(encoder.data)
}

// encoderPool keeps grown buffers, so that a message costs one allocation of its own size.
var encoderPool = sync.Pool{New: func() any { return new(codec) }}

// ParsePeerMessage decodes data or returns ErrMalformed. Only Relayed.Frame aliases data.
func ParsePeerMessage(data []byte) (PeerMessage, error) {
	if len(data) == 0 || int(data[0]) > PeerKindCount || peerMessageConstructors[data[0]] == nil {
		return nil, ErrMalformed
	}
	message := peerMessageConstructors[data[0]]()
	decoder := codec{data: data[1:], decoding: true}
	message.code(&decoder)
	return message, decoder.finish()
}

// relayedHeaderSize is the number of bytes before the frame of an encoded Relayed.
const relayedHeaderSize = 10

// EncodeRelayed is EncodePeerMessage for the most frequent message, with one allocation.
func EncodeRelayed(message Relayed) []byte {
	encoder := codec{data: append(make([]byte, 0, relayedHeaderSize+len(message.Frame)), kindRelayed)}
	message.code(&encoder)
	return encoder.data
}

// ParseRelayed is ParsePeerMessage for the most frequent message, without an
// allocation. It returns false unless data is a valid Relayed.
func ParseRelayed(data []byte) (message Relayed, ok bool) {
	if len(data) == 0 || data[0] != kindRelayed {
		return message, false
	}
	decoder := codec{data: data[1:], decoding: true}
	message.code(&decoder)
	return message, decoder.finish() == nil
}

// AppendProposals appends the encoding of proposals, which an endorsement covers, to buffer.
func AppendProposals(buffer []byte, proposals []Proposal) []byte {
	encoder := codec{data: buffer}
	encoder.codeProposals(&proposals)
	return encoder.data
}

func (*Heartbeat) getKind() uint8        { return kindHeartbeat }
func (*SetRead) getKind() uint8          { return kindSetRead }
func (*SetReply) getKind() uint8         { return kindSetReply }
func (*Query) getKind() uint8            { return kindQuery }
func (*QueryReply) getKind() uint8       { return kindQueryReply }
func (*TicketCheck) getKind() uint8      { return kindTicketCheck }
func (*TicketCheckReply) getKind() uint8 { return kindTicketCheckReply }
func (*Propose) getKind() uint8          { return kindPropose }
func (*Endorse) getKind() uint8          { return kindEndorse }
func (*Certify) getKind() uint8          { return kindCertify }
func (*Relayed) getKind() uint8          { return kindRelayed }
func (*Ping) getKind() uint8             { return kindPing }

func (e *Exchange) code(c *codec) {
	codeFixed(c, &e.ID, 8)
	codeFixed(c, &e.Epoch, 8)
}

func (p *LogPosition) code(c *codec) {
	codeFixed(c, &p.Incarnation, 8)
	codeVarint(c, &p.Position)
}

func (c *codec) codeSet(set *[]replica.Incarnation) {
	codeLength(c, set, math.MaxInt32)
	for index := range *set {
		incarnation := &(*set)[index]
		c.codeServer(&incarnation.Server)
		codeFixed(c, &incarnation.ID, 8)
		codeLength(c, &incarnation.Predecessors, math.MaxInt32)
		for predecessor := range incarnation.Predecessors {
			codeFixed(c, &incarnation.Predecessors[predecessor], 8)
		}
	}
}

func (m *Heartbeat) code(c *codec) {
	codeFixed(c, &m.Process, 8)
	codeFixed(c, &m.Epoch, 8)
	c.codeFlags(&m.HasIncarnation, &m.Serving)
	c.codeBytes(m.MACKey[:])
	m.Own.code(c)
	m.Seen.code(c)
	codeVarint(c, &m.Incarnations)
	codeFixed(c, &m.Cookie, 4)
	codeVarint(c, &m.BlockCount)
	c.require(m.BlockCount <= BlockLimit)
	codeLength(c, &m.EmptyRanges, BlockLimit/MaxComparedBlocks/8)
	c.codeBytes(m.EmptyRanges)
	codeVarint(c, &m.Live)
	codeVarint(c, &m.NoticeRate)
	c.codeSet(&m.Set)
}

func (m *Ping) code(c *codec) {
	codeVarint(c, &m.SentAt)
	codeVarint(c, &m.Echo)
}

func (m *SetReply) code(c *codec) {
	m.Exchange.code(c)
	codeFixed(c, &m.Process, 8)
	c.codeFlags(&m.Serving)
	c.codeSet(&m.Set)
}

func (m *Query) code(c *codec) {
	m.Exchange.code(c)
	codeAscendingSlice(c, &m.Coins, MaxRequestCoins)
}

func (m *QueryReply) code(c *codec) {
	m.Exchange.code(c)
	c.codeReports(&m.Reports)
}

func (m *TicketCheck) code(c *codec) {
	m.Exchange.code(c)
	codeLength(c, &m.Tickets, MaxCheckedTickets)
	if c.decoding {
		m.Coins = slices.Grow(m.Coins, 2*len(m.Tickets))
	}
	coinIndex := 0
	for index := range m.Tickets {
		ticket := &m.Tickets[index]
		codeVarint(c, &ticket.Expiry)
		c.codeBytes(ticket.MAC[:])
		codeVarint(c, &ticket.CoinCount)
		if c.require(int64(ticket.CoinCount) <= int64(min(MaxRequestCoins, len(c.data)))); c.failed {
			return
		}
		var next uint64
		for range ticket.CoinCount {
			if c.decoding {
				m.Coins = append(m.Coins, 0)
			}
			codeAscending(c, &m.Coins[coinIndex], &next)
			coinIndex++
		}
	}
}

func (m *TicketCheckReply) code(c *codec) {
	m.Exchange.code(c)
	codeLength(c, &m.Verdicts, MaxCheckedTickets)
	for index := range m.Verdicts {
		codeVarint(c, &m.Verdicts[index])
	}
}

func (c *codec) codeProposals(proposals *[]Proposal) {
	codeLength(c, proposals, MaxRequestCoins)
	var next uint64
	for index := range *proposals {
		proposal := &(*proposals)[index]
		codeAscending(c, &proposal.Coin, &next)
		codeVarint(c, &proposal.Record.Generation)
		c.codeBytes(proposal.Record.Tag[:])
		codeVarint(c, &proposal.Round)
	}
}

func (m *Propose) code(c *codec) {
	m.Exchange.code(c)
	c.codeProposals(&m.Proposals)
}

func (m *Endorse) code(c *codec) {
	m.Exchange.code(c)
	c.codeIndexes(&m.Omitted, MaxRequestCoins)
	for server := range m.MACs {
		c.codeBytes(m.MACs[server][:])
	}
}

func (m *Certify) code(c *codec) {
	c.codeProposals(&m.Proposals)
	codeLength(c, &m.Endorsements, len(Endorse{}.MACs))
	for index := range m.Endorsements {
		endorsement := &m.Endorsements[index]
		c.codeServer(&endorsement.Issuer)
		c.codeIndexes(&endorsement.Omitted, len(m.Proposals))
		c.codeBytes(endorsement.MAC[:])
	}
}

func (m *Relayed) code(c *codec) {
	codeFixed(c, &m.Group, 4)
	codeFixed(c, &m.Client, 4)
	c.codeFlags(&m.IsReply)
	c.codeRest(&m.Frame)
}
