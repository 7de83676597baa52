package localfleet

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"time"

	"example.com/lodestone/fleet"
	"example.com/lodestone/internal/relaydir"
	"example.com/lodestone/internal/serverdir"
	"example.com/lodestone/internal/wire"
)

// Relay names one separate relay of a local fleet: number Index, from 0, of Server.
type Relay struct{ Server, Index int }

// ListRelays returns the relays of servers with an index from firstIndex up to endIndex.
func ListRelays(servers []int, firstIndex, endIndex int) (relays []Relay) {
	for _, server := range listServers(servers) {
		for index := firstIndex; index < endIndex; index++ {
			relays = append(relays, Relay{server, index})
		}
	}
	return relays
}

// GetRelayDirectory returns the --dir of relay's commands.
func (f *Fleet) GetRelayDirectory(relay Relay) string {
	return filepath.Join(f.Directory, "relays", fmt.Sprintf("%02d-%d", relay.Server, relay.Index))
}

func (f *Fleet) describeRelay(relay Relay) service {
	directory := f.GetRelayDirectory(relay)
	return service{
		name: fmt.Sprintf("relay %d of server %d", relay.Index, relay.Server), command: "relay",
		directory: directory, lockDirectory: directory, logPath: filepath.Join(directory, "relay.log"),
		child: &f.relayChildren[relay.Server][relay.Index],
	}
}

// IsRelayRunning is IsRunning for relay.
func (f *Fleet) IsRelayRunning(relay Relay) bool { return f.describeRelay(relay).isRunning() }

// StartRelays starts those of relays that are not running, each with a new certificate.
// It creates the directory of a new one, on a free loopback port. It does not wait for them to be ready.
func (f *Fleet) StartRelays(relays ...Relay) error {
	var ports []int
	for _, relay := range relays {
		if f.IsRelayRunning(relay) {
			continue
		}
		directory := f.GetRelayDirectory(relay)
		description, err := fleet.LoadRelay(filepath.Join(directory, relaydir.PublicFileName))
		if errors.Is(err, fs.ErrNotExist) {
			description, ports, err = createRelay(directory, ports)
		}
		if err == nil {
			err = f.certifyRelay(relay, description)
		}
		if err == nil {
			err = f.startService(f.describeRelay(relay))
		}
		if err != nil {
			return fmt.Errorf("start %s: %w", f.describeRelay(relay).name, err)
		}
	}
	return nil
}

// createRelay creates a relay on the first of ports, or of a new block, and returns the remaining ports.
// Its wallets use that port for UDP, and its status for TCP.
func createRelay(directory string, ports []int) (fleet.Relay, []int, error) {
	if len(ports) == 0 {
		startPort, err := ReservePorts()
		if err != nil {
			return fleet.Relay{}, nil, err
		}
		for offset := range portsPerFleet {
			ports = append(ports, startPort+offset)
		}
	}
	address := fmt.Sprint("127.0.0.1:", ports[0])
	description, err := relaydir.Create(directory, address, address)
	return description, ports[1:], err
}

func (f *Fleet) certifyRelay(relay Relay, description fleet.Relay) error {
	identity, err := fleet.LoadIdentity(filepath.Join(f.GetServerDirectory(relay.Server), serverdir.IdentityFileName))
	if err != nil {
		return err
	}
	certificate, err := f.Description.CertifyRelay(description, identity, time.Now(), fleet.MaxRelayCertificateLifetime)
	if err != nil {
		return err
	}
	return certificate.Save(filepath.Join(f.GetRelayDirectory(relay), relaydir.CertificateFileName))
}

// WaitUntilReady returns once the server of each of relays refers wallets to it, and it has links to all
// servers that its server hears. It fails if ctx ends, or if one that f started has exited.
func (f *Fleet) WaitUntilReady(ctx context.Context, relays ...Relay) error {
	for _, relay := range relays {
		for obstacle := f.checkReady(ctx, relay); obstacle != nil; obstacle = f.checkReady(ctx, relay) {
			if err := f.describeRelay(relay).checkExit(); err != nil {
				return err
			}
			select {
			case <-time.After(pollInterval):
			case <-ctx.Done():
				return fmt.Errorf("wait until %s is ready: %w; %v",
					f.describeRelay(relay).name, ctx.Err(), obstacle.Error())
			}
		}
	}
	return nil
}

func (f *Fleet) checkReady(ctx context.Context, relay Relay) error {
	description, err := fleet.LoadRelay(filepath.Join(f.GetRelayDirectory(relay), relaydir.PublicFileName))
	if err != nil {
		return err
	}
	status, err := f.FetchStatus(ctx, relay.Server)
	if err != nil {
		return err
	}
	for _, linked := range status.Node.Relays {
		if linked.Address == description.Address && linked.IsReady &&
			linked.LinkedServers > status.Node.LivePeers.Len() {
			return nil
		}
	}
	return fmt.Errorf("its server reports the relays %+v", status.Node.Relays)
}

// StopRelays is Stop for relays.
func (f *Fleet) StopRelays(relays ...Relay) error { return f.forEachRelay(relays, service.stop) }

// KillRelays is Kill for relays.
func (f *Fleet) KillRelays(relays ...Relay) error { return f.forEachRelay(relays, service.kill) }

// PauseRelays is Pause for relays. StopRelays and KillRelays also end a paused one.
func (f *Fleet) PauseRelays(relays ...Relay) error {
	return f.forEachRelay(relays, func(s service) error { return s.sendSignal(pauseSignal) })
}

// ListAllRelays returns every relay that servers can have.
func ListAllRelays(servers []int) []Relay { return ListRelays(servers, 0, wire.MaxRelaysPerServer) }

// forEachRelay runs action for the relays of different servers at once.
func (f *Fleet) forEachRelay(relays []Relay, action func(service) error) error {
	return forEachServer(nil, func(server int) (err error) {
		for _, relay := range relays {
			if relay.Server == server {
				err = errors.Join(err, action(f.describeRelay(relay)))
			}
		}
		return err
	})
}
