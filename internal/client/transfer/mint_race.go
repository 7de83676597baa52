package transfer

import (
	"example.com/lodestone/internal/client/mint"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
)

// decideRace returns the mint.Race of item, or mint.RaceUncertain if it is no mint.
func (item *transferItem) decideRace(size quorum.Size) mint.Race {
	if item.intent.entry.Version.Generation > 0 {
		return mint.RaceUncertain
	}
	var buffer [coin.MaxServers]quorum.Report
	return mint.DecideRace(size, item.AppendAttestations(buffer[:0]), item.tree.Root())
}

// deferUndecidedRace keeps a taken mint pending until the reports show whether another ID may replace it.
func (item *transferItem) deferUndecidedRace(size quorum.Size, outcome Outcome) Outcome {
	if outcome == OutcomeTaken && item.decideRace(size) == mint.RaceUndecided {
		return OutcomePending
	}
	return outcome
}

func (item *transferItem) hasLostRace(size quorum.Size) bool {
	return item.outcome == OutcomeTaken && item.decideRace(size) == mint.RaceLost
}
