package daemon

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"log/slog"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"example.com/lodestone/fleet"
	"example.com/lodestone/internal/fleetwatch"
	"example.com/lodestone/internal/monitor"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/server"
	"example.com/lodestone/internal/server/relay"
	"example.com/lodestone/internal/server/relaynode"
	"example.com/lodestone/internal/transport"
	"example.com/lodestone/internal/wire"
)

const (
	// certificateCheckInterval is how often a relay looks for a renewed certificate, and verifies its own.
	certificateCheckInterval = time.Second
	// stopAnnouncementTimeout bounds the wait for the server to take note of an orderly stop.
	stopAnnouncementTimeout = 5 * time.Second
	// A relay ticks at idleRelayTickInterval after idleRelayDelay without a repair.
	idleRelayTickInterval, idleRelayDelay = 50 * time.Millisecond, time.Second
)

// RelayOptions describes one process of a separate relay. Fleet, Key and LoadCertificate are required.
type RelayOptions struct {
	Fleet *fleet.Fleet
	// FleetPath is as in Options.
	FleetPath string
	Key       ed25519.PrivateKey
	// LoadCertificate returns the latest certificate, which may be a renewal of the first.
	LoadCertificate func() (*fleet.RelayCertificate, error)
	// Directory, if not empty, is where FindProcess finds the process.
	Directory string
	// ListenIP, if valid, replaces the IP address of the relay's two addresses for binding.
	ListenIP netip.Addr
	// Logger may be nil.
	Logger *slog.Logger
	// WrapDriver and WrapHandler are as in Options.
	WrapDriver  func(relay.Network) relay.Network
	WrapHandler func(*relaynode.Node) RelayHandler
}

// RelayHandler receives the input of a separate relay. A relaynode.Node implements it.
type RelayHandler interface {
	HandlePackets(packets []wire.Packet)
	HandleServerMessages(from coin.ServerIndex, messages [][]byte)
}

// encodedCertificate keeps the text of a certificate, which each write to a server reads.
type encodedCertificate struct {
	*fleet.RelayCertificate
	text []byte
}

// relayProcess is the state of one call of RunRelay. It is the Driver of its Node.
type relayProcess struct {
	RelayOptions
	startedAt   time.Duration
	certificate atomic.Pointer[encodedCertificate]
	tracker     *fleetwatch.Tracker
	wallets     *transport.Listener
	links       *transport.ServerLinks
	node        *relaynode.Node
	// activeAt is the boot-clock time of the latest repair activity, and activity ends the wait for an idle Tick.
	activeAt atomic.Int64
	activity chan struct{}
}

// RunRelay serves until ctx ends, and then returns nil. Its error wraps fleet.ErrInvalid if the relay has no valid
// certificate at the start or later, and vfs.ErrLocked if it is already running.
func RunRelay(ctx context.Context, options RelayOptions) error {
	certificate, err := options.LoadCertificate()
	if err != nil {
		return err
	}
	if err := options.Fleet.VerifyRelay(certificate, fleet.GetPublicKey(options.Key), time.Now()); err != nil {
		return err
	}
	if options.Directory != "" {
		releaseProcessFile, err := lockProcessFile(options.Directory)
		if err != nil {
			return fmt.Errorf("start the relay: %w", err)
		}
		defer releaseProcessFile()
	}
	p := &relayProcess{RelayOptions: options, startedAt: readBootClock(), activity: make(chan struct{}, 1)}
	p.Logger = limitLogger(cmp.Or(p.Logger, slog.New(slog.DiscardHandler))).With("server", certificate.Server)
	p.certificate.Store(&encodedCertificate{certificate, certificate.Encode()})
	p.tracker = fleetwatch.NewTracker(p.FleetPath, p.Fleet, p.Logger, func(*fleet.Fleet) {})
	tuneGarbageCollector()
	return p.run(ctx, certificate)
}

func (p *relayProcess) getListenAddress(address netip.AddrPort) netip.AddrPort {
	return netip.AddrPortFrom(cmp.Or(p.ListenIP, address.Addr()), address.Port())
}

func (p *relayProcess) run(ctx context.Context, certificate *fleet.RelayCertificate) (err error) {
	p.wallets, err = transport.ListenDatagrams(p.getListenAddress(certificate.Address))
	if err != nil {
		return fmt.Errorf("wallet address: %w", err)
	}
	defer func() { err = errors.Join(err, p.wallets.Close()) }()
	p.links, err = transport.NewServerLinks(transport.ServerLinkConfig{
		Fleet: p.Fleet.ID, SigningKey: p.Key, ServerCount: len(p.Fleet.Servers), Logger: p.Logger,
		GetServer: p.getServer, HandleSuccession: p.handleSuccession,
		GetCertificate: func() []byte { return p.certificate.Load().text },
	})
	if err != nil {
		return err
	}
	defer p.links.Close()
	statusListeners, err := transport.ListenTCP(p.getListenAddress(certificate.StatusAddress).String(), nil)
	if err != nil {
		return fmt.Errorf("status address: %w", err)
	}
	var driver relay.Network = p
	if p.WrapDriver != nil {
		driver = p.WrapDriver(driver)
	}
	p.node = relaynode.New(relaynode.Config{
		Operator: certificate.Server, Size: p.Fleet.Size(), Driver: driver, Redial: p.links.Redial,
		OnActivity: p.noteActivity,
	})
	defer serveStatus(statusListeners, monitor.NewRelayHandler(p.buildStatus)).Close()
	var handler RelayHandler = p.node
	if p.WrapHandler != nil {
		handler = p.WrapHandler(p.node)
	}
	p.links.Start(handler.HandleServerMessages)
	p.wallets.Start(handler.HandlePackets)
	p.Logger.Info("listening", "version", getVersion(), "address", certificate.Address,
		"status_address", certificate.StatusAddress, "certificate_expiry", certificate.Expiry.UTC())

	var loops sync.WaitGroup
	defer loops.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	loops.Go(func() { p.runTicks(ctx) })
	loops.Go(func() {
		pollSuccessions(ctx, p.tracker, func() quorum.Set { return p.node.GetStatus().Linked }, p.handleSuccession)
	})
	if p.FleetPath != "" {
		loops.Go(func() { p.tracker.WatchFile(ctx) })
	}
	for ticks := time.Tick(certificateCheckInterval); waitForValue(ctx, ticks); {
		if err := p.checkCertificate(); err != nil {
			return err
		}
	}
	p.links.AnnounceStop(certificate.Server, stopAnnouncementTimeout)
	p.Logger.Info("stopped")
	return nil
}

func (p *relayProcess) noteActivity() {
	now := readBootClock()
	if now-time.Duration(p.activeAt.Swap(int64(now))) > idleRelayDelay {
		signal(p.activity)
	}
}

// runTicks ticks less often while the relay has only polls, which need no Tick.
func (p *relayProcess) runTicks(ctx context.Context) {
	timer := time.NewTimer(0)
	defer timer.Stop()
	for {
		select {
		case <-timer.C:
		case <-p.activity:
		case <-ctx.Done():
			return
		}
		p.node.Tick()
		now, interval := readBootClock(), server.TickInterval
		if now-time.Duration(p.activeAt.Load()) > idleRelayDelay {
			interval = idleRelayTickInterval
		}
		timer.Reset(interval - now%interval)
	}
}

// checkCertificate adopts a valid renewal, and returns an error once the relay's certificate is not valid.
// Each link carries the renewal with its next message.
func (p *relayProcess) checkCertificate() error {
	current, description, now := p.certificate.Load().RelayCertificate, p.tracker.GetFleet(), time.Now()
	currentError := description.VerifyRelay(current, current.Key, now)
	next, err := p.LoadCertificate()
	if err != nil || currentError == nil && next.Expiry.Equal(current.Expiry) {
		return currentError
	}
	if err := verifyRenewal(description, current, next, now); err != nil {
		p.Logger.Warn("the certificate file is not in use", "error", err)
		return currentError
	}
	p.certificate.Store(&encodedCertificate{next, next.Encode()})
	p.Logger.Info("adopted a renewed certificate", "certificate_expiry", next.Expiry.UTC())
	return nil
}

func (p *relayProcess) getServer(index coin.ServerIndex) (string, ed25519.PublicKey) {
	description := p.tracker.GetFleet().Servers[index]
	return description.PeerAddress, description.IdentityKey
}

func (p *relayProcess) handleSuccession(from coin.ServerIndex, text []byte) {
	if err := p.tracker.AdoptSuccession(text); err != nil {
		p.Logger.Error("refused a server's succession", "peer", from, "error", err)
	}
}

func (p *relayProcess) buildStatus() *monitor.RelayStatus {
	certificate := p.certificate.Load()
	status := &monitor.RelayStatus{
		Fleet: fmt.Sprintf("%x", p.Fleet.ID), Server: int(certificate.Server), Version: getVersion(),
		Address: certificate.Address, CertificateExpiry: certificate.Expiry.UTC(),
		UptimeSeconds: (readBootClock() - p.startedAt).Seconds(),
		WalletTraffic: p.wallets.GetStats(), ServerTraffic: p.links.GetStats(), Node: p.node.GetStatus(),
	}
	status.CPUSeconds, status.PeakRSSBytes = readResourceUsage()
	return status
}

func (p *relayProcess) Now() time.Duration { return readBootClock() }

func (p *relayProcess) SendPackets(packets []wire.Packet) { p.wallets.SendPackets(packets) }

func (p *relayProcess) SendPeer(peer coin.ServerIndex, message []byte, urgent bool) {
	p.links.Send(peer, message, urgent)
}
