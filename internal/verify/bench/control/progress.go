package control

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"

	"example.com/lodestone/internal/verify/checker"
)

// listedRoleCount is the number of roles that a progress line names.
const listedRoleCount = 4

// Status is the coordinator's reply to a ping.
type Status struct {
	PhaseIndex int
	// LostServers holds the servers whose roles have failed and are not replaced.
	LostServers checker.ServerSet
	// ActiveShardShare is the share of the wallet shards that still run the phase.
	ActiveShardShare float64
}

// Progress is what a running phase and the coordinator exchange with each ping. It is safe for concurrent use.
type Progress struct {
	phaseIndex, remainingCount atomic.Int64
	status                     atomic.Pointer[Status]
}

func (p *Progress) beginPhase(phaseIndex int) {
	p.phaseIndex.Store(int64(phaseIndex))
	p.remainingCount.Store(0)
}

// SetRemainingCount reports how many changes or coins the phase has yet to process.
func (p *Progress) SetRemainingCount(count int) { p.remainingCount.Store(int64(count)) }

// GetLostServers returns Status.LostServers as of the last ping.
func (p *Progress) GetLostServers() checker.ServerSet {
	return cmp.Or(p.status.Load(), &Status{}).LostServers
}

// ScaleWindow returns a shard's window, increased by its share of the windows of the shards that have finished the phase.
func (p *Progress) ScaleWindow(window float64) float64 {
	if status := p.status.Load(); status != nil && status.PhaseIndex == int(p.phaseIndex.Load()) && status.ActiveShardShare > 0 {
		return window / status.ActiveShardShare
	}
	return window
}

// publishStatus updates the reply to pings. missing holds the roles that still run the phase.
func (c *coordinator) publishStatus(missing []Role) {
	status := Status{PhaseIndex: c.phaseIndex}
	for role, m := range c.members {
		if role.Kind == KindServer && m.hasFailed {
			status.LostServers |= 1 << role.Index
		}
	}
	for _, role := range missing {
		if role.Kind == KindWallets {
			status.ActiveShardShare += 1 / float64(c.plan.ShardCount)
		}
	}
	c.status.Store(&status)
}

// getRemainingCount returns the count that role reported in its last ping.
func (c *coordinator) getRemainingCount(role Role) int64 {
	if s := c.members[role].session; s != nil {
		return s.remainingCount.Load()
	}
	return 0
}

// describeSlowestRoles names the roles with the highest remaining counts. It reorders roles, of which there is at least one.
func describeSlowestRoles(roles []Role, getRemainingCount func(Role) int64) string {
	counts := map[Role]int64{}
	for _, role := range roles {
		counts[role] = getRemainingCount(role)
	}
	slices.SortStableFunc(roles, func(a, b Role) int { return cmp.Compare(counts[b], counts[a]) })
	slowest := roles[:min(len(roles), listedRoleCount)]
	if counts[roles[0]] == 0 {
		return fmt.Sprint("such as ", slowest)
	}
	var descriptions []string
	for _, role := range slowest {
		descriptions = append(descriptions, fmt.Sprint(role, " has ", counts[role]))
	}
	return fmt.Sprintf("with a median of %d items remaining; %s", counts[roles[len(roles)/2]], strings.Join(descriptions, ", "))
}
