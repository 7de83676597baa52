package operation

import (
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
