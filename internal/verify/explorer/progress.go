package explorer

import (
	"slices"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/protocol/replica"
)

// maxStallCount is how often runWithoutFaults lets the stall time pass.
const maxStallCount = 8

// runningGroup is a group during runWithoutFaults.
type runningGroup struct {
	replica.State
	size int
}

// runWithoutFaults replaces the lying server's disk by an empty one, and runs all servers from v, with no wallet.
// It returns the wallets whose record they then hold, and whether they fail to settle on one record.
func (s *search) runWithoutFaults(v view) (holders walletSet, isStuck bool) {
	groups := []runningGroup{{replica.State{Report: quorum.Report{Fenced: true}}, 1}}
	for index, group := range s.Groups {
		groups = append(groups, runningGroup{s.states[v[index]], group.Size})
	}
	for stallCount := 0; stallCount < maxStallCount; {
		if s.resolveGroups(groups) {
			continue
		}
		isUnsettled := func(g runningGroup) bool { return !g.IsSettled() || g.Record != groups[0].Record }
		if !slices.ContainsFunc(groups, isUnsettled) {
			if wallet := slices.Index(nextRecords[:], groups[0].Record); wallet >= 0 {
				holders = 1 << wallet
			}
			return holders, false
		}
		closeStalledRounds(groups)
		stallCount++
	}
	return 0, true
}

// isAskedToClose reports whether one of groups asks server to leave its round.
func isAskedToClose(server *replica.State, groups []runningGroup) bool {
	return slices.ContainsFunc(groups, func(asker runningGroup) bool {
		round, exists := asker.FindRoundToClose()
		return exists && asker.Record == server.Record && round >= server.Round
	})
}

// resolveGroups lets each group query that has a reason to, and reports whether any has changed.
// A settled server queries only if a peer asks it to close, or anti-entropy shows it a newer record.
func (s *search) resolveGroups(groups []runningGroup) (hasChanged bool) {
	for index := range groups {
		own := &groups[index].State
		isNewer := func(g runningGroup) bool { return g.Record.Generation > own.Record.Generation }
		if own.IsSettled() && !isAskedToClose(own, groups) && !slices.ContainsFunc(groups, isNewer) {
			continue
		}
		reports := make([]quorum.Report, 0, coin.MaxServers)
		for peer, group := range groups {
			for count := range group.size {
				if peer != index || count > 0 {
					reports = append(reports, group.Report)
				}
			}
		}
		previous := own.Report
		own.Resolve(&s.Thresholds, &replica.Evidence{PeerReports: reports})
		// Rounds that rise without a timer and without end are no progress.
		hasChanged = hasChanged || own.Report != previous && own.Round < 4*maxStallCount
	}
	return hasChanged
}

func closeStalledRounds(groups []runningGroup) {
	askers := slices.Clone(groups)
	for index := range groups {
		if isAskedToClose(&groups[index].State, askers) {
			groups[index].CloseRound()
		}
	}
}
