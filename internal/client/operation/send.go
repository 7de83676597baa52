package operation

import (
	"cmp"
	"fmt"
	"slices"

	"example.com/lodestone/internal/client"
	"example.com/lodestone/internal/client/ledger"
	"example.com/lodestone/internal/protocol/coin"
)

// startSend marks the request's coins as sent. The caller holds the selection mutex.
func (c *Call) startSend() State {
	m, ids := c.machine, c.ids
	var err error
	if ids != nil {
		_, err = m.selectCoins(ids, client.StateOwned, false)
	}
	if err != nil {
		return c.finish(err)
	}
	c.next = (*Call).reportSend
	m.client.RunLocked(func(locked client.Locked) {
		// The approval may have asked the servers, and found a gap.
		err = c.checkGap(locked.AcceptsUnknownKey)
		if err == nil && ids == nil {
			ids, err = c.selectAmount(locked)
		}
		if err != nil {
			return
		}
		c.isStored = m.storeWith(c.record, func() {
			locked.Send(ids, 0, func(offers []client.Offer, err error) {
				c.result.Offers, c.transferErr = offers, err
				c.wake()
			})
		})
	})
	if err != nil {
		return c.finish(err)
	}
	return StateAwaitsStorage
}

func (c *Call) selectAmount(locked client.Locked) ([]coin.ID, error) {
	r := &c.request
	versions, err := locked.SelectAmount(client.Order{Amount: r.Count, MaxAmount: r.MaxAmount, MaxCoins: r.MaxCoins})
	return ledger.ListIDs(versions), err
}

func (c *Call) reportSend() State {
	// The closure of the account ends the wait for the sync, and does not undo the stored send.
	if _, err := c.endWait(c.isStored); err != nil {
		return c.failAfterSync(err)
	} else if c.transferErr != nil {
		return c.commit(nil, (*Call).readStoredSend)
	}
	c.result.ID = c.record.ID
	if c.request.getResultState() != ResultNotDue {
		c.result.Unreported = []uint64{c.result.ID}
	}
	return c.succeed()
}

// readStoredSend gives the result the coins of the new send, whose offers the client has not returned.
func (c *Call) readStoredSend() State {
	send, err := c.machine.readRecord(c.record.ID)
	if err != nil {
		return c.finish(err)
	}
	c.result.Coins, c.transferErr = send.Coins, nil
	return c.continueWith((*Call).reportSend)
}

// repeatSend answers with the stored send, and with what has become of its coins.
func (c *Call) repeatSend() State {
	c.result.IsCancelling = slices.ContainsFunc(c.continued[0].Coins, func(item Coin) bool {
		holding, _ := c.machine.client.GetHolding(item.Coin)
		return holding.Version == item.Version && holding.IsCancelling
	})
	// The ledger is ahead of the history by the running commit.
	return c.commit(nil, func(c *Call) State {
		send, err := c.machine.readRecord(c.continued[0].ID)
		if err != nil {
			return c.finish(err)
		}
		c.result.ID, c.result.IsRepeat, c.result.Coins = send.ID, true, send.Coins
		c.result.Unreported = listUnreportedIDs([]*Record{send})
		return c.succeed()
	})
}

// FindSend returns the send id. The error to expect is [ErrNotFound].
func (m *Machine) FindSend(id uint64) (*Record, error) {
	record, err := m.storage.FindOperation(id)
	if record == nil || record.Kind != KindSend {
		return nil, cmp.Or(err, fmt.Errorf("%w: the history has no send with ID %d", ErrNotFound, id))
	}
	return record, nil
}

// readRecord returns the operation id, which was stored.
func (m *Machine) readRecord(id uint64) (*Record, error) {
	record, err := m.storage.FindOperation(id)
	if err == nil && record == nil {
		err = fmt.Errorf("%w: it lacks operation %d", ErrInconsistent, id)
	}
	return record, err
}
