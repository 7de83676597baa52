package coin

import (
	"encoding/binary"
	"slices"
)

// The IDs from FirstRangeID to LastRangeID are set aside for a fleet's value ranges. Every other coin is worth 1.
// Servers accept a mint of such an ID only within a range, so no coin appears between the check of a range
// and its adoption.
const (
	FirstRangeID ID = 0x8000_0000
	LastRangeID  ID = 0xEFFF_FFFF
)

// MaxValue is the highest value of one coin. It fits a 32-bit int.
const MaxValue = 1_000_000_000

// Value is what one coin is worth, in the fleet's smallest unit. 1 is represented by 0, and never by 1.
type Value uint32

// NewValue returns the Value of amount, which is from 1 to MaxValue.
func NewValue(amount int) Value {
	if amount == 1 {
		return 0
	}
	return Value(amount)
}

// GetAmount returns v as a number of smallest units.
func (v Value) GetAmount() int { return max(int(v), 1) }

// IsDenomination reports whether amount is 1, 2 or 5 times a power of 10, and at most MaxValue.
func IsDenomination(amount int) bool {
	digit := amount
	for digit > 0 && digit%10 == 0 {
		digit /= 10
	}
	return amount <= MaxValue && (digit == 1 || digit == 2 || digit == 5)
}

// ValueRange gives Value to the coins from First to Last.
type ValueRange struct {
	First, Last ID
	Value       Value
}

// ValueTable holds disjoint ranges, ascending by ID. It is immutable. A fleet only ever adds ranges.
type ValueTable []ValueRange

// FindValue returns the value of coin id. If isFinal is false, that is 1 only as long as the coin
// is in no range of a later table.
func (t ValueTable) FindValue(id ID) (value Value, isFinal bool) {
	index, _ := slices.BinarySearchFunc(t, id, func(item ValueRange, id ID) int {
		if item.Last < id {
			return -1
		}
		return 1
	})
	if index < len(t) && t[index].First <= id {
		return t[index].Value, true
	}
	return 0, id < FirstRangeID || id > LastRangeID
}

// ListDenominations returns the amounts of the coins that a fleet with t can mint, ascending. The first is 1.
func (t ValueTable) ListDenominations() []int {
	amounts := []int{1}
	for _, item := range t {
		amounts = append(amounts, item.Value.GetAmount())
	}
	slices.Sort(amounts)
	return slices.Compact(amounts)
}

// BuildValuedMintMessage is BuildMintMessage for a coin of value. A signature for one value is void for any other.
func BuildValuedMintMessage(fleet FleetID, id ID, root Root, value Value) []byte {
	message := BuildMintMessage(fleet, id, root)
	if value == 0 {
		return message
	}
	return binary.LittleEndian.AppendUint32(message, uint32(value))
}
