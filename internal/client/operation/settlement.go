package operation

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"time"

	"example.com/lodestone/internal/client"
	"example.com/lodestone/internal/protocol/coin"
)

// StartSettlement returns the Call that drives every unsettled receive, and stores the change or refund of each
// that is decided. It reports none of them. Its result has only IsUnsettled.
func (m *Machine) StartSettlement(now time.Time, wake func()) *Call {
	return &Call{machine: m, request: Request{Time: now}, wake: wake, next: func(c *Call) State {
		return c.commit(nil, (*Call).awaitUnsettled)
	}}
}

func (c *Call) awaitUnsettled() State {
	open, err := c.machine.storage.ListOpenOperations()
	if err != nil {
		return c.finish(err)
	}
	c.continued = slices.DeleteFunc(open, func(record *Record) bool { return !record.IsUnsettled() })
	return c.awaitIntents(mergeRecords(c.continued).ListOpenVersions(), func(c *Call) State {
		return c.settleRecords(c.continued, (*Call).reportUnsettled)
	})
}

func (c *Call) reportUnsettled() State {
	if err := c.rereadContinued(); err != nil {
		return c.finish(err)
	}
	c.result.IsUnsettled = slices.ContainsFunc(c.continued, (*Record).IsUnsettled)
	return c.succeed()
}

// settleRecords settles each of records that is an unsettled receive without an open coin, and continues with next.
func (c *Call) settleRecords(records []*Record, next step) State {
	index := slices.IndexFunc(records, (*Record).IsUnsettled)
	if index < 0 {
		return c.continueWith(next)
	}
	return c.continueWith(func(c *Call) State {
		name := "s" + strconv.FormatUint(records[index].ID, 10)
		//safeguard:false one-call-settles-a-receive
		if !c.acquireKey(name, c.wake) {
			return StateAwaitsKey
		}
		return c.settleReceive(records[index].ID, func(c *Call) State {
			c.releaseKey(name)
			return c.settleRecords(records[index+1:], next)
		})
	})
}

// settleReceive stores the send of receive id, whose lock c holds, atomically with that receive's final state and
// the end of its reservations. It does nothing if the receive is settled or has an open coin.
func (c *Call) settleReceive(id uint64, next step) State {
	m := c.machine
	receive, err := m.readRecord(id)
	if err == nil {
		err = m.storage.Err() // After a failed sync, the send may be on disk without being in the history.
	}
	switch {
	case err != nil:
		return c.finish(err)
	//safeguard:replace receive-is-settled-once !receive.IsUnsettled() => false
	case !receive.IsUnsettled():
		return c.continueWith(next)
	//safeguard:false settlement-waits-for-every-coin
	case receive.IsPendingTransfer():
		return c.continueWith(next)
	}
	var unstored []Change
	m.client.RunLocked(func(locked client.Locked) {
		state, sent, released := planSettlement(locked, receive)
		change := Change{ID: id, Settlement: state}
		if len(sent) > 0 {
			change.Started = &Record{Kind: KindSend, Time: c.request.Time, Peer: receive.Peer}
			change.Started.Repayment = &Repayment{State: state, LinkedID: id}
		}
		unstored, err = m.updateWith(change, func() error { return locked.EndReservations(sent, released) })
	})
	if err != nil {
		return c.finish(err)
	}
	return c.commit(unstored, next)
}

// planSettlement returns the final state of receive, the versions that it pays back, and its other reserved ones.
func planSettlement(locked client.Locked, receive *Record) (state RepaymentState, sent, released []coin.Version) {
	var saved []coin.Version
	isReserved := map[coin.Version]bool{}
	for _, version := range receive.Repayment.ChangeCoins {
		isReserved[version] = true
	}
	for _, item := range receive.Coins {
		// Another receive may have got, and reserved, a coin that this one has not.
		isReserved[item.Next()] = item.Status.IsCredit()
		if item.Status == StatusSaved {
			saved = append(saved, item.Next())
		}
	}
	// A gap marks every held coin and intent, and no rotate ends the mark of a reserved coin.
	hasGapSince := slices.ContainsFunc(saved, func(version coin.Version) bool {
		holding, _ := locked.GetHolding(version.Coin)
		return holding.IsRestored
	})
	switch state = receive.decideRepayment(hasGapSince); state {
	case RepaymentChange:
		sent = receive.Repayment.ChangeCoins
	case RepaymentRefund:
		sent = saved
	default:
	}
	// Only a copy of the wallet can have spent a reserved coin, perhaps for this same repayment.
	if slices.ContainsFunc(sent, func(version coin.Version) bool { return !locked.IsReserved(version) }) {
		state, sent = RepaymentWithheld, nil
	}
	for _, version := range sent {
		isReserved[version] = false
	}
	for _, version := range slices.Concat(receive.Repayment.ChangeCoins, listCreatedVersions(receive.Coins)) {
		if isReserved[version] {
			released, isReserved[version] = append(released, version), false
		}
	}
	return state, sent, released
}

func listCreatedVersions(coins []Coin) []coin.Version {
	versions := make([]coin.Version, len(coins))
	for index, item := range coins {
		versions[index] = item.Next()
	}
	return versions
}

// readRepayment adds to the result what its receive, if that is all or nothing, has paid back.
func (c *Call) readRepayment() (err error) {
	receive := c.reported[len(c.reported)-1]
	if receive.Repayment == nil {
		return nil
	}
	c.result.IsAllOrNothing, c.result.RepaymentState = true, receive.GetRepaymentState()
	if receive.Repayment.LinkedID == 0 {
		return nil
	}
	c.result.RepaymentSend, err = c.machine.readRecord(receive.Repayment.LinkedID)
	if err == nil && c.result.RepaymentSend.UncertainCount > 0 {
		c.result.CancelledAmount, err = c.machine.sumCancelledAmount(c.result.RepaymentSend)
	}
	return err
}

// sumCancelledAmount returns the value of the coins of send that a cancel of the history has taken back.
// An uncertain coin that has come back may instead have paid this wallet.
func (m *Machine) sumCancelledAmount(send *Record) (amount int64, err error) {
	offers := make([]client.Offer, len(send.Coins))
	for index, item := range send.Coins {
		offers[index].Version = item.Version
	}
	credits, err := m.FindCredits(offers)
	for _, item := range send.Coins {
		if item.Status == StatusSaved && credits[item.Version].IsCancel {
			amount += item.GetAmount()
		}
	}
	return amount, err
}

// confirmRepayment continues with next once the statuses of the result's RepaymentSend show every cancel of its coins.
// Until a cancel is decided, the payer may have claimed the coin or may be owed it.
func (c *Call) confirmRepayment(next step) State {
	send := c.result.RepaymentSend
	if send == nil || send.IsAddressed() {
		return c.continueWith(next)
	}
	var cancelling, departed []coin.Version
	c.machine.client.RunLocked(func(locked client.Locked) {
		for _, sent := range send.ListOpenVersions() {
			if holding, _ := locked.GetHolding(sent.Coin); holding.Generation > sent.Generation {
				departed = append(departed, sent)
			} else if locked.HasOwnIntent(sent) {
				cancelling = append(cancelling, sent)
			}
		}
	})
	switch {
	case len(departed) > 0 && !slices.Equal(departed, c.departed):
		c.departed = departed
		return c.commit(nil, (*Call).readOutcomes) // The ledger is ahead of the history by the running commit.
	case len(cancelling) == 0:
		return c.continueWith(next)
	case slices.Equal(cancelling, c.awaitedCancels):
		return c.finish(fmt.Errorf("this request is stored, but a cancel of its change or refund, payment %d, is "+
			"still pending (%w); repeat the request for the result", send.ID, context.DeadlineExceeded))
	default:
		c.awaitedCancels = cancelling
		return c.awaitIntents(cancelling, (*Call).readOutcomes)
	}
}

// settleRecord gives receive, which is in the next batch, the Settlement of change.
func (t *Tracker) settleRecord(receive *Record, change *Change) {
	receive.Repayment = &Repayment{State: change.Settlement, Price: receive.Repayment.Price}
	if change.Started == nil {
		return
	}
	// A refund is paid only if no copy of the wallet has got a coin, so an uncertain one is taken.
	for index := range receive.Coins {
		receive.Coins[index].IsUncertain = false
	}
	receive.UncertainCount = 0
	// The receive must be written after its send has got an ID.
	index := slices.IndexFunc(t.writes, func(write Write) bool { return write.Record == receive })
	write := t.writes[index]
	t.writes = append(slices.Delete(t.writes, index, index+1), write)
	index = slices.IndexFunc(t.writes, func(write Write) bool { return write.Record == change.Started })
	t.writes[index].repayment = receive.Repayment
}
