package client

import (
	"testing"
	"time"

	"example.com/lodestone/internal/client/ledger"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
)

func TestOnlyAQuorumOfLaterRecordsBeginsAGap(t *testing.T) {
	causes := map[coin.ServerIndex]GapCause{1: 0, 12: 0, 25: ledger.CauseUnexplainedTransfer}
	for serverCount, expected := range causes {
		f := startFakeFleet(t, 3)
		editReport := func(server coin.ServerIndex, id coin.ID, report *quorum.Report) {
			if id == 2 && server < serverCount {
				*report = quorum.Report{Record: quorum.Record{Generation: 2, Tag: otherTag}}
			}
		}
		f.setRestoreScript(restoreScript{serverCount: 25, editReport: editReport})
		var statuses []CoinStatus
		f.client.Check(nil, time.Minute, func(result []CoinStatus, _ error) { statuses = result })
		f.runFor(time.Minute)
		if len(statuses) != 3 || statuses[2].Health == HealthHealthy {
			t.Fatalf("%d servers: the statuses are %+v, expected an unhealthy third coin", serverCount, statuses)
		}
		gap, hasGap := f.client.GetGap(), expected != 0
		if gap.Cause != expected || f.client.IsRestoring() != hasGap || f.client.AcceptsUnknownKey(0) == hasGap {
			t.Errorf("%d servers: the gap is %+v, expected cause %d", serverCount, gap, expected)
		}
	}
}
