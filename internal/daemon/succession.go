package daemon

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"math"
	"slices"
	"time"

	"example.com/lodestone/fleet"
	"example.com/lodestone/internal/fleetwatch"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/transport"
)

const (
	successionPollInterval = time.Second
	// successionDownloadTimeout bounds one download, so that a silent peer does not keep the others from being asked.
	successionDownloadTimeout = 5 * time.Second
)

func (p *process) buildPeerConfig(current *fleet.Fleet) transport.PeerConfig {
	config := transport.PeerConfig{
		Self: p.self, Fleet: current.ID, SigningKey: p.Identity.SigningKey, Linger: p.PeerLinger, Logger: p.Logger, HandleSuccession: p.handleSuccession,
		AcceptRelay: p.acceptRelay,
	}
	for _, peer := range current.Servers {
		config.Addresses, config.Keys = append(config.Addresses, peer.PeerAddress), append(config.Keys, peer.IdentityKey)
	}
	for index := range current.GetSequence() {
		config.Successions = append(config.Successions, current.GetSuccession(index+1).Encode())
	}
	return config
}

func (p *process) listIdentityKeys(server coin.ServerIndex) []ed25519.PublicKey {
	if running := p.running.Load(); running != nil && running.appliedFleet.Load() != nil {
		return running.appliedFleet.Load().ListIdentityKeys(server)
	}
	return p.tracker.GetFleet().ListIdentityKeys(server)
}

// handleSuccession blocks the link of peer until text has taken effect. A server thus drops a
// replaced server before it can hear of the successor's incarnation, and the two never share an epoch.
func (p *process) handleSuccession(peer coin.ServerIndex, text []byte) {
	if err := p.tracker.AdoptSuccession(text); err != nil {
		p.Logger.Error("refused a peer's succession", "peer", peer, "error", err)
	}
}

// pollSuccessions asks the servers without a link, in turn, for the next succession, until ctx ends. A replaced server or its relay
// learns of the replacement only so, since the servers that know of it refuse the link. A succession needs 19 signatures, whoever sends it.
func pollSuccessions(
	ctx context.Context, tracker *fleetwatch.Tracker, getLinked func() quorum.Set, handle func(coin.ServerIndex, []byte),
) {
	ticker := time.NewTicker(successionPollInterval)
	defer ticker.Stop()
	for pollCount := 0; waitForValue(ctx, ticker.C); pollCount++ {
		unlinked := slices.Collect((tracker.GetFleet().Size().All() &^ getLinked()).Members())
		if len(unlinked) > 0 {
			downloadSuccessions(ctx, tracker, unlinked[pollCount%len(unlinked)], handle)
		}
	}
}

// downloadSuccessions passes the successions that peer has and tracker lacks to handle, which adopts the valid ones.
func downloadSuccessions(
	ctx context.Context, tracker *fleetwatch.Tracker, peer coin.ServerIndex, handle func(coin.ServerIndex, []byte),
) {
	for sequence := tracker.GetFleet().GetSequence() + 1; sequence <= math.MaxUint8; sequence++ {
		address := tracker.GetFleet().Servers[peer].Address
		text, err := transport.FetchSuccession(ctx, address, uint8(sequence), successionDownloadTimeout)
		if err != nil || len(text) == 0 {
			return
		}
		if handle(peer, text); tracker.GetFleet().GetSequence() < sequence {
			return
		}
	}
}

func (r *runningNode) getSuccession(sequence int) []byte {
	if texts := *r.successions.Load(); sequence >= 1 && sequence <= len(texts) {
		return texts[sequence-1]
	}
	return nil
}

// applyFleet makes the running server use the keys and addresses of next.
func (p *process) applyFleet(next *fleet.Fleet) {
	if _, err := next.FindServer(p.Identity); err != nil {
		p.stop(fmt.Errorf("server %d was replaced: %w", p.self, err))
		return
	}
	previous, running, config := p.tracker.GetFleet(), p.running.Load(), p.buildPeerConfig(next)
	running.peers.SetAddresses(config.Addresses)
	if addresses := next.Servers[p.self].Addresses; addresses != previous.Servers[p.self].Addresses && addresses != p.Fleet.Servers[p.self].Addresses {
		p.Logger.Warn("this server's own addresses changed in the fleet file; restart it to bind them", "address", addresses.Address)
	}
	if next.GetSequence() == previous.GetSequence() {
		return
	}
	var replaced quorum.Set
	for index, server := range next.Servers {
		if !server.IdentityKey.Equal(previous.Servers[index].IdentityKey) {
			replaced = replaced.With(coin.ServerIndex(index))
		}
	}
	running.successions.Store(&config.Successions)
	running.peers.SetKeys(config.Keys, config.Successions)
	running.appliedFleet.Store(next)
	running.node.SetValueTable(next.GetValueTable())
	running.node.ApplySuccession(uint8(next.GetSequence()), next.MintKey, replaced)
	p.Logger.Info("adopted a succession", "sequence", next.GetSequence(), "fingerprint", next.GetSuccession(next.GetSequence()).GetFingerprint())
}
