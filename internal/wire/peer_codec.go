package wire

import (
	"crypto/ed25519"
	"encoding/binary"
	"math"
	"slices"
	"sync"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/replica"
)

// The first byte of a peer message.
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
	kindRelayed
	kindPing
	kindCompare
	kindCompareReply
	kindDiff
	kindDiffReply
	kindClose
	kindIssueRequest
	kindIssueReply
	kindMigrationStatus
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
	kindPing:             func() PeerMessage { return new(Ping) },
	kindDiff:             func() PeerMessage { return new(Diff) },
	kindDiffReply:        func() PeerMessage { return new(DiffReply) },
	kindClose:            func() PeerMessage { return new(Close) },
	kindIssueRequest:     func() PeerMessage { return new(IssueRequest) },
	kindIssueReply:       func() PeerMessage { return new(IssueReply) },
	kindMigrationStatus:  func() PeerMessage { return new(MigrationStatus) },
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

// ParsePeerMessage decodes data or returns ErrMalformed. The result does not alias data.
func ParsePeerMessage(data []byte) (PeerMessage, error) {
	if len(data) == 0 {
		return nil, ErrMalformed
	}
	if int(data[0]) > PeerKindCount || peerMessageConstructors[data[0]] == nil {
		return nil, ErrUnknownKind
	}
	message := peerMessageConstructors[data[0]]()
	decoder := codec{data: data[1:], decoding: true}
	message.code(&decoder)
	return message, decoder.finish()
}

func (*Heartbeat) getKind() uint8        { return kindHeartbeat }
func (*SetRead) getKind() uint8          { return kindSetRead }
func (*SetReply) getKind() uint8         { return kindSetReply }
func (*TicketCheck) getKind() uint8      { return kindTicketCheck }
func (*TicketCheckReply) getKind() uint8 { return kindTicketCheckReply }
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
		codeVarint(c, &incarnation.Number)
		codeVarint(c, &incarnation.Horizon)
		codeVarint(c, &incarnation.Trust)
		c.require(incarnation.Trust <= replica.TrustEstablished)
		codeLength(c, &incarnation.Predecessors, replica.MaxPredecessors)
		for predecessor := range incarnation.Predecessors {
			codeFixed(c, &incarnation.Predecessors[predecessor], 8)
		}
		codeVarint(c, &incarnation.KeyNumber)
		codeLength(c, &incarnation.Signature, ed25519.SignatureSize)
		c.codeBytes(incarnation.Signature)
	}
	if c.decoding {
		slices.SortFunc(*set, replica.CompareIncarnations)
	}
}

func (m *Heartbeat) code(c *codec) {
	codeFixed(c, &m.Process, 8)
	codeFixed(c, &m.Epoch, 8)
	c.codeFlags(&m.HasIncarnation, &m.Serving, &m.IsDiscarded, &m.IsMigrating)
	c.codeBytes(m.MACKey[:])
	m.Own.code(c)
	m.Seen.code(c)
	codeVarint(c, &m.Incarnations)
	c.codeMilliseconds(&m.Clock)
	codeVarint(c, &m.BlockCount)
	c.require(m.BlockCount <= BlockLimit)
	codeAscendingSlice(c, &m.EmptyRanges, BlockLimit/MaxComparedBlocks)
	c.require(len(m.EmptyRanges)%2 == 0)
	codeVarint(c, &m.Live)
	codeFixed(c, &m.MergedRevision, 8)
	c.codeSet(&m.Set)
	codeVarint(c, &m.Sequence)
	codeVarint(c, &m.Echo)
	codeVarint(c, &m.GenerationCeiling)
}

func (m *Ping) code(c *codec) {
	c.codeFlags(&m.IsBulk) // GetPeerClass reads it here.
	codeVarint(c, &m.SentAt)
	codeVarint(c, &m.Echo)
	codeVarint(c, &m.Queueing)
	m.Repair.code(c)
	c.codeFlags(&m.Overload.IsCongested, &m.Overload.IsLimiting)
	codeFixed(c, &m.Overload.SyncDelay, 1)
}

func (m *SetReply) code(c *codec) {
	m.Exchange.code(c)
	codeFixed(c, &m.Process, 8)
	c.codeFlags(&m.Serving)
	c.codeSet(&m.Set)
}

// GetCheckOrder returns the sort key of version in a TicketCheck, which codes the differences of these keys.
func GetCheckOrder(version coin.Version) uint64 {
	return uint64(version.Generation)<<32 | uint64(version.Coin)
}

func (m *TicketCheck) code(c *codec) {
	codeFixed(c, &m.ID, 8)
	var previous uint64
	if codeLength(c, &m.Coins, MaxCheckedCoins); !c.decoding {
		// A target encodes each coin 13 times, so the buffer stays in registers.
		data := slices.Grow(c.data, 3*len(m.Coins)+1)
		for _, version := range m.Coins {
			data, previous = appendGap(data, GetCheckOrder(version)-previous), GetCheckOrder(version)
		}
		c.data = data
		return
	}
	for index := range m.Coins {
		var difference uint64
		codeVarint(c, &difference)
		previous += difference
		m.Coins[index] = coin.Version{Coin: coin.ID(previous), Generation: coin.Generation(previous >> 32)}
	}
}

// appendGap is binary.AppendUvarint. A storm's gaps take two or three bytes at random, so it does not branch on that.
func appendGap(data []byte, gap uint64) []byte {
	if gap < 1<<7 || gap >= 1<<21 {
		return binary.AppendUvarint(data, gap)
	}
	thirdByteCount := (1<<14 - 1 - gap) >> 63
	data = append(data, byte(gap)|0x80, byte(gap>>7)&0x7f|byte(thirdByteCount<<7), byte(gap>>14))
	return data[:len(data)-1+int(thirdByteCount)]
}

func (m *TicketCheckReply) code(c *codec) {
	m.Exchange.code(c)
	codeFixed(c, &m.Process, 8)
	codeVarint(c, &m.Uptime)
	c.codeIndexes(&m.Refused, MaxCheckedCoins)
}
