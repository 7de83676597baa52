package walletstore

import (
	"encoding/binary"
	"slices"
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
)

// OperationKind is the type of an Operation. The values are part of the stored format.
type OperationKind uint8

// The operation kinds.
const (
	KindSend OperationKind = iota + 1
	KindReceive
	KindMint
	KindCancel
	KindRotate
	KindRepair
	KindRestore
	KindSpent
	kindLimit
)

// CoinStatus is what became of one coin of an Operation. The values are part of the stored format.
type CoinStatus uint8

// The coin statuses.
const (
	// StatusOpen is an unfinished transfer, or a sent coin without a known claim.
	StatusOpen CoinStatus = iota
	// StatusSaved means that this wallet got the coin: for KindSend, that it took the coin back.
	StatusSaved
	// StatusGone means that this wallet did not get the coin: for KindSend, that it was claimed.
	StatusGone
	// StatusAdopted means that another operation, or another copy of this wallet, got the coin for it.
	StatusAdopted
	// StatusInvalid means that a quorum does not accept the spend tokens.
	StatusInvalid
	statusLimit
)

func (s CoinStatus) isCredit() bool { return s == StatusSaved || s == StatusAdopted }

// TemporaryKeyPrefix starts the idempotency keys that [Store.ListTemporaryOperations] finds.
const TemporaryKeyPrefix = "unfinished-"

// OperationCoin is one coin of an Operation. For a transfer, Version is the version spent.
type OperationCoin struct {
	coin.Version
	Status CoinStatus
}

// Operation is one item of a wallet's history.
type Operation struct {
	// ID is assigned by the Store. IDs ascend in the order of storage.
	ID   uint64
	Kind OperationKind
	// Time is stored in milliseconds, as is ClaimTime, at which a coin of a KindSend was last seen claimed.
	Time, ClaimTime time.Time
	// Key is the idempotency key, or empty. RequestDigest identifies the request; data of version 2 has it only with a key.
	Key           string
	RequestDigest []byte
	ReportState   ReportState
	// isStateInferred means that the record lacked the ReportState, and the index lacks the terms that follow from it.
	isStateInferred bool
	// Servers holds the servers that a KindRepair operation fixed.
	Servers quorum.Set
	Coins   []OperationCoin
	// StatusCounts holds the number of coins with each status. The Store computes it.
	StatusCounts [statusLimit]int
	// BalanceChange is the operation's share of the number of held coins. The Store computes it.
	BalanceChange int
	// UncertainCount counts the coins of a KindSend whose StatusSaved or StatusGone says only whether the wallet has them.
	UncertainCount int
}

func (o *Operation) addCoin(item OperationCoin) {
	o.Coins = append(o.Coins, item)
	o.StatusCounts[item.Status]++
}

// recountStatuses gives o a copy of its coins, and computes StatusCounts.
func (o *Operation) recountStatuses() {
	o.Coins, o.StatusCounts = slices.Clone(o.Coins), [statusLimit]int{}
	for _, item := range o.Coins {
		o.StatusCounts[item.Status]++
	}
}

// ListOpenVersions returns the coins with StatusOpen.
func (o *Operation) ListOpenVersions() (versions []coin.Version) {
	for _, item := range o.Coins {
		if item.Status == StatusOpen {
			versions = append(versions, item.Version)
		}
	}
	return versions
}

// getSpentVersion returns the version from which the coin at index was transferred. A restore lists the versions that it found.
func (o *Operation) getSpentVersion(index int) coin.Version {
	version := o.Coins[index].Version
	if o.Kind == KindRestore {
		version.Generation--
	}
	return version
}

// HasCallerKey reports whether the caller chose a key, by which it can always read the outcome of o.
func (o *Operation) HasCallerKey() bool {
	return o.Key != "" && o.ReportState == ReportNotDue
}

// hasUncertainCountFlag in the kind byte of an operation means that its UncertainCount ends the record.
const hasUncertainCountFlag = 0x40

func appendOperation(buffer []byte, operation *Operation) []byte {
	kindByte := byte(operation.Kind)
	if operation.UncertainCount > 0 {
		kindByte |= hasUncertainCountFlag
	}
	if operation.ReportState == ReportNotDue && operation.inferReportState() == ReportNotDue {
		buffer = append(buffer, kindByte)
	} else {
		buffer = append(buffer, kindByte|hasReportStateFlag, byte(operation.ReportState))
	}
	buffer = binary.AppendUvarint(buffer, operation.ID)
	buffer = appendTime(buffer, operation.Time)
	buffer = appendBytes(appendBytes(buffer, []byte(operation.Key)), operation.RequestDigest)
	buffer = binary.AppendUvarint(buffer, uint64(operation.Servers))
	buffer = binary.AppendUvarint(buffer, uint64(len(operation.Coins)))
	for _, item := range operation.Coins {
		buffer = append(appendVersion(buffer, item.Version), byte(item.Status))
	}
	buffer = binary.AppendUvarint(appendTime(buffer, operation.ClaimTime), uint64(operation.BalanceChange))
	if operation.UncertainCount > 0 {
		buffer = binary.AppendUvarint(buffer, uint64(operation.UncertainCount))
	}
	return buffer
}

// readVersion1Operation reads the fields from the ID up to the claim time.
func (d *decoder) readVersion1Operation(kind OperationKind) *Operation {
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
		item := OperationCoin{d.readVersion(), CoinStatus(d.readByte())}
		if d.require(item.Status < statusLimit); d.err != nil {
			break
		}
		operation.addCoin(item)
	}
	return operation
}

func (d *decoder) readOperation() *Operation {
	kindByte, state := d.readByte(), ReportNotDue
	if kindByte&hasReportStateFlag != 0 {
		state = ReportState(d.readByte())
		d.require(state < reportStateLimit)
	}
	operation := d.readVersion1Operation(OperationKind(kindByte &^ (hasReportStateFlag | hasUncertainCountFlag)))
	operation.ReportState, operation.ClaimTime, operation.BalanceChange = state, d.readTime(), int(d.readUint64())
	if kindByte&hasUncertainCountFlag != 0 {
		operation.UncertainCount = int(d.readUint32())
	}
	if kindByte&hasReportStateFlag == 0 && d.err == nil {
		operation.convertReportState()
	}
	return operation
}

// appendTime encodes the zero time as 0.
func appendTime(buffer []byte, value time.Time) []byte {
	return binary.AppendUvarint(buffer, uint64(max(value.UnixMilli(), 0)))
}

func (d *decoder) readTime() time.Time {
	if milliseconds := d.readUint64(); milliseconds != 0 {
		return time.UnixMilli(int64(milliseconds)).UTC()
	}
	return time.Time{}
}
