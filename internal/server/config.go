// Package server is one authenticity server as a state machine. A Node has no
// goroutines, sockets or clock of its own: its driver calls HandlePackets,
// HandlePeerMessages, Tick and Flush, and carries what it sends. All four are
// safe for concurrent use; a host that calls them from one goroutine with a
// seeded Config gets a deterministic Node.
package server

import (
	"crypto/ed25519"
	"crypto/hpke"
	"io"
	"log/slog"
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/store"
	"example.com/lodestone/internal/wire"
)

// TickInterval is how often a host calls Node.Tick. A longer interval delays
// background work and timeouts but affects no result.
const TickInterval = 10 * time.Millisecond

// Driver connects a Node to its clock, network and commit loop. No method may
// block or call back into the Node. Messages may be lost.
type Driver interface {
	// Now returns the time since boot, including suspend.
	Now() time.Duration
	// SendPackets sends packets to wallets. The driver owns each Data afterwards,
	// but must not retain the packets slice.
	SendPackets(packets []wire.Packet)
	// SendPeer sends message to peer over an authenticated, encrypted link. The
	// driver must not modify message. Unless urgent, it may wait some
	// milliseconds for more messages to share a write. It keeps the order of each
	// wire.GetPeerClass, and lets no message wait for those of another class.
	SendPeer(peer coin.ServerIndex, message []byte, urgent bool)
	// RequestFlush asks for a call of Node.Flush that starts after this call.
	RequestFlush()
}

// Config describes one process of one server.
type Config struct {
	Self    coin.ServerIndex
	Size    quorum.Size
	Fleet   coin.FleetID
	MintKey ed25519.PublicKey
	// IdentityKey signs this server's incarnations. ListIdentityKeys returns the keys that
	// server has had, oldest first. It runs under the writer lock, and must not block.
	IdentityKey      ed25519.PrivateKey
	ListIdentityKeys func(server coin.ServerIndex) []ed25519.PublicKey
	// ChannelKey opens the frames of wallets that have no key coin on this server.
	ChannelKey hpke.PrivateKey
	Store      *store.Store
	Driver     Driver
	// Random supplies every nonce, key and ID. If nil, it is crypto/rand.Reader, which
	// unlike a seeded generator does not repeat in a resumed memory image.
	Random io.Reader
	// StartWorker calls run on a new goroutine, which must end before Store is closed.
	// If it is nil, fixes and comparisons are verified and applied within the call that delivers them.
	StartWorker func(run func())
	// HeartbeatInterval is 200 ms if zero.
	HeartbeatInterval time.Duration
	// Logger receives recovery events. It may be nil.
	Logger   *slog.Logger
	Observer Observer
	// MinLogicalTime is 0, or a result of Node.GetLogicalTime from after the last change of Store. The clock resumes from it.
	MinLogicalTime time.Duration
}

// Observer receives measurements. Each function may be nil, may run
// concurrently, and must return quickly.
type Observer struct {
	// TicketAge receives the age of the oldest ticket of the fixes that are installed together.
	TicketAge func(age time.Duration)
	// Install receives, under the writer lock, each coin that a fix has left passing, and the log position with which
	// that is durable. Sync receives the durable position after each Flush.
	Install func(version coin.Version, position uint64)
	Sync    func(durablePosition uint64)
	// PeerLatency receives the round-trip time of each ticket check and query.
	PeerLatency func(peer coin.ServerIndex, latency time.Duration)
}
