package engine

import (
	"io"
	"net/netip"
	"time"

	"example.com/lodestone/internal/client/capacity"
	"example.com/lodestone/internal/client/ledger"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/wire"
)

// DriverTimer is a pending call of Driver.AfterFunc. *time.Timer implements it.
type DriverTimer interface{ Stop() bool }

// Driver connects a Client to its clock, network and disk. The Client calls it
// under its lock, so no method may block or call back before it returns.
type Driver interface {
	// Now returns a monotonic time.
	Now() time.Duration
	// AfterFunc calls callback after delay.
	AfterFunc(delay time.Duration, callback func()) DriverTimer
	// Send sends packet to server, over TCP if useStream and over UDP otherwise.
	// The driver owns packet afterwards, may lose it, and passes each envelope of
	// a reply to Client.HandleEnvelope.
	Send(server coin.ServerIndex, packet []byte, useStream bool)
	// Append writes entries atomically, after all earlier ones, and calls done
	// once they are synced or have failed. If done is nil, the entries are hints
	// that may wait for a later sync. The driver owns entries afterwards.
	Append(entries []ledger.Entry, done func(error))
}

// RelayDriver is a Driver that can reach separate relays. A wallet on another Driver accepts no referral.
type RelayDriver interface {
	// SendToRelay is Driver.Send for a datagram to the relay of server at address.
	SendToRelay(server coin.ServerIndex, address netip.AddrPort, packet []byte)
}

// Config describes one run of one wallet.
type Config struct {
	Fleet  *Fleet
	Seed   coin.Seed
	Driver Driver
	// ID is the wire.Envelope.Client of this wallet's frames.
	ID uint32
	// DisablePollSpread sends the first poll at once, which suits a wallet that does not start together with others.
	DisablePollSpread bool
	// SharesDatagrams means that the Driver merges the packets of many wallets, so that a relay would only add work to their checks.
	// Their requests without a key coin also share Fleet.GetSharedBinding.
	SharesDatagrams bool
	// IsHost means that the Engine is that of a group.Group, which has no key coin and uses TCP.
	IsHost bool
	// Random supplies nonces and memos. If nil, it is crypto/rand.Reader, which
	// unlike a seeded generator does not repeat in a resumed memory image.
	Random io.Reader
	// ForEach, if not nil, calls task for each index below count, in parallel, and
	// waits for them. The Client uses it to derive the secrets of many coins.
	ForEach func(count int, task func(index int))
	// GetSlowStreams, if not nil, returns the servers whose silence a slow TCP transfer explains.
	// While it does, no request to them is retransmitted and no operation times out. It must not block.
	GetSlowStreams func() quorum.Set
	// Limiter, which may be nil, bounds the work of all Clients that share it.
	Limiter *capacity.Limiter
	// Observer may be nil.
	Observer Observer
}

// Observer sees a Client's traffic and repairs. Its methods run under the
// Client's lock and must not modify their arguments. They may retain them.
type Observer interface {
	// ObserveRequest runs for each transmission of request, retransmissions included.
	ObserveRequest(server coin.ServerIndex, request *wire.Request)
	// ObserveReply runs for the first authenticated reply to request, and for
	// each pushed notice. sentAt is Driver.Now of the first transmission.
	ObserveReply(server coin.ServerIndex, request *wire.Request, reply *wire.Reply, sentAt time.Duration)
	// ObserveTickets runs when the wallet has opened tickets over coins for target, which it first requested at requestedAt.
	ObserveTickets(target coin.ServerIndex, coins []coin.Version, epoch quorum.Epoch, tickets []wire.Ticket, requestedAt time.Duration)
	// ObserveRepair runs when a fix has made coins pass on server.
	ObserveRepair(server coin.ServerIndex, coins []coin.Version)
	// ObserveExpiredTickets runs when ticketCount tickets expire unused.
	ObserveExpiredTickets(ticketCount int)
}
