package walletstore

import "encoding/binary"

// MaxSummaryCoins is the most coins in a summary. A summary is an Operation whose Coins
// holds only the first ones, so that its cost does not depend on their number.
// The value is part of the stored format.
const MaxSummaryCoins = 100

// putSummaryRow writes the summary of operation, unless the operation's own row is one.
func (t transaction) putSummaryRow(number walletNumber, operation *Operation) error {
	if len(operation.Coins) <= MaxSummaryCoins {
		return nil
	}
	return t.putRow(buildRowKey(number, tableSummary, operation.ID), appendSummary(nil, operation))
}

func appendSummary(buffer []byte, operation *Operation) []byte {
	summary := operation.Truncate(MaxSummaryCoins)
	buffer = appendOperation(buffer, &summary)
	for _, count := range operation.StatusCounts {
		buffer = binary.AppendUvarint(buffer, uint64(count))
	}
	return buffer
}

func (d *decoder) readSummary() *Operation {
	summary := d.readOperation()
	for status := range summary.StatusCounts {
		summary.StatusCounts[status] = int(d.readUint32())
	}
	return summary
}

// operationDecoder reads the operation whose row has key and value.
type operationDecoder func(t transaction, key, value []byte) (*Operation, error)

func (t transaction) decodeOperation(key, value []byte) (*Operation, error) {
	operation, err := t.decodeOperationRow(key, value)
	if err != nil {
		return nil, err
	}
	return operation, t.addProgress(key, operation)
}

// decodeOperationRow is decodeOperation that reads no other row, so the statuses of a large operation may be old.
func (t transaction) decodeOperationRow(key, value []byte) (operation *Operation, err error) {
	err = t.keys.decodeRow(key, value, func(input *decoder) { operation = input.readOperation() })
	return operation, err
}

func (t transaction) decodeSummary(key, value []byte) (summary *Operation, err error) {
	summaryKey := buildRowKey(parseWalletNumber(key), tableSummary, parseRowID(key))
	row := t.rows.Get(summaryKey)
	if row == nil {
		return t.decodeOperation(key, value)
	}
	err = t.keys.decodeRow(summaryKey, row, func(input *decoder) { summary = input.readSummary() })
	return summary, err
}
