package walletstore

import (
	"encoding/binary"
	"time"

	"example.com/lodestone/internal/client"
	"example.com/lodestone/internal/client/operation"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
)

// The types of the history. Package operation documents them.
type (
	Operation     = operation.Record
	OperationKind = operation.Kind
	OperationCoin = operation.Coin
	CoinStatus    = operation.Status
	ResultState   = operation.ResultState
)

// The values of OperationKind.
const (
	KindSend    = operation.KindSend
	KindReceive = operation.KindReceive
	KindMint    = operation.KindMint
	KindCancel  = operation.KindCancel
	KindRotate  = operation.KindRotate
	KindRepair  = operation.KindRepair
	KindRestore = operation.KindRestore
	KindSpent   = operation.KindSpent
	kindLimit   = operation.KindLimit
)

// The values of CoinStatus.
const (
	StatusOpen    = operation.StatusOpen
	StatusSaved   = operation.StatusSaved
	StatusGone    = operation.StatusGone
	StatusAdopted = operation.StatusAdopted
	StatusInvalid = operation.StatusInvalid
	statusLimit   = operation.StatusLimit
)

// The values of ResultState.
const (
	ResultNotDue     = operation.ResultNotDue
	ResultDue        = operation.ResultDue
	DeliveryDue      = operation.DeliveryDue
	ResumeDue        = operation.ResumeDue
	resultStateLimit = operation.ResultStateLimit
)

// TemporaryKeyPrefix starts the idempotency keys that [Store.ListTemporaryOperations] finds.
const TemporaryKeyPrefix = "unfinished-"

// hasUncertainCountFlag in the kind byte of an operation means that its UncertainCount ends the record.
const hasUncertainCountFlag = 0x40

// hasRestoreIDFlag in the kind byte means that the operation's RestoreID ends the record, after any UncertainCount.
const hasRestoreIDFlag = 0x10

// hasMemoFlag in the status byte of a coin means that its Memo follows.
const hasMemoFlag = 0x80

// hasLostRaceFlag in the status byte of a coin is its HasLostRace.
const hasLostRaceFlag = 0x40

// isUncertainFlag in the status byte of a coin is its IsUncertain.
const isUncertainFlag = 0x20

// hasValueFlag in the status byte of a coin means that its Value follows, after any Memo.
const hasValueFlag = 0x10

// hasExtensionFlag in the kind byte means that the result of appendExtension ends the record, after any RestoreID.
const hasExtensionFlag = 0x20

func appendOperation(buffer []byte, operation *Operation) []byte {
	extensionFlags := computeExtensionFlags(operation)
	kindByte := byte(operation.Kind) | encodeFlag(operation.RestoreID != 0, hasRestoreIDFlag) |
		encodeFlag(extensionFlags != 0, hasExtensionFlag)
	if operation.UncertainCount > 0 {
		kindByte |= hasUncertainCountFlag
	}
	if operation.ResultState == ResultNotDue {
		buffer = append(buffer, kindByte)
	} else {
		buffer = append(buffer, kindByte|hasResultStateFlag, encodeResultState(operation.ResultState))
	}
	buffer = binary.AppendUvarint(buffer, operation.ID)
	buffer = appendTime(buffer, operation.Time)
	buffer = appendBytes(appendBytes(buffer, []byte(operation.Key)), operation.RequestDigest)
	buffer = binary.AppendUvarint(buffer, uint64(operation.Servers))
	buffer = binary.AppendUvarint(buffer, uint64(len(operation.Coins)))
	for _, item := range operation.Coins {
		status := byte(item.Status) | encodeFlag(item.HasLostRace, hasLostRaceFlag) |
			encodeFlag(item.IsUncertain, isUncertainFlag) | encodeFlag(item.Value != 0, hasValueFlag)
		if item.Memo == (coin.Memo{}) {
			buffer = append(appendVersion(buffer, item.Version), status)
		} else {
			buffer = append(append(appendVersion(buffer, item.Version), status|hasMemoFlag), item.Memo[:]...)
		}
		if item.Value != 0 {
			buffer = binary.AppendUvarint(buffer, uint64(item.Value))
		}
	}
	buffer = binary.AppendUvarint(appendTime(buffer, operation.ClaimTime), uint64(operation.BalanceChange))
	if operation.UncertainCount > 0 {
		buffer = binary.AppendUvarint(buffer, uint64(operation.UncertainCount))
	}
	if operation.RestoreID != 0 {
		buffer = binary.AppendUvarint(buffer, uint64(operation.RestoreID))
	}
	if extensionFlags != 0 {
		buffer = appendExtension(buffer, extensionFlags, operation)
	}
	return buffer
}

// readOperationHead reads the fields from the ID up to the claim time.
func (d *decoder) readOperationHead(kind OperationKind) *Operation {
	operation := &Operation{
		Kind:          kind,
		ID:            d.readUint64(),
		Time:          d.readTime(),
		Key:           string(d.readBytes()),
		RequestDigest: append([]byte(nil), d.readBytes()...),
		Servers:       quorum.Set(d.readUint32()),
	}
	d.require(operation.Kind >= KindSend && operation.Kind < kindLimit && operation.ID != 0)
	for range d.readCount() {
		item := OperationCoin{Version: d.readVersion(), Status: CoinStatus(d.readByte())}
		item.HasLostRace, item.Status = item.Status&hasLostRaceFlag != 0, item.Status&^hasLostRaceFlag
		item.IsUncertain, item.Status = item.Status&isUncertainFlag != 0, item.Status&^isUncertainFlag
		if item.Status&hasMemoFlag != 0 {
			item.Status &^= hasMemoFlag
			d.readFull(item.Memo[:])
		}
		if item.Status&hasValueFlag != 0 {
			item.Status, item.Value = item.Status&^hasValueFlag, d.readValue()
		}
		if d.require(item.Status < statusLimit); d.err != nil {
			break
		}
		operation.AddCoin(item)
	}
	return operation
}

func (d *decoder) readOperation() *Operation {
	kindByte, state := d.readByte(), ResultNotDue
	if kindByte&hasResultStateFlag != 0 {
		state = d.readResultState()
	}
	const flags = hasResultStateFlag | hasUncertainCountFlag | hasRestoreIDFlag | hasExtensionFlag
	operation := d.readOperationHead(OperationKind(kindByte &^ flags))
	operation.ResultState, operation.ClaimTime, operation.BalanceChange = state, d.readTime(), int64(d.readUint64())
	if kindByte&hasUncertainCountFlag != 0 {
		operation.UncertainCount = int64(d.readUint64())
	}
	if kindByte&hasRestoreIDFlag != 0 {
		operation.RestoreID = client.RestoreID(d.readUint64())
	}
	if kindByte&hasExtensionFlag != 0 {
		d.readExtension(operation)
	}
	return operation
}

// appendTime encodes the zero time as 0.
func appendTime(buffer []byte, value time.Time) []byte {
	return binary.AppendUvarint(buffer, uint64(max(value.UnixMilli(), 0)))
}

func (d *decoder) readTime() time.Time { return convertTime(int64(d.readUint64())) }
