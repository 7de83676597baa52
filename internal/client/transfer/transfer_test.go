package transfer

import (
	"testing"

	"example.com/lodestone/internal/client/engine"
	"example.com/lodestone/internal/client/ledger"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
)

// A notice tells a wallet of a recovery without any reply from the recovered server.
func TestVoteFromBeforeAHandledRecoveryConfirmsNothing(t *testing.T) {
	const recovered = 3
	m := &Manager{engine: &engine.Engine{Size: 5, Ledger: ledger.New()}}
	var item transferItem
	m.initializeItem(&item, &intent{entry: &ledger.Entry{Kind: ledger.EntryIntent, Version: coin.Version{Coin: 1, Generation: 1}}})
	vote := quorum.Report{Record: quorum.Record{Generation: 1}, HasVote: true, HasVoteNumber: true, Vote: item.Record.Tag}
	for server := range m.engine.Size.All().Members() {
		item.addReport(server, ledger.Acknowledgement{Incarnation: 1}, vote)
	}
	item.Decide(m.engine.Size.Thresholds())
	driver, entry := &transfer{manager: m}, ledger.Entry{}
	if driver.setConfirmation(&entry, &item); entry.UnconfirmedServers != 0 {
		t.Fatalf("unconfirmedServers are %05b after five votes, expected none", entry.UnconfirmedServers)
	}
	m.engine.Ledger.Apply(&ledger.Entry{Kind: ledger.EntryChecked, Server: recovered, Incarnations: 2})
	if driver.setConfirmation(&entry, &item); entry.UnconfirmedServers != quorum.Set(0).With(recovered) {
		t.Errorf("unconfirmedServers are %05b, expected only server %d", entry.UnconfirmedServers, recovered)
	}
}
