package servers

import (
	"context"
	"time"

	"example.com/lodestone/internal/daemon"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/server"
	"example.com/lodestone/internal/verify/bench/delay"
	"example.com/lodestone/internal/verify/bench/workload"
	"example.com/lodestone/internal/wire"
)

// faultyDriver delays a server's peer messages, and drops what it sends across a partition.
type faultyDriver struct {
	server.Driver
	getConditions func() *conditions
	peerDelays    [coin.MaxServers]time.Duration
	line          *delay.Line[peerMessage]
}

type peerMessage struct {
	peer     coin.ServerIndex
	data     []byte
	isUrgent bool
}

func newFaultyDriver(
	ctx context.Context, driver server.Driver, getConditions func() *conditions,
	w *workload.Workload, self coin.ServerIndex,
) server.Driver {
	h := &faultyDriver{Driver: driver, getConditions: getConditions}
	for peer := range coin.ServerIndex(coin.MaxServers) {
		h.peerDelays[peer] = w.GetPeerDelay(self, peer)
	}
	h.line = delay.NewLine(ctx, func(message peerMessage) {
		driver.SendPeer(message.peer, message.data, message.isUrgent)
	})
	return h
}

func (h *faultyDriver) SendPackets(packets []wire.Packet) {
	if !h.getConditions().IsPartitioned {
		h.Driver.SendPackets(packets)
	}
}

func (h *faultyDriver) SendPeer(peer coin.ServerIndex, message []byte, urgent bool) {
	switch {
	case h.getConditions().UnreachablePeers.Has(peer):
	case h.peerDelays[peer] > 0:
		h.line.Add(h.peerDelays[peer], peerMessage{peer, append([]byte(nil), message...), urgent})
	default:
		h.Driver.SendPeer(peer, message, urgent)
	}
}

// faultyHandler drops what a server receives across a partition.
type faultyHandler struct {
	daemon.Handler
	getConditions func() *conditions
}

func (h faultyHandler) HandlePackets(packets []wire.Packet) {
	if !h.getConditions().IsPartitioned {
		h.Handler.HandlePackets(packets)
	}
}

func (h faultyHandler) HandlePeerMessages(from coin.ServerIndex, messages [][]byte) {
	if !h.getConditions().UnreachablePeers.Has(from) {
		h.Handler.HandlePeerMessages(from, messages)
	}
}
