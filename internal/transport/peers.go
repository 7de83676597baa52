package transport

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"log/slog"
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
	// DefaultLinger is the default of PeerConfig.Linger.
	DefaultLinger = 15 * time.Millisecond
	// peerQueueLimit bounds the queued bytes of one class of one link.
	peerQueueLimit = 3 * wire.MaxPeerMessageSize
	// maxHandshakes bounds the accepted connections that are not yet authenticated.
	maxHandshakes = 256
	// defaultKeepaliveInterval is the default of PeerConfig.KeepaliveInterval.
	defaultKeepaliveInterval = time.Second
)

// PeerConfig describes one server's links.
type PeerConfig struct {
	Self       coin.ServerIndex
	Fleet      coin.FleetID
	SigningKey ed25519.PrivateKey
	// Addresses and Keys are indexed by server.
	Addresses []string
	Keys      []ed25519.PublicKey
	// Successions holds the texts of the successions that led to Keys. Every connection starts with them.
	Successions [][]byte
	// HandleSuccession, if not nil, receives each of a peer's Successions, before any message that the peer wrote later.
	HandleSuccession func(from coin.ServerIndex, text []byte)
	// AcceptRelay, if not nil, admits the connections of separate relays. They are never peers.
	AcceptRelay RelayAcceptor
	// Linger is the longest that a message which is not urgent waits for others
	// to share its write. It is DefaultLinger if zero.
	Linger time.Duration
	// KeepaliveInterval is how long a connection is unused before it carries an empty message: 1 s if zero.
	// One that receives nothing for four intervals and two round trips is replaced.
	KeepaliveInterval time.Duration
	// KnownIPs is as in ListenerOptions.
	KnownIPs []netip.Addr
	// Logger receives link events. It may be nil.
	Logger *slog.Logger
}

// Peers keeps a link to each other server: one mutual-TLS connection for each wire.PeerClass, all to one
// process. Either end dials when there is none. Messages of one class arrive in order, with gaps where a
// queue overflowed or a connection was lost. Classes share no queue, socket buffer, TCP window or reader.
type Peers struct {
	counters
	config    PeerConfig
	pinned    atomic.Pointer[pinnedKeys]
	tlsConfig *tls.Config
	listeners []net.Listener
	links     []*peerLink
	resolver  resolver
	handle    func(from coin.ServerIndex, messages [][]byte)

	ctx         context.Context
	cancel      context.CancelFunc
	goroutines  sync.WaitGroup
	queuedBytes atomic.Int64
	// lingering holds, for each class, the quorum.Set of links that wait for lingerTimer. All links
	// share the timer, so that their writes share one wake-up.
	lingering   [wire.PeerClassCount]atomic.Uint32
	isLingering atomic.Bool
	lingerTimer *time.Timer
	// loggedRelayVersions has a bit for each wire version that logRelayVersion has logged.
	loggedRelayVersions atomic.Uint32
}

// ListenPeers binds address. Messages sent before Start wait for the first dial.
func ListenPeers(address string, config PeerConfig) (*Peers, error) {
	config.Linger = cmp.Or(config.Linger, DefaultLinger)
	config.KeepaliveInterval = cmp.Or(config.KeepaliveInterval, defaultKeepaliveInterval)
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	p := &Peers{config: config}
	p.SetKeys(config.Keys, config.Successions)
	var err error
	if p.tlsConfig, err = p.buildTLSConfig(); err != nil {
		return nil, err
	}
	p.listeners, _, err = listenStreams(address, config.KnownIPs)
	if err != nil {
		return nil, err
	}
	for peer := range config.Addresses {
		p.links = append(p.links, newPeerLink(p, coin.ServerIndex(peer)))
	}
	p.ctx, p.cancel = context.WithCancel(context.Background())
	p.resolver.ctx, p.resolver.lookUp = p.ctx, LookUpHost
	p.SetAddresses(config.Addresses)
	p.lingerTimer = time.AfterFunc(time.Hour, p.wakeLingeringLinks)
	p.lingerTimer.Stop()
	return p, nil
}

// Start connects the links and calls handle with each batch of messages until
// Close. Calls for one class of one peer never overlap. handle must not retain messages.
func (p *Peers) Start(handle func(from coin.ServerIndex, messages [][]byte)) {
	p.handle = handle
	for _, link := range p.links {
		if link.peer != p.config.Self {
			for class := range wire.PeerClassCount {
				p.goroutines.Go(func() { link.serveConnections(class) })
			}
			p.goroutines.Go(link.dialControl)
		}
	}
	handshakes := make(chan struct{}, maxHandshakes)
	for _, listener := range p.listeners {
		p.goroutines.Go(func() {
			acceptConnections(listener, func(connection net.Conn) {
				select {
				case handshakes <- struct{}{}:
					p.goroutines.Go(func() {
						p.establishAccepted(connection)
						<-handshakes
					})
				default:
					_ = connection.Close()
				}
			})
		})
	}
	p.goroutines.Go(func() {
		for sleepContext(p.ctx, p.config.KeepaliveInterval) {
			for _, link := range p.links {
				link.checkLiveness()
			}
		}
	})
}

// SetAddresses replaces PeerConfig.Addresses for every later dial. Established connections stay.
func (p *Peers) SetAddresses(addresses []string) {
	for peer, link := range p.links {
		if current := link.address.Load(); current == nil || current.text != addresses[peer] {
			link.address.Store(p.resolver.newHostAddress(addresses[peer]))
		}
	}
}

// Send copies message into the queue of class for peer and never blocks. It drops the
// message if that queue is full or the peer is unreachable.
func (p *Peers) Send(peer coin.ServerIndex, class wire.PeerClass, message []byte, urgent bool) {
	link, queuedSize := p.links[peer], 0
	queue := link.classes[class].queue
	if len(message) <= wire.MaxPeerMessageSize && !link.isUnreachable.Load() {
		queuedSize = queue.push(message)
	}
	switch {
	case queuedSize == 0:
		p.dropped.Add(1)
	case urgent || queuedSize >= retainedBufferSize:
		signal(queue.wakeup)
	default:
		p.lingering[class].Or(uint32(quorum.Set(0).With(peer)))
		wasLingering := p.isLingering.Swap(true)
		if !wasLingering {
			p.lingerTimer.Reset(p.config.Linger)
		}
	}
}

func (p *Peers) wakeLingeringLinks() {
	p.isLingering.Store(false)
	for class := range p.lingering {
		for peer := range quorum.Set(p.lingering[class].Swap(0)).Members() {
			signal(p.links[peer].classes[class].queue.wakeup)
		}
	}
}

// GetConnectedPeers returns the peers with an authenticated control connection.
func (p *Peers) GetConnectedPeers() (connected quorum.Set) {
	for _, link := range p.links {
		if link.getControl() != nil {
			connected = connected.With(link.peer)
		}
	}
	return connected
}

// GetQueuedBytes returns the bytes that all links have yet to write.
func (p *Peers) GetQueuedBytes() int64 { return p.queuedBytes.Load() }

// Close closes every link and waits until no call of the handler is running.
func (p *Peers) Close() error {
	p.cancel()
	err := closeListeners(p.listeners)
	p.goroutines.Wait()
	return err
}
