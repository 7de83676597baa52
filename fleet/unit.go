package fleet

import (
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"strings"
)

// MaxDecimals is the most decimal places of a Unit.
const MaxDecimals = 8

// ErrInvalidAmount reports text that is not exactly one positive amount.
var ErrInvalidAmount = errors.New("invalid amount")

var (
	unitNamePattern = regexp.MustCompile(`^[A-Za-z]{1,12}$`)
	amountPattern   = regexp.MustCompile(`^([0-9]+)(?:\.([0-9]+))?[\s\p{Z}]*([A-Za-z]*)$`)
)

// Unit names a fleet's amounts. An amount is an integer count of the smallest unit: with 2 decimals, 1250 is 12.50.
// The zero value is that of a fleet without a unit.
type Unit struct {
	Name     string `json:"name"`
	Decimals int    `json:"decimals"`
}

// Validate returns an error that wraps [ErrInvalid] unless u has a name of 1 to 12 letters, and valid decimals.
func (u Unit) Validate() error {
	if !unitNamePattern.MatchString(u.Name) {
		return fmt.Errorf("%w: the unit is %.20q, expected 1 to 12 ASCII letters, such as USD", ErrInvalid, u.Name)
	}
	if u.Decimals < 0 || u.Decimals > MaxDecimals {
		return fmt.Errorf("%w: decimals is %d, expected 0 to %d", ErrInvalid, u.Decimals, MaxDecimals)
	}
	return nil
}

// FormatNumber returns amount with the decimal places of u, as in "12.50".
func (u Unit) FormatNumber(amount int) string {
	digits, isNegative := strings.CutPrefix(strconv.Itoa(amount), "-")
	if u.Decimals > 0 {
		digits = strings.Repeat("0", max(u.Decimals+1-len(digits), 0)) + digits
		digits = digits[:len(digits)-u.Decimals] + "." + digits[len(digits)-u.Decimals:]
	}
	if isNegative {
		return "-" + digits
	}
	return digits
}

// FormatAmount returns amount as in "12.50 USD", or as in "3 coins" without a unit.
func (u Unit) FormatAmount(amount int) string {
	switch {
	case u.Name != "":
		return u.FormatNumber(amount) + " " + u.Name
	case amount == 1:
		return "1 coin"
	default:
		return strconv.Itoa(amount) + " coins"
	}
}

// ParseAmount returns the positive amount that a person has typed. A number with a decimal point or the name of u is
// in that unit: "12.5", "12.50" and "12.50 usd" are 1250, and "12 USD" is 1200. If u has decimals, a bare whole
// number is refused, since "12" may mean 12.00 or 0.12. It never rounds. An error wraps [ErrInvalidAmount].
func (u Unit) ParseAmount(text string) (int, error) {
	match := amountPattern.FindStringSubmatch(strings.TrimSpace(text))
	if match == nil {
		return 0, u.buildAmountError(text, explainAmountSyntax(text))
	}
	digits, fraction, name := match[1], match[2], match[3]
	switch {
	case u.Name == "" && fraction+name != "":
		return 0, u.buildAmountError(text, "is not a whole number, and the fleet has no unit")
	case name != "" && !strings.EqualFold(name, u.Name):
		return 0, u.buildAmountError(text, "has another unit than "+u.Name)
	case len(fraction) > u.Decimals:
		// Trailing zeros are refused too, since 1.000 is a thousand in many countries.
		return 0, u.buildAmountError(text, fmt.Sprintf("has more than %d decimal places", u.Decimals))
	case fraction+name != "":
		digits += fraction + strings.Repeat("0", u.Decimals-len(fraction))
	}
	amount, err := strconv.Atoi(digits)
	switch {
	case err != nil || amount > MaxAmount:
		return 0, u.buildAmountError(text, "is above the limit of "+u.FormatAmount(MaxAmount))
	case amount == 0:
		return 0, u.buildAmountError(text, "is zero")
	case fraction+name == "" && u.Decimals > 0:
		return 0, fmt.Errorf("%w: %d may count whole units or the smallest unit; write %[2]d.%s for %[2]d %[4]s, or %s",
			ErrInvalidAmount, amount, strings.Repeat("0", u.Decimals), u.Name, u.FormatNumber(amount))
	default:
		return amount, nil
	}
}

func explainAmountSyntax(text string) string {
	switch text = strings.TrimSpace(text); {
	case strings.HasPrefix(text, "-") || strings.HasPrefix(text, "−"):
		return "is negative"
	case strings.Contains(text, ","):
		return "has a comma, which may separate decimals or thousands"
	default:
		return "is not a plain decimal number"
	}
}

func (u Unit) buildAmountError(text, reason string) error {
	expected := "a whole number of at least 1"
	if u.Decimals > 0 {
		expected = "a positive number such as 12.5" + strings.Repeat("0", u.Decimals-1)
	}
	return fmt.Errorf("%w: %.24q %s; expected %s", ErrInvalidAmount, text, reason, expected)
}
