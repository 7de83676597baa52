package operation

import (
	"fmt"
	"slices"

	"example.com/lodestone/internal/client"
	"example.com/lodestone/internal/protocol/coin"
)

var stateNames = [...]string{
	client.StateOwned: "owned", client.StateSent: "sent",
	client.StateIncoming: "incoming", client.StateRotating: "rotating",
}

// selectCoins returns the coins in state, or ids, each of which must be in state, if there are any.
// With includesRotating, a coin keeps its state until its cancel or rotate is saved.
func (m *Machine) selectCoins(ids []coin.ID, state client.HoldingState, includesRotating bool,
) (versions []coin.Version, err error) {
	isSelectable := func(holding client.Holding) bool {
		isRotating := holding.State == client.StateRotating && holding.IsCancelling == (state == client.StateSent)
		return holding.State == state || includesRotating && isRotating
	}
	for _, id := range ids {
		holding, isHeld := m.client.GetHolding(id)
		if !isHeld {
			return nil, fmt.Errorf("%w: coin %d is not in the wallet", ErrNotHeld, id)
		} else if !isSelectable(holding) {
			return nil, fmt.Errorf("%w: coin %d is %s, expected %s",
				client.ErrNotOwned, id, stateNames[holding.State], stateNames[state])
		}
		versions = append(versions, holding.Version)
	}
	if len(ids) == 0 {
		holdings, _ := m.client.ListHoldings(0, 0, state, client.StateRotating)
		for _, holding := range holdings {
			if isSelectable(holding) {
				versions = append(versions, holding.Version)
			}
		}
	}
	return versions, nil
}

// isSelectable reports whether the cancel or rotate may still take version, which its plan has selected.
// Since the plan, a receive may have reserved the coin or sent it as change, or a gap have marked it.
func (c *Call) isSelectable(locked client.Locked, version coin.Version) bool {
	holding, isHeld := locked.GetHolding(version.Coin)
	if !isHeld || holding.Version != version {
		return false
	}
	if c.request.Kind == KindCancel {
		return true // A version stays sent for as long as it is held.
	}
	selected, _ := locked.SelectRotation([]coin.Version{version}, len(c.ids) > 0, c.request.TakesRestored)
	return len(selected) == 1 && !isInPayment(holding)
}

// planPaymentCancel returns the coins of the request's send, and gives the decided ones their status.
func (c *Call) planPaymentCancel() ([]Coin, error) {
	var departed []coin.Version
	send, err := c.machine.FindSend(c.request.PaymentID)
	if err != nil {
		return nil, err
	}
	//safeguard:false cancel-refuses-addressed-send
	if send.IsAddressed() && c.request.Peer == nil {
		return nil, buildAddressedError(fmt.Sprintf("payment %d", send.ID))
	}
	for _, version := range send.ListOpenVersions() {
		if holding, _ := c.machine.client.GetHolding(version.Coin); holding.Version != version {
			departed = append(departed, version)
		}
	}
	if len(departed) == 0 {
		return send.Coins, c.attributeDecidedCoins(send)
	}
	if slices.Equal(departed, c.departed) {
		return nil, fmt.Errorf("%w: coin %d of payment %d is neither held nor settled",
			ErrInconsistent, departed[0].Coin, send.ID)
	}
	c.departed = departed
	return nil, errHistoryBehind
}

// attributeDecidedCoins gives the decided coins of send their status in a new cancel. One that was taken back is not
// new money, unless a forgotten or lost copy of the wallet did that under the same key.
func (c *Call) attributeDecidedCoins(send *Record) error {
	if c.request.Peer != nil { // Only the host's key cancels an addressed send.
		return nil
	}
	var cancelled []client.Offer
	for _, item := range send.Coins {
		if item.Status == StatusSaved {
			cancelled = append(cancelled, client.Offer{Version: item.Version})
		}
	}
	credits, err := c.machine.FindCredits(cancelled)
	isOwnMemo := c.machine.client.BuildMemoMatcher(c.request.Key)
	mayHaveLostKey := c.request.Key != "" && c.machine.client.GetGap().RestoreID != 0
	for index := range send.Coins {
		item := &send.Coins[index]
		if item.Status == StatusSaved {
			item.applyCredit(credits[item.Version], isOwnMemo)
		}
		// A send does not store which of its coins are uncertain.
		isUnproven := item.Status == StatusGone || item.Status == StatusAdopted && !credits[item.Version].IsOwn
		// Neither an operation nor a memo shows which key has taken such a coin back.
		isUnattributed := item.Status == StatusAdopted && credits[item.Version] == Credit{}
		if send.UncertainCount > 0 && isUnproven || mayHaveLostKey && isUnattributed {
			item.Status, item.IsUncertain = StatusGone, true
		}
	}
	return err
}

// planSelection returns the coins of a cancel or rotate that the continued operations do not account for.
func (c *Call) planSelection() (coins []Coin, err error) {
	m, state := c.machine, client.StateOwned
	if c.request.Kind == KindCancel {
		state = client.StateSent
	}
	isRotated, err := m.findRotatedCoins(c.continued)
	if err != nil {
		return nil, err
	}
	isCovered := map[coin.ID]bool{}
	for _, item := range mergeRecords(c.continued).Coins {
		isCovered[item.Coin] = isCovered[item.Coin] || isRotated[item.Version] || m.isTransferCurrent(item, state)
	}
	remainingIDs := slices.DeleteFunc(slices.Clone(c.ids), func(id coin.ID) bool { return isCovered[id] })
	if len(c.ids) > 0 && len(remainingIDs) == 0 {
		return nil, nil
	}
	versions, err := m.selectCoins(remainingIDs, state, true)
	if err == nil && state == client.StateOwned {
		versions, err = m.client.SelectRotation(versions, len(c.ids) > 0, c.request.TakesRestored)
	} else if err == nil {
		//safeguard:drop cancel-omits-addressed-coins
		versions, err = c.omitAddressedCoins(versions)
	}
	for _, version := range versions {
		if !isCovered[version.Coin] {
			coins = append(coins, Coin{Version: version})
		}
	}
	return coins, err
}
