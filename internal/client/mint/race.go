package mint

import (
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
)

// Race is what the servers show about a mint of one ID that has not been saved.
type Race uint8

// The results of a race.
const (
	// RaceUndecided means that the mint stays pending.
	RaceUndecided Race = iota
	// RaceLost means that another mint has created the coin, so this one may take another ID.
	RaceLost
	// RaceUncertain means that the coin has moved on. The mint may have created it, and a copy of the wallet
	// may have spent it, so another ID could be one coin too many.
	RaceUncertain
)

// DecideRace returns the Race of a mint with root, from the attestations of one epoch.
func DecideRace(size quorum.Size, attestations []quorum.Report, root coin.Root) Race {
	isRival := func(r *quorum.Report) bool { return r.Record.Generation == 1 && r.Record.Tag.GetRoot() != root }
	isLater := func(r *quorum.Report) bool { return r.Record.Generation > 1 }
	switch {
	case quorum.Count(attestations, isRival) >= size.Quorum():
		return RaceLost
	case quorum.Count(attestations, isLater) >= size.Quorum():
		return RaceUncertain
	default:
		return RaceUndecided
	}
}
