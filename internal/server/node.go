package server

import (
	"cmp"
	"crypto/ed25519"
	"crypto/rand"
	"fmt"
	"log/slog"
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/server/entropy"
	"example.com/lodestone/internal/server/frontend"
	"example.com/lodestone/internal/server/gateway"
	"example.com/lodestone/internal/server/membership"
	"example.com/lodestone/internal/server/outbox"
	"example.com/lodestone/internal/server/relay"
	"example.com/lodestone/internal/server/relaytable"
	"example.com/lodestone/internal/server/repair"
	"example.com/lodestone/internal/server/step"
	"example.com/lodestone/internal/store"
	"example.com/lodestone/internal/wire"
)

const defaultHeartbeatInterval = 200 * time.Millisecond

// Node is one process of one server. It connects the components, each of which has its own lock or none.
type Node struct {
	self     coin.ServerIndex
	driver   Driver
	store    *store.Store
	frontend *frontend.Frontend
	writer   *writer
	outbox   *outbox.Outbox
	relay    *relay.Relay
	relays   *relaytable.Table
	gateway  *gateway.Gateway
	issuer   *repair.Issuer
	target   *repair.Target
}

// NewNode returns the Node for config. It serves at once if the store's witness
// shows that nothing was lost, and recovers first otherwise.
func NewNode(config Config) (*Node, error) {
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	startedAt, random := config.Driver.Now(), entropy.Source{Reader: cmp.Or(config.Random, rand.Reader)}
	n := &Node{self: config.Self, driver: config.Driver, store: config.Store}
	members, err := membership.NewTable(membership.Config{
		Fleet: config.Fleet, IdentityKey: config.IdentityKey, ListIdentityKeys: config.ListIdentityKeys,
		Self: config.Self, Size: config.Size, Store: config.Store, Random: random, Logger: config.Logger,
		HeartbeatInterval: cmp.Or(config.HeartbeatInterval, defaultHeartbeatInterval),
		GetRoundTrip:      func(peer coin.ServerIndex) time.Duration { return n.relay.GetDelay(peer).RoundTrip },
	}, startedAt)
	if err != nil {
		return nil, fmt.Errorf("start server %d: %w", config.Self, err)
	}
	shared := members.GetShared()
	shared.Clock.Advance(config.MinLogicalTime, startedAt)
	var secret [32]byte
	random.Fill(secret[:])
	n.relay = relay.New(config.Self, config.Size, config.Driver, uint32(random.Uint64()))
	n.relays = relaytable.New(config.Self, config.Driver)
	n.relay.SeparateRelays = n.relays
	n.gateway = gateway.New(gateway.Config{
		Self: config.Self, Size: config.Size, Clock: shared.Clock, Forwarder: n.relay, Seed: secret,
	})
	n.issuer = &repair.Issuer{Self: config.Self, Store: config.Store, Keys: &shared.SigningKeys, Clock: shared.Clock}
	n.target = repair.NewTarget(config.Self, config.Size, n.relay, random.Uint64())
	n.outbox = outbox.New(config.Driver, n.relay, config.Store.Position())
	n.writer = newWriter(config, members, n.relay, n.outbox, random)
	n.frontend = frontend.New(frontend.Config{
		Self: config.Self, Size: config.Size, ChannelKey: config.ChannelKey, Network: config.Driver, Random: random, Store: config.Store,
		Members: shared, Relay: n.relay, Relays: n.relays, Outbox: n.outbox, Gateway: n.gateway,
		Issuer: n.issuer, Target: n.target, Writer: n.writer,
		StartWorker: config.StartWorker, ObserveLatency: config.Observer.PeerLatency,
	})
	n.writer.start()
	return n, nil
}

// HandlePackets serves or relays the frames of packets, which it does not retain.
func (n *Node) HandlePackets(packets []wire.Packet) { n.frontend.HandlePackets(packets) }

// HandlePeerMessages handles messages that arrived on the authenticated link of peer from. It does not retain them.
func (n *Node) HandlePeerMessages(from coin.ServerIndex, messages [][]byte) {
	n.frontend.HandlePeerMessages(from, messages)
}

// SetValueTable gives n the fleet's value ranges. It precedes the ApplySuccession that adds any.
func (n *Node) SetValueTable(table coin.ValueTable) { n.writer.transfers.SetValueTable(table) }

// ApplySuccession follows a fleet file with sequence and mintKey, in which the servers of replaced have
// new keys. The driver must already have closed the links of their old keys.
func (n *Node) ApplySuccession(sequence uint8, mintKey ed25519.PublicKey, replaced quorum.Set) {
	n.writer.transfers.SetMintKey(mintKey)
	n.writer.RunStep(func(*step.Step) { n.writer.members.ApplySuccession(sequence, replaced) })
}

// GetLogicalTime returns the reading of the fleet's logical clock. It takes no lock.
func (n *Node) GetLogicalTime() time.Duration {
	return n.writer.members.GetShared().Clock.GetTime(n.driver.Now())
}

// Tick runs timeouts and periodic work.
func (n *Node) Tick() {
	n.frontend.Tick(n.writer.tick())
	n.writer.catchUp.ResumeComparisons()
}

// Flush syncs all changes, then sends the messages that waited for them. Only
// one Flush may run at a time. After an error the Node acknowledges no further
// change, and the process must exit.
func (n *Node) Flush() error {
	durablePosition, err := n.store.Flush()
	if err != nil {
		return fmt.Errorf("commit changes of server %d: %w", n.self, err)
	}
	if observeSync := n.writer.observer.Sync; observeSync != nil {
		observeSync(durablePosition)
	}
	n.outbox.Release(durablePosition)
	return n.store.BeginArchive()
}

// IsCompared reports whether the latest catch-up has applied the recovery rules to coin id.
func (n *Node) IsCompared(id coin.ID) (isCompared bool) {
	n.writer.RunLocked(func() { isCompared = n.writer.catchUp.IsCompared(id) })
	return isCompared
}
