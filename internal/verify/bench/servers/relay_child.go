package servers

import (
	"bytes"
	"context"
	"io"
	"log/slog"
	"net/netip"
	"time"

	"example.com/lodestone/fleet"
	"example.com/lodestone/internal/daemon"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/server/relay"
	"example.com/lodestone/internal/server/relaynode"
	"example.com/lodestone/internal/verify/bench/control"
	"example.com/lodestone/internal/verify/bench/delay"
	"example.com/lodestone/internal/verify/bench/workload"
	"example.com/lodestone/internal/wire"
)

// runRelayChild runs the separate relay of config.
func runRelayChild(
	ctx context.Context, config *childConfig, description *fleet.Fleet, getConditions func() *conditions,
	output io.Writer, logger *slog.Logger,
) error {
	w, operator := &config.Plan.Workload, workload.GetRelayServer(config.Index)
	address, err := config.Plan.ResolveRelayAddress(config.Index)
	if err != nil {
		return err
	}
	key := w.DeriveRelayKey(config.Index)
	public := fleet.Relay{Address: address, StatusAddress: address, Key: fleet.GetPublicKey(key)}
	certificate, err := description.CertifyRelay(public, w.DeriveIdentity(int(operator)), time.Now(),
		fleet.DefaultRelayCertificateLifetime)
	if err != nil {
		return err
	}
	listenIP, _ := netip.ParseAddr(config.ListenHost) // Without one, the relay binds its certified address.
	return daemon.RunRelay(ctx, daemon.RelayOptions{
		Fleet: description, Key: key, ListenIP: listenIP, Logger: logger,
		LoadCertificate: func() (*fleet.RelayCertificate, error) { return certificate, nil },
		WrapDriver: func(driver relay.Network) relay.Network {
			return newFaultyDriver(ctx, relayDriver{driver}, getConditions, w, operator)
		},
		WrapHandler: func(node *relaynode.Node) daemon.RelayHandler {
			go writeStatus(ctx, output, func() childStatus {
				status := node.GetStatus()
				return childStatus{
					IsServing: status.IsReady, Usage: control.GetUsage(),
					Relay: control.RelayResult{Polls: status.Polls, ForwardedFixes: status.ForwardedFixes},
				}
			})
			return newFaultyRelayHandler(ctx, node, getConditions, w, operator)
		},
	})
}

// relayDriver is the server.Driver of a process without a disk.
type relayDriver struct{ relay.Network }

func (relayDriver) RequestFlush() {}

// faultyRelayHandler delays what a separate relay receives from the servers, whose faultyDriver covers only
// their peers, and drops what it receives across a partition.
type faultyRelayHandler struct {
	daemon.RelayHandler
	getConditions func() *conditions
	delays        [coin.MaxServers]time.Duration
	line          *delay.Line[peerMessage]
}

func newFaultyRelayHandler(
	ctx context.Context, handler daemon.RelayHandler, getConditions func() *conditions,
	w *workload.Workload, operator coin.ServerIndex,
) daemon.RelayHandler {
	h := &faultyRelayHandler{RelayHandler: handler, getConditions: getConditions}
	for server := range coin.ServerIndex(coin.MaxServers) {
		h.delays[server] = w.GetPeerDelay(server, operator)
	}
	h.line = delay.NewLine(ctx, func(message peerMessage) {
		handler.HandleServerMessages(message.peer, [][]byte{message.data})
	})
	return h
}

func (h *faultyRelayHandler) HandlePackets(packets []wire.Packet) {
	if !h.getConditions().IsPartitioned {
		h.RelayHandler.HandlePackets(packets)
	}
}

func (h *faultyRelayHandler) HandleServerMessages(from coin.ServerIndex, messages [][]byte) {
	switch {
	case h.getConditions().UnreachablePeers.Has(from):
	case h.delays[from] > 0:
		for _, message := range messages {
			h.line.Add(h.delays[from], peerMessage{peer: from, data: bytes.Clone(message)})
		}
	default:
		h.RelayHandler.HandleServerMessages(from, messages)
	}
}
