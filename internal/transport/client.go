package transport

import (
	"cmp"
	"context"
	"errors"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/wire"
)

const (
	// closeTimeout bounds how long Client.Close tries to deliver queued packets.
	closeTimeout = 500 * time.Millisecond
	// saturationMemory is how long the network link counts as saturated after a slow packet last advanced.
	saturationMemory = 3 * time.Second
)

// ClientOptions configures a Client. The zero value suits one wallet.
type ClientOptions struct {
	// RelayNumbers, which may be nil, identifies separate relays in a Source.
	RelayNumbers map[netip.AddrPort]uint8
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
	// KeepsPorts never replaces a silent UDP socket. It suits wallets that are behind no NAT, and
	// that stand for separate devices, so that the silence of one must not move the others.
	// Their unanswered keepalives do not start the fallback to TCP either.
	KeepsPorts bool
	// IsStreamOnly sends every packet over TCP and opens no UDP socket.
	IsStreamOnly bool
}

// Client carries the packets of any number of wallets to and from one fleet.
type Client struct {
	counters
	options ClientOptions
	network string
	handle  func(Source, wire.Envelope)
	servers []remoteServer
	shards  []*clientShard
	// fillingShard is the index of the shard that gets the datagrams of SendOnAnySocket.
	fillingShard atomic.Uint32
	resolver     resolver
	evidence     datagramEvidence
	// serversByAddress maps the source of a datagram to its server. indexMutex orders its replacements.
	serversByAddress atomic.Pointer[map[netip.AddrPort]*remoteServer]
	indexMutex       sync.Mutex
	// slowProgressAt is the monotonicTime at which a stream last advanced in a packet that took over receiptInterval.
	slowProgressAt atomic.Int64
	// staleStreamAt is the monotonicTime at which an established connection last proved to be dead.
	staleStreamAt atomic.Int64
	// backloggedCount counts the receivers that are handling at least minBacklog datagrams.
	backloggedCount atomic.Int32

	// draining ends when Close starts, and aborted when Close stops waiting for queued packets.
	draining, aborted    context.Context
	startDraining, abort context.CancelFunc
	senders, receivers   sync.WaitGroup
	queuedStreamBytes    atomic.Int64
}

type remoteServer struct {
	index   coin.ServerIndex
	host    *hostAddress
	path    pathSelector
	version versionHint
	// failure is nil if the server has answered since the last one.
	failure atomic.Pointer[sendFailure]
}

// NewClient opens the sockets for the servers at addresses, each host:port. It
// resolves a host name, and dials TCP, on first use. It calls
// handle for each received envelope, from several goroutines; handle must not
// retain the Frame or call Close.
func NewClient(addresses []string, options ClientOptions, handle func(wire.Envelope)) (*Client, error) {
	return NewClientWithSources(addresses, options, func(_ Source, envelope wire.Envelope) { handle(envelope) })
}

// Source is the path on which an envelope arrived.
type Source struct {
	// Server sent the packet, and differs from wire.Envelope.Server if it has relayed the envelope.
	// It is 0 for a datagram from an unknown address.
	Server   coin.ServerIndex
	IsStream bool
	// Relay is the value of the sender's address in ClientOptions.RelayNumbers, or 0.
	Relay uint8
}

// NewClientWithSources is [NewClient] for a handler that also takes the Source of each envelope.
func NewClientWithSources(
	addresses []string, options ClientOptions, handle func(Source, wire.Envelope),
) (*Client, error) {
	c := &Client{options: options, network: "udp4", handle: handle, servers: make([]remoteServer, len(addresses))}
	c.aborted, c.abort = context.WithCancel(context.Background())
	c.draining, c.startDraining = context.WithCancel(c.aborted)
	c.resolver.ctx, c.resolver.lookUp, c.resolver.onLookup = c.draining, LookUpHost, c.handleLookup
	c.resolver.usesCanary = true
	for index, address := range addresses {
		server := &c.servers[index]
		server.index, server.host, server.path.evidence = coin.ServerIndex(index), c.resolver.newHostAddress(address), &c.evidence
		server.path.isShared = options.KeepsPorts
		if literals := server.host.listAddresses(); len(literals) == 0 || !literals[0].Addr().Is4() {
			c.network = "udp"
		}
	}
	c.indexAddresses()
	if options.IsStreamOnly {
		c.shards = []*clientShard{newClientShard(c, nil)}
		return c, nil
	}
	for range max(options.SocketCount, 1) {
		socket, err := c.openSocket()
		if err != nil {
			return nil, errors.Join(err, c.Close())
		}
		shard := newClientShard(c, socket)
		shard.index, shard.nextIndex = uint32(len(c.shards)), uint32((len(c.shards)+1)%max(options.SocketCount, 1))
		c.shards = append(c.shards, shard)
		c.senders.Go(shard.sendDatagrams)
	}
	return c, nil
}

// handleLookup applies the result of a lookup. If that has moved a server, the silent ones are looked up at once.
func (c *Client) handleLookup(hasMoved bool) {
	c.indexAddresses()
	for index := range c.servers {
		server := &c.servers[index]
		if hasMoved && (server.path.getSilence() >= refreshSilence || server.failure.Load() != nil) {
			server.host.reportSilence()
		}
	}
}

// indexAddresses rebuilds serversByAddress, and releases the datagrams that wait for a lookup.
func (c *Client) indexAddresses() {
	c.indexMutex.Lock()
	defer c.indexMutex.Unlock()
	index := map[netip.AddrPort]*remoteServer{}
	for serverIndex := range c.servers {
		for _, address := range c.servers[serverIndex].host.listAddresses() {
			index[address] = &c.servers[serverIndex]
		}
	}
	c.serversByAddress.Store(&index)
	for _, shard := range c.shards {
		signal(shard.wakeup)
	}
}

// recordDatagramError ignores the errors of all but a server's preferred address,
// since a wallet may have no route to the other address family.
func (c *Client) recordDatagramError(address netip.AddrPort, err error) {
	if server := (*c.serversByAddress.Load())[address]; server != nil && server.host.listAddresses()[0] == address {
		server.recordError(&net.OpError{Op: "write", Net: "udp", Addr: net.UDPAddrFromAddrPort(address), Err: err})
	}
}

func (c *Client) handleDatagrams(socket *clientSocket, packets []wire.Packet) {
	var senders quorum.Set
	serversByAddress := *c.serversByAddress.Load()
	for index := range packets {
		source := packets[index].Endpoint.Address
		if index > 0 && source == packets[index-1].Endpoint.Address {
			continue
		}
		if server := serversByAddress[source]; server != nil {
			server.path.recordDatagramReply()
			server.host.preferAddress(source)
			server.clearError(true)
			server.version.recordPacket(packets[index].Data)
			senders = senders.With(server.index)
		}
	}
	if senders != 0 {
		c.resolver.recordReply()
	}
	socket.recordReplies(senders)
	isBacklogged := len(packets) >= minBacklog
	if isBacklogged {
		c.backloggedCount.Add(1)
		defer c.backloggedCount.Add(-1)
	}
	for _, packet := range packets {
		var source Source
		if server := serversByAddress[packet.Endpoint.Address]; server != nil {
			source.Server = server.index
		} else {
			source.Relay = c.options.RelayNumbers[packet.Endpoint.Address]
		}
		c.handlePacket(source, packet.Data)
	}
	if c.options.IsBatched && !isBacklogged {
		time.Sleep(batchDelay)
	}
}

// IsBacklogged reports whether the handler is working through a queue of received datagrams.
func (c *Client) IsBacklogged() bool { return c.backloggedCount.Load() > 0 }

func (c *Client) handlePacket(source Source, packet []byte) {
	for envelope := range wire.ParseEnvelopes(packet) {
		c.handle(source, envelope)
	}
}

func isRecent(at monotonicTime, maxAge time.Duration) bool { return at != 0 && readClock()-at < maxAge }

// hasSlowProgress reports whether the network has limited a stream's rate within maxAge.
func (c *Client) hasSlowProgress(maxAge time.Duration) bool {
	return isRecent(monotonicTime(c.slowProgressAt.Load()), maxAge)
}

// GetSlowStreams returns the servers whose silence the bandwidth explains: some
// TCP transfer is advancing slowly, and theirs is unfinished or has only just ended.
func (c *Client) GetSlowStreams() quorum.Set {
	if !c.hasSlowProgress(saturationMemory) {
		return 0
	}
	return c.findStreams((*clientStream).isTransferring)
}

// GetLiveStreams returns the servers with an open TCP connection on which they have sent a reply or a receipt.
// A connection closes within its reply timeout of a packet that its server does not read.
// A caller that waits for these servers writes nothing, so its calls keep TCP keepalive enabled. An idle Client sends none.
func (c *Client) GetLiveStreams() quorum.Set { return c.findStreams((*clientStream).startKeepalive) }

func (c *Client) findStreams(isSelected func(*clientStream) bool) (servers quorum.Set) {
	for _, shard := range c.shards {
		servers |= shard.findStreams(isSelected)
	}
	return servers
}

// Send queues packet for server and never blocks. The Client owns packet
// afterwards. It uses TCP if useStream is set, if packet exceeds
// wire.MaxDatagramSize, or while server does not answer datagrams.
func (c *Client) Send(server coin.ServerIndex, packet []byte, useStream bool) {
	c.send(server, packet, useStream, nil)
}

// SendOnAnySocket is Send for a wallet that expects only replies, and so needs no constant address. The datagrams of
// all such wallets share one socket until it sends them, and then the next.
// They so merge with each other, and the readers alternate.
func (c *Client) SendOnAnySocket(server coin.ServerIndex, packet []byte, useStream bool) {
	c.send(server, packet, useStream, c.shards[c.fillingShard.Load()])
}

// selectShard returns the shard of the wallet that sends packet.
func (c *Client) selectShard(packet []byte) *clientShard {
	for envelope := range wire.ParseEnvelopes(packet) {
		return c.shards[envelope.Client%uint32(len(c.shards))]
	}
	return c.shards[0]
}

// send uses datagramShard for datagrams, unless it is nil.
func (c *Client) send(server coin.ServerIndex, packet []byte, useStream bool, datagramShard *clientShard) {
	if len(packet) <= wire.PacketHeaderSize || len(packet) > wire.MaxPacketSize {
		c.dropped.Add(1)
		return
	}
	shard, selected := c.selectShard(packet), route{useStream: true}
	if !useStream && !c.options.IsStreamOnly && !isLargePacket(packet) {
		selected = c.servers[server].path.selectRoute()
	}
	if selected.useStream {
		shard.enqueueStreamPacket(server, packet)
	}
	shard = cmp.Or(datagramShard, shard)
	if selected.useDatagram {
		shard.enqueueDatagram(server, packet)
	}
	if selected.usePing {
		shard.enqueueDatagram(server, buildPing(min(len(packet), wire.MaxDatagramSize)))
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
		err = errors.Join(err, shard.closeSockets())
	}
	c.receivers.Wait()
	return err
}
