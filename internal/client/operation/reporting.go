package operation

import (
	"cmp"
	"errors"
	"slices"

	"example.com/lodestone/internal/protocol/coin"
)

// readOutcomes builds the result from the stored operations, so that an answer, its repeats and the history agree.
func (c *Call) readOutcomes() State {
	if err := c.rereadContinued(); err != nil {
		return c.finish(err)
	}
	var err error
	if len(c.continued) > 0 && (c.request.Key != "" || !c.request.isSelection()) {
		err = c.readRepeatedOutcomes()
	} else {
		err = c.readNewOutcomes()
	}
	if err == nil {
		err = c.readRepayment()
	}
	switch {
	case err != nil:
		return c.finish(err)
	case c.result.IsAllOrNothing && c.result.RepaymentState == RepaymentDue && !c.result.HasPendingCoins():
		return c.settleRecords(c.reported, (*Call).readOutcomes)
	default:
		return c.confirmRepayment((*Call).routeResult)
	}
}

// routeResult selects the step that follows the construction of the result.
func (c *Call) routeResult() State {
	switch {
	case c.mayReplaceIDs():
		return c.continueWith((*Call).requestIDs)
	case len(c.credited) > 0 && !c.result.HasPendingCoins():
		return c.continueWith((*Call).repeatBallots)
	default:
		return c.continueWith((*Call).report)
	}
}

func (c *Call) rereadContinued() (err error) {
	for index := 0; index < len(c.continued) && err == nil; index++ {
		c.continued[index], err = c.machine.readRecord(c.continued[index].ID)
	}
	return err
}

// readRepeatedOutcomes builds the result of a call that has only continued one operation.
func (c *Call) readRepeatedOutcomes() error {
	repeated := c.continued[0]
	c.reported, c.result = c.continued, Result{ID: repeated.ID, IsRepeat: true, Coins: repeated.Coins}
	// A migrated operation may list only the coins whose transfer it started.
	requested := listOfferedCoins(c.request.Offers)
	for index := range requested {
		requested[index].Status = StatusAdopted
	}
	if c.request.PaymentID != 0 {
		send, err := c.machine.FindSend(c.request.PaymentID)
		if err == nil {
			requested = send.Coins
		} else if !errors.Is(err, ErrNotFound) { // A salvage may have lost the send.
			return err
		}
	}
	if len(repeated.Coins) < len(requested) {
		isListed := map[coin.Version]bool{}
		for _, item := range repeated.Coins {
			isListed[item.Version] = true
		}
		omitted := slices.DeleteFunc(requested, func(item Coin) bool { return isListed[item.Version] })
		c.result.Coins = append(c.result.Coins, omitted...)
	}
	return nil
}

// readNewOutcomes builds the result of a call that has planned an operation, together with any that it continued.
func (c *Call) readNewOutcomes() (err error) {
	var added *Record
	if c.isStored {
		added, err = c.machine.readRecord(c.record.ID)
	} else {
		added = &Record{Coins: c.record.Coins}
	}
	if err != nil {
		return err
	}
	c.reported = append(c.continued, added)
	if len(c.continued) == 0 {
		c.result.ID, c.result.Coins = added.ID, added.Coins
		c.result.IsRepeat = slices.ContainsFunc(added.Coins, Coin.isSavedByCopy)
		return nil
	}
	err = c.machine.omitResentCoins(c.continued)
	c.result.ID, c.result.IsRepeat = cmp.Or(added.ID, c.continued[len(c.continued)-1].ID), !c.isStored
	c.result.Coins = mergeRecords(c.reported).Coins
	return err
}

// report ends a transfer call. Its operations keep their automatic key while any coin is pending.
func (c *Call) report() State {
	if !c.result.HasPendingCoins() {
		return c.reportFinalOutcomes()
	}
	// The reader of a pending result turns to a resume, which must report it also if it is finished by then.
	if changes := buildResumeChanges(c.reported); c.request.IsDeferred && len(changes) > 0 {
		return c.commit(changes, (*Call).succeed)
	}
	return c.succeed()
}

// reportFinalOutcomes releases the automatic keys of c.reported, whose locks c holds, or leaves that to its caller.
func (c *Call) reportFinalOutcomes() State {
	var changes []Change
	for _, record := range c.reported {
		switch {
		case !record.IsUnreported():
		case !c.request.IsDeferred:
			//safeguard:drop report-releases-automatic-key
			changes = append(changes, Change{ID: record.ID, NewKey: new("")})
		case record.isResultUnread():
			// Its caller may write the outcome and be killed, so no key may take the operation over any more.
			//safeguard:drop deferred-report-bars-takeover
			changes = append(changes, Change{ID: record.ID, IsDeferred: true})
		}
	}
	if c.request.IsDeferred {
		c.result.Unreported = listUnreportedIDs(c.reported)
	}
	if len(changes) == 0 {
		return c.succeed()
	}
	return c.commit(changes, (*Call).succeed)
}

// StartMarkReported returns the Call that durably marks the operations ids as reported, which releases
// their automatic keys. It skips those that are pending transfers, or are not unreported.
func (m *Machine) StartMarkReported(ids []uint64, wake func()) *Call {
	return &Call{machine: m, wake: wake, next: func(c *Call) State {
		for _, id := range ids {
			record, err := m.storage.FindOperation(id)
			if err != nil {
				return c.finish(err)
			}
			if record != nil && record.IsUnreported() && !record.IsPendingTransfer() {
				c.reported = append(c.reported, record)
			}
		}
		return c.claimResults(c.reported, (*Call).reportFinalOutcomes)
	}}
}

// claimResults sets c.reported to those of records that are still unreported and that
// no running call will report, with their locks, and continues with next.
func (c *Call) claimResults(records []*Record, next step) State {
	c.reported = nil
	for _, record := range records {
		//safeguard:false resume-leaves-report-to-running-call
		if !c.acquireKey(getAutomaticKeyName(record), nil) {
			continue
		}
		current, err := c.machine.readRecord(record.ID)
		if err != nil {
			return c.finish(err)
		}
		if current.IsUnreported() {
			c.reported = append(c.reported, record)
		}
	}
	return c.continueWith(next)
}

func listUnreportedIDs(records []*Record) (ids []uint64) {
	for _, record := range records {
		if record.IsUnreported() {
			ids = append(ids, record.ID)
		}
	}
	return ids
}

func buildResumeChanges(records []*Record) (changes []Change) {
	for _, id := range listUnreportedIDs(records) {
		changes = append(changes, Change{ID: id, IsResumed: true})
	}
	return changes
}

// mergeRecords returns an operation without an ID that has each spent version of records once. Of
// the operations that share a transfer, the one that got the coin has its outcome, or else the last.
func mergeRecords(records []*Record) *Record {
	var merged Record
	indexes := map[coin.Version]int{}
	for _, record := range records {
		for _, item := range record.Coins {
			if index, isListed := indexes[item.Version]; !isListed {
				indexes[item.Version], merged.Coins = len(merged.Coins), append(merged.Coins, item)
			} else if merged.Coins[index].Status != StatusSaved {
				merged.Coins[index] = item
			}
		}
	}
	return &merged
}
