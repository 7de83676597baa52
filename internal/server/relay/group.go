package relay

import (
	"sync"
	"time"

	"example.com/lodestone/internal/fifo"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/wire"
)

const (
	// groupLinger is how long a reply waits for the other replies of its group.
	groupLinger = 60 * time.Millisecond
	// groupTTL is how long a group accepts replies. Beyond maxGroupCount, the oldest group ends early.
	groupTTL      = 5 * time.Second
	maxGroupCount = 1 << 17
)

// replyGroup gathers the replies to one bundle, so that they return in as few packets as possible.
type replyGroup struct {
	endpoint wire.Endpoint
	openedAt time.Duration
	packet   []byte
	// missingCount is 0 once the group has ended.
	missingCount int32
	// remainingBytes is what the amplification limit still allows for the replies of peers.
	remainingBytes int32
}

type groupDeadline struct {
	id uint32
	at time.Duration
}

// groupTable holds the reply groups in the order of their IDs.
type groupTable struct {
	self coin.ServerIndex

	mutex     sync.Mutex
	firstID   uint32
	groups    fifo.Queue[replyGroup]
	lingering fifo.Queue[groupDeadline]
}

// open returns the ID of group.
func (g *groupTable) open(group replyGroup) uint32 {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	id := g.firstID + uint32(g.groups.Len())
	if g.groups.Len() >= maxGroupCount {
		g.removeOldest()
	}
	g.groups.Push(group)
	return id
}

func (g *groupTable) removeOldest() {
	g.groups.Pop()
	g.firstID++
}

// find returns group id, or nil if it has ended. The caller holds the mutex.
func (g *groupTable) find(id uint32) *replyGroup {
	if index := id - g.firstID; index < uint32(g.groups.Len()) && g.groups.At(int(index)).missingCount > 0 {
		return g.groups.At(int(index))
	}
	return nil
}

// addReply adds envelope to group id, and the packets that this completes
// to out. An envelope without a frame stands for a request or reply that was dropped.
func (g *groupTable) addReply(out *delivery, id uint32, envelope wire.Envelope) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	group := g.find(id)
	if group == nil {
		return
	}
	size := wire.PacketHeaderSize + wire.MaxEnvelopeOverhead + len(envelope.Frame)
	chargedBytes := int32(size)
	if envelope.Server == g.self {
		chargedBytes = 0
	}
	if envelope.Frame != nil && chargedBytes <= group.remainingBytes && fitsPacket(group.endpoint, wire.PacketHeaderSize, envelope.Frame) {
		if !fitsPacket(group.endpoint, len(group.packet), envelope.Frame) {
			out.takePacket(group)
		}
		if group.packet == nil {
			group.packet = make([]byte, 0, min(int(group.missingCount)*size, wire.MaxDatagramSize))
			if group.missingCount > 1 {
				g.lingering.Push(groupDeadline{id, out.now + groupLinger})
			}
		}
		group.packet, group.remainingBytes = wire.AppendEnvelope(group.packet, envelope), group.remainingBytes-chargedBytes
	}
	if group.missingCount--; group.missingCount == 0 {
		out.takePacket(group)
	}
}

// expire adds the replies that have lingered to out, and removes the groups that have ended.
func (g *groupTable) expire(out *delivery) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	for g.lingering.Len() > 0 && g.lingering.At(0).at <= out.now {
		if group := g.find(g.lingering.Pop().id); group != nil {
			out.takePacket(group)
		}
	}
	for g.groups.Len() > 0 && (g.groups.At(0).missingCount == 0 || out.now-g.groups.At(0).openedAt > groupTTL) {
		out.takePacket(g.groups.At(0))
		g.removeOldest()
	}
}
