package walletstore

import (
	"encoding/binary"
	"slices"

	"example.com/lodestone/internal/protocol/coin"
)

// tableProgress holds what has changed in a large operation since its row was written. Writing that
// row at each of the operation's commits would take bytes in proportion to the square of its coins.
const tableProgress = 16

// mayHaveProgress reports whether a progress row can belong to the stored row of operation.
// A mint has none, because its coins can be replaced.
func mayHaveProgress(operation *Operation) bool {
	return len(operation.Coins) > MaxSummaryCoins && operation.StatusCounts[StatusOpen] > 0 && operation.Kind != KindMint
}

// updateOperationRows writes operation, whose stored state is previous.
func (t transaction) updateOperationRows(number walletNumber, operation, previous *Operation) error {
	if !mayHaveProgress(previous) {
		return t.putOperationRow(number, operation)
	}
	key := buildRowKey(number, tableProgress, operation.ID)
	if !mayHaveProgress(operation) || operation.Key != previous.Key || operation.ResultState != previous.ResultState ||
		!slices.Equal(operation.RequestDigest, previous.RequestDigest) {
		if err := t.rows.Delete(key); err != nil {
			return err
		}
		return t.putOperationRow(number, operation)
	}
	if err := t.putSummaryRow(number, operation); err != nil {
		return err
	}
	return t.putRow(key, appendProgress(nil, operation))
}

// progress is the decoded row of tableProgress.
type progress struct {
	// totals has no coins.
	totals *Operation
	runs   []statusRun
}

// statusRun is the state of length consecutive coins of an operation.
type statusRun struct {
	length      uint64
	status      CoinStatus
	memo        coin.Memo
	isUncertain bool
}

func appendProgress(buffer []byte, operation *Operation) []byte {
	totals := *operation
	totals.Coins, totals.Repayment = nil, nil
	buffer = appendOperation(buffer, &totals)
	for coins := operation.Coins; len(coins) > 0; {
		first, length := coins[0], 1
		for length < len(coins) && coins[length].Status == first.Status && coins[length].Memo == first.Memo &&
			coins[length].IsUncertain == first.IsUncertain {
			length++
		}
		buffer, coins = binary.AppendUvarint(buffer, uint64(length)), coins[length:]
		status := byte(first.Status) | encodeFlag(first.IsUncertain, isUncertainFlag)
		if first.Memo == (coin.Memo{}) {
			buffer = append(buffer, status)
		} else {
			buffer = append(append(buffer, status|hasMemoFlag), first.Memo[:]...)
		}
	}
	return buffer
}

func (d *decoder) readProgress() progress {
	p := progress{totals: d.readOperation()}
	for len(d.data) > 0 {
		run := statusRun{length: d.readUint64(), status: CoinStatus(d.readByte())}
		run.isUncertain, run.status = run.status&isUncertainFlag != 0, run.status&^isUncertainFlag
		if run.status&hasMemoFlag != 0 {
			run.status &^= hasMemoFlag
			d.readFull(run.memo[:])
		}
		d.require(run.status < statusLimit)
		p.runs = append(p.runs, run)
	}
	return p
}

// applyTo brings operation, as its own row has it, up to date.
func (p *progress) applyTo(operation *Operation) {
	operation.ClaimTime, operation.BalanceChange = p.totals.ClaimTime, p.totals.BalanceChange
	operation.UncertainCount = p.totals.UncertainCount
	coins := operation.Coins
	for _, run := range p.runs {
		length := min(run.length, uint64(len(coins)))
		for index := range length {
			coins[index].Status, coins[index].Memo, coins[index].IsUncertain = run.status, run.memo, run.isUncertain
		}
		coins = coins[length:]
	}
	operation.RecountStatuses()
}

// addProgress applies to operation, from the row at key, its progress row if it has one.
func (t transaction) addProgress(key []byte, operation *Operation) error {
	if !mayHaveProgress(operation) {
		return nil
	}
	key = buildRowKey(parseWalletNumber(key), tableProgress, operation.ID)
	value := t.rows.Get(key)
	if value == nil {
		return nil
	}
	var stored progress
	err := t.keys.decodeRow(key, value, func(input *decoder) { stored = input.readProgress() })
	if err == nil {
		stored.applyTo(operation)
	}
	return err
}

// salvageOperations is salvageTable for the operations of a wallet, with their progress.
func salvageOperations(t transaction, number walletNumber) (operations []*Operation, isDamaged bool, err error) {
	operations, isDamaged, err = salvageTable(t, number, tableOperation, (*decoder).readOperation)
	if err != nil || !slices.ContainsFunc(operations, mayHaveProgress) {
		return operations, isDamaged, err
	}
	start, end := buildTablePrefix(number, tableProgress), buildTablePrefix(number, tableProgress+1)
	rows, isProgressDamaged, err := salvageRows(t, start, end, (*decoder).readProgress)
	for _, operation := range operations {
		if stored, exists := rows[operation.ID]; exists && mayHaveProgress(operation) {
			stored.applyTo(operation)
		}
	}
	return operations, isDamaged || isProgressDamaged, err
}
