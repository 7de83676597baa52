package simulator

import (
	"errors"
	"slices"

	"example.com/lodestone/internal/client"
	"example.com/lodestone/internal/client/operation"
	"example.com/lodestone/internal/protocol/coin"
)

// sumValues returns what the selected coins are worth, by the application's table and not by their own values.
func (c *resultChecker) sumValues(coins []operation.Coin, isSelected func(operation.Coin) bool) (amount int) {
	for _, item := range coins {
		if item.Value != c.application.getValue(item.Coin) {
			c.failf("an operation gives coin %d the value %d", item.Coin, item.Value.GetAmount())
		}
		if isSelected == nil || isSelected(item) {
			amount += c.application.getValue(item.Coin).GetAmount()
		}
	}
	return amount
}

func isSaved(item operation.Coin) bool { return item.Status == operation.StatusSaved }

// checkPaymentAmount requires that the payment of o is worth what its request accepts.
func (c *resultChecker) checkPaymentAmount(o *order) {
	amount := 0
	for _, offer := range o.offers {
		amount += c.application.getValue(offer.Coin).GetAmount()
	}
	if amount < o.request.Count || amount > max(o.request.Count, o.request.MaxAmount) {
		c.failf("%s pays %d, expected %d, or up to %d", o.name, amount, o.request.Count, o.request.MaxAmount)
	}
	if amount > o.request.Count {
		c.application.counts[countOverpayment]++
	}
}

// repayment is a stored change or refund.
type repayment struct {
	receiveID uint64
	versions  []coin.Version
	// memo is the result of findSaltedMemo for the coin that was paid for.
	memo coin.Memo
}

// observeRepayment judges send, a durable change or refund among the records of a. All that any copy of a wallet has
// ever stored for one transfer must be the same payment of the same receive, which can be claimed only once.
func (c *resultChecker) observeRepayment(a *operationWallet, records []*operation.Record, send *operation.Record) {
	receive := findRecord(records, send.Repayment.LinkedID)
	if receive == nil || receive.Repayment.LinkedID != send.ID || receive.IsPendingTransfer() {
		c.failf("%v stored the repayment %d, which is not the only one of a decided receive", a.index, send.ID)
		return
	}
	paid, savedAmount := c.sumValues(send.Coins, nil), c.sumValues(receive.Coins, isSaved)
	expected := savedAmount
	if savedAmount == c.sumValues(receive.Coins, nil) {
		expected = savedAmount - int(receive.Repayment.Price)
	}
	// A key may take over a receive after its refund, and add the coins that a copy has saved.
	if paid != expected && receive.GetRepaymentState() != operation.RepaymentWithheld {
		c.failf("%v paid back %d for receive %d, expected %d", a.index, paid, receive.ID, expected)
	}
	var versions []coin.Version
	for _, item := range send.Coins {
		versions = append(versions, item.Version)
	}
	for _, item := range receive.Coins {
		if !isSaved(item) || item.Memo != (coin.Memo{}) && receive.GetRepaymentState() == operation.RepaymentWithheld {
			continue
		}
		a.world.checker.checkSavedFor(a.index, item.Next())
		earlier, isRepaid := c.repayments[item.Version]
		memo := findSaltedMemo(a, item.Version)
		switch {
		case !isRepaid:
			c.repayments[item.Version] = repayment{receive.ID, versions, memo}
		case earlier.receiveID == receive.ID && slices.Equal(earlier.versions, versions):
		case earlier.receiveID != receive.ID && receive.Key != "" && memo != coin.Memo{} && memo == earlier.memo:
			c.application.counts[countEqualSalts]++
		default:
			c.failf("%v paid back both %v in receive %d and %v in receive %d for %v", a.index,
				earlier.versions, earlier.receiveID, versions, receive.ID, item.Version)
		}
	}
}

// findSaltedMemo returns the memo of the latest intent of a to spend version, or zero unless that has a salt.
func findSaltedMemo(a *operationWallet, version coin.Version) coin.Memo {
	seed := a.index.getSeed()
	for _, entry := range slices.Backward(slices.Concat(a.batches...)) {
		if entry.Kind == client.EntryIntent && entry.Version == version {
			if seed.GetTenure(entry.Memo, version.Next()) != (coin.Tenure{}) {
				break
			}
			return entry.Memo
		}
	}
	return coin.Memo{}
}

// checkRefusal reports whether err is a refusal that an all-or-nothing receive of o in a may get.
func (c *resultChecker) checkRefusal(o *order, a *operationWallet, err error) bool {
	switch {
	case errors.Is(err, operation.ErrNoChange):
		c.application.counts[countRefusedChange]++
	case errors.Is(err, operation.ErrOutcomeUnknown) && a.hasForgotten:
		c.application.counts[countForgottenReceive]++
		o.isReceiveUnknown = o.isReceiveUnknown || !a.isCopy
	case !errors.Is(err, operation.ErrAlreadyReceived):
		return false
	}
	return true
}

// checkKeptAmount requires that the final result of request, an all-or-nothing receive in a, keeps its price or
// nothing. It may keep more only if it says so, and has a reason.
func (c *resultChecker) checkKeptAmount(a *operationWallet, request operation.Request, result operation.Result) {
	counts := &c.application.counts
	kept, expected := c.sumValues(result.Coins, isSaved), 0
	if total := c.sumValues(result.Coins, nil); kept == total && request.Price == 0 {
		expected = total
	} else if kept == total {
		expected = request.Price
	}
	if send := result.RepaymentSend; send != nil {
		kept -= c.sumValues(send.Coins, nil)
		if findRecord(a.listSynced(), send.ID) == nil {
			c.failf("%v returned the repayment %d before it was synced", a.index, send.ID)
		}
	}
	switch state := result.RepaymentState; {
	case state == operation.RepaymentWithheld && a.hasForgotten:
		counts[countWithheldRepayment]++
	case kept != expected:
		c.failf("receive %d of %v keeps %d in state %d, expected %d", result.ID, a.index, kept, state, expected)
	case state == operation.RepaymentChange:
		counts[countChange]++
	case state == operation.RepaymentRefund:
		counts[countRefund]++
	}
}

// checkValues requires that the balance of each wallet is the value of its coins, that none
// is still reserved, and that the wallets together hold the value of every minted coin once.
func (c *resultChecker) checkValues() {
	checker, supply, total := &c.application.world.checker, 0, 0
	for _, a := range c.application.wallets {
		amounts, _ := a.run.client.GetAmounts()
		var expected client.Amounts
		for _, holding := range a.run.client.GetHoldings() {
			value := c.application.getValue(holding.Coin).GetAmount()
			*expected.ListParts()[holding.State] += int64(value)
			if holding.IsRestored && holding.State == client.StateOwned {
				expected.Restored += int64(value)
			}
			if _, hasMoved := checker.findSavedSuccessor(holding.Version); !hasMoved {
				total += value
			}
		}
		if amounts != expected || slices.ContainsFunc(a.records.listRecords(), (*operation.Record).IsUnsettled) {
			c.failf("%v has the balance %+v, expected %+v and no unsettled receive", a.index, amounts, expected)
		}
	}
	for _, id := range c.application.world.layout.getCoins() {
		if _, isMinted := checker.coins[getCoinIndex(id)].findSaved(1); isMinted {
			supply += c.application.getValue(id).GetAmount()
		}
	}
	if total != supply && !c.application.wallets[0].hasForgotten && !c.application.wallets[1].hasForgotten {
		c.failf("the wallets hold %d, expected the supply of %d", total, supply)
	}
}
