//go:build unix

package test

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"example.com/lodestone/internal/protocol/replica"
	"example.com/lodestone/internal/server"
	"example.com/lodestone/internal/wire"
	"example.com/lodestone/wallet"
)

func isFixRequest(m message) bool { return !m.isReply && m.request.Op == wire.OpFix }

func isFixReply(m message) bool {
	return m.reply.Op == wire.OpFix && m.reply.Status == wire.StatusOK
}

// waitForMessage returns the first recorded message of p that satisfies predicate.
func (f *testFleet) waitForMessage(p *proxy, description string, predicate func(message) bool) message {
	f.t.Helper()
	waitUntil(f.t, func() error {
		if len(p.findMessages(predicate)) == 0 {
			return errors.New("the proxy has seen no " + description)
		}
		return nil
	})
	return p.findMessages(predicate)[0]
}

func TestRunRepairsWithoutBeingTold(t *testing.T) {
	const target = 3
	f := acquireFleet(t)
	w, p := f.newProxiedWallet()
	restore := prepareSnapshotRestore(f, target)
	coins := w.mintCoins(5)
	stopRunning := w.startRunning()
	f.waitForMessage(p, "subscription", func(m message) bool { return m.reply.Op == wire.OpPoll })

	f.killServers(target)
	restore()
	f.startServers()
	f.waitUntilPassing(listServersExcept(), coins...)
	f.waitForMessage(p, "fix of the restored server", func(m message) bool { return isFixReply(m) && m.server == target })
	stopRunning()
}

func TestLostFixReply(t *testing.T) {
	const target = 11
	f := acquireFleet(t)
	w, p := f.fractureCoins(target, 2)
	hasDropped := false
	p.setFilter(func(m message) bool {
		isDropped := isFixReply(m) && !hasDropped
		hasDropped = hasDropped || isDropped
		return !isDropped
	})
	w.repairCoins()
	replies := p.findMessages(isFixReply)
	if len(replies) == 0 {
		t.Fatal("the proxy saw no fix reply to drop")
	}
	for index, m := range replies {
		if len(wire.FindFailures(m.reply.Results)) > 0 {
			t.Errorf("fix reply %d has results %v, expected only passes", index, m.reply.Results)
		}
	}
}

// The target never hears of the transfer, so only the issuers can reveal that the fix is stale.
func TestCoinSpentDuringItsRepair(t *testing.T) {
	const target = 20
	f := acquireFleet(t)
	payer, payerProxy := f.fractureCoins(target, 1)
	payee, payeeProxy := f.newProxiedWallet()
	spent := payer.listCoinsWithMemos()
	payment := payer.sendCoins(1)

	payerProxy.setFilter(func(m message) bool { return !isFixRequest(m) })
	var report wallet.RepairReport
	repairResult := make(chan error, 1)
	go func(ctx context.Context) {
		var err error
		report, err = payer.Repair(ctx, wallet.RepairRequest{})
		repairResult <- err
	}(f.newContext(longTimeout))
	heldFix := f.waitForMessage(payerProxy, "fix request", func(m message) bool { return isFixRequest(m) && m.server == target })

	payee.receiveWithoutServer(payeeProxy, payment, target)
	f.checkFix("the held tickets", target, spent[0], heldFix.request.Tickets, replica.ResultTicketRefused)
	payerProxy.setFilter(nil)
	requireNoError(t, <-repairResult)
	if report.Fixed != 0 || report.Claimed != 1 {
		t.Errorf("the payer's repair = %+v, expected no fix and 1 claimed coin", report)
	}
	f.requireNotPassing(listServersExcept(), spent...)
	payee.repairCoins()
}

// A target that waited for every live issuer would answer only once it has lost the paused ones' heartbeats.
func TestPausedIssuersDoNotDelayAFix(t *testing.T) {
	const target, pausedSet = 24, 1<<11 - 1
	f := acquireFleet(t)
	w, _ := f.fractureCoins(target, 2)
	coins := w.listCoinsWithMemos()
	var insufficientTickets []wire.Ticket
	// On a busy machine the heartbeats can lapse first, which shows nothing.
	waitUntil(t, func() error {
		requireNoError(t, f.Resume())
		f.waitForStatus(target, "heartbeats from all peers", func(s server.Status) bool { return s.LivePeers.Len() == 24 })
		insufficientTickets = f.collectTickets(listServers(10, 23), target, coins[0])
		fix := buildFix(target, coins[1], f.collectTickets(listServersExcept(target), target, coins[1]))
		requireNoError(t, f.Pause(listServers(0, 11)...))
		// SIGSTOP takes effect some time after it is sent.
		if _, err := f.FetchStatus(f.newContext(100*time.Millisecond), 10); err == nil {
			return errors.New("a paused server answers")
		}
		if result := f.sendRequest(target, fix).Results[0]; result != replica.ResultPass {
			return fmt.Errorf("fix with 11 of 24 issuers paused: result = %s, expected pass", result)
		}
		if f.getStatus(target).LivePeers&pausedSet == 0 {
			return errors.New("the fix completed only after the paused issuers' heartbeats lapsed")
		}
		return nil
	})
	f.waitUntilPassing([]int{target}, coins[1])
	f.checkFix("1 of 13 issuers paused", target, coins[0], insufficientTickets, replica.ResultIssuerTimeout)
}

// The wallet has no channel key on the target, and needs several notices, the later ones over TCP.
func TestRunRepairsALargeWalletAfterAWipe(t *testing.T) {
	const target = 6
	f := acquireFleet(t)
	w := f.newWallet()
	w.saveNewCoins(700)
	coins := w.runRepair()
	f.killServers(target)
	prepareWipe(f, target)()
	f.startServers()

	stopRunning := w.startRunning()
	f.waitUntilPassing([]int{target}, coins...)
	stopRunning()
}

// The target is no issuer, so a repair needs 13 servers besides it.
func TestRepairWaitsFor13Issuers(t *testing.T) {
	const target = 24
	f := acquireFleet(t)
	w, _ := f.fractureCoins(target, 1)
	coins := w.listOwnedCoins()
	f.killServers(listServers(0, 12)...)
	report, err := w.Repair(f.newContext(refusalTimeout), wallet.RepairRequest{})
	requireNoError(t, err)
	if report.Fixed != 0 || report.Err() == nil || w.Balance().Owned != 1 {
		t.Errorf("repair with 12 issuers = %+v, expected no fix, an error and the coin kept", report)
	}
	f.requireNotPassing([]int{target}, coins...)

	f.startServers(0)
	waitUntil(t, func() error {
		if report, err := w.Repair(f.newContext(longTimeout), wallet.RepairRequest{}); report.Fixed != 1 {
			return errors.Join(err, errors.New("a repair with 13 issuers fixed no coin"))
		}
		return nil
	})
	f.waitUntilPassing([]int{target}, coins...)
}
