package transport

import (
	"cmp"
	"errors"
	"net"
	"net/netip"
	"runtime"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"example.com/lodestone/internal/wire"
)

const (
	// maxPortAttempts bounds the ports that Listen tries for port 0.
	maxPortAttempts   = 100
	defaultMaxStreams = 32768
	// reservedDescriptors is how many file descriptors wallet connections leave to the store and the peer links.
	reservedDescriptors = 1024
	defaultIdleTimeout  = 90 * time.Second
	maxReaders          = 4
	// streamQuantum is how many bytes of one connection are handled before another's, unless they are one packet.
	streamQuantum = 8 << 10
)

// ListenerOptions configures a Listener. The zero value selects every default.
type ListenerOptions struct {
	// ReaderCount is the most goroutines that handle one socket's datagrams at
	// once: GOMAXPROCS by default, up to 4.
	ReaderCount int
	// MaxStreams bounds the TCP connections: by default 32,768, or fewer if the
	// process lacks the file descriptors. At the bound, a new connection evicts another.
	MaxStreams int
	// IdleTimeout closes a TCP connection that delivers no byte: 90 s by default.
	IdleTimeout time.Duration
	// KnownIPs, if not empty, is a result of LookUpHost for the host name to bind, and saves its lookup.
	KnownIPs []netip.Addr
	// GetSuccession, if not nil, answers FetchSuccession. It returns nil for an unknown sequence.
	GetSuccession func(sequence int) []byte
}

// Listener is a server's UDP sockets and TCP listeners for wallets.
type Listener struct {
	counters
	options ListenerOptions
	// sockets and listeners have one element for each bound address.
	sockets   []*udpSocket
	listeners []net.Listener
	// missingIPs holds the addresses that the machine lacked at Listen.
	missingIPs []netip.Addr
	streams    streamTable
	goroutines sync.WaitGroup
}

// Listen binds address for UDP and TCP: for a host name, each of its addresses.
// Port 0 selects a port that is free for both. Packets wait in the kernel until Start.
func Listen(address string, options ListenerOptions) (*Listener, error) {
	// The kernel selects a port that is free for TCP, whether or not a UDP socket has it.
	for attemptCount := 1; ; attemptCount++ {
		l, err := listenOnce(address, options)
		if !errors.Is(err, syscall.EADDRINUSE) || !strings.HasSuffix(address, ":0") || attemptCount == maxPortAttempts {
			return l, err
		}
	}
}

func listenOnce(address string, options ListenerOptions) (*Listener, error) {
	descriptorLimit := GetDescriptorLimit()
	options.ReaderCount = cmp.Or(options.ReaderCount, min(runtime.GOMAXPROCS(0), maxReaders))
	options.MaxStreams = cmp.Or(options.MaxStreams, min(defaultMaxStreams, max(descriptorLimit-reservedDescriptors, descriptorLimit/2)))
	options.IdleTimeout = cmp.Or(options.IdleTimeout, defaultIdleTimeout)
	l := &Listener{options: options}
	l.streams.initialize(options.MaxStreams, &l.counters)
	var err error
	l.listeners, l.missingIPs, err = listenStreams(address, options.KnownIPs)
	if err != nil {
		return nil, err
	}
	for _, listener := range l.listeners {
		local := getAddrPort(listener.Addr())
		if err := l.bindSocket(local); err != nil {
			return nil, errors.Join(err, l.Close())
		}
	}
	return l, nil
}

// ListenDatagrams is Listen for UDP alone, with the default options. The result has no GetAddress.
func ListenDatagrams(address netip.AddrPort) (*Listener, error) {
	l := &Listener{options: ListenerOptions{ReaderCount: min(runtime.GOMAXPROCS(0), maxReaders)}}
	l.streams.initialize(0, &l.counters)
	if err := l.bindSocket(address); err != nil {
		return nil, errors.Join(err, l.Close())
	}
	return l, nil
}

func (l *Listener) bindSocket(local netip.AddrPort) error {
	socket, err := listenUDP("udp", net.UDPAddrFromAddrPort(local), &l.counters)
	if err != nil {
		return err
	}
	l.sockets = append(l.sockets, socket)
	if local.Addr().IsUnspecified() {
		return socket.reportLocalAddresses()
	}
	if len(l.listeners) > 1 {
		socket.localAddress = local.Addr()
	}
	return nil
}

// GetAddress returns the first bound address.
func (l *Listener) GetAddress() string { return l.listeners[0].Addr().String() }

// FindUnservedIPs returns the addresses of the host name at which l receives nothing, because
// this machine lacks them, or got them too late on a system that cannot bind them in advance.
func (l *Listener) FindUnservedIPs() []netip.Addr {
	return slices.DeleteFunc(slices.Clone(l.missingIPs), func(ip netip.Addr) bool {
		isBoundTo := func(listener net.Listener) bool { return getAddrPort(listener.Addr()).Addr() == ip }
		return slices.ContainsFunc(l.listeners, isBoundTo) && hasLocalAddress(ip)
	})
}

// Start calls handle with each batch of packets, from several goroutines, until
// Close. handle must not retain the slice or any Data.
func (l *Listener) Start(handle func([]wire.Packet)) {
	for _, socket := range l.sockets {
		l.goroutines.Go(func() {
			socket.receive(l.options.ReaderCount, func(packets []wire.Packet) {
				if packets = answerPings(socket, packets); len(packets) > 0 {
					handle(packets)
				}
			})
		})
	}
	handleStream := limitConcurrency(max(runtime.GOMAXPROCS(0), 2), handle)
	for _, listener := range l.listeners {
		l.goroutines.Go(func() {
			acceptConnections(listener, func(connection net.Conn) {
				if stream := l.streams.addStream(connection); stream != nil {
					l.goroutines.Go(func() { stream.readPackets(&l.options, handleStream) })
				}
			})
		})
	}
}

// limitConcurrency returns handle with at most maxCallCount calls at once, of one streamQuantum
// each, in order of arrival. Otherwise each busy connection would get as much time as all datagrams.
func limitConcurrency(maxCallCount int, handle func([]wire.Packet)) func([]wire.Packet) {
	semaphore := make(chan struct{}, maxCallCount)
	return func(packets []wire.Packet) {
		for len(packets) > 0 {
			count := 0
			for size := 0; count < len(packets) && size < streamQuantum; count++ {
				size += len(packets[count].Data)
			}
			semaphore <- struct{}{}
			handle(packets[:count])
			<-semaphore
			packets = packets[count:]
		}
	}
}

// answerPings returns the packets that are neither pings nor of another wire version.
func answerPings(socket *udpSocket, packets []wire.Packet) []wire.Packet {
	return slices.DeleteFunc(packets, func(packet wire.Packet) bool {
		needsPong := isControlPacket(packet.Data, kindPing) || socket.counters.needsVersionReply(packet.Data)
		if needsPong {
			socket.send([]wire.Packet{{Endpoint: packet.Endpoint, Data: pongPacket[:min(len(packet.Data), len(pongPacket))]}})
		}
		return needsPong
	})
}

// SendPackets sends packets without blocking and retains nothing. Datagrams go
// out on the calling goroutine. It is safe for concurrent use.
func (l *Listener) SendPackets(packets []wire.Packet) {
	for _, socket := range l.sockets {
		socket.send(packets)
	}
	for index := range packets {
		if packet := &packets[index]; packet.Endpoint.Stream != 0 {
			if stream := l.streams.findStream(packet.Endpoint.Stream); stream == nil || !stream.enqueuePacket(packet.Data) {
				l.dropped.Add(1)
			}
		}
	}
}

// GetStreamCount returns the number of open TCP connections.
func (l *Listener) GetStreamCount() int { return l.streams.countStreams() }

// Close closes every socket and waits until no call of the handler is running.
func (l *Listener) Close() error {
	err := closeListeners(l.listeners)
	for _, socket := range l.sockets {
		err = errors.Join(err, socket.Close())
	}
	l.streams.closeAll()
	l.goroutines.Wait()
	return err
}
