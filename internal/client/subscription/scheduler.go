package subscription

import (
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/protocol/replica"
	"example.com/lodestone/internal/wire"
)

// Scheduler runs the repairs that a Subscriber announces. Its methods run under the Engine's lock.
// It calls Subscriber.Update after each change of GetAwaitedTargets.
type Scheduler interface {
	// GetAwaitedTargets returns the targets whose repairs wait for StartRepairs.
	GetAwaitedTargets() quorum.Set
	// GetBusyTargets returns the targets on which repairs are in progress, or await their result.
	GetBusyTargets() quorum.Set
	// GetFailingTargets returns the awaited targets whose latest runs have all failed, a short time ago.
	GetFailingTargets() quorum.Set
	// GetWaitTime returns for how long target has been awaited.
	GetWaitTime(target coin.ServerIndex) time.Duration
	// HasWaitingCaller reports whether an operation waits for a repair.
	HasWaitingCaller() bool
	// ApplyRecoveries marks the coins that the recoveries in the notice of reporter put at risk. It returns false
	// if one starts from another incarnation than the ledger's, so that the wallet must poll.
	// isRelayed means that the notice is from a separate relay of reporter.
	ApplyRecoveries(reporter coin.ServerIndex, isRelayed bool, reply *wire.Reply) (isComplete bool)
	// StartRepairs starts the repairs on notice.Target, preferably through server from, which got a poll at polledAt.
	StartRepairs(notice wire.RepairNotice, from coin.ServerIndex, polledAt time.Duration)
	// HandleAnswer follows the results in the answer of server to a poll of polledAt. held is its Notice.Held,
	// and subscribed holds the servers of both subscriptions.
	HandleAnswer(server coin.ServerIndex, held, subscribed quorum.Set, polledAt time.Duration)
	// ProbeRelays repeats the open requests, because their relays may have restarted.
	ProbeRelays()
	// HandleStamp receives the stamp of each answer to a poll.
	HandleStamp(server coin.ServerIndex, stamp replica.Stamp)
}
