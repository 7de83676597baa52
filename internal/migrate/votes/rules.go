package votes

import (
	"bytes"
	"cmp"
	"slices"

	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/protocol/replica"
)

// Under the earlier rules, a majority of votes in one round made a record final. A wallet counted it as saved
// once a majority held it, or once it had so many votes that a majority was left after the most rollbacks.

// minHolderCount is the fewest holders of a record among which one is correct.
const minHolderCount = 2

func getMajority(size quorum.Size) int { return (int(size) + 1) / 2 }

// support counts the reports on one record.
type support struct {
	record      quorum.Record
	holderCount int
	// supporterCount includes the holders and the voters of every round.
	supporterCount int
	// refuterCount is the number of unfenced reports that neither support record nor are past it.
	refuterCount int
}

func countSupport(record quorum.Record, reports []quorum.Report) support {
	counts := support{record: record}
	for index := range reports {
		switch report := &reports[index]; {
		case report.Record == record:
			counts.holderCount++
			counts.supporterCount++
		case report.IsVoteFor(record):
			counts.supporterCount++
		case !report.Fenced && report.Record.Generation <= record.Generation:
			counts.refuterCount++
		}
	}
	return counts
}

// isAdopted reports whether s has as many supporters as a decided record keeps after the most rollbacks.
func (s *support) isAdopted(size quorum.Size) bool {
	return s.supporterCount >= getMajority(size)-size.RollbackBound()
}

func (s *support) isRefuted(size quorum.Size) bool { return s.refuterCount >= getMajority(size) }

// isUnproven reports whether s.record has one holder that may be correct, and too few voters to show that it is.
// One faulty holder and a few voters look the same. No wallet has saved such a record.
func (s *support) isUnproven(size quorum.Size) bool {
	//safeguard:true migration-keeps-a-refuted-record !s.isRefuted(size)
	return s.holderCount == 1 && s.supporterCount < getMajority(size) && s.isAdopted(size) && !s.isRefuted(size)
}

// isFinal reports whether s.record is final, given the reports that s counts.
func (s *support) isFinal(size quorum.Size, reports []quorum.Report) bool {
	majority := getMajority(size)
	switch {
	case s.holderCount >= minHolderCount:
		// A record that is not adopted and not refuted has survived more rollbacks than the bound.
		return s.isAdopted(size) || !s.isRefuted(size)
	case s.holderCount > 0:
		//safeguard:replace migration-needs-a-majority-for-one-holder majority => 1
		return s.supporterCount >= majority
	default:
		return s.supporterCount >= majority && countVotesOfLeadingRound(s.record, reports) >= majority
	}
}

// countVotesOfLeadingRound returns the most votes that record has in one round.
func countVotesOfLeadingRound(record quorum.Record, reports []quorum.Report) (leadingCount int) {
	voteCounts := map[quorum.Round]int{}
	for index := range reports {
		if report := &reports[index]; report.IsVoteFor(record) {
			voteCounts[report.VoteRound]++
			leadingCount = max(leadingCount, voteCounts[report.VoteRound])
		}
	}
	return leadingCount
}

// computeRank returns supporterCount, plus size if holderCount is that of a saved record after the most rollbacks.
// One false vote can give the unsaved rival of such a record more supporters.
func (s *support) computeRank(size quorum.Size) int {
	if s.holderCount >= getMajority(size)-size.RollbackBound() {
		return s.supporterCount + int(size)
	}
	return s.supporterCount
}

// compareSupport orders records by generation, and rivals by their rank. Every server gets the same order.
func compareSupport(size quorum.Size, a, b *support) int {
	return cmp.Or(cmp.Compare(a.record.Generation, b.record.Generation),
		cmp.Compare(a.computeRank(size), b.computeRank(size)), bytes.Compare(a.record.Tag[:], b.record.Tag[:]))
}

// findFinalRecord returns the newest final record of one coin, which is the zero Record if there is none.
// reports has the report of every server that has data. The result does not depend on their order.
func findFinalRecord(size quorum.Size, reports []quorum.Report) (newest support) {
	considered := make([]quorum.Record, 0, 8)
	consider := func(record quorum.Record) {
		if record.Generation < newest.record.Generation || slices.Contains(considered, record) {
			return
		}
		considered = append(considered, record)
		counts := countSupport(record, reports)
		if compareSupport(size, &counts, &newest) > 0 && counts.isFinal(size, reports) {
			newest = counts
		}
	}
	for index := range reports {
		consider(reports[index].Record)
		if reports[index].HasVote {
			consider(reports[index].GetVotedRecord())
		}
	}
	return newest
}

// convertRecordToVote returns state at previous, with a vote for its record. Without that vote
// the server would refute the record, which a peer may have installed on its earlier report.
func convertRecordToVote(state *replica.State, previous quorum.Record) replica.State {
	report := quorum.Report{Record: previous, HasVote: true, Vote: state.Record.Tag, Fenced: state.Fenced}
	voter := replica.State{Report: report}
	if state.HasNumber {
		voter.SetVoteNumber(state.Number)
	}
	return voter
}

// discardVote returns state in round 0, without a vote.
func discardVote(state *replica.State) replica.State {
	report := quorum.Report{Record: state.Record, HasNumber: state.HasNumber, Fenced: state.Fenced}
	return replica.State{Report: report, Number: state.Number}
}
