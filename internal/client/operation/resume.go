package operation

import (
	"cmp"
	"slices"
	"time"

	"example.com/lodestone/internal/client"
	"example.com/lodestone/internal/client/ledger"
	"example.com/lodestone/internal/protocol/coin"
)

var intentStatuses = [...]Status{
	client.OutcomePending: StatusOpen, client.OutcomeSaved: StatusSaved, client.OutcomeAlreadyReceived: StatusAdopted,
	client.OutcomeTaken: StatusGone, client.OutcomeInvalid: StatusInvalid,
}

// StartResume returns the Call that drives every pending transfer. Its result has all coins of each operation of
// listResumableRecords that is finished then, unless a concurrent call reports it, and the open coins of the others.
// It settles the all-or-nothing receives, and leaves their reports to their repeats, which return their repayments.
// isDeferred is [Request.IsDeferred].
func (m *Machine) StartResume(isDeferred bool, now time.Time, wake func()) *Call {
	request := Request{IsDeferred: isDeferred, Time: now}
	return &Call{machine: m, request: request, wake: wake, next: func(c *Call) State {
		// An intent that is listed first, and synced, has its operation in the history for as long as it is pending.
		c.orphans = m.client.ListIntentVersions()
		return c.commit(nil, (*Call).findResumable)
	}}
}

func (c *Call) findResumable() State {
	var err error
	c.continued, err = c.machine.listResumableRecords(c.request.IsDeferred)
	if err != nil {
		return c.finish(err)
	}
	if changes := buildResumeChanges(c.continued); c.request.IsDeferred && len(changes) > 0 {
		return c.commit(changes, (*Call).awaitResumable)
	}
	return c.continueWith((*Call).awaitResumable)
}

// listResumableRecords returns, oldest first, the pending transfers and the unreported operations that a resume
// reports: those with ResumeDue, the receives that no repeat can find, and the mints. Only its count identifies
// a mint, so one that stayed unreported would pass for the result of a later one.
// isDeferred adds those with ResultDue.
func (m *Machine) listResumableRecords(isDeferred bool) ([]*Record, error) {
	open, err := m.storage.ListOpenOperations()
	if err != nil {
		return nil, err
	}
	unreported, err := m.storage.ListUnreportedOperations()
	records := slices.DeleteFunc(append(open, unreported...), func(record *Record) bool {
		if m.isLeftToOriginal(record) {
			return true
		}
		lacksRepeat := record.Kind == KindReceive && len(record.RequestDigest) == 0 &&
			record.StatusCounts[StatusSaved] > 0
		isDue := record.ResultState == ResumeDue || isDeferred && record.ResultState == ResultDue
		return !record.IsPendingTransfer() && !record.IsUnsettled() && record.Kind != KindMint && !isDue && !lacksRepeat
	})
	slices.SortFunc(records, func(a, b *Record) int { return cmp.Compare(a.ID, b.ID) })
	return slices.CompactFunc(records, func(a, b *Record) bool { return a.ID == b.ID }), err
}

func (c *Call) awaitResumable() State {
	var versions []coin.Version
	hasOperation := map[coin.Version]bool{}
	for _, record := range c.continued {
		for _, version := range record.ListOpenVersions() {
			if !hasOperation[version] {
				versions, hasOperation[version] = append(versions, version), true
			}
		}
	}
	c.orphans = slices.DeleteFunc(c.orphans, func(version coin.Version) bool { return hasOperation[version] })
	return c.awaitIntents(append(versions, c.orphans...), func(c *Call) State {
		return c.settleRecords(c.continued, (*Call).readResumed)
	})
}

// readResumed sorts the continued operations into those that need no claim, which it keeps, and the unreported ones.
func (c *Call) readResumed() State {
	if err := c.rereadContinued(); err != nil {
		return c.finish(err)
	}
	listed := []*Record{c.buildOrphanRecord()}
	var unreported []*Record
	for _, record := range c.continued {
		switch {
		case record.IsPendingTransfer():
			record.Coins = slices.DeleteFunc(record.Coins, func(item Coin) bool { return item.Status != StatusOpen })
			listed = append(listed, record)
		case record.Repayment != nil:
			c.result.Settled = append(c.result.Settled, record.ID)
		case record.IsUnreported():
			unreported = append(unreported, record)
		case record.HasCallerKey() || record.Kind == KindRotate:
			listed = append(listed, record)
		}
	}
	c.continued = listed
	return c.claimResults(unreported, (*Call).reportResumed)
}

// buildOrphanRecord returns the outcomes of the intents whose operation has ended, as migrated data can have.
func (c *Call) buildOrphanRecord() *Record {
	var record Record
	for _, result := range c.transferResults {
		if _, isOrphan := slices.BinarySearchFunc(c.orphans, result.Version, ledger.CompareVersions); isOrphan {
			record.AddCoin(Coin{Version: result.Version, Status: intentStatuses[result.Outcome]})
		}
	}
	return &record
}

func (c *Call) reportResumed() State {
	if err := c.machine.omitResentCoins(c.reported); err != nil {
		return c.finish(err)
	}
	c.result.Coins = mergeRecords(append(c.continued, c.reported...)).Coins
	return c.reportFinalOutcomes()
}
