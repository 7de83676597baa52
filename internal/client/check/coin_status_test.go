package check

import (
	"testing"

	"example.com/lodestone/internal/client/ledger"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/protocol/tally"
)

func TestCheckFromBeforeAHandledRecoveryConfirmsNothing(t *testing.T) {
	const server = 7
	l := ledger.New()
	l.Apply(&ledger.Entry{Kind: ledger.EntryChecked, Server: server, Incarnations: 1})
	for incarnation, expected := range map[uint32]quorum.Set{0: 0, 1: 1 << server} {
		status := CoinStatus{acknowledgements: new([coin.MaxServers]ledger.Acknowledgement)}
		status.Servers[server], status.acknowledgements[server].Incarnation = ServerPass, incarnation
		if confirmed, _ := status.FindConfirmedServers(&l); confirmed != expected {
			t.Errorf("a check of incarnation %d confirms servers %b, expected %b", incarnation, confirmed, expected)
		}
	}
}

func TestOneNewerRecordDoesNotMakeACoinPending(t *testing.T) {
	for newerCount, expected := range []Health{HealthHealthy, HealthFractured, HealthPending} {
		var set tally.ReportSet
		for server := range coin.ServerIndex(coin.MaxServers) {
			set.Add(server, 0, quorum.Report{Record: quorum.Record{Generation: 1}, HasNumber: true})
		}
		for server := range newerCount {
			set.Reports[server].Record.Generation++
		}
		status := CoinStatus{Version: coin.Version{Generation: 1}}
		if status.classify(coin.MaxServers, &set, coin.Root{}, nil); status.Health != expected {
			t.Errorf("with %d newer records the health is %v, expected %v", newerCount, status.Health, expected)
		}
	}
}
