package replica

import (
	"math"
	"slices"
	"time"

	"example.com/lodestone/internal/protocol/coin"
)

// StampUnit is the resolution of a Stamp, which lasts 34 years.
const StampUnit = 250 * time.Millisecond

// Stamp is a reading of the fleet's logical clock. It never decreases along the
// history of one disk. Stamp 0 precedes every change that has a stamp.
type Stamp uint32

// FindHorizon returns the lowest horizon among the incarnations of server that
// are numbered above from and up to to. An AN that server acknowledged under from
// with a lower stamp survived them all. It is 0 if set lacks one of these numbers.
func FindHorizon(set []Incarnation, server coin.ServerIndex, from, to uint32) Stamp {
	var isFound [MaxIncarnationsPerKey]bool
	if to-from > MaxIncarnationsPerKey {
		return 0
	}
	horizon := Stamp(math.MaxUint32)
	for index := range set {
		//safeguard:replace lowest-unhandled-horizon-applies incarnation.Number <= to => incarnation.Number == to
		if incarnation := &set[index]; incarnation.Server == server && incarnation.Number > from && incarnation.Number <= to {
			horizon, isFound[incarnation.Number-from-1] = min(horizon, incarnation.Horizon), true
		}
	}
	//safeguard:replace lowest-unhandled-horizon-applies-2 to-from => 0
	if slices.Contains(isFound[:to-from], false) {
		return 0
	}
	return horizon
}
