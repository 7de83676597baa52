package daemon

import (
	"crypto/ed25519"
	"fmt"

	"example.com/lodestone/fleet"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/transport"
)

func (p *process) buildPeerConfig(current *fleet.Fleet) transport.PeerConfig {
	config := transport.PeerConfig{
		Self: p.self, Fleet: current.ID, SigningKey: p.Identity.SigningKey, Linger: p.PeerLinger, Logger: p.Logger, HandleSuccession: p.handleSuccession,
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
	return p.tracker.GetFleet().ListIdentityKeys(server)
}

// handleSuccession blocks the link of peer until text has taken effect. A server thus drops a
// replaced server before it can hear of the successor's incarnation, and the two never share an epoch.
func (p *process) handleSuccession(peer coin.ServerIndex, text []byte) {
	if err := p.tracker.AdoptSuccession(text); err != nil {
		p.Logger.Error("refused a peer's succession", "peer", peer, "error", err)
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
	running.node.ApplySuccession(uint8(next.GetSequence()), next.MintKey, replaced)
	p.Logger.Info("adopted a succession", "sequence", next.GetSequence(), "fingerprint", next.GetSuccession(next.GetSequence()).GetFingerprint())
}
