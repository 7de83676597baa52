package lies

import (
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
)

func createTag() (tag coin.Tag) {
	randomizeBytes(tag[:])
	return tag
}

// forgeRecord returns a rival, a later, an earlier or an unminted record in place of record.
func forgeRecord(record quorum.Record) quorum.Record {
	generation := record.Generation
	switch random.IntN(5) {
	case 0:
		return quorum.Record{Generation: max(generation, 1), Tag: createTag()}
	case 1:
		return quorum.Record{Generation: generation + pickValue[coin.Generation](1, 1, 2, 1000), Tag: createTag()}
	case 2:
		return quorum.Record{Generation: generation + 1, Tag: record.Tag}
	case 3:
		return quorum.Record{Generation: max(generation, 2) - 1, Tag: createTag()}
	}
	return quorum.Record{}
}

// forgeReport prefers the lies that support a real vote, since only those can add to honest reports.
func forgeReport(report *quorum.Report) {
	choice := random.IntN(10)
	switch {
	case report.HasVote && choice < 4:
		*report = quorum.Report{Record: report.GetVotedRecord(), HasNumber: true}
	case report.HasVote && choice < 6:
		report.HasLock, report.LockRound = true, report.VoteRound
	case choice < 7:
		record := forgeRecord(report.Record)
		*report = quorum.Report{Record: record, HasNumber: record.Generation > 0}
	case choice < 8:
		*report = quorum.Report{Record: report.Record, HasNumber: report.Record.Generation > 0 && !report.HasNumber}
	default:
		round := report.Round + pickValue[quorum.Round](0, 0, 1, 2, 5000)
		*report = quorum.Report{
			Record: report.Record, Round: round, VoteRound: round, Vote: createTag(),
			HasVote: true, HasVoteNumber: true,
		}
		if choice == 9 {
			report.HasLock, report.LockRound = true, round
		}
	}
}

func forgeReports(reports []quorum.Report) {
	for index := range reports {
		forgeReport(&reports[index])
	}
}
