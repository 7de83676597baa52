package transfer

import (
	"time"

	"example.com/lodestone/internal/fifo"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
)

const (
	// A check ends round 0 once it has been stalled for minStallTime. That time grows fourfold
	// with each of the first stallGrowthRounds rounds, so that a slow payee outlasts it.
	minStallTime      = 250 * time.Millisecond
	stallGrowthRounds = 4
	// minUncheckedStallTime is the least time after which the servers end a round by themselves.
	minUncheckedStallTime = 10 * time.Second
	// stallLifetime is twice the longest stall time.
	stallLifetime = 2 * minStallTime << (2 * stallGrowthRounds)
	// maxStallsPerPeer limits the stalls that one peer's requests begin within stallLifetime.
	maxStallsPerPeer = 1 << 16
)

// stall is what peers have asked of one round of this server.
type stall struct {
	// since is the time of the first request. No request causes a query before nextQueryAt.
	since, nextQueryAt time.Duration
}

// isAbandoned reports whether a request may end round at now. isChecked is wire.Close.IsChecked.
func (s *stall) isAbandoned(round quorum.Round, isChecked bool, now time.Duration) bool {
	//safeguard:replace each-round-may-stall-longer minStallTime << (2 * min(round, stallGrowthRounds)) => minStallTime
	limit := minStallTime << (2 * min(round, stallGrowthRounds))
	if !isChecked {
		limit = max(limit, minUncheckedStallTime)
	}
	//safeguard:replace receivers-enforce-stall-time now-s.since >= limit => limit > 0
	return now-s.since >= limit
}

// stallTable holds the rounds that peers have asked this server to leave.
type stallTable struct {
	stalls map[votingRound]*stall
	// begunBy holds the keys of stalls, oldest first, by the peer that asked first.
	begunBy [coin.MaxServers]fifo.Queue[votingRound]
}

// getOrAdd returns the stall of round, or nil if there is none and peer may begin no more.
func (t *stallTable) getOrAdd(round votingRound, peer coin.ServerIndex, now time.Duration) *stall {
	if t.stalls[round] == nil && t.begunBy[peer].Len() < maxStallsPerPeer {
		t.stalls[round] = &stall{since: now}
		t.begunBy[peer].Push(round)
	}
	return t.stalls[round]
}

func (t *stallTable) removeExpired(now time.Duration) {
	for peer := 0; peer < len(t.begunBy) && len(t.stalls) > 0; peer++ {
		for queue := &t.begunBy[peer]; queue.Len() > 0 && now-t.stalls[*queue.At(0)].since > stallLifetime; {
			delete(t.stalls, queue.Pop())
		}
	}
}
