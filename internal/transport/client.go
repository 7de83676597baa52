package transport

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/wire"
)

const (
	// closeTimeout bounds how long Client.Close tries to deliver queued packets.
	closeTimeout = 500 * time.Millisecond
	// resolveInterval is how long a Client keeps the IP address of a host name.
	resolveInterval = time.Minute
)

// ClientOptions configures a Client. The zero value suits one wallet.
type ClientOptions struct {
	// SocketCount is the number of UDP sockets, 1 if zero. Each has a sending and
	// a receiving goroutine and its own TCP connections. A wallet always uses the
	// socket that its wire.Envelope.Client selects.
	SocketCount int
	// MergePackets joins the packets for one server into datagrams of up to
	// wire.MaxDatagramSize, and into shared stream writes. It divides a busy
	// gateway's datagrams but delays each by up to 1 ms, which gains a single
	// wallet nothing, so it is off (journal/transport.md).
	MergePackets bool
	// IsBatched lets datagrams wait up to 1 ms, in each direction, to share a system
	// call and a thread's wake-up. It suits the background work of many wallets.
	IsBatched bool
}

// Client carries the packets of any number of wallets to and from one fleet.
type Client struct {
	counters
	options ClientOptions
	handle  func(wire.Envelope)
	servers []remoteServer
	shards  []*clientShard
	path    pathSelector
	// backloggedCount counts the receivers that are handling at least minBacklog datagrams.
	backloggedCount atomic.Int32

	// draining ends when Close starts, and aborted when Close stops waiting for queued packets.
	draining, aborted    context.Context
	startDraining, abort context.CancelFunc
	senders, receivers   sync.WaitGroup
	queuedStreamBytes    atomic.Int64
}

type remoteServer struct {
	address string
	// resolved is nil until the first lookup ends, and invalid if no lookup has succeeded.
	resolved atomic.Pointer[netip.AddrPort]
}

// NewClient opens the sockets for the servers at addresses, each host:port. It
// resolves host names in the background and dials TCP on first use. It calls
// handle for each received envelope, from several goroutines; handle must not
// retain the Frame or call Close.
func NewClient(addresses []string, options ClientOptions, handle func(wire.Envelope)) (*Client, error) {
	c := &Client{options: options, handle: handle, servers: make([]remoteServer, len(addresses))}
	c.path.start = time.Now()
	c.aborted, c.abort = context.WithCancel(context.Background())
	c.draining, c.startDraining = context.WithCancel(c.aborted)
	network := "udp4"
	for index, address := range addresses {
		c.servers[index].address = address
		literal, err := netip.ParseAddrPort(address)
		if err == nil {
			c.servers[index].resolved.Store(&literal)
		}
		if !literal.Addr().Is4() {
			network = "udp"
		}
	}
	for range max(options.SocketCount, 1) {
		socket, err := listenUDP(network, nil, &c.counters)
		if err != nil {
			return nil, errors.Join(err, c.Close())
		}
		shard := newClientShard(c, socket)
		c.shards = append(c.shards, shard)
		c.senders.Go(shard.sendDatagrams)
		c.receivers.Go(func() { socket.receive(1, c.handleDatagrams) })
	}
	for index := range c.servers {
		if c.servers[index].resolved.Load() == nil {
			go c.resolveServer(&c.servers[index])
		}
	}
	return c, nil
}

// resolveServer keeps server.resolved current until the Client is closed.
func (c *Client) resolveServer(server *remoteServer) {
	for isActive := true; isActive; {
		delay := resolveInterval
		if address, err := net.ResolveUDPAddr("udp", server.address); err == nil {
			server.resolved.Store(new(netip.AddrPortFrom(address.AddrPort().Addr().Unmap(), address.AddrPort().Port())))
		} else {
			server.resolved.CompareAndSwap(nil, new(netip.AddrPort))
			delay = maxBackoff
		}
		for _, shard := range c.shards {
			signal(shard.wakeup)
		}
		isActive = sleepContext(c.draining, delay)
	}
}

func (c *Client) handleDatagrams(packets []wire.Packet) {
	c.path.recordDatagramReply()
	isBacklogged := len(packets) >= minBacklog
	if isBacklogged {
		c.backloggedCount.Add(1)
		defer c.backloggedCount.Add(-1)
	}
	for _, packet := range packets {
		c.handlePacket(packet.Data)
	}
	if c.options.IsBatched && !isBacklogged {
		time.Sleep(batchDelay)
	}
}

// IsBacklogged reports whether the handler is working through a queue of received datagrams.
func (c *Client) IsBacklogged() bool { return c.backloggedCount.Load() > 0 }

func (c *Client) handlePacket(packet []byte) {
	for envelope := range wire.ParseEnvelopes(packet) {
		c.handle(envelope)
	}
}

// Send queues packet for server and never blocks. The Client owns packet
// afterwards. It uses TCP if useStream is set, if packet exceeds
// wire.MaxDatagramSize, or while UDP appears to be blocked.
func (c *Client) Send(server coin.ServerIndex, packet []byte, useStream bool) {
	if len(packet) <= wire.PacketHeaderSize || len(packet) > wire.MaxPacketSize {
		c.dropped.Add(1)
		return
	}
	shard := c.shards[0]
	for envelope := range wire.ParseEnvelopes(packet) {
		shard = c.shards[envelope.Client%uint32(len(c.shards))]
		break
	}
	useDatagram := !useStream && len(packet) <= wire.MaxDatagramSize
	if useStream = !useDatagram; useDatagram {
		useDatagram, useStream = c.path.selectPaths()
	}
	if useStream {
		shard.enqueueStreamPacket(server, packet)
	}
	if useDatagram {
		shard.enqueueDatagram(server, packet)
	}
}

// Close sends what is queued, for at most 500 ms, and closes every socket. No
// call of the handler runs after it returns. A later Send does nothing.
func (c *Client) Close() error {
	for _, shard := range c.shards {
		shard.refusePackets()
	}
	c.startDraining()
	timer := time.AfterFunc(closeTimeout, c.abort)
	c.senders.Wait()
	timer.Stop()
	c.abort()
	var err error
	for _, shard := range c.shards {
		err = errors.Join(err, shard.socket.Close())
	}
	c.receivers.Wait()
	return err
}
