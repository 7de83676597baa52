package transport

import (
	"errors"
	"sync"
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/wire"
)

const (
	// datagramQueueLimit bounds the datagrams that one socket queues for one server.
	datagramQueueLimit = 8192
	// batchDelay is how long a packet waits for others under ClientOptions.MergePackets or IsBatched.
	batchDelay = time.Millisecond
	// minBacklog is the number of datagrams in one read that shows a queue in the socket.
	minBacklog = 32
)

// mergeBuffer holds a queued datagram under ClientOptions.MergePackets.
type mergeBuffer [wire.MaxDatagramSize]byte

var mergeBufferPool = sync.Pool{New: func() any { return new(mergeBuffer) }}

// clientShard is one UDP socket of a Client with its TCP connections.
type clientShard struct {
	client *Client
	// index is that of the shard in its Client, and nextIndex that of the one that it yields Client.fillingShard to.
	index, nextIndex uint32
	// sockets serves all servers until its send buffer overflows, and then serverSockets has one set for each.
	// The kernel charges a socket for the datagrams that await an ARP reply, so a few stopped machines on the
	// local network would block those for all others. Both belong to sendDatagrams while that runs.
	sockets       socketSet
	serverSockets []socketSet
	wakeup        chan struct{}
	// takenBuffers has the datagrams of the batch that sendDatagrams is sending, if they are in a mergeBuffer.
	takenBuffers [][]byte

	mutex sync.Mutex
	// datagrams and streams are indexed by server. A stream is nil until its first packet.
	datagrams [][][]byte
	streams   []*clientStream
	isClosed  bool
	// relayDatagrams is the queue of Client.SendToRelay.
	relayDatagrams []wire.Packet
}

func newClientShard(client *Client, socket *clientSocket) *clientShard {
	return &clientShard{
		client: client, sockets: socketSet{current: socket}, wakeup: make(chan struct{}, 1),
		datagrams: make([][][]byte, len(client.servers)), streams: make([]*clientStream, len(client.servers)),
	}
}

func (s *clientShard) refusePackets() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isClosed = true
}

func (s *clientShard) enqueueDatagram(server coin.ServerIndex, packet []byte) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	queue := s.datagrams[server]
	switch last := len(queue) - 1; {
	case s.isClosed || len(queue) >= datagramQueueLimit:
		s.client.dropped.Add(1)
	case s.client.options.MergePackets && last >= 0 && packet[0] == wire.Version && queue[last][0] == wire.Version &&
		len(queue[last])+len(packet)-wire.PacketHeaderSize <= wire.MaxDatagramSize:
		queue[last] = append(queue[last], packet[wire.PacketHeaderSize:]...)
	case s.client.options.MergePackets:
		buffer, _ := mergeBufferPool.Get().(*mergeBuffer)
		s.datagrams[server] = append(queue, append(buffer[:0], packet...))
		signal(s.wakeup)
	default:
		s.datagrams[server] = append(queue, packet)
		signal(s.wakeup)
	}
}

// takeDatagrams moves the queued datagrams for servers to batch, grouped by server so that
// each server is woken once. Those for a host name in its first lookup stay queued.
// A silent server gets each datagram at all its addresses.
func (s *clientShard) takeDatagrams(batch []wire.Packet, servers quorum.Set) []wire.Packet {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for server, queue := range s.datagrams {
		if len(queue) == 0 || !servers.Has(coin.ServerIndex(server)) {
			continue
		}
		remote := &s.client.servers[server]
		silence := remote.path.getSilence()
		addresses, lookupDone, err := remote.host.getAddresses(silence >= refreshSilence)
		switch {
		case lookupDone != nil:
			continue
		case len(addresses) == 0:
			remote.recordError(err)
			s.client.dropped.Add(uint64(len(queue)))
		case silence < retransmissionAge:
			addresses = addresses[:1]
		}
		for _, address := range addresses {
			for _, packet := range queue {
				batch = append(batch, wire.Packet{Endpoint: wire.Endpoint{Address: address}, Data: packet})
			}
		}
		if s.client.options.MergePackets {
			s.takenBuffers = append(s.takenBuffers, queue...)
		}
		clear(queue)
		s.datagrams[server] = queue[:0]
	}
	return batch
}

func (s *clientShard) sendDatagrams() {
	var batch []wire.Packet
	for isActive := true; isActive; {
		select {
		case <-s.wakeup:
			if s.client.options.MergePackets || s.client.options.IsBatched {
				time.Sleep(batchDelay)
			}
		case <-s.client.draining.Done():
			isActive = false
		}
		s.client.fillingShard.CompareAndSwap(s.index, s.nextIndex)
		shared := quorum.Size(len(s.client.servers)).All()
		for index := range s.serverSockets {
			server := coin.ServerIndex(index)
			shared = shared.Without(server)
			batch = s.sendQueued(&s.serverSockets[server], quorum.Set(0).With(server), batch)
		}
		batch = s.sendQueued(&s.sockets, shared, batch)
		s.sendRelayDatagrams()
		if s.sockets.current.hasOverflowed {
			s.openServerSockets()
		}
	}
}

// sendQueued sends the datagrams for servers through sockets. batch is scratch space, which it returns.
func (s *clientShard) sendQueued(sockets *socketSet, servers quorum.Set, batch []wire.Packet) []wire.Packet {
	batch = s.takeDatagrams(batch[:0], servers)
	sockets.sendBatch(s.client, batch, readClock())
	clear(batch)
	for _, data := range s.takenBuffers {
		mergeBufferPool.Put((*mergeBuffer)(data[:cap(data)]))
	}
	clear(s.takenBuffers)
	s.takenBuffers = s.takenBuffers[:0]
	return batch
}

// openServerSockets opens the missing sockets of serverSockets. After an error, the next overflow continues.
// The shared socket stays open for late replies and pushes.
func (s *clientShard) openServerSockets() {
	s.sockets.current.hasOverflowed = false
	for len(s.serverSockets) < len(s.client.servers) {
		socket, err := s.client.openSocket()
		if err != nil {
			return
		}
		s.serverSockets = append(s.serverSockets, socketSet{current: socket})
	}
}

func (s *clientShard) closeSockets() error {
	err := s.sockets.closeSockets()
	for index := range s.serverSockets {
		err = errors.Join(err, s.serverSockets[index].closeSockets())
	}
	return err
}

func (s *clientShard) enqueueStreamPacket(server coin.ServerIndex, packet []byte) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isClosed {
		return
	}
	if s.streams[server] == nil {
		c := s.client
		s.streams[server] = &clientStream{client: c, server: &c.servers[server], queue: newWriteQueue(clientQueueLimit, &c.queuedStreamBytes)}
	}
	s.streams[server].enqueuePacket(packet)
	s.streams[server].startIfIdle()
}

func (s *clientShard) findStreams(isSelected func(*clientStream) bool) (servers quorum.Set) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for server, stream := range s.streams {
		if stream != nil && isSelected(stream) {
			servers = servers.With(coin.ServerIndex(server))
		}
	}
	return servers
}
