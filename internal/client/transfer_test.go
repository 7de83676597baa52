package client

import (
	"testing"
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/rtt"
	"example.com/lodestone/internal/wire"
)

// A notice tells a wallet of a recovery without any reply from the recovered server.
func TestVoteFromBeforeAHandledRecoveryConfirmsNothing(t *testing.T) {
	const recovered = 3
	c := New(Config{Fleet: &Fleet{Size: 5}}, nil)
	var item transferItem
	c.initializeItem(&item, &intent{entry: Entry{Kind: EntryIntent, Version: coin.Version{Coin: 1, Generation: 1}}})
	vote := quorum.Report{Record: quorum.Record{Generation: 1}, HasVote: true, Vote: item.record.Tag}
	for server := range c.size.All().Members() {
		item.addReport(server, &wire.Reply{Incarnations: 1}, vote)
	}
	driver, entry := &transfer{client: c}, Entry{}
	if driver.setConfirmation(&entry, &item); entry.UnconfirmedServers != 0 {
		t.Fatalf("unconfirmedServers are %05b after five votes, expected none", entry.UnconfirmedServers)
	}
	c.ledger.handled[recovered] = 2
	if driver.setConfirmation(&entry, &item); entry.UnconfirmedServers != quorum.Set(0).With(recovered) {
		t.Errorf("unconfirmedServers are %05b, expected only server %d", entry.UnconfirmedServers, recovered)
	}
}

func TestPaymentResumesSoonAfterAnOutage(t *testing.T) {
	// A pass can end with its longest timeout and the next start after the longest backoff, each with 50% jitter.
	const maxDelay = (maxBallotTimeout+maxPassDelay)*3/2 + fakeRoundTrip
	for outage := time.Second; outage < time.Minute; outage += time.Second {
		f := startFakeFleet(t, 1)
		f.client.roundTrip.estimator = rtt.Estimator{}
		f.client.roundTrip.addSample(750*time.Millisecond, f.now)
		f.editReply = func(coin.ServerIndex, *wire.Request, *wire.Reply) bool { return false }
		f.receiveCoin(firstReceivedCoin)
		f.runFor(outage)
		f.requireOwnedCount(1)
		f.editReply = nil
		f.runFor(maxDelay)
		f.requireOwnedCount(2)
	}
}

func TestSilentServerDoesNotDelayAPaymentAfterARecovery(t *testing.T) {
	f := startFakeFleet(t, 1)
	servingAt := f.now + fakeRoundTrip
	f.editReply = func(server coin.ServerIndex, _ *wire.Request, reply *wire.Reply) bool {
		if f.now < servingAt {
			*reply = wire.Reply{Op: reply.Op, Status: wire.StatusRecovering}
		}
		return server != fakeTarget
	}
	f.receiveCoin(firstReceivedCoin)
	f.runFor(1500 * time.Millisecond)
	f.requireOwnedCount(2)
}

func TestSilentServerOfTheSecondPassDoesNotDelayAPayment(t *testing.T) {
	f := startFakeFleet(t, 1)
	partitionEndsAt := f.now + fakeRoundTrip
	f.editReply = func(server coin.ServerIndex, _ *wire.Request, _ *wire.Reply) bool {
		if f.now < partitionEndsAt {
			return int(server) < f.client.size.Quorum()
		}
		return server != fakeTarget
	}
	f.receiveCoin(firstReceivedCoin)
	f.runFor(1500 * time.Millisecond)
	f.requireOwnedCount(2)
}
