package client

import (
	"testing"
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/wire"
)

// The root of these spend tokens matches no record, as if one token were altered. The others can still win the coin.
func TestOnlyRefusedTokensMakeAPaymentInvalid(t *testing.T) {
	spent := quorum.Record{Generation: 1}
	for name, test := range map[string]struct {
		firstReport quorum.Report
		expected    Outcome
	}{
		"ballot of another round": {quorum.Report{Record: spent, HasNumber: true, Round: 1}, OutcomeSaved},
		"votes of rivals":         {quorum.Report{Record: spent, HasNumber: true, HasVote: true, Vote: coin.Tag{1}}, OutcomeSaved},
		"unconfirmed record":      {quorum.Report{HasVote: true}, OutcomeSaved},
		"refused token":           {quorum.Report{Record: spent, HasNumber: true}, OutcomeInvalid},
		"missing record":          {quorum.Report{}, OutcomeInvalid},
	} {
		f := startFakeFleet(t, 1)
		f.editReply = func(server coin.ServerIndex, request *wire.Request, reply *wire.Reply) bool {
			if request.Op == wire.OpVote && f.requestCounts[wire.OpVote][server] == 1 {
				reply.Reports[0] = test.firstReport
				reply.Reports[0].Vote[0] *= byte(server) // No rival has a quorum.
			} else if request.Op == wire.OpVote {
				reply.Reports[0].Round = request.Ballots[0].Round
			}
			return true
		}
		outcome := OutcomePending
		f.client.Receive(buildOffers(firstReceivedCoin, 1), 0, 0, func(results []TransferResult, _ error) { outcome = results[0].Outcome })
		if f.runFor(time.Second); outcome != test.expected {
			t.Errorf("%s: the outcome is %v, expected %v", name, outcome, test.expected)
		}
	}
}
