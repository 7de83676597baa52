package replica

import (
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
)

// Ballot is a vote request with its Merkle paths and signature already evaluated.
type Ballot struct {
	// Generation is the generation being spent.
	Generation coin.Generation
	Round      quorum.Round
	// Tag is the root that Number's path produces for the next generation, with the wallet's memo.
	Tag    coin.Tag
	Number coin.AuthenticityNumber
	// Token is the spend token. Without a path, it is bound to the spent root.
	Token coin.SpendToken
	// TokenRoot is the root that Token's path produces, or nil without a path.
	TokenRoot *coin.Root
	// HasMintSignature means that the mint key signed the root of Tag for this coin.
	HasMintSignature bool
}

// CastVote votes for ballot.Tag if the ballot spends the record of s, is authorized, and s admits it.
// A vote for that tag that lacks its AN takes the ballot's. It reports whether s changed.
func (s *State) CastVote(ballot *Ballot) bool {
	//safeguard:false vote-needs-record-that-it-spends
	if s.Record.Generation != ballot.Generation {
		return false
	}
	//safeguard:replace request-round-not-obeyed s.AdmitsBallot => s.Round = max(s.Round, ballot.Round); s.AdmitsBallot
	//safeguard:false late-number-needs-same-tag s.Vote != ballot.Tag
	if s.AdmitsBallot(ballot.Tag, ballot.Round) && s.isAuthorized(ballot) {
		s.HasVote, s.Vote, s.VoteRound = true, ballot.Tag, s.Round
	} else if !s.HasVote || s.HasVoteNumber || s.Vote != ballot.Tag {
		return false
	}
	s.SetVoteNumber(ballot.Number)
	return true
}

func (s *State) isAuthorized(ballot *Ballot) bool {
	root := s.Record.Tag.GetRoot()
	switch {
	case s.Record.Generation == 0:
		//safeguard:true mint-needs-signature
		return ballot.HasMintSignature
	case ballot.TokenRoot != nil:
		//safeguard:true vote-without-an-needs-token-path
		return *ballot.TokenRoot == root
	default:
		//safeguard:true vote-needs-spend-token Equal
		return s.HasNumber && s.Number.DeriveToken().BindToRoot(root).Equal(ballot.Token)
	}
}

// LockVote locks the vote of the current round, if that is one for record in round. The caller
// knows of LockQuorum such votes. It reports whether s changed.
func (s *State) LockVote(record quorum.Record, round quorum.Round) bool {
	//safeguard:replace lock-needs-current-round s.Round == round && s.HasCurrentVote() => s.VoteRound == round
	isCurrentVote := s.CanVote() && s.Round == round && s.HasCurrentVote() && s.IsVoteFor(record)
	if !isCurrentVote || s.HasLock && s.LockRound == round {
		return false
	}
	s.HasLock, s.LockRound = true, round
	return true
}

// Confirm makes record, which the caller knows to be decided, final if it is newer. It reports whether s changed.
func (s *State) Confirm(record quorum.Record) bool {
	if record.Generation <= s.Record.Generation {
		return false
	}
	s.installRecord(record)
	return true
}

// Certificate is a number of distinct servers of one epoch that attest a vote, or a lock, for Record in Round.
type Certificate struct {
	Record quorum.Record
	Round  quorum.Round
	IsLock bool
	Count  int
}

// Endorses reports whether s counts toward c.
func (s *State) Endorses(c *Certificate) bool {
	if c.IsLock {
		return s.AttestsLock(c.Record, c.Round)
	}
	return s.AttestsVote(c.Record, c.Round)
}

// IsDecision reports whether c makes its record final.
func (c *Certificate) IsDecision(t *quorum.Thresholds) bool {
	return c.Count >= GetDecidingCount(t, c.IsLock)
}

// AllowsLock reports whether the voters of c may lock their votes.
func (c *Certificate) AllowsLock(t *quorum.Thresholds) bool { return c.Count >= t.LockQuorum }

// GetDecidingCount returns how many locks, or else votes, of one round make a record final.
func GetDecidingCount(t *quorum.Thresholds, isLock bool) int {
	if isLock {
		return t.DecisionQuorum
	}
	return t.FastQuorum
}

// ApplyCertificate installs the record of c, or else locks the vote for it, as far as c allows.
// It reports whether s changed.
func (s *State) ApplyCertificate(t *quorum.Thresholds, c *Certificate) bool {
	if c.IsDecision(t) {
		return s.Confirm(c.Record)
	}
	return c.AllowsLock(t) && s.LockVote(c.Record, c.Round)
}
