package walletstore

import (
	"encoding/binary"
	"strings"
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
	// StatusAdopted means that another copy of this wallet got the coin, which this one now holds too.
	StatusAdopted
	statusLimit
)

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
	// Key is the idempotency key, or empty. RequestDigest identifies the request that used it.
	Key           string
	RequestDigest []byte
	// Servers holds the servers that a KindRepair operation fixed.
	Servers quorum.Set
	Coins   []OperationCoin
	// StatusCounts holds the number of coins with each status. The Store computes it.
	StatusCounts [statusLimit]int
	// BalanceChange is the operation's share of the number of held coins. The Store computes it.
	BalanceChange int
}

func (o *Operation) addCoin(item OperationCoin) {
	o.Coins = append(o.Coins, item)
	o.StatusCounts[item.Status]++
}

// The index terms that take no argument. The first byte of a term is part of the stored format.
const (
	termOpen         = "o"
	termTemporaryKey = "t"
)

func buildKeyTerm(key string) string { return "k" + key }

func buildFirstCoinTerm(kind OperationKind, version coin.Version) string {
	return string(appendVersion([]byte{'c', byte(kind)}, version))
}

// listTerms returns the terms under which the index finds o.
func (o *Operation) listTerms() (terms []string) {
	if o.StatusCounts[StatusOpen] > 0 {
		terms = append(terms, termOpen)
	}
	if o.Key != "" {
		terms = append(terms, buildKeyTerm(o.Key))
	}
	if strings.HasPrefix(o.Key, TemporaryKeyPrefix) {
		terms = append(terms, termTemporaryKey)
	}
	if len(o.Coins) > 0 && (o.Kind == KindSend || o.Kind == KindReceive || o.Kind == KindMint) {
		terms = append(terms, buildFirstCoinTerm(o.Kind, o.Coins[0].Version))
	}
	return terms
}

func appendOperation(buffer []byte, operation *Operation) []byte {
	buffer = binary.AppendUvarint(append(buffer, byte(operation.Kind)), operation.ID)
	buffer = appendTime(buffer, operation.Time)
	buffer = appendBytes(appendBytes(buffer, []byte(operation.Key)), operation.RequestDigest)
	buffer = binary.AppendUvarint(buffer, uint64(operation.Servers))
	buffer = binary.AppendUvarint(buffer, uint64(len(operation.Coins)))
	for _, item := range operation.Coins {
		buffer = append(appendVersion(buffer, item.Version), byte(item.Status))
	}
	return binary.AppendUvarint(appendTime(buffer, operation.ClaimTime), uint64(operation.BalanceChange))
}

// readVersion1Operation reads the fields that precede the claim time.
func (d *decoder) readVersion1Operation() *Operation {
	operation := &Operation{
		Kind:          OperationKind(d.readByte()),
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
	operation := d.readVersion1Operation()
	operation.ClaimTime, operation.BalanceChange = d.readTime(), int(d.readUint64())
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
