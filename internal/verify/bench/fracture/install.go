package fracture

import (
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/verify/checker"
)

// clockTolerance bounds the error between the clocks of a server and a shard.
const clockTolerance = 50 * time.Millisecond

// Milliseconds is a compact time.Duration, for the fields that every coin has.
type Milliseconds int32

// toMilliseconds rounds up.
func toMilliseconds(duration time.Duration) Milliseconds {
	return Milliseconds((duration + time.Millisecond - 1).Milliseconds())
}

func (m Milliseconds) toDuration() time.Duration { return time.Duration(m) * time.Millisecond }

// FixBounds is what the record shows about when one generation of a fractured coin can have healed.
// A relay may defer a fix's result for a period of polls, so the record does not show the time itself.
type FixBounds struct {
	// Servers lacked the AN at LackedAt, and were sent a fix of it.
	Servers  checker.ServerSet
	LackedAt Milliseconds
	// OthersPassedAt is when the last server that lacked the AN, and is not in Servers, was seen to have it.
	OthersPassedAt Milliseconds
	// FailedAt is the latest time at which the record shows a server without the AN.
	FailedAt Milliseconds
}

// Fix is the repair of one generation of a coin.
type Fix struct {
	FixBounds
	Version coin.Version
}

// EarlierFix is a Fix whose coin was transferred before the record showed the result.
type EarlierFix struct {
	Fix
	TransferredAt time.Duration
}

// SeenFix is a Fix whose coin the record shows passing at SeenAt.
type SeenFix struct {
	Fix
	SeenAt time.Duration
}

// FindInstall returns the first time, from since on, at which server reports that it has synced a fix of
// version and serves.
type FindInstall func(server coin.ServerIndex, version coin.Version, since time.Duration) (time.Duration, bool)

// findHealTime returns when the coin passed on all servers, if each of f.Servers reports an install.
// isRefuted means that the record shows the coin failing after that.
func (f *Fix) findHealTime(origin time.Duration, findInstall FindInstall) (at time.Duration, isFound, isRefuted bool) {
	for server := range quorum.Set(f.Servers).Members() {
		installedAt, isInstalled := findInstall(server, f.Version, f.LackedAt.toDuration()-origin)
		if !isInstalled {
			return 0, false, false
		}
		at = max(at, installedAt)
	}
	at = max(at, f.OthersPassedAt.toDuration()-origin)
	isRefuted = f.Servers != 0 && at+clockTolerance < f.FailedAt.toDuration()-origin
	return at, f.Servers != 0 && !isRefuted, isRefuted
}

// ApplyInstalls moves the times of f back to the servers' installs. A coin that the record never shows
// passing stays NotHealed. It returns the number of installs that the record refutes, which move nothing.
func (f *Fractures) ApplyInstalls(findInstall FindInstall) (refutedCount int) {
	for index, other := range f.OtherFixes {
		if at, isFound, _ := other.findHealTime(f.Origin, findInstall); isFound {
			f.OtherDurations[index] = max(f.OtherDurations[index]-max(other.SeenAt-f.Origin-at, 0), 0)
		}
	}
	wokenHealings := map[uint32][]Healing{}
	for index := range f.Healings {
		healing := &f.Healings[index]
		if healing.SeenAt = healing.At; healing.Cause == NotHealed {
			continue
		}
		at, isFound, isRefuted := healing.Fix.findHealTime(f.Origin, findInstall)
		if earlier := healing.EarlierFix; earlier != nil {
			earlierAt, isEarlierFound, isEarlierRefuted := earlier.findHealTime(f.Origin, findInstall)
			transferredAt := earlier.TransferredAt - f.Origin
			isRefuted = isRefuted || isEarlierRefuted
			if isEarlierFound && earlierAt <= transferredAt {
				if healing.Cause != HealedByTransfer || healing.At-transferredAt > f.DeliveryTimeout {
					f.OtherDurations = append(f.OtherDurations, healing.At-transferredAt)
				}
				at, isFound, healing.Cause, healing.SeenAt = earlierAt, true, HealedByFix, transferredAt
			}
		}
		if isRefuted {
			refutedCount++
		}
		if !isFound || isRefuted || at > healing.At {
			at = healing.At
		}
		if healing.WokenAt != 0 {
			wokenHealings[healing.Owner] = append(wokenHealings[healing.Owner], Healing{At: at, SeenAt: healing.At})
		}
		if at >= healing.WokenAt {
			healing.At = at
		}
	}
	for index := range f.Wakes {
		f.Wakes[index].applyHealings(wokenHealings[f.Wakes[index].Wallet])
	}
	return refutedCount
}

// applyHealings moves w.HealedAt back to the last of healings, if one of them ended it.
func (w *Wake) applyHealings(healings []Healing) {
	healedAt, isEnded := w.At, false
	for _, healing := range healings {
		if healing.SeenAt > w.At && healing.SeenAt <= w.HealedAt {
			healedAt, isEnded = max(healedAt, healing.At), isEnded || healing.SeenAt == w.HealedAt
		}
	}
	if isEnded && healedAt > w.At {
		w.HealedAt = healedAt
	}
}

func (t *Tracker) getFix(index int, state *coinState) Fix {
	version := coin.Version{Coin: t.config.Coins.GetCoinID(index), Generation: coin.Generation(state.generation)}
	return Fix{state.fix, version}
}

// keepEarlierFix precedes a transfer at now. The coin may have healed unseen if every missing server has a fix.
func (t *Tracker) keepEarlierFix(index int, state *coinState, now time.Duration) {
	earlierFixes := t.stripes[index%stripeCount].earlierFixes
	if state.isFractured && state.missing&^state.fix.Servers == 0 && earlierFixes[index] == nil {
		earlierFixes[index] = &EarlierFix{t.getFix(index, state), now}
	}
}

// markLacking records that servers have lost the AN by now.
func (t *Tracker) markLacking(index int, state *coinState, servers checker.ServerSet, now time.Duration) {
	delete(t.stripes[index%stripeCount].earlierFixes, index)
	state.missing |= servers
	state.fix = FixBounds{LackedAt: toMilliseconds(now)}
}
