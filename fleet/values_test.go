package fleet_test

import (
	"bytes"
	"errors"
	"math"
	"slices"
	"strings"
	"testing"

	"example.com/lodestone/fleet"
	"example.com/lodestone/internal/protocol/coin"
)

var dollar = fleet.Unit{Name: "USD", Decimals: 2}

// buildValuedFleet has the denominations 5 and 100 in its identity, and 20 from a succession.
func buildValuedFleet(t *testing.T) *fleet.Fleet {
	first := requireValue(buildOperatedFleet(t).WithValues(dollar, []int{100, 5, 1}))
	proposal := requireValue(first.ProposeValues(dollar, []int{20}, first.ListUnassignedRanges()[1:]))
	return requireValue(applyAsOperators(first, proposal, fleet.SignatureThreshold))
}

func TestFilesWithValuesMatchGoldenVectors(t *testing.T) {
	valued := buildValuedFleet(t)
	checkGoldenFile(t, "fleet-version4.toml", valued, valued.Save, fleet.Load)
	succession := valued.GetSuccession(1)
	checkGoldenFile(t, "succession-version3.toml", succession, succession.Save, fleet.LoadSuccession)
	if denominations := valued.ListDenominations(); !slices.Equal(denominations, []int{1, 5, 20, 100}) {
		t.Errorf("denominations are %v, expected 1, 5, 20 and 100", denominations)
	}
	const size = 1 << 25
	for id, expected := range map[coin.ID]int{
		0: 1, coin.FirstRangeID - 1: 1, coin.FirstRangeID: 5, coin.FirstRangeID + size - 1: 5,
		coin.FirstRangeID + size: 100, coin.FirstRangeID + 2*size: 0, coin.FirstRangeID + 3*size: 20,
		coin.LastRangeID: 0, coin.LastRangeID + 1: 1,
	} {
		value, isFinal := valued.GetValueTable().FindValue(id)
		if value.GetAmount() != max(expected, 1) || isFinal != (expected > 0) {
			t.Errorf("coin %d is worth %d, final: %t; expected %d, where 0 is not final", id, value, isFinal, expected)
		}
	}
}

func TestParseRefusesAlteredValues(t *testing.T) {
	for name, text := range map[string][]byte{
		"identity":   requireValue(buildOperatedFleet(t).WithValues(dollar, []int{5, 20})).Encode(),
		"succession": buildValuedFleet(t).Encode(),
	} {
		for old, altered := range map[string]string{
			"'5@": "'50@", "20@": "2@", "USD": "EUR", "decimals = 2": "decimals = 0", "-2181038079": "-2181038078",
			"value_ranges": "# value_ranges",
		} {
			_, err := fleet.Parse(bytes.Replace(text, []byte(old), []byte(altered), 1))
			if !errors.Is(err, fleet.ErrInvalid) {
				t.Errorf("%s with %q: error is %v, expected ErrInvalid", name, altered, err)
			}
		}
	}
}

func TestSuccessionOnlyAddsValidRanges(t *testing.T) {
	valued, plain := buildValuedFleet(t), buildOperatedFleet(t)
	free := valued.ListUnassignedRanges()
	for expected, test := range map[string]struct {
		current       *fleet.Fleet
		unit          fleet.Unit
		denominations []int
		blocks        []fleet.ValueRange
	}{
		"overlap":       {valued, dollar, []int{2}, plain.ListUnassignedRanges()},
		"not within":    {valued, dollar, []int{2}, make([]fleet.ValueRange, 1)},
		"cannot change": {valued, fleet.Unit{Name: "USD"}, nil, free},
		"power of 10":   {valued, dollar, []int{25}, free},
		"free blocks":   {valued, dollar, nil, free[:3]},
		"ASCII letters": {plain, fleet.Unit{Name: "$"}, nil, free},
		"operator keys": {buildFleet(t), dollar, nil, free},
	} {
		_, err := test.current.ProposeValues(test.unit, test.denominations, test.blocks)
		if !errors.Is(err, fleet.ErrInvalid) || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected ErrInvalid with %q", err, expected)
		}
	}
	for decimals := range fleet.MaxDecimals + 1 {
		proposal := requireValue(plain.ProposeValues(fleet.Unit{Name: "X", Decimals: decimals}, nil, free))
		successor := requireValue(applyAsOperators(plain, proposal, fleet.SignatureThreshold))
		if successor.ID != plain.ID {
			t.Errorf("the successor has ID %x, expected %x", successor.ID, plain.ID)
		}
	}
}

func TestAmountsAreParsedExactlyOrRefused(t *testing.T) {
	for text, expected := range map[string]int{
		"12.50": 1250, "12.5": 1250, " 12.50 usd\n": 1250, "12USD": 1200, "12\u00a0USD": 1200,
		"0.01": 1, "007.10": 710, "0.29": 29, "21474836.47": math.MaxInt32,
	} {
		if amount, err := dollar.ParseAmount(text); amount != expected || err != nil {
			t.Errorf("%q is %d with error %v, expected %d", text, amount, err, expected)
		}
	}
	for text, reason := range map[string]string{
		"1250": "write 1250.00 for 1250 USD, or 12.50", "12,50": "comma", "1,250.00": "comma", "12.505": "decimal places", "1.000": "decimal places",
		"1e3": "plain", "0x10": "plain", "1_000": "plain", "1 250": "plain", "+5": "plain", "$5": "plain", "": "plain",
		"12.": "plain", ".5": "plain", "1.2.3": "plain", "١٢": "plain", "NaN": "plain", "12 EUR": "another unit",
		"5k": "another unit", "-12.50": "negative", "−1": "negative", "0": "zero", "0.00": "zero",
		"90071992547409.92": "limit", "9223372036854775808": "limit", "184467440737095516.17": "limit",
	} {
		_, err := dollar.ParseAmount(text)
		if !errors.Is(err, fleet.ErrInvalidAmount) || !strings.Contains(err.Error(), reason) {
			t.Errorf("%q: error is %v, expected ErrInvalidAmount with %q", text, err, reason)
		}
	}
	for _, unit := range []fleet.Unit{{}, {Name: "JPY"}} {
		if amount, err := unit.ParseAmount("12"); amount != 12 || err != nil {
			t.Errorf("12 is %d with error %v in unit %+v, expected 12", amount, err, unit)
		}
	}
	if amount, err := (fleet.Unit{}).ParseAmount("12.0"); err == nil {
		t.Errorf("12.0 is %d without a unit, expected an error", amount)
	}
	expectedTexts := map[int]string{0: "0.00 USD", 5: "0.05 USD", -50: "-0.50 USD", 123456: "1234.56 USD"}
	for amount, expected := range expectedTexts {
		if text := dollar.FormatAmount(amount); text != expected {
			t.Errorf("%d is %q, expected %q", amount, text, expected)
		}
	}
}
