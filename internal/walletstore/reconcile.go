package walletstore

import (
	"slices"

	"example.com/lodestone/internal/client"
	"example.com/lodestone/internal/client/operation"
	"example.com/lodestone/internal/protocol/coin"
)

// reconciler makes the rows that a salvage has found agree with each other. The result is a wallet that has forgotten
// the lost operations, as a restored one has, and whose search has already found their coins.
type reconciler struct {
	*content
	seed *coin.Seed
	// ledger has the state that entries describe. The reconciler changes none of its holdings.
	ledger *client.Client
}

// reconcile makes the history of c agree with ledger, the replay of its entries, and the reservations with that history.
func (c *content) reconcile(seed *coin.Seed, ledger *client.Client) {
	r := reconciler{c, seed, ledger}
	r.linkRepayments()
	r.endDepartedCoins()
	r.creditMintedCoins()
	r.endTransfersWithoutIntents()
	r.deriveReservations()
	r.accountForHoldings()
}

func (r reconciler) isHeld(version coin.Version) bool {
	holding, isHeld := r.ledger.GetHolding(version.Coin)
	return isHeld && holding.Version == version
}

// linkRepayments gives each all-or-nothing receive the state of its send. One whose send is lost may have handed
// that payment out, so it withholds. An unsettled one without a send has paid nothing, and stays unsettled.
func (r reconciler) linkRepayments() {
	sends := map[uint64]*Operation{}
	for _, record := range r.operations {
		if record.Kind == KindSend && record.Repayment != nil {
			sends[record.Repayment.LinkedID] = record
		}
	}
	for _, record := range r.operations {
		if record.Kind != KindReceive || record.Repayment == nil {
			continue
		}
		price := record.Repayment.Price
		if send := sends[record.ID]; send != nil {
			record.Repayment = &operation.Repayment{State: send.Repayment.State, Price: price, LinkedID: send.ID}
		} else if record.Repayment.LinkedID != 0 {
			record.Repayment = &operation.Repayment{State: operation.RepaymentWithheld, Price: price}
		}
	}
}

// endDepartedCoins ends each open coin of a send that the ledger no longer holds.
// The status is uncertain unless a cancel or receive of this wallet has got the coin.
func (r reconciler) endDepartedCoins() {
	payeeKinds := map[coin.Version]OperationKind{}
	for _, record := range r.operations {
		for _, item := range record.Coins {
			if item.Status == StatusSaved && (record.Kind == KindCancel || record.Kind == KindReceive) {
				payeeKinds[item.Version] = record.Kind
			}
		}
	}
	for _, send := range r.operations {
		if send.Kind != KindSend {
			continue
		}
		for index := range send.Coins {
			item := &send.Coins[index]
			if item.Status != StatusOpen || r.isHeld(item.Version) {
				continue
			}
			payeeKind := payeeKinds[item.Version]
			if payeeKind == 0 {
				send.UncertainCount += item.GetAmount()
			}
			if item.Status = StatusSaved; payeeKind == KindReceive || payeeKind == 0 && !r.isHeld(item.Next()) {
				item.Status = StatusGone
				send.BalanceChange -= item.GetAmount()
			}
		}
		send.RecountStatuses()
	}
}

// creditMintedCoins saves each open coin of a mint whose first version the wallet holds, or has sent or rotated.
// Only that mint can have created it. The coin's intent ends, since the servers would report a later version.
func (r reconciler) creditMintedCoins() {
	wasHeld, isMinted := map[coin.Version]bool{}, map[coin.Version]bool{}
	for _, record := range r.operations {
		if record.Kind == KindSend || record.Kind == KindRotate || record.Kind == KindCancel {
			for _, item := range record.Coins {
				wasHeld[item.Version] = true
			}
		}
	}
	for _, mint := range r.operations {
		if mint.Kind != KindMint {
			continue
		}
		for index, item := range mint.Coins {
			if item.Status == StatusOpen && (wasHeld[item.Next()] || r.isHeld(item.Next())) {
				mint.Coins[index].Status, isMinted[item.Version] = StatusSaved, true
				mint.BalanceChange += item.GetAmount()
			}
		}
		mint.RecountStatuses()
	}
	r.entries = slices.DeleteFunc(r.entries, func(entry client.Entry) bool {
		return entry.Kind == client.EntryIntent && isMinted[entry.Version]
	})
}

// endTransfersWithoutIntents ends the transfers that could never finish. A mint keeps its key, so that its
// repeat mints nothing. Any other transfer is forgotten, so that its repeat starts it again.
func (r reconciler) endTransfersWithoutIntents() {
	hasIntent := map[coin.Version]bool{}
	for _, version := range r.ledger.ListIntentVersions() {
		hasIntent[version] = true
	}
	isOrphan := func(item OperationCoin) bool { return item.Status == StatusOpen && !hasIntent[item.Version] }
	r.operations = slices.DeleteFunc(r.operations, func(record *Operation) bool {
		if record.Kind == KindSend || !slices.ContainsFunc(record.Coins, isOrphan) {
			return false
		}
		if record.Kind != KindMint {
			r.convertToRestore(record)
			return len(record.Coins) == 0
		}
		for index, item := range record.Coins {
			if isOrphan(item) {
				record.Coins[index].Status = StatusInvalid
			}
		}
		record.RecountStatuses()
		return false
	})
}

// convertToRestore makes transfer a restore of the coins that it has saved. Their memos show its key, so that
// its repeat reports them as saved.
func (r reconciler) convertToRestore(transfer *Operation) {
	restore := Operation{ID: transfer.ID, Kind: KindRestore, Time: transfer.Time, BalanceChange: transfer.BalanceChange}
	labeler, memoKey := coin.NewLabeler(r.seed.DeriveFindKey()), r.seed.DeriveMemoKey(transfer.Key)
	for _, item := range transfer.Coins {
		if item.Status != StatusSaved {
			continue
		}
		if item.Version = item.Next(); transfer.HasCallerKey() {
			item.Memo = labeler.BuildMemo(item.Coin, memoKey.DeriveNonce(item.Version))
		}
		restore.AddCoin(item)
	}
	*transfer = restore
}

// deriveReservations reserves exactly the coins of the unsettled receives and of their change.
func (r reconciler) deriveReservations() {
	isReserved := map[coin.Version]bool{}
	for _, record := range r.operations {
		if !record.IsUnsettled() {
			continue
		}
		for _, version := range record.Repayment.ChangeCoins {
			isReserved[version] = true
		}
		for _, item := range record.Coins {
			if item.Status == StatusOpen || item.Status.IsCredit() {
				isReserved[item.Next()] = true
			}
		}
	}
	for index := range r.entries {
		if entry := &r.entries[index]; entry.Kind == client.EntrySaved {
			entry.IsReserved = isReserved[entry.Version]
		} else if entry.Kind == client.EntryIntent {
			entry.IsReserved = isReserved[entry.Version.Next()]
		}
	}
}

// accountForHoldings adds a restore of the held coins that no operation has credited, with their memos, and makes the
// balance changes sum to the balance. The ledger forgets such coins if they are spent, since it would call them credited.
func (r reconciler) accountForHoldings() {
	isCredited := map[coin.Version]bool{}
	for _, record := range r.operations {
		for index, item := range record.Coins {
			hasCredit := item.Status == StatusSaved || item.Status == StatusAdopted && item.Memo != coin.Memo{}
			if hasCredit && record.Kind != KindRepair && record.Kind != KindSend {
				isCredited[record.GetSpentVersion(index).Next()] = true
			}
		}
	}
	r.entries = slices.DeleteFunc(r.entries, func(entry client.Entry) bool {
		return entry.Kind == client.EntrySpent && !isCredited[entry.Version]
	})
	var found []OperationCoin
	for index := range r.entries {
		if entry := &r.entries[index]; entry.Kind == client.EntrySaved && !isCredited[entry.Version] {
			found = append(found, OperationCoin{Version: entry.Version, Value: entry.Value, Status: StatusSaved, Memo: entry.Memo})
		}
	}
	amounts, _ := r.ledger.GetAmounts()
	r.addRemainder(amounts, found)
}
