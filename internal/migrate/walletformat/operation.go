package walletformat

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"iter"
	"math"
	"regexp"
	"slices"
	"strings"

	"example.com/lodestone/internal/client"
	"example.com/lodestone/internal/protocol/coin"
)

// The values of Operation.Kind.
const (
	KindSend = iota + 1
	KindReceive
	KindMint
	KindCancel
	KindRotate
	KindRepair
	KindRestore
	KindSpent
)

// The values of Coin.Status.
const (
	StatusOpen = iota
	StatusSaved
	StatusGone
	StatusAdopted
	StatusInvalid
)

// The values of Operation.ResultState.
const (
	ResultNotDue = iota
	ResultDue
	DeliveryDue
	ResumeDue
)

// The flags of an operation's kind byte.
const (
	hasUncertainCount = 0x40
	hasResultState    = 0x80
)

// requestDigestSize is the size of a request digest, except for that in the key of a command's send.
const requestDigestSize = 16

// UnfinishedTerms lists the index terms that together find every operation that [Reader.ParseOperation] completes.
var UnfinishedTerms = []string{"o", "t", "u"}

// commandKeyPatterns match the keys that commands gave themselves, by kind. That of a send ends with its digest.
var commandKeyPatterns = map[byte]*regexp.Regexp{
	KindSend:    regexp.MustCompile(`^unfinished-send-[0-9a-f]{16}$`),
	KindReceive: regexp.MustCompile(`^unfinished-payment-sha256-[0-9a-f]{32}$`),
	KindMint:    regexp.MustCompile(`^unfinished-mint-[1-9][0-9]*$`),
}

// Coin is one coin of an Operation.
type Coin struct {
	coin.Version
	Status byte
}

// Operation is an item of the history, with the fields and values of v0.4.0.
type Operation struct {
	ID                uint64
	Kind, ResultState byte
	// The times are in Unix milliseconds, or 0.
	Time, ClaimTime               int64
	Key                           string
	RequestDigest                 []byte
	Servers                       uint32
	Coins                         []Coin
	BalanceChange, UncertainCount int
	// StoredTerms lists the terms, other than those of its coins, that the index of a tree file may have for it.
	StoredTerms []string
}

func (o *Operation) countCoins(status byte) (count int) {
	for _, item := range o.Coins {
		if item.Status == status {
			count++
		}
	}
	return count
}

// ParseOperation returns the operation in row, the plaintext of a history row of a tree file. It calls listEntries,
// which returns the wallet's ledger, only if the row lacks something that the ledger has.
func (r *Reader) ParseOperation(row []byte, listEntries func() (iter.Seq[client.Entry], error)) (*Operation, error) {
	fields := &fieldReader{data: row}
	operation := r.takeOperation(fields)
	err := fields.finish()
	if err != nil || !operation.lacksRequestDigest() {
		return operation, err
	}
	entries, err := listEntries()
	if err != nil {
		return nil, err
	}
	intents := intentTokens{}
	for entry := range entries {
		intents.addEntry(&entry)
	}
	r.addRequestDigest(operation, intents)
	return operation, nil
}

// takeLogOperation reads the fields from the ID to the coins, which are all that version 1 has.
func (f *fieldReader) takeLogOperation(kind byte) *Operation {
	operation := &Operation{
		Kind:          kind,
		ID:            f.takeVarint(math.MaxUint64),
		Time:          int64(f.takeVarint(math.MaxInt64)),
		Key:           string(f.takeBytes()),
		RequestDigest: append([]byte(nil), f.takeBytes()...),
		Servers:       uint32(f.takeVarint(math.MaxUint32)),
	}
	isValid := kind >= KindSend && kind <= KindSpent && operation.ID != 0
	for range f.takeVarint(uint64(len(f.data))) {
		id, generation := coin.ID(f.takeVarint(math.MaxUint32)), coin.Generation(f.takeVarint(math.MaxUint32))
		item := Coin{coin.Version{Coin: id, Generation: generation}, f.takeByte()}
		operation.Coins, isValid = append(operation.Coins, item), isValid && item.Status <= StatusInvalid
	}
	if !isValid {
		f.fail()
	}
	return operation
}

func (r *Reader) takeOperation(fields *fieldReader) *Operation {
	kindByte, state := fields.takeByte(), byte(ResultNotDue)
	if kindByte&hasResultState != 0 {
		state = byte(fields.takeVarint(ResumeDue))
	}
	operation := fields.takeLogOperation(kindByte &^ (hasResultState | hasUncertainCount))
	operation.ResultState, operation.ClaimTime = state, int64(fields.takeVarint(math.MaxInt64))
	operation.BalanceChange = int(fields.takeVarint(math.MaxUint64))
	if kindByte&hasUncertainCount != 0 {
		operation.UncertainCount = int(fields.takeVarint(math.MaxUint32))
	}
	requestTerm := "r" + string(append([]byte{operation.Kind}, operation.RequestDigest...))
	operation.StoredTerms = append([]string{"k" + operation.Key, requestTerm}, UnfinishedTerms...)
	if kindByte&hasResultState == 0 {
		r.inferResultState(operation)
	}
	return operation
}

// inferResultState completes an operation whose record has no result state. No command opens a hosted wallet.
func (r *Reader) inferResultState(operation *Operation) {
	pattern, isOpen := commandKeyPatterns[operation.Kind], operation.countCoins(StatusOpen) > 0
	hasCommandKey := !r.IsHost && pattern != nil && pattern.MatchString(operation.Key)
	switch {
	case hasCommandKey && operation.Kind == KindReceive && isOpen:
		operation.ResultState = ResumeDue // Its command may have printed it as pending.
	case hasCommandKey:
		operation.ResultState = DeliveryDue
	case operation.Key == "" && isOpen && operation.Kind != KindSend && operation.Kind != KindRotate:
		operation.ResultState = ResultDue
	}
	if hasCommandKey && operation.Kind == KindSend {
		// The pattern admits only hexadecimal digits.
		operation.RequestDigest, _ = hex.DecodeString(strings.TrimPrefix(operation.Key, "unfinished-send-"))
	}
}

// intentTokens holds the spend tokens of a wallet's intents, by the spent version.
type intentTokens map[coin.Version][]coin.SpendToken

func (i intentTokens) addEntry(entry *client.Entry) {
	if entry.Kind == client.EntryIntent && i != nil {
		i[entry.Version] = entry.Tokens
	}
}

func (o *Operation) lacksRequestDigest() bool {
	return o.Kind == KindReceive && len(o.RequestDigest) == 0 && o.countCoins(StatusOpen) == len(o.Coins)
}

// addRequestDigest gives a pending receive without a digest that of its payment, if intents have all its spend tokens.
// The versions alone are public, so they must not identify a repeat.
func (r *Reader) addRequestDigest(operation *Operation, intents intentTokens) {
	if !operation.lacksRequestDigest() || len(operation.Coins) == 0 {
		return
	}
	body := slices.Clone(r.FleetID[:])
	for _, item := range operation.Coins {
		if len(intents[item.Version]) == 0 {
			return
		}
		body = binary.BigEndian.AppendUint64(body, uint64(item.Coin)<<32|uint64(item.Generation))
		for _, token := range intents[item.Version] {
			body = append(body, token[:]...)
		}
	}
	digest := sha256.Sum256(body)
	operation.RequestDigest = digest[:requestDigestSize]
}
