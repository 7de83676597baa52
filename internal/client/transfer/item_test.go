package transfer

import (
	"testing"

	"example.com/lodestone/internal/client/ledger"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
)

func TestVoteCountsAsDeliveredOnlyWithAQuorumOfItsRound(t *testing.T) {
	const size quorum.Size = 5
	for voterCount, expected := range map[coin.ServerIndex]bool{2: false, 3: true} {
		item := &transferItem{intent: &intent{entry: &ledger.Entry{Version: coin.Version{Generation: 1}}}, record: quorum.Record{Generation: 2, Tag: coin.Tag{1}}}
		for server := range voterCount {
			item.addReport(server, ledger.Acknowledgement{}, quorum.Report{Record: quorum.Record{Generation: 1}, HasVote: true, Vote: item.record.Tag})
		}
		// The wallet does not see in which round the other servers certified the record.
		for server := coin.ServerIndex(1); server < coin.ServerIndex(size); server++ {
			item.addReport(server, ledger.Acknowledgement{}, quorum.Report{Record: item.record, HasNumber: true})
		}
		if outcome, isDelivered := item.decide(size), item.hasDelivered(0, size); outcome != OutcomeSaved || isDelivered != expected {
			t.Errorf("%d voters: outcome = %v and hasDelivered = %t, expected saved and %t", voterCount, outcome, isDelivered, expected)
		}
	}
}
