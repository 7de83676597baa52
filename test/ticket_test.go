//go:build unix

package test

import (
	"slices"
	"testing"
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/replica"
	"example.com/lodestone/internal/server"
	"example.com/lodestone/internal/wire"
)

// In these tests the target is server 24, and the issuers are servers 0 to 12.
const fixTarget = 24

var ticketIssuers = listServers(0, 13)

func TestExpiredTicketsAreRefused(t *testing.T) {
	f := acquireFleet(t)
	w, _ := f.fractureCoins(fixTarget, 2)
	coins := w.listCoinsWithMemos()
	oldTickets := f.collectTickets(ticketIssuers, fixTarget, coins[0])
	controlTickets := f.collectTickets(ticketIssuers, fixTarget, coins[1])
	issued := time.Now()

	time.Sleep(15 * time.Second)
	f.checkFix("tickets of 15 s", fixTarget, coins[1], controlTickets, replica.ResultPass)
	time.Sleep(time.Until(issued.Add(30 * time.Second)))
	f.checkFix("13 expired tickets", fixTarget, coins[0], oldTickets, replica.ResultTicketExpired)
	newTickets := f.collectTickets(ticketIssuers, fixTarget, coins[0])
	f.checkFix("12 new tickets and an expired one", fixTarget, coins[0], slices.Concat(newTickets[:12], oldTickets[12:]), replica.ResultTicketExpired)
	f.checkFix("13 new tickets", fixTarget, coins[0], newTickets, replica.ResultPass)
}

// Each set differs from a valid one in a single ticket, or in the claimed owner.
func TestInvalidTicketsAreRefused(t *testing.T) {
	f := acquireFleet(t)
	w, _ := f.fractureCoins(fixTarget, 2)
	coins := w.listCoinsWithMemos()
	owned := coins[0]
	valid := f.collectTickets(ticketIssuers, fixTarget, owned)
	changeLast := func(change func(*wire.Ticket)) []wire.Ticket {
		last := valid[12]
		change(&last)
		return []wire.Ticket{last}
	}
	for name, additional := range map[string][]wire.Ticket{
		"no 13th ticket":           nil,
		"duplicates":               valid[:12],
		"a second of one issuer":   f.collectTickets([]int{0}, fixTarget, owned),
		"a forged MAC":             changeLast(func(ticket *wire.Ticket) { ticket.MAC[7] ^= 1 }),
		"an extended expiry":       changeLast(func(ticket *wire.Ticket) { ticket.Expiry++ }),
		"another issuer's name":    changeLast(func(ticket *wire.Ticket) { ticket.Issuer = 13 }),
		"the target as its issuer": changeLast(func(ticket *wire.Ticket) { ticket.Issuer = fixTarget }),
		"another coin's ticket":    f.collectTickets([]int{12}, fixTarget, coins[1]),
		"another target's ticket":  f.collectTickets([]int{12}, fixTarget-1, owned),
	} {
		f.checkFix("12 tickets and "+name, fixTarget, owned, slices.Concat(valid[:12], additional), replica.ResultTooFewTickets)
	}
	stranger := ownership{owned.Version, &coin.Seed{1}, owned.memo}
	f.checkFix("a stranger's AN", fixTarget, stranger, valid, replica.ResultTooFewTickets)
	f.checkFix("a later generation", fixTarget, ownership{owned.Next(), owned.seed, owned.memo}, valid, replica.ResultTooFewTickets)
	f.checkFix("another memo", fixTarget, ownership{owned.Version, owned.seed, coin.Memo{}}, valid, replica.ResultTooFewTickets)
	if result := f.requestTicket(0, fixTarget, stranger).Results[0]; result != replica.ResultBadProof {
		t.Errorf("a stranger's ticket request: result = %s, expected bad_proof", result)
	}

	f.checkFix("13 valid tickets", fixTarget, owned, valid, replica.ResultPass)
	f.checkFix("the same tickets again", fixTarget, owned, valid, replica.ResultPass)
}

func TestPreviousOwnersTicketsAreRefused(t *testing.T) {
	f := acquireFleet(t)
	payer, _ := f.fractureCoins(fixTarget, 1)
	spent := payer.listCoinsWithMemos()[0]
	tickets := f.collectTickets(listServersExcept(fixTarget), fixTarget, spent)
	payee, p := f.newProxiedWallet()
	payee.receiveWithoutServer(p, payer.sendCoins(1), fixTarget)

	f.checkFix("the previous owner's tickets", fixTarget, spent, tickets, replica.ResultTicketRefused)
	f.checkFix("those tickets and the new owner's AN", fixTarget, payee.listCoinsWithMemos()[0], tickets, replica.ResultTooFewTickets)
	if result := f.requestTicket(0, fixTarget, spent).Results[0]; result != replica.ResultSuperseded {
		t.Errorf("the previous owner's ticket request: result = %s, expected superseded", result)
	}
	payee.repairCoins()
	f.checkFix("the previous owner's tickets after the repair", fixTarget, spent, tickets, replica.ResultTicketRefused)
}

// restartServer calls whileDown between the kill and the start of restarted, and waits until every peer has a heartbeat
// of the new process. A target without one verifies the old tickets, and learns only from their issuer that they are void.
func (f *testFleet) restartServer(restarted int, whileDown func()) {
	f.t.Helper()
	waitForPeers := func(description string, isServing bool) {
		for _, peer := range listServersExcept(restarted) {
			f.waitForStatus(peer, description, func(s server.Status) bool { return s.ServingPeers.Has(coin.ServerIndex(restarted)) == isServing })
		}
	}
	f.killServers(restarted)
	waitForPeers("no heartbeat of the killed server", false)
	whileDown()
	f.startServers()
	waitForPeers("a heartbeat of the restarted server", true)
}

func TestRestartOrRecoveryVoidsTickets(t *testing.T) {
	f := acquireFleet(t)
	w, _ := f.fractureCoins(fixTarget, 1)
	owned := w.listCoinsWithMemos()[0]

	tickets := f.collectTickets(ticketIssuers, fixTarget, owned)
	f.restartServer(0, func() {})
	f.checkFix("a restarted issuer's ticket", fixTarget, owned, tickets, replica.ResultTooFewTickets)

	// Server 20 is neither an issuer nor the target; its recovery only changes the epoch.
	tickets = f.collectTickets(ticketIssuers, fixTarget, owned)
	f.restartServer(20, func() { prepareWipe(f, 20)() })
	f.checkFix("tickets of an earlier epoch", fixTarget, owned, tickets, replica.ResultTooFewTickets)
	f.checkFix("new tickets", fixTarget, owned, f.collectTickets(ticketIssuers, fixTarget, owned), replica.ResultPass)
}
