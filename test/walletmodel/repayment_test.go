package walletmodel_test

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/lodestone/internal/localfleet"
	"example.com/lodestone/wallet"
)

const (
	payerIndex, payeeIndex = 0, 1
	// noteValue is that of the payer's coins. Each order takes a few, and gets change in the payee's coins of 1 or 2.
	noteValue = 10
)

// repaymentSchedule pays orders with change and refunds, and knows what each wallet must be worth.
type repaymentSchedule struct {
	*schedule
	servers *localfleet.Fleet
	amounts [walletCount]int
	// outcomeCounts counts the orders by wallet.Purpose.
	outcomeCounts map[wallet.Purpose]int
}

func runRepaymentSchedule(t *testing.T, servers *localfleet.Fleet, newDriver func(directory string) driver) {
	s := &repaymentSchedule{schedule: newSchedule(t, servers, newDriver), servers: servers}
	s.amounts, s.outcomeCounts = s.coinCounts, map[wallet.Purpose]int{}
	s.mintAmount(payeeIndex, 200, 2)
	isCovered := func() bool {
		return len(s.outcomeCounts) == 2 && !slices.Contains(s.interruptionCounts[faultTimeout:], 0)
	}
	for orderCount := 0; orderCount < *minPaymentCount/4 || !isCovered(); orderCount++ {
		if orderCount == 2**minPaymentCount {
			t.Fatalf("a fault or outcome never occurred: %v and %v", s.interruptionCounts, s.outcomeCounts)
		}
		s.runOrder()
	}
	t.Logf("orders %v, %d attempts, interruptions by kind %v", s.outcomeCounts, s.attemptCount, s.interruptionCounts)
}

func (s *repaymentSchedule) mintAmount(walletIndex, amount, denomination int) (minted []wallet.CoinID) {
	s.useWallet(walletIndex, func(w *wallet.Wallet) {
		request := wallet.MintRequest{KeyPath: s.servers.GetMintKeyPath(), Amount: amount, Denomination: denomination}
		result := must(w.Mint(s.t.Context(), request))
		s.requireSuccess("mint", result.Err())
		for _, item := range result.Coins {
			minted = append(minted, item.ID)
		}
	})
	s.amounts[walletIndex] += amount
	return minted
}

// runOrder overpays a price, perhaps with a coin that the payer has taken back, and repeats the receive under faults.
func (s *repaymentSchedule) runOrder() {
	amount, isPartial := noteValue*(2+s.random.IntN(3)), s.random.IntN(3) == 0
	r := &request{walletIndex: payeeIndex, key: fmt.Sprint("order-", s.keyCount), price: amount - 1 - s.random.IntN(4)}
	r.coins = s.mintAmount(payerIndex, amount, noteValue)
	s.keyCount++
	s.useWallet(payerIndex, func(w *wallet.Wallet) {
		r.text = must(w.Send(s.t.Context(), wallet.SendRequest{Coins: r.coins})).Payment.Encode()
		if isPartial {
			s.requireSuccess("cancel", must(w.Cancel(s.t.Context(), wallet.CancelRequest{Coins: r.coins[:1]})).Err())
		}
	})
	purpose, kept, repaid := wallet.PurposeChange, r.price, amount-r.price
	if isPartial {
		purpose, kept, repaid = wallet.PurposeRefund, 0, amount-noteValue
	}
	var first *wallet.Repayment
	deadline := time.Now().Add(time.Minute)
	for attempt := 0; (attempt < 5 || first == nil) && time.Now().Before(deadline); attempt++ {
		f := fault{}
		if attempt < 4 {
			f = s.drawFault()
		}
		// A repeat is too fast for most faults. So a kind without effect so far gets the first attempt, ever earlier.
		if index := slices.Index(s.interruptionCounts[faultTimeout:], 0); attempt == 0 && index >= 0 {
			f = fault{faultTimeout + faultKind(index), time.Microsecond + f.delay>>(s.keyCount/2)}
		}
		result, err := s.makeAttempt(r, f)
		if errors.Is(err, errNoAnswer) {
			continue
		}
		s.requireSuccess(r, err)
		first, err = checkRepayment(result, first, purpose, kept, repaid)
		s.requireSuccess(r, err)
	}
	if first == nil {
		s.requireSuccess(r, errors.New("the receive has no final answer"))
	}
	s.outcomeCounts[purpose]++
	s.amounts[payerIndex], s.amounts[payeeIndex] = s.amounts[payerIndex]-kept, s.amounts[payeeIndex]+kept
	s.useWallet(payerIndex, func(w *wallet.Wallet) {
		s.requireSuccess(r, must(w.Receive(s.t.Context(), wallet.ReceiveRequest{Payment: first.Payment})).Err())
	})
	for index := range walletCount {
		s.useWallet(index, func(w *wallet.Wallet) { s.requireSuccess(r, s.checkValue(index, w)) })
	}
}

// checkRepayment returns the repayment of all answers so far. first is that of the earlier ones, or nil.
func checkRepayment(result wallet.TransferResult, first *wallet.Repayment, purpose wallet.Purpose, kept, repaid int,
) (*wallet.Repayment, error) {
	repayment, other := result.Change, result.Refund
	if purpose == wallet.PurposeRefund {
		repayment, other = other, repayment
	}
	switch {
	case result.Pending > 0 && first == nil && repayment == nil && other == nil && result.Kept == 0:
		return first, nil
	case repayment == nil || other != nil || result.Pending > 0 || result.Kept != kept:
		return nil, fmt.Errorf("the answer is %+v, expected to keep %d and a %s", result, kept, purpose)
	case repayment.Payment.Amount() != repaid:
		return nil, fmt.Errorf("the %s is %d, expected %d", purpose, repayment.Payment.Amount(), repaid)
	case first != nil && (first.ID != repayment.ID || !bytes.Equal(first.Payment.Encode(), repayment.Payment.Encode())):
		return nil, fmt.Errorf("the %s is payment %d, and was %d", purpose, repayment.ID, first.ID)
	default:
		return repayment, nil
	}
}

// checkValue requires that w owns exactly its amount, so that no other repayment exists.
func (s *repaymentSchedule) checkValue(walletIndex int, w *wallet.Wallet) error {
	var sent []wallet.CoinID
	for _, item := range must(w.Coins(wallet.CoinQuery{State: wallet.StateSent})).Coins {
		sent = append(sent, item.ID)
	}
	if len(sent) > 0 { // It loses each of them to its claim, unless that has not happened.
		must(w.Cancel(s.t.Context(), wallet.CancelRequest{Coins: sent}))
	}
	total, repaymentCount := 0, 0
	for _, operation := range must(w.History(wallet.HistoryQuery{})).Operations {
		total += operation.BalanceChange
		if operation.ReceiveID != 0 {
			repaymentCount++
		}
	}
	balance, expected := w.Balance(), s.amounts[walletIndex]
	if total != expected || balance.Owned != expected || balance.Reserved+balance.Sent+balance.Incoming > 0 {
		return fmt.Errorf("wallet %d has the history %d and %+v, expected %d owned",
			walletIndex, total, balance, expected)
	}
	if walletIndex == payeeIndex && repaymentCount != s.keyCount {
		return fmt.Errorf("the payee has %d repayments, expected %d", repaymentCount, s.keyCount)
	}
	return nil
}
