package operation

import (
	"slices"

	"example.com/lodestone/internal/client"
	"example.com/lodestone/internal/protocol/coin"
)

// Credit describes the transfer of one version to this wallet.
type Credit struct {
	// IsOwn means that an operation of this history has the coin as its own result, and IsCancel that a cancel has.
	IsOwn, IsCancel bool
	// Memo is that of the record which a copy of the wallet saved, or zero.
	Memo coin.Memo
}

// FindCredits returns the Credit of each of offers that the history shows as transferred to this wallet.
func (m *Machine) FindCredits(offers []client.Offer) (map[coin.Version]Credit, error) {
	credits, _, err := m.findEarlierOutcomes(offers)
	return credits, err
}

// findEarlierOutcomes returns the result of FindCredits, and the offered versions that a receive has left uncertain.
func (m *Machine) findEarlierOutcomes(offers []client.Offer) (map[coin.Version]Credit, map[coin.Version]bool, error) {
	versions, isOffered := make([]coin.Version, len(offers)), make(map[coin.Version]bool, len(offers))
	for index := range offers {
		versions[index], isOffered[offers[index].Version] = offers[index].Version, true
	}
	credits, isUncertain := map[coin.Version]Credit{}, map[coin.Version]bool{}
	err := m.storage.VisitCredits(versions, func(record *Record) {
		for index, item := range record.Coins {
			version := record.GetSpentVersion(index)
			if item.IsUncertain && isOffered[version] && record.Kind == KindReceive {
				isUncertain[version] = true
			}
			if !isOffered[version] || !item.Status.IsCredit() {
				continue
			}
			credit := credits[version]
			credit.IsOwn = credit.IsOwn || item.Status == StatusSaved && record.Kind != KindRestore
			credit.IsCancel = credit.IsCancel || item.Status == StatusSaved && record.Kind == KindCancel
			if item.Memo != (coin.Memo{}) {
				credit.Memo = item.Memo
			}
			credits[version] = credit
		}
	})
	return credits, isUncertain, err
}

// planReceive returns the coins of the payment. One that is credited already is not new money, unless a
// forgotten or lost copy of the wallet saved it under the same key, perhaps without reporting it.
func (c *Call) planReceive() ([]Coin, error) {
	credits, isUncertain, err := c.machine.findEarlierOutcomes(c.request.Offers)
	coins := listOfferedCoins(c.request.Offers)
	if len(credits)+len(isUncertain) == 0 {
		return coins, err
	}
	isOwnMemo := c.machine.client.BuildMemoMatcher(c.request.Key)
	for index := range coins {
		item := &coins[index]
		credit, isCredited := credits[item.Version]
		if !isCredited {
			// New ballots would lose at once, and so hide that the earlier ones may have won.
			if isUncertain[item.Version] {
				item.Status, item.IsUncertain = StatusGone, true
			}
			continue
		}
		item.applyCredit(credit, isOwnMemo)
	}
	c.credited = selectCreditedOffers(c.request.Offers, coins)
	return coins, err
}

// applyCredit gives c, which was transferred to the wallet before its request, its status.
// isOwnMemo is the matcher of that request's key.
func (c *Coin) applyCredit(credit Credit, isOwnMemo func(coin.Version, coin.Memo) bool) {
	//safeguard:replace credited-coin-is-not-saved-again StatusAdopted => StatusSaved
	c.Status = StatusAdopted
	//safeguard:false key-reports-transfer-of-lost-copy
	if !credit.IsOwn && isOwnMemo(c.Next(), credit.Memo) {
		c.Status, c.Memo = StatusSaved, credit.Memo
	}
}

// selectCreditedOffers returns the offers whose coins were transferred to the wallet, by their status in coins.
func selectCreditedOffers(offers []client.Offer, coins []Coin) []client.Offer {
	isCredited := map[coin.Version]bool{}
	for _, item := range coins {
		if item.Status.IsCredit() {
			isCredited[item.Version] = true
		}
	}
	return slices.DeleteFunc(slices.Clone(offers), func(offer client.Offer) bool { return !isCredited[offer.Version] })
}

// repeatBallots presents again the coins that were credited before the call.
// That brings them back if too many servers have lost their transfer.
func (c *Call) repeatBallots() State {
	c.next = func(c *Call) State {
		if _, err := c.endWait(true); err != nil {
			return c.finish(err)
		}
		return c.continueWith((*Call).report)
	}
	c.cancelWait = c.machine.client.RepeatBallots(c.credited, c.timeout, c.handleOutcomes)
	return StateAwaitsRepeat
}
