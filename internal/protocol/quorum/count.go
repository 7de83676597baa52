package quorum

import "example.com/lodestone/internal/protocol/coin"

// Count returns the number of reports that satisfy predicate.
func Count(reports []Report, predicate func(*Report) bool) int {
	count := 0
	for index := range reports {
		if predicate(&reports[index]) {
			count++
		}
	}
	return count
}

// IsReachedBy reports whether enough of reports satisfy predicate.
func (c Cover) IsReachedBy(reports []Report, predicate func(*Report) bool) bool {
	unfencedCount, totalCount := 0, 0
	for index := range reports {
		if report := &reports[index]; predicate(report) {
			totalCount++
			//safeguard:true cover-counts-fenced-reports-apart
			if !report.Fenced {
				unfencedCount++
			}
		}
	}
	return c.IsReached(unfencedCount, totalCount)
}

// IsDecided reports whether FastQuorum reports attest a vote for record in round, or DecisionQuorum a lock.
func (t *Thresholds) IsDecided(reports []Report, record Record, round Round) bool {
	return Count(reports, func(r *Report) bool { return r.AttestsVote(record, round) }) >= t.FastQuorum ||
		Count(reports, func(r *Report) bool { return r.AttestsLock(record, round) }) >= t.DecisionQuorum
}

// FindDecidedRecord returns the newest record above generation after that reports show as decided.
func (t *Thresholds) FindDecidedRecord(reports []Report, after coin.Generation) (Record, bool) {
	newest := Record{Generation: after}
	if len(reports) < min(t.FastQuorum, t.DecisionQuorum) {
		return newest, false
	}
	consider := func(record Record, round Round) {
		if record.Generation > newest.Generation && t.IsDecided(reports, record, round) {
			newest = record
		}
	}
	for index := range reports {
		report := &reports[index]
		if index > 0 && *report == reports[index-1] {
			continue
		}
		consider(report.Record, 0)
		if report.HasVote {
			consider(report.GetVotedRecord(), report.VoteRound)
		}
	}
	return newest, newest.Generation > after
}

// FindRankedValue returns the highest value that getValue returns for at least rank of reports, or 0.
func FindRankedValue(reports []Report, rank int, getValue func(*Report) uint64) (ranked uint64) {
	for index := range reports {
		value := getValue(&reports[index])
		if value > ranked && Count(reports, func(r *Report) bool { return getValue(r) >= value }) >= rank {
			ranked = value
		}
	}
	return ranked
}

// FindSharedRound returns the highest round that FollowedCount reports on the transfer of generation have reached.
// Servers and wallets follow it, so that no single server can raise their round.
func (t *Thresholds) FindSharedRound(reports []Report, generation coin.Generation) Round {
	return Round(FindRankedValue(reports, t.FollowedCount, func(r *Report) uint64 {
		//safeguard:false shared-round-is-of-one-generation
		if r.Record.Generation != generation {
			return 0
		}
		return uint64(r.Round)
	}))
}

// FindLargestEpoch returns the largest subset of servers that have one value in epochs.
func FindLargestEpoch(servers Set, epochs *[coin.MaxServers]Epoch) Set {
	var largest Set
	for servers.Len() > largest.Len() {
		var same Set
		epoch := epochs[servers.First()]
		for server := range servers.Members() {
			if epochs[server] == epoch {
				same = same.With(server)
			}
		}
		servers &^= same
		if same.Len() > largest.Len() {
			largest = same
		}
	}
	return largest
}
