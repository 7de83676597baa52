package fleet

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"

	"example.com/lodestone/internal/protocol/coin"
)

const (
	// maxSupply bounds the value of all coins of a fleet, so that every sum is exact in a JSON number.
	maxSupply = 1<<53 - 1
	// MaxAmount is the highest amount: 2^53 − 1, or 2^31 − 1 in a 32-bit program.
	MaxAmount = min(maxSupply, math.MaxInt)

	// A new range starts at a multiple of rangeSize. It has that many IDs, or fewer that are worth maxRangeSupply.
	rangeSize      = 1 << 25
	maxRangeSupply = 1 << 47
	maxRangeCount  = 256
	// largestDefaultUnits is the largest coin of ListDefaultDenominations, in whole units.
	largestDefaultUnits = 1000
	rangeFormat         = "%d@%d-%d"
)

// ValueRange gives one value to the coins from First to Last. It never changes.
type ValueRange = coin.ValueRange

// valueFields is the stored form of what the fleet's identity or one succession adds to the values.
type valueFields struct {
	// Unit and Decimals are set with a fleet's first ranges, and only then.
	Unit     string `toml:"unit,omitempty"`
	Decimals int    `toml:"decimals,omitempty"`
	// ValueRanges is a comma-separated list in rangeFormat: value, first ID and last ID.
	ValueRanges string `toml:"value_ranges,omitempty"`
}

func (v *valueFields) setsValues() bool { return *v != valueFields{} }

func (v *valueFields) encodeValues() []byte {
	return fmt.Appendf(nil, "values %q %d %q", v.Unit, v.Decimals, v.ValueRanges)
}

func (v *valueFields) parseRanges() (ranges []ValueRange, err error) {
	for text := range strings.SplitSeq(v.ValueRanges, ",") {
		var item ValueRange
		_, err := fmt.Sscanf(text, rangeFormat, &item.Value, &item.First, &item.Last)
		if err != nil || formatRange(item) != text {
			return nil, fmt.Errorf("%w: value_ranges has the item %.40q, expected VALUE@FIRST-LAST", ErrInvalid, text)
		}
		ranges = append(ranges, item)
	}
	return ranges, nil
}

func formatRange(item ValueRange) string {
	return fmt.Sprintf(rangeFormat, item.Value, item.First, item.Last)
}

// valueState is the sum of the valueFields of a fleet.
type valueState struct {
	unit  Unit
	table coin.ValueTable
	// initial is the part that the fleet ID covers.
	initial valueFields
}

// addValues returns s with added, or an error that wraps ErrInvalid.
func (s valueState) addValues(added valueFields) (valueState, error) {
	if !added.setsValues() {
		return s, nil
	}
	unit := Unit{added.Unit, added.Decimals}
	if s.unit == (Unit{}) {
		s.unit = unit
	} else if unit != (Unit{}) {
		return s, fmt.Errorf("%w: the fleet has the unit %s, which cannot change", ErrInvalid, s.unit.Name)
	}
	ranges, err := added.parseRanges()
	s.table = slices.Concat(s.table, ranges)
	slices.SortFunc(s.table, func(a, b ValueRange) int { return cmp.Compare(a.First, b.First) })
	return s, cmp.Or(s.unit.Validate(), err, checkTable(s.table))
}

func checkTable(table coin.ValueTable) error {
	if len(table) > maxRangeCount {
		return fmt.Errorf("%w: %d value ranges, expected at most %d", ErrInvalid, len(table), maxRangeCount)
	}
	supply := uint64(math.MaxUint32)
	for index, item := range table {
		//safeguard:false value-ranges-are-disjoint
		if index > 0 && item.First <= table[index-1].Last {
			return fmt.Errorf("%w: the value ranges %s and %s overlap", ErrInvalid,
				formatRange(table[index-1]), formatRange(item))
		}
		if item.First < coin.FirstRangeID || item.Last > coin.LastRangeID || item.First > item.Last {
			return fmt.Errorf("%w: the value range %s is not within the IDs %d to %d", ErrInvalid,
				formatRange(item), coin.FirstRangeID, coin.LastRangeID)
		}
		if err := checkDenomination(int(min(item.Value, coin.MaxValue+1))); err != nil {
			return err
		}
		supply += uint64(item.Last-item.First+1) * uint64(item.Value)
		if supply > maxSupply {
			return fmt.Errorf("%w: the value ranges are worth more than 2^53 − 1 in all", ErrInvalid)
		}
	}
	return nil
}

func checkDenomination(amount int) error {
	if amount < 2 || !coin.IsDenomination(amount) {
		return fmt.Errorf("%w: a denomination is %d smallest units, expected 1, 2 or 5 times a power of 10, "+
			"from 2 to %d", ErrInvalid, amount, coin.MaxValue)
	}
	return nil
}

// GetUnit returns the unit of f, or the zero value. A fleet has value ranges exactly if it has a unit.
func (f *Fleet) GetUnit() Unit { return f.values.unit }

// GetValueTable returns the value ranges of f, ascending by ID. The caller must not modify them.
func (f *Fleet) GetValueTable() coin.ValueTable { return f.values.table }

// ListDenominations returns the amounts of the coins that f can mint, ascending. The first is 1.
func (f *Fleet) ListDenominations() []int { return f.values.table.ListDenominations() }

// ListDefaultDenominations returns 2, 5, 10, 20 and so on, up to 1,000 whole units or the highest value of a coin.
func (u Unit) ListDefaultDenominations() (amounts []int) {
	largest := min(largestDefaultUnits*math.Pow10(u.Decimals), coin.MaxValue)
	for power := int64(1); float64(power) < largest; power *= 10 {
		amounts = append(amounts, int(2*power), int(5*power), int(10*power))
	}
	return amounts
}

// ListUnassignedRanges returns the blocks of IDs, without a value, in which f can get another range.
// A coin of an earlier release may be in one, so a succession must first ask the servers.
func (f *Fleet) ListUnassignedRanges() (ranges []ValueRange) {
	for first := coin.FirstRangeID; first < coin.LastRangeID; first += rangeSize {
		block := ValueRange{First: first, Last: first + rangeSize - 1}
		overlaps := func(item ValueRange) bool { return item.First <= block.Last && item.Last >= block.First }
		if !slices.ContainsFunc(f.values.table, overlaps) {
			ranges = append(ranges, block)
		}
	}
	return ranges
}

// buildValueFields gives each of denominations, or of the default ones of unit, one of blocks.
func (f *Fleet) buildValueFields(unit Unit, denominations []int, blocks []ValueRange) (valueFields, error) {
	var fields valueFields
	if unit != f.GetUnit() {
		fields.Unit, fields.Decimals = unit.Name, unit.Decimals
	}
	if err := unit.Validate(); err != nil {
		return fields, err
	}
	if len(denominations) == 0 {
		denominations = unit.ListDefaultDenominations()
	}
	denominations = slices.Compact(slices.Sorted(slices.Values(denominations)))
	denominations = slices.DeleteFunc(denominations, func(amount int) bool { return amount == 1 })
	if len(denominations) == 0 || len(denominations) > len(blocks) {
		return fields, fmt.Errorf("%w: %d denominations above the smallest unit, expected 1 to %d, "+
			"the number of free blocks of IDs", ErrInvalid, len(denominations), len(blocks))
	}
	texts := make([]string, len(denominations))
	for index, amount := range denominations {
		if err := checkDenomination(amount); err != nil {
			return fields, err
		}
		first, size := blocks[index].First, min(rangeSize, maxRangeSupply/int64(amount))
		texts[index] = formatRange(ValueRange{First: first, Last: first + coin.ID(size-1), Value: coin.Value(amount)})
	}
	fields.ValueRanges = strings.Join(texts, ",")
	return fields, nil
}

// WithValues returns the new fleet f with unit, and a range for each of denominations, or of the default ones.
// The result has another ID, which covers them. A fleet that has run needs [Fleet.ProposeValues] instead.
func (f *Fleet) WithValues(unit Unit, denominations []int) (*Fleet, error) {
	if f.GetSequence() > 0 || f.GetUnit() != (Unit{}) {
		return nil, fmt.Errorf("%w: the fleet has a unit or a succession, expected a new one", ErrInvalid)
	}
	fields, err := f.buildValueFields(unit, denominations, f.ListUnassignedRanges())
	if err != nil {
		return nil, err
	}
	valued := *f
	if err := valued.setInitialValues(fields); err != nil {
		return nil, err
	}
	valued.ID = ID(valued.hashKeys())
	return &valued, nil
}

func (f *Fleet) setInitialValues(fields valueFields) (err error) {
	f.values, err = valueState{initial: fields}.addValues(fields)
	return err
}

// ProposeValues returns the unsigned succession that adds a range for each of denominations, or of the default ones.
// unit is the fleet's, or its first. freeBlocks holds those of [Fleet.ListUnassignedRanges] that have no coin.
func (f *Fleet) ProposeValues(unit Unit, denominations []int, freeBlocks []ValueRange) (*Succession, error) {
	fields, err := f.buildValueFields(unit, denominations, freeBlocks)
	if err != nil {
		return nil, err
	}
	return f.proposeChange(successionFields{valueFields: fields})
}

// ListValueRanges returns the ranges that s adds. An operator signs it only if they hold no coin.
func (s *Succession) ListValueRanges() []ValueRange {
	ranges, _ := s.fields.parseRanges() // A succession with malformed ranges cannot be signed or applied.
	return ranges
}

// describeValues returns the change of a succession with v.
func (v *valueFields) describeValues() string {
	ranges, _ := v.parseRanges() // See ListValueRanges.
	amounts := make([]coin.Value, len(ranges))
	for index, item := range ranges {
		amounts[index] = item.Value
	}
	description := fmt.Sprintf("coins worth %v smallest units", amounts)
	if v.Unit != "" {
		description = fmt.Sprintf("the unit %.20q with %d decimals, and %s", v.Unit, v.Decimals, description)
	}
	return description
}
