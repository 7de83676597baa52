package operation

import (
	"errors"
	"fmt"
	"slices"

	"example.com/lodestone/internal/client"
	"example.com/lodestone/internal/protocol/coin"
)

var (
	// errStalePlan means that a coin changed its state between its selection and the start of its transfer.
	errStalePlan = errors.New("a selected coin is no longer selectable")
	// errHistoryBehind means that a plan needs an operation of the running commit.
	errHistoryBehind = errors.New("the history is behind the ledger")
)

// startOperation stores the new operation of the request.
func (c *Call) startOperation() State {
	if c.request.Offers == nil {
		c.machine.selectionMutex.Lock()
		defer c.machine.selectionMutex.Unlock()
	}
	if c.request.Kind == KindSend {
		return c.startSend()
	}
	coins, err := c.planCoins()
	if err == nil {
		c.next = (*Call).endTransfer
		c.machine.client.RunLocked(func(locked client.Locked) { err = c.startTransfer(locked, coins) })
	}
	switch {
	case errors.Is(err, errStalePlan):
		return c.continueWith((*Call).startOperation)
	case errors.Is(err, errHistoryBehind):
		c.isSyncedForPlan = true
		return c.commit(nil, (*Call).startOperation)
	case err != nil:
		return c.finish(err)
	default:
		return StateAwaitsServers
	}
}

// planCoins returns every coin of the new operation. Those with a known outcome have their status.
func (c *Call) planCoins() ([]Coin, error) {
	switch {
	case c.request.Kind == KindReceive:
		return c.planReceive()
	case c.request.Kind == KindMint:
		return listOfferedCoins(c.request.Offers), nil
	case c.request.PaymentID != 0:
		return c.planPaymentCancel()
	default:
		return c.planSelection()
	}
}

func listOfferedCoins(offers []client.Offer) []Coin {
	coins := make([]Coin, len(offers))
	for index := range offers {
		coins[index].Version, coins[index].Value = offers[index].Version, offers[index].Value
	}
	return coins
}

// startTransfer stores the operation with coins atomically with its intents, and awaits their outcomes.
// If no coin is open or newly reported, it stores nothing. After an error it has done nothing.
func (c *Call) startTransfer(locked client.Locked, coins []Coin) error {
	if err := c.checkGap(locked.AcceptsUnknownKey); err != nil {
		return err
	}
	offers, hasNewIntent, err := c.selectOpenOffers(locked, coins)
	if err == nil {
		err = c.checkBalanceLimit(locked, offers)
	}
	var reserved []coin.Version
	if err == nil && c.request.IsAllOrNothing {
		reserved, err = c.planRepayment(locked, coins, offers)
	}
	if err != nil {
		return err
	}
	if c.request.Kind == KindMint {
		c.record.RestoreID = locked.GetRestoreID()
	}
	c.record.Coins = coins
	c.record.RecountStatuses()
	start := func() {
		if c.request.Offers == nil {
			c.cancelWait = locked.Rotate(listOfferIDs(offers), c.request.Key, c.timeout, c.handleOutcomes)
		} else {
			c.cancelWait = locked.ReceiveReserving(offers, reserved, c.request.getRequester(), c.timeout, c.handleOutcomes)
		}
	}
	if hasNewIntent {
		c.isStored = c.machine.storeWith(c.record, start)
		return nil
	}
	c.isStored = len(offers) > 0 || slices.ContainsFunc(coins, Coin.isSavedByCopy)
	if c.isStored {
		c.machine.storage.Commit([]Change{{Started: c.record}}, nil)
	}
	start()
	return nil
}

// selectOpenOffers returns the offers of the open coins, after it has settled those that the ledger has credited.
// That of a held coin has only its version.
func (c *Call) selectOpenOffers(locked client.Locked, coins []Coin,
) (offers []client.Offer, hasNewIntent bool, err error) {
	for index := range coins {
		item := &coins[index]
		item.Value = max(item.Value, locked.GetValue(item.Coin))
		offer := client.Offer{Version: item.Version}
		if c.request.Offers != nil {
			offer = c.request.Offers[index]
		}
		switch {
		case item.Status != StatusOpen:
			continue
		case c.request.Offers == nil && !c.isSelectable(locked, item.Version):
			return nil, false, errStalePlan
		case locked.HasIntent(item.Version):
			if err := locked.CheckOffer(offer); err != nil {
				return nil, false, fmt.Errorf("coin %d: %w", item.Coin, err)
			}
		case locked.IsCredited(item.Next()):
			if c.request.Key != "" && !c.isSyncedForPlan {
				return nil, false, errHistoryBehind // It may show that the key has made this transfer.
			}
			item.Status = StatusAdopted
			continue
		default:
			hasNewIntent = true
		}
		offers = append(offers, offer)
	}
	return offers, hasNewIntent, nil
}

// checkBalanceLimit returns ErrBalanceLimit if the new ones of offers would raise the balance above MaxBalance.
func (c *Call) checkBalanceLimit(locked client.Locked, offers []client.Offer) error {
	if c.request.MaxBalance == 0 {
		return nil
	}
	var added int64
	for index := range offers {
		if offer := &offers[index]; !locked.HasIntent(offer.Version) && !locked.IsHeld(offer.Version) {
			added += int64(offer.Value.GetAmount())
		}
	}
	amounts := locked.GetAmounts()
	if total := amounts.SumHeld() + amounts.Incoming + added; added > 0 && total > c.request.MaxBalance {
		return fmt.Errorf("%w: it would be %d smallest units, expected at most %d; nothing was changed",
			ErrBalanceLimit, total, c.request.MaxBalance)
	}
	return nil
}

func listOfferIDs(offers []client.Offer) []coin.ID {
	ids := make([]coin.ID, len(offers))
	for index := range offers {
		ids[index] = offers[index].Coin
	}
	return ids
}

// endTransfer follows the wait for the new operation.
func (c *Call) endTransfer() State {
	pendingCount, err := c.endWait(c.isStored)
	switch {
	case err != nil:
		return c.failAfterSync(err)
	case pendingCount == 0 && len(c.continued) > 0:
		return c.continueWith((*Call).awaitContinued)
	case pendingCount == 0 && len(c.transferResults) > 0 && c.transferErr == nil:
		// The client reports an outcome after its sync, so another would only wait for the commits of other calls.
		return c.continueWith((*Call).readOutcomes)
	default:
		return c.commit(nil, (*Call).readOutcomes)
	}
}

// awaitContinued drives the open coins of the continued operations.
func (c *Call) awaitContinued() State {
	return c.awaitIntents(mergeRecords(c.continued).ListOpenVersions(), (*Call).readOutcomes)
}

// awaitIntents drives the intents that spend versions, and continues with next once their outcomes are in the history.
func (c *Call) awaitIntents(versions []coin.Version, next step) State {
	c.next = func(c *Call) State {
		if _, err := c.endWait(true); err != nil {
			return c.failAfterSync(err)
		}
		return c.commit(nil, next)
	}
	c.cancelWait = c.machine.client.Await(versions, c.timeout, c.handleOutcomes)
	return StateAwaitsServers
}
