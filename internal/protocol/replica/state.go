// Package replica holds one server's rules for one coin: vote, lock, decide, ticket,
// fix and recovery, and the incarnation set. It does no I/O. docs/voting.md explains the voting rules.
package replica

import (
	"fmt"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
)

// State is everything that a server stores for one coin. The zero State is an unminted coin.
type State struct {
	quorum.Report
	// Number is this server's AN under Record.Tag. It is zero unless HasNumber.
	Number coin.AuthenticityNumber
	// voteNumber is this server's AN under Vote. It is zero unless HasVoteNumber.
	voteNumber coin.AuthenticityNumber
}

// Format prints only the public part for every verb. Package fmt would not redact an unexported AN.
func (s State) Format(output fmt.State, verb rune) {
	fmt.Fprintf(output, fmt.FormatString(output, verb), s.Report)
}

// GetVoteNumber returns this server's AN under Vote. A vote that no ballot has caused has none.
func (s *State) GetVoteNumber() (number coin.AuthenticityNumber, exists bool) {
	return s.voteNumber, s.HasVoteNumber
}

// SetVoteNumber gives the vote of s its AN.
func (s *State) SetVoteNumber(number coin.AuthenticityNumber) {
	s.HasVoteNumber, s.voteNumber = true, number
}

// installRecord replaces the record, keeps the fence and the AN of a vote for it, and clears the rest.
func (s *State) installRecord(record quorum.Record) {
	next := State{Report: quorum.Report{Record: record, Fenced: s.Fenced}}
	//safeguard:replace confirm-keeps-only-an-of-vote-for-record s.IsVoteFor(record) => s.HasVote
	if s.IsVoteFor(record) {
		//safeguard:replace record-takes-no-absent-an s.GetVoteNumber() => s.voteNumber, true
		next.Number, next.HasNumber = s.GetVoteNumber()
	}
	*s = next
}

// advanceRound moves s to round, if that is higher than its own. It keeps the vote and the lock, and permits no tag.
func (s *State) advanceRound(round quorum.Round) {
	if round <= s.Round {
		return
	}
	//safeguard:replace closing-keeps-vote quorum.PermitNone => quorum.PermitNone; s.dropVote()
	s.Round, s.Permit = round, quorum.PermitNone
	if !s.HasVote {
		s.Vote = coin.Tag{}
	}
}

func (s *State) dropVote() {
	s.HasVote, s.Vote, s.VoteRound, s.HasLock, s.LockRound = false, coin.Tag{}, 0, false, 0
	s.HasVoteNumber, s.voteNumber = false, coin.AuthenticityNumber{}
}
