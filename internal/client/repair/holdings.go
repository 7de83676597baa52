package repair

import (
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/protocol/replica"
)

// Coin is a held version, with what its repair needs.
type Coin struct {
	coin.Version
	Memo coin.Memo
	// Account is the argument of Holdings.GetSeed.
	Account uint32
	// UnconfirmedServers holds the servers that may lack the AN, and Targets those on which to repair the coin now.
	UnconfirmedServers, Targets quorum.Set
	// RefusalCount is how often the coin was checked since a repair of it last succeeded.
	RefusalCount uint8
}

// Holdings are the coins that a Scheduler repairs: those of one wallet, or those of all accounts of a host.
// Its methods, except GetSeed, run under the Engine's lock.
type Holdings interface {
	// SelectCoins returns the coins to repair on target.
	SelectCoins(target coin.ServerIndex) []coin.ID
	// FindCoin returns the current state of coin id. It has no Targets if it is not held.
	FindCoin(id coin.ID) Coin
	// GetSeed returns the seed of account. Several workers call it at once.
	GetSeed(account uint32) coin.Seed
	// ConfirmCoins records that fixed passed on target at stamp, after the latest handled recovery of target.
	ConfirmCoins(target coin.ServerIndex, fixed []coin.Version, stamp replica.Stamp)
	// CheckRefusedCoins finds out why ids could not be repaired, and schedules them again.
	CheckRefusedCoins(ids []coin.ID)
	// FindMaxRefusalCount returns the highest RefusalCount that one relay may have caused.
	FindMaxRefusalCount() uint8
	// HandleTransition follows a change of any target's state.
	HandleTransition()
	// HandleRunEnd follows a run on target, whatever its result.
	HandleRunEnd(target coin.ServerIndex)
	// HandleRelayTimeout precedes a run's move away from relay, which has stopped answering.
	HandleRelayTimeout(relay coin.ServerIndex)
	// LeaveSeparateRelay moves the subscription and the parts from a separate relay to its server.
	LeaveSeparateRelay()
}
