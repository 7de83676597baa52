package simulator

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"example.com/lodestone/internal/client"
	"example.com/lodestone/internal/client/operation"
	"example.com/lodestone/internal/protocol/coin"
)

// resultChecker requires that each order takes effect once, and that each transferred coin is reported once.
type resultChecker struct {
	application *application
	// operationIDs holds the send or mint of each key that has ever been durable in any copy of a wallet.
	operationIDs map[string]uint64
	// deferredSends holds the same for the digests of the deferred sends.
	deferredSends map[string]uint64
	// creditors holds, for each spent version, who was told that it is new money.
	creditors map[coin.Version]string
	// repayments holds the change or refund that any copy of a wallet has stored for a spent version.
	repayments map[coin.Version]repayment
	// callCount gives each report without a key a creditor of its own.
	callCount int
}

func (c *resultChecker) failf(format string, arguments ...any) {
	c.application.world.fail(ErrSafety, format, arguments...)
}

// observeRecords requires that the durable sends and mints of a are the only ones of their orders.
func (c *resultChecker) observeRecords(a *operationWallet) {
	records := a.listSynced()
	for _, record := range records {
		if !record.IsSendOrMint() {
			continue
		}
		if record.Repayment != nil {
			c.observeRepayment(a, records, record)
			continue
		}
		ids, name := c.operationIDs, record.Key
		if name == "" {
			ids, name = c.deferredSends, string(record.RequestDigest)
		}
		if id, isKnown := ids[name]; isKnown && id != record.ID {
			c.failf("%v stored one order, with key %q, as operations %d and %d", a.index, record.Key, id, record.ID)
		}
		ids[name] = record.ID
	}
}

// checkError reports whether err is nil. It fails the run unless err is one that any request may get.
func (c *resultChecker) checkError(err error) bool {
	isExpected := slices.ContainsFunc([]error{nil, context.Canceled, context.DeadlineExceeded, client.ErrInvalidOffer},
		func(expected error) bool { return errors.Is(err, expected) })
	if !isExpected {
		c.failf("a request failed with %v", err)
	}
	return err == nil
}

// checkOrderAnswer requires that a result is that of the order's one durable operation, and that a refusal
// which denies any effect is true.
func (c *resultChecker) checkOrderAnswer(o *order, result operation.Result, err error) {
	counts, storedID := &c.application.counts, c.operationIDs[o.request.Key]
	isRefusal := errors.Is(err, client.ErrInsufficientCoins) || errors.Is(err, client.ErrNoExactCoins) ||
		errors.Is(err, client.ErrRestoredCoins) || errors.Is(err, client.ErrUndecided)
	switch {
	case errors.Is(err, operation.ErrOutcomeUnknown):
		if storedID != 0 {
			counts[countForgottenKey]++
		}
	case isRefusal && storedID != 0:
		c.failf("%s was refused with %q, but operation %d has paid it", o.name, err, storedID)
	case isRefusal, !c.checkError(err):
	case o.request.Key != "" && result.ID != storedID && (result.ID != 0 || o.request.Kind == operation.KindSend):
		c.failf("%s was answered with operation %d, but the durable one is %d", o.name, result.ID, storedID)
	case o.id != 0 && result.ID != o.id:
		c.failf("%s was answered with operations %d and %d", o.name, o.id, result.ID)
	case result.IsRepeat:
		counts[countRepeatedOrder]++
	}
}

// creditCoin requires that the fleet has transferred spent to a, and that nobody but creditor was told so.
func (c *resultChecker) creditCoin(a *operationWallet, spent coin.Version, creditor string) {
	a.world.checker.checkSavedFor(a.index, spent.Next())
	if earlier, isCredited := c.creditors[spent]; isCredited && earlier != creditor {
		c.failf("%v was reported as saved to %s and to %s", spent, earlier, creditor)
	}
	c.creditors[spent] = creditor
	c.application.counts[countCredit]++
}

// nameCreditor returns the creditor of a report without a key. A deferred one may be repeated while its operation
// id is unreported, so that operation is the creditor. unreported is that of the call's result.
func (c *resultChecker) nameCreditor(id uint64, unreported []uint64) string {
	if slices.Contains(unreported, id) {
		return fmt.Sprint("deferred operation ", id)
	}
	c.callCount++
	return fmt.Sprint("call ", c.callCount)
}

// creditWithoutKey is creditCoin for a result of operation id. It repeats a deferred report that was not
// marked as reported, which the application recognizes by that ID; no report may follow one that was final.
func (c *resultChecker) creditWithoutKey(a *operationWallet, spent coin.Version, id uint64, result operation.Result) {
	if c.creditors[spent] == fmt.Sprint("deferred operation ", id) {
		delete(c.creditors, spent)
	}
	c.creditCoin(a, spent, c.nameCreditor(id, result.Unreported))
}

func listSavedCoins(result operation.Result) (versions []coin.Version) {
	for _, item := range result.Coins {
		if item.Status == operation.StatusSaved {
			versions = append(versions, item.Version)
		}
	}
	return versions
}

// creditReceive judges the final result of a receive.
func (c *resultChecker) creditReceive(a *operationWallet, mode receiveMode, result operation.Result) {
	record := findRecord(a.listSynced(), result.ID)
	for _, spent := range listSavedCoins(result) {
		switch {
		case record == nil:
			c.failf("%v reported %v as saved before its operation %d was synced", a.index, spent, result.ID)
		case mode.key != "":
			if result.IsRepeat && record.BalanceChange == 0 && a.hasForgotten {
				c.application.counts[countReportOfCopy]++
			}
			c.creditCoin(a, spent, "key "+mode.key)
		default:
			c.creditWithoutKey(a, spent, result.ID, result)
		}
	}
}

// creditResume judges the receives without a key in the result of a resume.
// It also lists those that their keys report.
func (c *resultChecker) creditResume(a *operationWallet, result operation.Result) {
	for _, spent := range listSavedCoins(result) {
		for _, record := range a.listSynced() {
			hasCoin := slices.ContainsFunc(record.Coins, func(item operation.Coin) bool {
				return item.Version == spent && item.Status == operation.StatusSaved
			})
			if hasCoin && record.Kind == operation.KindReceive && record.Key == "" {
				c.creditWithoutKey(a, spent, record.ID, result)
				c.application.counts[countResumedReport]++
			}
		}
	}
}

// creditCancel judges a cancel of the payment of o. Every cancel may report the coins that were taken back.
func (c *resultChecker) creditCancel(a *operationWallet, o *order, result operation.Result) {
	if send := findRecord(a.listSynced(), o.id); send.UncertainCount == 0 {
		for _, spent := range listSavedCoins(result) {
			c.creditCoin(a, spent, "a cancel")
		}
	}
}

// checkPaymentIsReported requires, after the last repeats, a report of each coin that the payee of o has got.
func (c *resultChecker) checkPaymentIsReported(o *order) {
	checker := &c.application.world.checker
	for _, offer := range o.offers {
		created := offer.Next()
		saved, _ := checker.coins[getCoinIndex(offer.Coin)].findSaved(created.Generation)
		_, hasMoved := checker.findSavedSuccessor(created)
		switch {
		case o.payee == o.payer ||
			!deriveOwnership(checker.world.layout.Size, o.payee.index, created).owns(saved.record):
		case c.creditors[offer.Version] != "":
			c.application.counts[countRequiredReport]++
		// A crash between the last sync of a call without a key and its return loses the report.
		case c.application.hasUnsafeReceive(offer.Version, o.payee):
		// The servers keep only the newest record, so a wallet that forgot a coin that has moved on cannot tell.
		case o.payee.hasForgotten && hasMoved:
		// The rule for keys after a gap has left the order to the operator.
		case o.isReceiveUnknown:
		default:
			c.failf("%v got %v of %s, but no request reported that", o.payee.index, offer.Version, o.name)
		}
	}
}

// hasUnsafeReceive reports whether spent was presented to payee in a way that promises at most one report.
func (app *application) hasUnsafeReceive(spent coin.Version, payee *operationWallet) bool {
	return slices.ContainsFunc(app.orders, func(o *order) bool {
		hasCoin := slices.ContainsFunc(o.offers, func(offer client.Offer) bool { return offer.Version == spent })
		return hasCoin && o.payee == payee && slices.ContainsFunc(o.receives, func(mode receiveMode) bool {
			return mode.key == "" && (!mode.isDeferred || payee.hasForgotten || payee.hasPlainResume)
		})
	})
}

// checkHistory requires that the balance changes of a, whose log is synced, add up, and that no transfer is left open.
// A mint that has lost its coin stays open, because the fleet has no second unminted one.
func (c *resultChecker) checkHistory(a *operationWallet) {
	sum := 0
	balance, _ := a.run.client.GetAmounts()
	hasLostMint, hasMinted := false, false
	for _, record := range a.records.listRecords() {
		sum += int(record.BalanceChange)
		if record.IsPendingTransfer() && !slices.ContainsFunc(record.Coins, operation.Coin.NeedsID) {
			c.failf("operation %d of %v is open after every transfer has ended", record.ID, a.index)
		}
		if record.Kind == operation.KindMint {
			hasLostMint = hasLostMint || record.Coins[0].HasLostRace
			hasMinted = hasMinted || record.Coins[0].Status.IsCredit()
		}
	}
	if hasLostMint && hasMinted {
		c.failf("%v has minted the only unminted coin, and also calls it lost to another wallet", a.index)
	}
	if int64(sum) != balance.SumHeld() {
		c.failf("the history of %v adds up to %d, but the balance is %+v", a.index, sum, balance)
	}
}
