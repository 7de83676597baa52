package settle

import (
	"fmt"
	"strings"
	"time"

	"example.com/lodestone/internal/channel"
	"example.com/lodestone/internal/fifo"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/wire"
)

// Service times on one core. They add up to about the 23 µs that a server spends on a payment, and the 8 µs on a fix.
const (
	systemCallCost  = 3 * time.Microsecond
	packetCost      = 3 * time.Microsecond
	frameCost       = 2 * time.Microsecond
	publicKeyCost   = 90 * time.Microsecond
	peerMessageCost = 1 * time.Microsecond
	byteCost        = 15 * time.Nanosecond
	// Anti-entropy only copies and compares the bytes of a DiffReply.
	diffByteCost = 2 * time.Nanosecond
	tickCost     = 5 * time.Microsecond
	flushCost    = 20 * time.Microsecond
)

// Sizes of the input queues, in bytes, as in the server.
const (
	streamReadSize, streamQueueLimit       = 8 << 10, 64 << 20
	linkReadSize, linkQueueLimit           = 64 << 10, 3 * wire.MaxPeerMessageSize
	publicKeyReadSize, publicKeyQueueLimit = 512, 8 << 20
)

var diffReplyKind = wire.EncodePeerMessage(new(wire.DiffReply))[0]

// capacity describes the hardware of every server.
type capacity struct {
	// slowdown multiplies each service time, so that fewer payments saturate a server.
	slowdown int
	syncTime time.Duration
	// socketLimit is the number of datagrams that the socket holds.
	socketLimit int
}

// processor is the core and the input queues of one server process. It runs its tasks in order of arrival.
type processor struct {
	machine *machine
	tasks   fifo.Queue[func()]
	// busyUntil is when the work that has been charged ends. It may be within the current step.
	busyUntil time.Duration
	// isActive means that runTasks is running or has a timer.
	isActive bool

	socket, streams inputQueue[wire.Packet]
	// publicKeyPackets stands for the worker that opens requests under the public key. Its limit holds as many
	// seconds of work as on a real core.
	publicKeyPackets inputQueue[wire.Packet]
	links            [fleetSize][wire.PeerClassCount]inputQueue[[]byte]
}

// inputQueue is a bounded queue whose reader takes one batch at a time, and then yields the processor.
type inputQueue[T any] struct {
	processor       *processor
	limit, readSize int
	getSize         func(T) int
	handle          func([]T)

	items fifo.Queue[T]
	size  int
}

func newProcessor(m *machine) *processor {
	p := &processor{machine: m}
	p.socket = inputQueue[wire.Packet]{
		processor: p, limit: m.world.capacity.socketLimit, readSize: wire.MaxDatagramBatch,
		getSize: func(wire.Packet) int { return 1 }, handle: p.handlePackets,
	}
	p.streams = inputQueue[wire.Packet]{
		processor: p, limit: streamQueueLimit, readSize: streamReadSize,
		getSize: getPacketSize, handle: p.handlePackets,
	}
	p.publicKeyPackets = inputQueue[wire.Packet]{
		processor: p, limit: publicKeyQueueLimit / m.world.capacity.slowdown, readSize: publicKeyReadSize,
		getSize: getPacketSize, handle: p.handlePublicKeyPackets,
	}
	for peer := range fleetSize.All().Members() {
		for class := range wire.PeerClassCount {
			p.links[peer][class] = inputQueue[[]byte]{
				processor: p, limit: linkQueueLimit, readSize: linkReadSize,
				getSize: func(message []byte) int { return len(message) },
				handle:  func(messages [][]byte) { p.handlePeerMessages(peer, messages) },
			}
		}
	}
	return p
}

func getPacketSize(packet wire.Packet) int { return len(packet.Data) }

// push drops item if q is full.
func (q *inputQueue[T]) push(item T) {
	if q.size+q.getSize(item) > q.limit {
		q.processor.machine.world.overflowCount++
		return
	}
	q.items.Push(item)
	q.size += q.getSize(item)
	if q.items.Len() == 1 {
		q.processor.submitTask(q.readBatch)
	}
}

func (q *inputQueue[T]) readBatch() {
	var batch []T
	for initialSize := q.size; q.items.Len() > 0 && initialSize-q.size < q.readSize; {
		item := q.items.Pop()
		batch, q.size = append(batch, item), q.size-q.getSize(item)
	}
	q.processor.chargeTime("reads", systemCallCost)
	q.handle(batch)
	if q.items.Len() > 0 {
		q.processor.submitTask(q.readBatch)
	}
}

func (p *processor) submitTask(task func()) {
	p.tasks.Push(task)
	p.resumeTasks()
}

func (p *processor) resumeTasks() {
	if !p.isActive {
		p.runTasks()
	}
}

// runTasks starts the tasks that fall within the current step, unless the process is paused or has ended.
func (p *processor) runTasks() {
	w := p.machine.world
	p.isActive = true
	for p.tasks.Len() > 0 && p.machine.processor == p && !p.machine.isPaused() {
		if p.busyUntil >= w.now+stepTime {
			w.startTimer(p.getBacklog(), p.runTasks)
			return
		}
		p.tasks.Pop()()
	}
	p.isActive = false
}

// getBacklog returns the whole steps until the charged work ends.
func (p *processor) getBacklog() time.Duration {
	return max(p.busyUntil-p.machine.world.now, 0).Truncate(stepTime)
}

// chargeTime adds cost to the current task, and returns the delay of the output that follows it.
// A nil processor has no service times.
func (p *processor) chargeTime(category string, cost time.Duration) time.Duration {
	if p == nil {
		return 0
	}
	w := p.machine.world
	cost *= time.Duration(w.capacity.slowdown)
	p.busyUntil = max(p.busyUntil, w.now) + cost
	if *logsProgress {
		w.serviceTimes[category] += cost
	}
	return p.getBacklog()
}

// chargePacket charges the receipt or the sending of a packet, and returns the result of chargeTime.
func (p *processor) chargePacket(category string, data []byte) time.Duration {
	cost := packetCost + time.Duration(len(data))*byteCost
	for range wire.ParseEnvelopes(data) {
		cost += frameCost
	}
	return p.chargeTime(category, cost)
}

// chargeMessage charges the receipt or the sending of a peer message, and returns the result of chargeTime.
func (p *processor) chargeMessage(message []byte) time.Duration {
	category := "relayed frames"
	if *logsProgress {
		if parsed, err := wire.ParsePeerMessage(message); err == nil {
			category = strings.TrimPrefix(fmt.Sprintf("%T", parsed), "*wire.")
		}
	}
	costPerByte := byteCost
	if message[0] == diffReplyKind {
		costPerByte = diffByteCost
	}
	return p.chargeTime(category, peerMessageCost+time.Duration(len(message))*costPerByte)
}

// countPublicKeyFrames counts the frames of packet that this server opens with its private key.
func (p *processor) countPublicKeyFrames(packet wire.Packet) (count int) {
	for envelope := range wire.ParseEnvelopes(packet.Data) {
		header, _ := channel.ParseHeader(envelope.Frame)
		if envelope.Server == p.machine.index && header.Kind == channel.KindPublicKey {
			count++
		}
	}
	return count
}

func (p *processor) handlePackets(packets []wire.Packet) {
	for index, packet := range packets {
		p.chargePacket("requests", packet.Data)
		if p.countPublicKeyFrames(packet) > 0 {
			p.publicKeyPackets.push(packet)
			// The empty packet keeps the size of the batch, from which the server detects a queue.
			packets[index].Data = nil
		}
	}
	p.machine.node.HandlePackets(packets)
}

func (p *processor) handlePublicKeyPackets(packets []wire.Packet) {
	for _, packet := range packets {
		p.chargeTime("public key", time.Duration(p.countPublicKeyFrames(packet))*publicKeyCost)
	}
	p.machine.node.HandlePackets(packets)
}

func (p *processor) handlePeerMessages(peer coin.ServerIndex, messages [][]byte) {
	for _, message := range messages {
		p.chargeMessage(message)
	}
	p.machine.node.HandlePeerMessages(peer, messages)
}
