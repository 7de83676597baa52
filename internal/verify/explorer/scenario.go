package explorer

import (
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/protocol/replica"
)

const (
	// MaxGroups is the most groups of a Scenario.
	MaxGroups = 4
	// roundLimit is above the highest Scenario.LastRound.
	roundLimit = 3
	// walletCount is the number of wallets that present the payment.
	walletCount = 2
)

// Group is a number of correct servers that take the same steps.
type Group struct {
	Size int
	// RefusesThief means that wallet A lacks these servers' spend tokens.
	RefusesThief bool
}

// Scenario is a fleet and the faults that it may meet. The groups have all servers but the lying one.
type Scenario struct {
	Thresholds quorum.Thresholds
	Groups     []Group
	// LastRound is the highest round that a correct server enters. It is below 3.
	LastRound quorum.Round
	// HasRestarts allows restarts. LossBound is how many correct servers may have lost state that they have not recovered.
	HasRestarts bool
	LossBound   int
	// AllowsStall turns off the check for NoProgress, and no other.
	AllowsStall bool
}

var (
	spentRecord = quorum.Record{Generation: 1, Tag: coin.BuildTag(coin.Root{'P'}, coin.Memo{})}
	nextRecords = [walletCount]quorum.Record{
		{Generation: 2, Tag: coin.BuildTag(coin.Root{'A'}, coin.Memo{})},
		{Generation: 2, Tag: coin.BuildTag(coin.Root{'B'}, coin.Memo{})},
	}
	initialState = replica.State{Report: quorum.Report{Record: spentRecord, HasNumber: true}}
)

func isHolder(report *quorum.Report) bool { return report.Record.Generation > spentRecord.Generation }

// normalizeState drops what the search leaves out: every AN counts as present, and a holder as idle.
// Both only make more reports count.
func normalizeState(state replica.State) replica.State {
	if isHolder(&state.Report) {
		state = replica.State{Report: quorum.Report{Record: state.Record}}
	}
	if state.HasVote {
		state.SetVoteNumber(coin.AuthenticityNumber{})
	}
	state.HasNumber = true
	return state
}

// listLies returns every well-formed attestation with rounds up to s.LastRound.
func (s *Scenario) listLies() (lies []quorum.Report) {
	for round := range s.LastRound + 1 {
		lie := initialState.Report
		lie.Round = round
		lies = append(lies, lie)
		for _, record := range nextRecords {
			for voteRound := range round + 1 {
				vote := lie
				vote.HasVote, vote.HasVoteNumber, vote.Vote, vote.VoteRound = true, true, record.Tag, voteRound
				lies = append(lies, vote)
				for lockRound := range voteRound + 1 {
					vote.HasLock, vote.LockRound = true, lockRound
					lies = append(lies, vote)
				}
			}
		}
	}
	for _, record := range nextRecords {
		lies = append(lies, quorum.Report{Record: record, HasNumber: true})
	}
	return lies
}

// listDiskContents returns what a restart may find: state, a disk from before the transfer,
// and the vote of state before its later rounds or its lock.
func listDiskContents(state replica.State) []replica.State {
	contents := []replica.State{state, initialState}
	if state.HasVote && state.Round > state.VoteRound {
		state.Round, state.Permit = state.VoteRound, quorum.PermitOne
		if state.Round == 0 {
			state.Permit = quorum.PermitAny
		}
		contents = append(contents, state)
	}
	if state.HasLock {
		state.HasLock, state.LockRound = false, 0
		contents = append(contents, state)
	}
	return contents
}
