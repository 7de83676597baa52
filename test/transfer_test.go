//go:build unix

package test

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"example.com/lodestone/wallet"
)

func TestPaymentIsCreditedOnce(t *testing.T) {
	f := acquireFleet(t)
	payer, payee, rival := f.newWallet(), f.newWallet(), f.newWallet()
	spent := payer.mintCoins(3)
	payment := payer.sendCoins(3)
	payee.receivePayment(payment, wallet.OutcomeSaved)
	f.waitUntilPassing(listServersExcept(), payee.listOwnedCoins()...)
	f.requireNotPassing(listServersExcept(), spent...)

	payee.reopenWallet()
	payee.receivePayment(payment, wallet.OutcomeAlreadyReceived)
	rival.receivePayment(payment, wallet.OutcomeTaken)
	payer.cancelPayments(3, wallet.OutcomeTaken)
	if owned := [3]int{payer.Balance().Owned, payee.Balance().Owned, rival.Balance().Owned}; owned != [3]int{0, 3, 0} {
		t.Errorf("payer, payee and rival own %v coins, expected [0 3 0]", owned)
	}
}

// The payee's ballots reach only some servers, and no reply reaches the payee.
func TestHalfFinishedTransfer(t *testing.T) {
	// 13 votes decide nothing, so the next round may go to either wallet, but to exactly one.
	const eitherOutcome wallet.Outcome = "either"
	for name, test := range map[string]struct {
		voterCount int
		// cancelOutcome is empty if the payer does not cancel.
		cancelOutcome, resumeOutcome wallet.Outcome
	}{
		"payee resumes after 8 votes":  {8, "", wallet.OutcomeSaved},
		"payer cancels after 12 votes": {12, wallet.OutcomeSaved, wallet.OutcomeTaken},
		"payer cancels after 13 votes": {13, eitherOutcome, eitherOutcome},
		"payer cancels after 14 votes": {14, wallet.OutcomeTaken, wallet.OutcomeSaved},
	} {
		t.Run(name, func(t *testing.T) {
			f := acquireFleet(t)
			payer := f.newWallet()
			payee, p := f.newProxiedWallet()
			spent := payer.mintCoins(2)
			p.setFilter(func(m message) bool { return !m.isReply && m.server < test.voterCount })
			payee.receivePayment(payer.sendCoins(2), wallet.OutcomePending)
			for server := range test.voterCount {
				for _, o := range spent {
					waitUntil(t, func() error {
						report := f.getReport(server, o.Coin)
						// 14 votes are final only once their servers have locked them.
						if report.Record.Generation > o.Generation || report.HasVote && test.voterCount < 14 {
							return nil
						}
						return fmt.Errorf("server %d reports %+v after %d ballots", server, report, test.voterCount)
					})
				}
			}
			payee.reopenWallet()
			p.setFilter(nil)

			if test.cancelOutcome == eitherOutcome {
				cancelled, cancelErr := payer.Cancel(f.newContext(longTimeout), wallet.CancelRequest{All: true})
				resumed, resumeErr := payee.Resume(f.newContext(longTimeout))
				requireNoError(t, errors.Join(cancelErr, resumeErr))
				if cancelled.Saved+cancelled.Taken != 2 || resumed.Saved != cancelled.Taken || resumed.Taken != cancelled.Saved {
					t.Fatalf("the cancel gave %+v and the resume %+v, expected one winner of each coin", cancelled, resumed)
				}
				for w, savedCount := range map[*testWallet]int{payer: cancelled.Saved, payee: resumed.Saved} {
					ownedCount := w.Balance().Owned
					if ownedCount > 0 {
						ownedCount = len(w.repairCoins())
					}
					if ownedCount != savedCount {
						t.Errorf("a wallet owns %d coins, expected the %d that it saved", ownedCount, savedCount)
					}
				}
				return
			}
			if test.cancelOutcome != "" {
				payer.cancelPayments(2, test.cancelOutcome)
			}
			payee.resumeTransfers(2, test.resumeOutcome)
			winner, loser := payee, payer
			if test.cancelOutcome == wallet.OutcomeSaved {
				winner, loser = payer, payee
			}
			if owned := [2]int{len(winner.repairCoins()), loser.Balance().Owned}; owned != [2]int{2, 0} {
				t.Errorf("winner and loser own %v coins, expected [2 0]", owned)
			}
		})
	}
}

func TestPaymentNeeds14Servers(t *testing.T) {
	f := acquireFleet(t)
	payer, payee := f.newWallet(), f.newWallet()
	payer.mintCoins(2)

	f.killServers(listServers(14, 25)...)
	payee.receivePayment(payer.sendCoins(1), wallet.OutcomeSaved)

	f.killServers(13)
	payee.receivePayment(payer.sendCoins(1), wallet.OutcomePending)
	if balance := payee.Balance(); balance.Owned != 1 || balance.Incoming != 1 {
		t.Fatalf("balance with 12 servers down = %+v, expected 1 owned and 1 incoming", balance)
	}

	// The server that returns is not the last one that was killed.
	f.startServers(24)
	payee.resumeTransfers(1, wallet.OutcomeSaved)

	f.startServers()
	if coinCount := len(payee.repairCoins()); coinCount != 2 {
		t.Errorf("the payee owns %d coins, expected 2", coinCount)
	}
}

// Without a fast quorum, a server decides the transfer before it answers the first ballot.
func TestFirstKeyedReceiveWith18ServersIsNoRepeat(t *testing.T) {
	const paymentCount = 5
	f := acquireFleet(t)
	payer, payee := f.newWallet(), f.newWallet()
	payer.mintCoins(paymentCount)

	f.killServers(listServers(18, 25)...)
	for index := range paymentCount {
		request := wallet.ReceiveRequest{Payment: payer.sendCoins(1), IdempotencyKey: fmt.Sprint("order-", index)}
		result, err := payee.Receive(f.newContext(longTimeout), request)
		payee.checkTransfer(result, err, 1, wallet.OutcomeSaved)
		if result.IsRepeat {
			t.Errorf("the first result of %s has IsRepeat", request.IdempotencyKey)
		}
	}
	f.startServers()
}

// The servers save the cancel, and no reply reaches the payer.
func TestCheckDoesNotReportAPendingCancelAsClaimed(t *testing.T) {
	f := acquireFleet(t)
	payer, p := f.newProxiedWallet()
	sent := payer.mintCoins(1)[0]
	payer.sendCoins(1)
	p.setFilter(func(m message) bool { return !m.isReply })
	result, err := payer.Cancel(f.newContext(refusalTimeout), wallet.CancelRequest{All: true})
	payer.checkTransfer(result, err, 1, wallet.OutcomePending)
	f.waitUntilPassing(listServersExcept(), ownership{Version: sent.Next(), seed: sent.seed})
	payer.reopenWallet()
	p.setFilter(nil)

	report, err := payer.Check(f.newContext(longTimeout), wallet.CheckRequest{})
	requireNoError(t, err)
	if balance := payer.Balance(); report.Pending != 1 || balance.Rotating != 1 {
		t.Errorf("check = %+v with balance %+v, expected 1 pending and rotating coin", report, balance)
	}
	payer.resumeTransfers(1, wallet.OutcomeSaved)
	history, err := payer.History(wallet.HistoryQuery{})
	requireNoError(t, err)
	for _, operation := range history.Operations {
		if operation.Taken > 0 {
			t.Errorf("the history has %+v, expected no coin that another wallet took", operation)
		}
	}
}

// No ballot of the first cancel reaches a server, so the payee can claim the coin until the second.
func TestRepeatedCancelFinishesThePendingOne(t *testing.T) {
	f := acquireFleet(t)
	payer, p := f.newProxiedWallet()
	coins := payer.mintCoins(2)
	payment := payer.sendCoins(2)
	p.setFilter(func(message) bool { return false })
	result, err := payer.Cancel(f.newContext(refusalTimeout), wallet.CancelRequest{All: true})
	payer.checkTransfer(result, err, 2, wallet.OutcomePending)
	payer.reopenWallet()
	p.setFilter(nil)

	result, err = payer.Cancel(f.newContext(longTimeout), wallet.CancelRequest{Coins: []wallet.CoinID{wallet.CoinID(coins[0].Coin)}})
	payer.checkTransfer(result, err, 1, wallet.OutcomeSaved)
	// The repeat of the first request reports its whole operation, and ends it. Each coin is saved for one request.
	result, err = payer.Cancel(f.newContext(longTimeout), wallet.CancelRequest{All: true})
	requireNoError(t, err)
	expected := []wallet.CoinOutcome{
		{ID: wallet.CoinID(coins[0].Coin), Outcome: wallet.OutcomeAlreadyReceived},
		{ID: wallet.CoinID(coins[1].Coin), Outcome: wallet.OutcomeSaved},
	}
	if !result.IsRepeat || !slices.Equal(result.Coins, expected) {
		t.Fatalf("the outcomes are %v with IsRepeat %t, expected a repeat with %v", result.Coins, result.IsRepeat, expected)
	}
	payer.cancelPayments(0, wallet.OutcomeSaved)
	f.newWallet().receivePayment(payment, wallet.OutcomeTaken)
}
