package walletstore

import (
	"encoding/binary"

	"example.com/lodestone/internal/client"
	"example.com/lodestone/internal/client/operation"
	"example.com/lodestone/internal/protocol/coin"
)

// The flags of the extension of an operation, one for each optional field. They are encoded as a varint.
const (
	extensionSummaryAmounts = 1 << iota
	extensionRepayment
	extensionPeer
	extensionLimit
)

func computeExtensionFlags(record *Operation) uint64 {
	return uint64(encodeFlag(record.SummaryAmounts != nil, extensionSummaryAmounts) |
		encodeFlag(record.Repayment != nil, extensionRepayment) | encodeFlag(record.Peer != nil, extensionPeer))
}

// appendExtension appends flags, the result of computeExtensionFlags, and their fields.
func appendExtension(buffer []byte, flags uint64, record *Operation) []byte {
	buffer = binary.AppendUvarint(buffer, flags)
	if flags&extensionSummaryAmounts != 0 {
		for _, amount := range record.SummaryAmounts {
			buffer = binary.AppendUvarint(buffer, uint64(amount))
		}
	}
	if repayment := record.Repayment; flags&extensionRepayment != 0 {
		buffer = binary.AppendUvarint(append(buffer, byte(repayment.State)), uint64(repayment.Price))
		buffer = binary.AppendUvarint(buffer, repayment.LinkedID)
		buffer = binary.AppendUvarint(buffer, uint64(len(repayment.ChangeCoins)))
		for _, version := range repayment.ChangeCoins {
			buffer = appendVersion(buffer, version)
		}
	}
	if peer := record.Peer; flags&extensionPeer != 0 {
		buffer = binary.AppendUvarint(appendBytes(buffer, []byte(peer.Account)), uint64(peer.Amount))
		buffer = binary.AppendUvarint(buffer, uint64(peer.RestoreID))
	}
	return buffer
}

func (d *decoder) readExtension(record *Operation) {
	flags := d.readUint64()
	d.require(flags < extensionLimit)
	if flags&extensionSummaryAmounts != 0 {
		record.SummaryAmounts = new([statusLimit]int64)
		for status := range record.SummaryAmounts {
			record.SummaryAmounts[status] = int64(d.readUint64())
		}
	}
	if flags&extensionRepayment != 0 {
		record.Repayment = &operation.Repayment{
			State: operation.RepaymentState(d.readByte()), Price: int64(d.readUint64()), LinkedID: d.readUint64(),
		}
		d.require(record.Repayment.State < operation.RepaymentStateLimit)
		for range d.readCount() {
			record.Repayment.ChangeCoins = append(record.Repayment.ChangeCoins, d.readVersion())
		}
	}
	if flags&extensionPeer != 0 {
		record.Peer = &operation.Peer{
			Account: string(d.readBytes()), Amount: int64(d.readUint64()), RestoreID: client.RestoreID(d.readUint64()),
		}
	}
}

func (d *decoder) readValue() coin.Value {
	value := d.readUint32()
	d.require(value > 1 && value <= coin.MaxValue)
	return coin.Value(value)
}
