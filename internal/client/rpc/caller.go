// Package rpc carries a wallet's requests. It seals each [Call] under the best key, chooses between datagrams,
// TCP and a relay, estimates the round trip, and retransmits the unanswered calls of an [Exchange].
package rpc

import (
	"time"

	"example.com/lodestone/internal/channel"
	"example.com/lodestone/internal/client/engine"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/wire"
)

// RepairScheduler is told of the servers that could not open a request under a key coin, or have refuted a handled incarnation number.
type RepairScheduler interface {
	ScheduleRepair(targets quorum.Set, ids ...coin.ID)
}

// Caller holds a wallet's open calls, and what their replies have shown. Its methods run under the Engine's lock.
type Caller struct {
	Engine *engine.Engine
	// Serving holds the servers that probably serve, by the latest notice and the replies since.
	Serving quorum.Set
	// Load is that of the latest reply.
	Load wire.Load
	// FleetRoundTrip is that of the latest reply to a ballot.
	FleetRoundTrip wire.CoarseRoundTrip
	// SuspectsNumbers means that a server may store a wrong AN. Every check then verifies the ANs,
	// or it would confirm that server for a coin that awaits its repair.
	SuspectsNumbers bool
	// loadAt is when Load was set.
	loadAt time.Duration
	// keyMisses counts each server's unknown-key hints.
	keyMisses keyMissCounts
	// preferredKeys holds, for each server that has missed a key, a coin seen to pass there since.
	preferredKeys map[coin.ServerIndex]coin.ID

	Repairs   RepairScheduler
	calls     map[channel.RequestID]*Call
	roundTrip roundTrip
	// relay is nil unless the wallet has a session with a separate relay, or has just left one.
	relay *relaySession
}

// Init prepares c, which takes every server to serve.
func (c *Caller) Init(e *engine.Engine, repairs RepairScheduler) {
	c.Engine, c.Repairs, c.Serving, c.calls = e, repairs, e.Size.All(), map[channel.RequestID]*Call{}
}

// A reply's sign of an overload counts for loadLifetime, or for lastingLoadLifetime if wire.Load.IsLasting.
// An outdated one would cost each wallet's next payment a round trip.
const loadLifetime, lastingLoadLifetime = 2 * time.Second, 30 * time.Second

// IsOverloaded reports whether a recent reply has said that payments need admission.
func (c *Caller) IsOverloaded() bool {
	age := c.Engine.Now() - c.loadAt
	return c.Load.NeedsAdmission && (age < loadLifetime || c.Load.IsLasting && age < lastingLoadLifetime)
}
