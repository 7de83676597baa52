package walletstore

import (
	"encoding/binary"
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
	// StatusAdopted means that another copy of this wallet got the coin, which this one now holds too.
	StatusAdopted
	statusLimit
)

// OperationCoin is one coin of an Operation. For a transfer, Version is the version spent.
type OperationCoin struct {
	coin.Version
	Status CoinStatus
}

// Operation is one item of a wallet's history.
type Operation struct {
	// Reference identifies the operation, and is the client.Entry.Reference of its entries.
	Reference uint64
	Kind      OperationKind
	// Time is stored in milliseconds.
	Time time.Time
	// Key is the idempotency key, or empty. RequestDigest identifies the request that used it.
	Key           string
	RequestDigest []byte
	// Servers holds the servers that a KindRepair operation fixed.
	Servers quorum.Set
	Coins   []OperationCoin
	// StatusCounts holds the number of coins with each status. The Store computes it.
	StatusCounts [statusLimit]int
}

func appendOperation(buffer []byte, operation *Operation) []byte {
	buffer = binary.AppendUvarint(append(buffer, recordOperation, byte(operation.Kind)), operation.Reference)
	buffer = binary.AppendUvarint(buffer, uint64(operation.Time.UnixMilli()))
	buffer = appendBytes(appendBytes(buffer, []byte(operation.Key)), operation.RequestDigest)
	buffer = binary.AppendUvarint(buffer, uint64(operation.Servers))
	buffer = binary.AppendUvarint(buffer, uint64(len(operation.Coins)))
	for _, item := range operation.Coins {
		buffer = append(appendVersion(buffer, item.Version), byte(item.Status))
	}
	return buffer
}

func (d *decoder) readOperation() *Operation {
	operation := &Operation{
		Kind:          OperationKind(d.readByte()),
		Reference:     d.readUint64(),
		Time:          time.UnixMilli(int64(d.readUint64())).UTC(),
		Key:           string(d.readBytes()),
		RequestDigest: append([]byte(nil), d.readBytes()...),
		Servers:       quorum.Set(d.readUint32()),
		Coins:         make([]OperationCoin, d.readCount()),
	}
	d.require(operation.Kind >= KindSend && operation.Kind < kindLimit && operation.Reference != 0)
	for index := range operation.Coins {
		operation.Coins[index] = OperationCoin{d.readVersion(), CoinStatus(d.readByte())}
		d.require(operation.Coins[index].Status < statusLimit)
	}
	return operation
}
