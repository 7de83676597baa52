package replica

import (
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
)

// Classify compares s with a wallet's claim to own generation. It does not authenticate the claim.
func (s *State) Classify(generation coin.Generation) Result {
	switch {
	case s.Fenced:
		return ResultFenced
	case s.Record.Generation < generation:
		return ResultOlder
	case s.Record.Generation > generation:
		return ResultSuperseded
	case s.HasVote:
		return ResultTransferPending
	case !s.HasNumber:
		return ResultNoNumber
	default:
		return ResultPass
	}
}

// CanIssueTicket reports whether s may vouch for its record: it is minted, has
// no vote for the next generation and is not fenced.
//
//safeguard:true no-approval-despite-vote !s.HasVote
//safeguard:true no-ticket-from-fenced-server !s.Fenced
func (s *State) CanIssueTicket() bool { return s.Record.Generation > 0 && !s.HasVote && !s.Fenced }

// AuthorizeTicket returns ResultPass if s may issue a ticket for generation to
// the holder of number. root is what number's Merkle path produces, or nil
// without a path. A valid path suffices whatever AN s stores, as for a vote.
func (s *State) AuthorizeTicket(generation coin.Generation, number coin.AuthenticityNumber, root *coin.Root) Result {
	//safeguard:replace no-ticket-despite-vote result => s = new(*s); s.HasVote = false; result
	//safeguard:replace no-ticket-from-fenced-server-2 result => s = new(*s); s.Fenced = false; result
	result := s.Classify(generation)
	if result != ResultPass && (result != ResultNoNumber || root == nil) {
		return result
	}
	//safeguard:true ticket-needs-an s.Number.Equal(number)
	if s.CanIssueTicket() && (s.HasNumber && s.Number.Equal(number) || root != nil && *root == s.Record.Tag.GetRoot()) {
		return ResultPass
	}
	return ResultBadProof
}

// ApplyFix installs record, for which a quorum of issuers has just said yes,
// and number, which the holder of their tickets has sent. It changes
// nothing if it returns ResultTransferPending or ResultSuperseded. It never
// clears the fence: ResultFenced means installed but not yet passing.
func (s *State) ApplyFix(record quorum.Record, number coin.AuthenticityNumber) Result {
	switch {
	//safeguard:replace fix-checks-generation s.Record.Generation < record.Generation => s.Record != record
	//safeguard:replace fix-waits-for-target-own-vote case => case s.Record == record,
	case s.Record.Generation < record.Generation:
		s.installRecord(record)
	case s.Record != record:
		return ResultSuperseded
	case s.HasVote:
		return ResultTransferPending
	}
	//safeguard:replace fix-keeps-fence s.HasNumber, s.Number = true, number => s.HasNumber, s.Number, s.Fenced = true, number, false
	s.HasNumber, s.Number = true, number
	return s.Classify(record.Generation)
}
