package transfer

import (
	"fmt"
	"slices"
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/protocol/replica"
)

const (
	// minLoggedWait is how long a coin must wait before the log names it.
	minLoggedWait = 10 * time.Second
	// waitLogInterval is the least time between two such lines, and how long a coin is watched without a query.
	waitLogInterval = time.Minute
)

// waitLog watches one coin that only a peer's operator can release. It stands for all such coins.
type waitLog struct {
	isWatching bool
	id         coin.ID
	// report is the own state of the coin, which queries have found blocked from since to seenAt.
	report                   quorum.Report
	since, seenAt, nextLogAt time.Duration
}

// findBlockingPeers returns the peers for which coin index of q waits, and the message that tells operators what to do.
func (r *resolver) findBlockingPeers(q *query, index int, state *replica.State) (peers quorum.Set, message string) {
	absent, reports := r.members.Others&^q.current, q.appendReports(r.reports[:0], index)
	isInLowerRound := func(report *quorum.Report) bool { return report.Attests(state.Record) && report.Round < state.Round }
	isClosing := len(reports)+1 >= r.thresholds.RoundQuorum && (state.HasCurrentVote() || quorum.Count(reports, isInLowerRound) > 0)
	switch {
	case !state.CanVote():
		return absent, "a fenced coin waits for absent servers: start them, or replace their disks"
	case state.CountNewerRecords(reports) >= r.thresholds.HolderCount:
		return absent, "a coin's newest record waits for absent servers that may hold it: start them"
	case state.IsSettled(), isClosing:
		return 0, ""
	default:
		return absent, "an undecided transfer waits for its payee or for absent servers: start them, or replace their disks"
	}
}

// logWaitingCoin logs a coin that q, and an earlier query, have found to wait for the same own state.
func (r *resolver) logWaitingCoin(q *query, now time.Duration) {
	if q.current.Len()+1 < r.members.Size.Quorum() {
		return
	}
	w := &r.waitLog
	w.isWatching = w.isWatching && r.store.Get(w.id).Report == w.report && now-w.seenAt <= waitLogInterval
	for _, index := range q.open {
		id := q.request.Coins[index]
		if w.isWatching && id != w.id {
			continue
		}
		state := r.store.Get(id)
		peers, message := r.findBlockingPeers(q, index, &state)
		if !w.isWatching {
			w.id, w.report, w.since = id, state.Report, now
		}
		if w.isWatching, w.seenAt = peers != 0, now; w.isWatching && now-w.since >= minLoggedWait && now >= w.nextLogAt {
			w.nextLogAt = now + waitLogInterval
			r.logger.Warn(message, "coin", id, "servers", fmt.Sprintf("%d", slices.Collect(peers.Members())), "duration", now-w.since)
		}
	}
}
