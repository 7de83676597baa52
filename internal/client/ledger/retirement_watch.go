package ledger

import (
	"slices"

	"example.com/lodestone/internal/protocol/coin"
)

// RetirementWatch records which of some versions the wallet retires. [Ledger.IsCredited] knows only the latest
// maxRetiredCount, and a busy wallet retires more than that while one check waits for a silent server.
type RetirementWatch struct{ isRetired map[coin.Version]bool }

// StartRetirementWatch watches versions until [Ledger.StopRetirementWatch]. It is not stored.
func (l *Ledger) StartRetirementWatch(versions []coin.Version) *RetirementWatch {
	watch := &RetirementWatch{make(map[coin.Version]bool, len(versions))}
	for _, version := range versions {
		watch.isRetired[version] = false
	}
	state := l.editRestore()
	state.watches = append(state.watches, watch)
	return watch
}

// StopRetirementWatch ends the changes of watch.
func (l *Ledger) StopRetirementWatch(watch *RetirementWatch) {
	state := l.editRestore()
	state.watches = slices.DeleteFunc(state.watches, func(other *RetirementWatch) bool { return other == watch })
}

// IsRetired reports whether the wallet retired version while w was watching it.
func (w *RetirementWatch) IsRetired(version coin.Version) bool { return w.isRetired[version] }

func (l *Ledger) updateRetirementWatches(retired coin.Version) {
	if l.restore == nil {
		return
	}
	for _, watch := range l.restore.watches {
		if _, isWatched := watch.isRetired[retired]; isWatched {
			watch.isRetired[retired] = true
		}
	}
}
