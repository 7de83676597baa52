package daemon

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"runtime/debug"
	"sync"
	"time"

	"golang.org/x/net/netutil"

	"example.com/lodestone/internal/monitor"
	"example.com/lodestone/internal/server"
	"example.com/lodestone/internal/wire"
)

const (
	maxStatusConnections = 256
	statusTimeout        = 10 * time.Second
)

var getVersion = sync.OnceValue(func() string {
	if info, ok := debug.ReadBuildInfo(); ok {
		return info.Main.Version
	}
	return ""
})

// serveStatus serves handler on listener until the result is closed.
func serveStatus(listeners []net.Listener, handler http.Handler) io.Closer {
	httpServer := &http.Server{Handler: handler, ReadTimeout: statusTimeout, WriteTimeout: statusTimeout, IdleTimeout: 2 * statusTimeout, MaxHeaderBytes: 16 << 10}
	for index, listener := range listeners {
		listeners[index] = netutil.LimitListener(listener, maxStatusConnections)
	}
	return serveHTTP(httpServer, listeners...)
}

type httpService struct {
	*http.Server
	serving sync.WaitGroup
}

func serveHTTP(httpServer *http.Server, listeners ...net.Listener) io.Closer {
	service := &httpService{Server: httpServer}
	for _, listener := range listeners {
		service.serving.Go(func() { _ = httpServer.Serve(listener) }) // Serve retries temporary errors, and otherwise ends with Close.
	}
	return service
}

// Close returns once the listeners are closed, even if Serve had not started.
func (s *httpService) Close() error {
	defer s.serving.Wait()
	return s.Server.Close()
}

func (p *process) buildMonitorSource() monitor.Source {
	return monitor.Source{
		Metrics: p.metrics, GetFleet: p.tracker.GetFleet, GetStatus: p.buildStatus, GetCoinScanner: p.getCoinScanner,
		SocketPath: filepath.Join(p.RuntimeDirectory, controlSocketName),
	}
}

func (p *process) getCoinScanner() monitor.CoinScanner {
	if running := p.running.Load(); running != nil && running.node.GetStatus().Phase == server.PhaseServing {
		return running.store
	}
	return nil
}

func (p *process) buildStatus() *monitor.Status {
	status := &monitor.Status{
		Fleet: fmt.Sprintf("%x", p.Fleet.ID), Server: int(p.self), Version: getVersion(), State: monitor.StateLoading,
		Time: p.WallClock(), UptimeSeconds: (readBootClock() - p.startedAt).Seconds(), ProcessID: os.Getpid(),
		SnapshotAgeSeconds: p.health.snapshotAge.get(p.readSnapshotAge), WireVersion: wire.Version, FleetSequence: p.tracker.GetFleet().GetSequence(),
		IsStoreDamaged: p.health.isStoreDamaged.Load(), IsCheckpointFailing: p.health.isCheckpointFailing.Load(),
		IsSnapshotFailing: p.health.isSnapshotFailing.Load(),
	}
	status.CPUSeconds, status.PeakRSSBytes = readResourceUsage()
	if running := p.running.Load(); running != nil {
		status.Node = running.node.GetStatus()
		status.DisconnectedRelays = p.ownRelays.describeDisconnected(status.Node.Relays)
		status.SetLatestIncarnations(running.node.GetIncarnationSet())
		status.State = monitor.State(status.Node.Phase.String())
		if p.health.isStalled(readBootClock()) {
			status.State = monitor.StateStalled
		}
		status.ContactSeconds = p.health.getContactDuration(readBootClock()).Seconds()
		status.WalletTraffic, status.WalletStreams = running.wallets.GetStats(), running.wallets.GetStreamCount()
		status.PeerTraffic, status.PeerQueueBytes = running.peers.GetStats(), running.peers.GetQueuedBytes()
		status.ConnectedPeers = running.peers.GetConnectedPeers().Len()
		status.UnservedIPs = running.wallets.FindUnservedIPs()
		probe := p.selfCheck.Load()
		status.AddressError, status.DuplicateHosts = probe.AddressError, running.peers.GetDuplicateHosts()
		if len(probe.DuplicateHosts) > 0 {
			status.DuplicateHosts[int(p.self)] = probe.DuplicateHosts
		}
	}
	return status
}
