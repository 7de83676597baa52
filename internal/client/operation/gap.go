package operation

import (
	"fmt"
	"slices"

	"example.com/lodestone/internal/client"
	"example.com/lodestone/internal/protocol/coin"
)

// LeaveResultToOriginal changes r, which comes from a backup or an older copy, so that this wallet does not report
// what the original may have reported since. The open coins get new memos, and so go to only one of the two.
func (r *Record) LeaveResultToOriginal() {
	//safeguard:true copy-leaves-report-to-original
	if !r.IsUnreported() {
		return
	}
	if !r.IsPendingTransfer() && r.IsSendOrMint() {
		r.ResultState = DeliveryUnknown // Without its automatic key, the rerun of its command would pay again.
		return
	}
	if !r.IsPendingTransfer() {
		r.setKey("")
		return
	}
	for index, item := range r.Coins {
		if r.Kind == KindReceive && item.Status == StatusSaved {
			r.Coins[index].Status = StatusAdopted
		}
	}
	r.RecountStatuses()
}

// isLeftToOriginal reports whether the open gap hides if the original of this wallet has reported record.
func (m *Machine) isLeftToOriginal(record *Record) bool {
	return record.ResultState == DeliveryUnknown && m.client.GetGap().IsOpen
}

// BuildGapReleases returns the changes that must be synced before the gap id is acknowledged. They release the
// automatic keys of the operations with DeliveryUnknown, since no caller will repeat those.
func (m *Machine) BuildGapReleases(id client.RestoreID) (changes []Change, err error) {
	if id != m.client.GetGap().RestoreID {
		return nil, nil
	}
	unreported, err := m.storage.ListUnreportedOperations()
	for _, record := range unreported {
		if m.isLeftToOriginal(record) {
			changes = append(changes, Change{ID: record.ID, NewKey: new("")})
		}
	}
	return changes, err
}

func buildRerunError(record *Record) error {
	return fmt.Errorf("%w: %s %d has the same parameters, and was unreported when the wallet was copied, so this request "+
		"may repeat it; this call changed nothing; if the wallet was moved, confirm the move and repeat the request; "+
		"otherwise settle that operation, and acknowledge the gap", ErrOutcomeUnknown, record.Kind, record.ID)
}

// SelectRedrawnIntents returns those of recreation, a result of client.Client.BuildRecreationEntries, that a copy
// of a wallet's files stores: the intents of the receives among unreported. Only one copy may report those.
func SelectRedrawnIntents(unreported []*Record, recreation []client.Entry) []client.Entry {
	isReceived := map[coin.Version]bool{}
	for _, record := range unreported {
		for _, version := range record.ListOpenVersions() {
			//safeguard:drop copy-redraws-memo-of-receive-without-key
			isReceived[version] = isReceived[version] || record.Kind == KindReceive
		}
	}
	return slices.DeleteFunc(recreation, func(entry client.Entry) bool {
		return entry.Kind != client.EntryIntent || !isReceived[entry.Version]
	})
}
