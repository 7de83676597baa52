// Package daemon runs one server: a server.Node on real sockets, a real disk
// and the boot clock. Start with [Run].
package daemon

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"example.com/lodestone/fleet"
	"example.com/lodestone/internal/fleetwatch"
	"example.com/lodestone/internal/monitor"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/server"
	"example.com/lodestone/internal/store"
	"example.com/lodestone/internal/transport"
	"example.com/lodestone/internal/vfs"
	"example.com/lodestone/internal/wire"
)

// Handler receives a server's inbound traffic. *server.Node implements it.
// Both methods run concurrently and must not retain their arguments.
type Handler interface {
	HandlePackets(packets []wire.Packet)
	HandlePeerMessages(from coin.ServerIndex, messages [][]byte)
}

// Options describes one server process. Fleet, Identity and DataDirectory are required.
type Options struct {
	Fleet    *fleet.Fleet
	Identity *fleet.Identity
	// FleetPath, if not empty, is the file of Fleet. The server follows its changes, and stores successions in it.
	FleetPath string
	// Directory, if not empty, is the server directory. Snapshots include its records of signatures.
	// The server refuses the relays that it revokes.
	Directory string
	// DataDirectory holds the coin table, and the copy of Fleet that fleetwatch.Load reads.
	DataDirectory string
	// RuntimeDirectory holds the witness and the control socket; if empty, it is
	// GetDefaultRuntimeDirectory. A restore of DataDirectory must not change it,
	// and a server must not return to one that it used before another.
	RuntimeDirectory string
	// ListenHost, such as "0.0.0.0", replaces the host of the server's three addresses for binding.
	ListenHost string
	// Logger may be nil.
	Logger *slog.Logger
	// PeerLinger is transport.DefaultLinger if zero.
	PeerLinger time.Duration

	// FS is vfs.OS if nil.
	FS vfs.FS
	// WallClock is time.Now if nil. Only the status routes and the expiry of relay certificates use it.
	WallClock func() time.Time
	// WrapDriver and WrapHandler, if not nil, decorate the Node's outbound and inbound traffic.
	WrapDriver  func(server.Driver) server.Driver
	WrapHandler func(Handler) Handler
	// OnTableLoaded, if not nil, is called on another goroutine once the whole coin table is in memory.
	OnTableLoaded func()
	// OnInstall and OnSync are the Install and Sync of server.Observer.
	OnInstall func(version coin.Version, position uint64)
	OnSync    func(durablePosition uint64)
}

// process is the state of one call of Run.
type process struct {
	Options
	self      coin.ServerIndex
	startedAt time.Duration
	metrics   *monitor.Metrics
	// running is nil while the store loads.
	running atomic.Pointer[runningNode]
	storm   stormDetector
	// tracker has Fleet with the latest addresses and successions.
	tracker *fleetwatch.Tracker
	// stop ends Run with an error.
	stop      context.CancelCauseFunc
	selfCheck atomic.Pointer[monitor.Probe]
	health    health
	ownRelays ownRelays
	// statusHandler serves the status address and the control socket.
	statusHandler   http.Handler
	listenAddresses listenAddresses

	hasDefaultRuntimeDirectory bool
	control                    controlServer
	// snapshotSlot has an element while a snapshot runs.
	snapshotSlot chan struct{}
}

// Run serves until ctx ends, then syncs, closes everything and returns nil. It
// returns an error if the server cannot start, wrapping vfs.ErrLocked if it is
// already running, or at once when a sync fails or its identity is replaced. It tunes the garbage collector
// of the whole process.
func Run(ctx context.Context, options Options) error {
	self, err := options.Fleet.FindServer(options.Identity)
	if err != nil {
		return err
	}
	p := &process{Options: options, self: self, startedAt: readBootClock(), metrics: monitor.NewMetrics(), snapshotSlot: make(chan struct{}, 1)}
	p.Logger = limitLogger(cmp.Or(p.Logger, slog.New(slog.DiscardHandler))).With("server", self)
	p.FS = cmp.Or(p.FS, vfs.OS)
	if p.WallClock == nil {
		p.WallClock = time.Now
	}
	if p.hasDefaultRuntimeDirectory = p.RuntimeDirectory == ""; p.hasDefaultRuntimeDirectory {
		p.RuntimeDirectory = GetDefaultRuntimeDirectory(p.Fleet.ID, self, p.DataDirectory)
	}
	p.tracker = fleetwatch.NewTracker(p.FleetPath, p.Fleet, p.Logger, p.applyFleet)
	p.selfCheck.Store(new(monitor.Probe))
	p.statusHandler = monitor.NewHandler(p.buildMonitorSource())
	tuneGarbageCollector()
	ctx, p.stop = context.WithCancelCause(ctx)
	defer p.stop(nil)
	err = ExplainStartError(p.run(ctx))
	if cause := context.Cause(ctx); errors.Is(cause, fleet.ErrInvalid) {
		return cause
	}
	return err
}

func (p *process) run(ctx context.Context) error {
	if err := p.startControlServer(); err != nil {
		p.control.Close()
		return err
	}
	releaseProcessFile, err := lockProcessFile(p.DataDirectory)
	if err != nil {
		p.control.Close()
		return fmt.Errorf("start server %d: %w", p.self, err)
	}
	defer releaseProcessFile() // Last, because FindProcess reports the process until then.
	defer p.control.Close()
	p.listenAddresses, err = p.resolveListenAddresses(context.WithoutCancel(ctx))
	if err != nil {
		return fmt.Errorf("resolve this server's addresses: %w", err)
	}
	statusListeners, err := transport.ListenTCP(p.listenAddresses.status.text, p.listenAddresses.status.ips)
	if err != nil {
		return fmt.Errorf("status address: %w", err)
	}
	defer serveStatus(statusListeners, p.statusHandler).Close()

	coins, err := p.openStore()
	if err != nil {
		return err
	}
	tuneHeap(coins.CountOccupiedBlocks())
	if p.OnTableLoaded != nil {
		go func() {
			_ = coins.WaitLoaded() // runStore handles the error.
			p.OnTableLoaded()
		}()
	}
	p.tracker.Persist(p.DataDirectory, ReadCreationID(p.DataDirectory))
	defer p.tracker.ReplaceOutdatedFile() // The next start would discard a move's edit of an outdated file.
	if err := cmp.Or(p.runStore(ctx, coins), coins.Close()); err != nil {
		return err
	}
	p.Logger.Info("stopped")
	return nil
}

func (p *process) openStore() (*store.Store, error) {
	witnessScope, err := p.claimWitnessScope()
	if err != nil {
		return nil, err
	}
	p.Logger.Info("loading", "version", getVersion(), "fleet", fmt.Sprintf("%x", p.Fleet.ID),
		"data_directory", p.DataDirectory, "runtime_directory", p.RuntimeDirectory)
	coins, err := store.Open(store.Options{
		FS: p.FS, DataDirectory: p.DataDirectory, RuntimeDirectory: p.RuntimeDirectory, BootID: witnessScope,
		Fleet: p.Fleet.ID, Server: p.self, Parallelism: runtime.GOMAXPROCS(0), IsBusy: p.isInRepairStorm, LoadsAsync: true,
	})
	if err != nil {
		return nil, fmt.Errorf("open the data directory: %w", err)
	}
	return coins, nil
}

// runStore is runNode. If the background load of coins finds damage, a new Node starts on what remains.
func (p *process) runStore(ctx context.Context, coins *store.Store) error {
	if err := p.runNode(ctx, coins); !errors.Is(err, store.ErrDamaged) {
		return err
	}
	p.running.Store(nil)
	if err := coins.DropDamage(); err != nil {
		return fmt.Errorf("drop the damaged data of %s: %w", p.DataDirectory, err)
	}
	return p.runNode(ctx, coins)
}

// runNode connects a Node on coins to the network and runs it until ctx ends or a sync fails.
func (p *process) runNode(ctx context.Context, coins *store.Store) (err error) {
	if damage := coins.GetDamage(); damage != nil {
		p.health.isStoreDamaged.Store(true)
		p.Logger.Warn("dropped damaged data; recovering it from peers", "error", damage)
	}
	running := &runningNode{store: coins, flushRequests: make(chan struct{}, 1), activity: make(chan struct{}, 1)}
	var workers sync.WaitGroup
	defer workers.Wait()
	addresses, current := p.Fleet.Servers[p.self].Addresses, p.tracker.GetFleet()
	peerConfig := p.buildPeerConfig(current)
	running.successions.Store(&peerConfig.Successions)
	running.wallets, err = transport.Listen(p.listenAddresses.wallet.text, transport.ListenerOptions{
		KnownIPs: p.listenAddresses.wallet.ips, GetSuccession: running.getSuccession,
	})
	if err != nil {
		return fmt.Errorf("wallet address: %w", err)
	}
	defer func() { err = errors.Join(err, running.wallets.Close()) }()
	for _, ip := range running.wallets.FindUnservedIPs() {
		p.Logger.Warn("this machine lacks an address of its host name; check DNS and its interfaces", "address", ip)
	}
	peerConfig.KnownIPs = p.listenAddresses.peer.ips
	running.peers, err = transport.ListenPeers(p.listenAddresses.peer.text, peerConfig)
	if err != nil {
		return fmt.Errorf("peer address: %w", err)
	}
	defer func() { err = errors.Join(err, running.peers.Close()) }()

	config := server.Config{
		Self: p.self, Size: p.Fleet.Size(), Fleet: p.Fleet.ID, ChannelKey: p.Identity.GetChannelKey(), IdentityKey: p.Identity.SigningKey, ListIdentityKeys: p.listIdentityKeys,
		Store: coins, Driver: running, StartWorker: workers.Go, Logger: p.Logger, Observer: p.metrics.NewObserver(),
	}
	config.MinLogicalTime = p.readProbedTime(coins.Position())
	config.Observer.Install, config.Observer.Sync = p.OnInstall, p.OnSync
	if p.WrapDriver != nil {
		config.Driver = p.WrapDriver(config.Driver)
	}
	if running.node, err = server.NewNode(config); err != nil {
		return err
	}
	running.node.SetValueTable(current.GetValueTable())
	running.node.ApplySuccession(uint8(current.GetSequence()), current.MintKey, 0)
	var handler Handler = running.node
	if p.WrapHandler != nil {
		handler = p.WrapHandler(handler)
	}
	p.running.Store(running)
	running.peers.Start(handler.HandlePeerMessages)
	running.wallets.Start(func(packets []wire.Packet) {
		// Wallets would read random segments, and so delay the catch-up, which follows the load in order.
		if coins.WaitLoaded() == nil {
			handler.HandlePackets(packets)
			signal(running.activity)
		}
	})
	p.Logger.Info("listening", "address", addresses.Address, "status_page", "http://"+addresses.StatusAddress,
		"state", running.node.GetStatus().Phase.String())
	return p.runLoops(ctx, running)
}
