package quorum

import "example.com/lodestone/internal/protocol/coin"

// Cover is a number of servers that must include one that remembers a decision. A fenced
// server may have forgotten it, so the number is higher if fenced servers count.
type Cover struct{ Unfenced, Total int }

// IsReached reports whether totalCount servers, of which unfencedCount are not fenced, suffice.
func (c Cover) IsReached(unfencedCount, totalCount int) bool {
	return unfencedCount >= c.Unfenced || totalCount >= c.Total
}

// Thresholds holds every count of the voting rules. The comments give the values
// for 25 servers, of which one may lie. docs/voting.md derives them.
type Thresholds struct {
	// Size is the number of servers.
	Size int
	// FastQuorum votes of one round decide: 19.
	FastQuorum int
	// LockQuorum votes of one round allow a lock: 14.
	LockQuorum int
	// DecisionQuorum locks of one round decide: 14.
	DecisionQuorum int
	// RoundQuorum servers must reach a round before it gets a permit: 14.
	RoundQuorum int
	// VoteCover servers without a vote disprove a fast quorum: 8 unfenced, or any 13.
	VoteCover Cover
	// LockCover servers without a lock disprove a decision quorum: 13 unfenced, or any 19.
	LockCover Cover
	// Cover servers include a supporter of every decided record: 13 unfenced, or any 19.
	Cover Cover
	// RecoveryCover is Cover for the peers of a fenced server: 13 unfenced, or any 18.
	RecoveryCover Cover
	// FollowedCount servers in a higher round move the others there: 2.
	FollowedCount int
	// SupersedingCount later votes or locks for other tags supersede a vote or a lock: 2.
	SupersedingCount int
	// AuthorizingVoteCount votes, or AuthorizingLockCount locks, authorize a vote without a ballot: 13 and 2.
	AuthorizingVoteCount, AuthorizingLockCount int
	// HolderCount holders of a record show that it was decided: 2.
	HolderCount int
	// AdoptionCount holders or voters must also back a record that is adopted: 7.
	AdoptionCount int
	// NumberQuorum servers must have the new AN before a wallet counts it as saved: 13.
	NumberQuorum int
	// RefusalQuorum servers that refuse a ballot leave it fewer than AuthorizingVoteCount votes: 14.
	RefusalQuorum int
}

// ComputeThresholds returns the thresholds of serverCount servers, of which rollbackBound
// may have lost state, the lying one included, and of which fastQuorum decide by their votes.
func ComputeThresholds(serverCount, rollbackBound, fastQuorum int) Thresholds {
	// Two sets of certificate servers share two, so a correct one.
	certificate := (serverCount + 3) / 2
	majority := certificate - 1
	cover := Cover{Unfenced: serverCount - certificate + 2, Total: serverCount - majority + rollbackBound + 1}
	//safeguard:replace fast-quorum FastQuorum: fastQuorum => FastQuorum: fastQuorum - 1
	//safeguard:replace lock-quorum LockQuorum: certificate => LockQuorum: majority
	//safeguard:replace decision-quorum DecisionQuorum: certificate => DecisionQuorum: majority
	//safeguard:replace round-quorum RoundQuorum: certificate => RoundQuorum: majority
	//safeguard:replace unfenced-vote-cover fastQuorum + 2 => fastQuorum + 1
	//safeguard:replace total-vote-cover rollbackBound + 1 => rollbackBound
	//safeguard:replace lock-cover LockCover: cover => LockCover: Cover{cover.Unfenced - 1, cover.Total}
	//safeguard:replace recovery-cover Unfenced: cover.Unfenced => Unfenced: cover.Unfenced - 1
	//safeguard:replace two-servers-are-followed FollowedCount: 2 => FollowedCount: 1
	//safeguard:replace two-servers-supersede SupersedingCount: 2 => SupersedingCount: 1
	//safeguard:replace majority-authorizes AuthorizingVoteCount: majority => AuthorizingVoteCount: majority - 1
	//safeguard:replace two-locks-authorize AuthorizingLockCount: 2 => AuthorizingLockCount: 1
	//safeguard:replace adoption-needs-two-holders HolderCount: 2 => HolderCount: 1
	//safeguard:replace adoption-count majority - rollbackBound => rollbackBound
	return Thresholds{
		Size: serverCount, FastQuorum: fastQuorum,
		LockQuorum: certificate, DecisionQuorum: certificate, RoundQuorum: certificate,
		VoteCover: Cover{Unfenced: serverCount - fastQuorum + 2, Total: serverCount - fastQuorum + rollbackBound + 1},
		LockCover: cover, Cover: cover, RecoveryCover: Cover{Unfenced: cover.Unfenced, Total: cover.Total - 1},
		FollowedCount: 2, SupersedingCount: 2, AuthorizingVoteCount: majority, AuthorizingLockCount: 2,
		HolderCount: 2, AdoptionCount: majority - rollbackBound,
		NumberQuorum: majority, RefusalQuorum: serverCount - majority + 2,
	}
}

var thresholdsBySize = func() (table [coin.MaxServers + 1]Thresholds) {
	for size := range Size(len(table)) {
		table[size] = ComputeThresholds(int(size), size.RollbackBound(), size.FastQuorum())
	}
	return table
}()

// Thresholds returns the thresholds of a fleet of n servers, at least 5. The caller must not change them.
func (n Size) Thresholds() *Thresholds { return &thresholdsBySize[n] }

// PaymentQuorum returns how many servers must be reachable for a transfer: 14 of 25.
func (n Size) PaymentQuorum() int { return n.Thresholds().DecisionQuorum }
