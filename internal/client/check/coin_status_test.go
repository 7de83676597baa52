package check

import (
	"testing"

	"example.com/lodestone/internal/client/ledger"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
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
