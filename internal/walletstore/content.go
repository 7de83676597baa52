package walletstore

import (
	"time"

	"example.com/lodestone/internal/client"
	"example.com/lodestone/internal/treefile"
)

// content is a whole wallet in memory.
type content struct {
	entries []client.Entry
	// operations ascend by ID, up to at most lastID.
	operations []*Operation
	lastID     uint64
	// lostKeys holds the tags of the keys that damage has removed from operations.
	lostKeys []treefile.Tag
	// replaced is the damaged wallet that this content replaces, or nil.
	replaced *Store
}

// addRemainder adds a restore of found, unless that is empty, and makes the balance changes of the operations sum to amounts.
func (c *content) addRemainder(amounts client.Amounts, found []OperationCoin) {
	balanceChange := amounts.SumHeld()
	for _, operation := range c.operations {
		balanceChange -= operation.BalanceChange
	}
	if len(found) > 0 {
		restore := buildRemainder(max(balanceChange, 0), c.lastID)
		restore.Kind, restore.Coins = KindRestore, found
		restore.RecountStatuses()
		c.operations, c.lastID, balanceChange = append(c.operations, restore), restore.ID, min(balanceChange, 0)
	}
	if balanceChange != 0 {
		remainder := buildRemainder(balanceChange, c.lastID)
		c.operations, c.lastID = append(c.operations, remainder), remainder.ID
	}
}

// buildRemainder returns an operation without coins that follows lastID and accounts for balanceChange.
func buildRemainder(balanceChange int64, lastID uint64) *Operation {
	remainder := &Operation{Kind: KindSpent, Time: time.Now(), BalanceChange: balanceChange}
	if balanceChange > 0 {
		remainder.Kind = KindRestore
	}
	remainder.ID = new(idGenerator).generateID(remainder.Time, lastID)
	return remainder
}

// yieldRecords is yieldWallet for c.
func (c *content) yieldRecords(yield func(record, error) bool, identity Identity) bool {
	return yieldWallet(yield, identity, c.entries, func(yield func(*Operation, error) bool) {
		for _, operation := range c.operations {
			if !yield(operation, nil) {
				return
			}
		}
	})
}
