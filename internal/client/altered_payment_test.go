package client

import (
	"testing"
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/wire"
)

// A payment's ballots are bound to its root, so the records alone decide whether it is invalid.
func TestOnlyARefutedRootMakesAPaymentInvalid(t *testing.T) {
	offer := buildOffers(firstReceivedCoin, 1)[0]
	spent := quorum.Record{Generation: 1, Tag: coin.BuildTag(coin.ComputeRoot(offer.Version, offer.Tokens), coin.Memo{})}
	other := quorum.Record{Generation: 1}
	for name, test := range map[string]struct {
		firstReport quorum.Report
		expected    Outcome
	}{
		"ballot of another round":     {quorum.Report{Record: spent, HasNumber: true, Round: 1}, OutcomeSaved},
		"no permit":                   {quorum.Report{Record: spent, HasNumber: true, Round: 1, Permit: quorum.PermitNone}, OutcomeSaved},
		"votes of rivals":             {quorum.Report{Record: spent, HasNumber: true, HasVote: true, Vote: coin.Tag{1}}, OutcomeSaved},
		"unconfirmed record":          {quorum.Report{HasVote: true}, OutcomeSaved},
		"other root":                  {quorum.Report{Record: other, HasNumber: true}, OutcomeInvalid},
		"other root, in mid-transfer": {quorum.Report{Record: other, HasNumber: true, HasVote: true, Vote: coin.Tag{1}}, OutcomeInvalid},
		"missing record":              {quorum.Report{}, OutcomeInvalid},
	} {
		f := startFakeFleet(t, 1)
		f.editReply = func(server coin.ServerIndex, request *wire.Request, reply *wire.Reply) bool {
			if request.Op == wire.OpVote && f.requestCounts[wire.OpVote][server] == 1 {
				reply.Reports[0] = test.firstReport
				reply.Reports[0].Vote[0] *= byte(server) // No rival has a quorum.
			} else if request.Op == wire.OpVote {
				reply.Reports[0].Record = spent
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
