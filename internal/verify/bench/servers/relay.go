package servers

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/netip"
	"time"

	"example.com/lodestone/fleet"
	"example.com/lodestone/internal/daemon"
	"example.com/lodestone/internal/localfleet"
	"example.com/lodestone/internal/server/relaynode"
	"example.com/lodestone/internal/verify/bench/control"
)

// startRelays starts the workload's separate relays of the server on its machine, and waits until they are ready.
// They run until the role ends, through every fault of the server.
func (s *supervisor) startRelays(ctx context.Context) error {
	if s.plan.Workload.Relays == 0 || len(s.relays) > 0 {
		return nil
	}
	startPort, err := localfleet.ReservePorts()
	if err != nil {
		return err
	}
	for index := range s.plan.Workload.Relays {
		config := childConfig{Plan: *s.plan, Index: s.Index, ListenHost: s.ListenHost, RelayPort: startPort + index}
		started, err := startProcess(config, s.ThreadCount, s.Niceness, s.logFile, s.fail)
		if started != nil {
			s.relays = append(s.relays, started)
		}
		if err != nil {
			return err
		}
	}
	for _, relay := range s.relays {
		if err := s.waitUntilServing(ctx, relay); err != nil {
			return err
		}
	}
	return nil
}

// sumRelayTime returns the CPU time of the relays since their start.
func (s *supervisor) sumRelayTime() (total time.Duration) {
	for _, relay := range s.relays {
		status, _ := relay.getStatus()
		total += status.Usage.CPUTime
	}
	return total
}

// runRelayChild runs a relay of the server of config, at that server's IP address and config.RelayPort.
func runRelayChild(
	ctx context.Context, config *childConfig, description *fleet.Fleet, output io.Writer, logger *slog.Logger,
) error {
	serverAddress, err := net.ResolveUDPAddr("udp", description.Servers[config.Index].Address)
	if err != nil {
		return err
	}
	key, address := fleet.GenerateRelayKey(), net.JoinHostPort(serverAddress.IP.String(), fmt.Sprint(config.RelayPort))
	relay, err := fleet.ParseRelay(address, address, fleet.GetPublicKey(key))
	if err != nil {
		return err
	}
	identity := config.Plan.Workload.DeriveIdentity(config.Index)
	certificate, err := description.CertifyRelay(relay, identity, time.Now(), fleet.DefaultRelayCertificateLifetime)
	if err != nil {
		return err
	}
	listenIP, _ := netip.ParseAddr(config.ListenHost) // Without one, the relay binds its certified address.
	return daemon.RunRelay(ctx, daemon.RelayOptions{
		Fleet: description, Key: key, ListenIP: listenIP, Logger: logger.With("relay", address),
		LoadCertificate: func() (*fleet.RelayCertificate, error) { return certificate, nil },
		OnStart: func(node *relaynode.Node) {
			go writeStatus(ctx, output, func() childStatus {
				return childStatus{IsServing: node.GetStatus().IsReady, Usage: control.GetUsage()}
			})
		},
	})
}
