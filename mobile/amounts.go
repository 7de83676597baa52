package mobile

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"example.com/lodestone/fleet"
	"example.com/lodestone/wallet"
)

// Unit names a fleet's amounts, which are integers: with 2 decimals, 1250 is 12.50.
type Unit struct {
	// Name is empty in a fleet without a unit, whose coins are all worth 1.
	Name     string
	Decimals int
}

// GetUnit asks no server, and also works while the wallet is suspended. A fleet can get its unit later.
func (w *Wallet) GetUnit() *Unit { return new(Unit(w.getOpened().Fleet().GetUnit())) }

// FormatAmount returns amount as in "12.50 USD", or as in "3 coins" without a unit. It applies no locale.
func (w *Wallet) FormatAmount(amount int64) (string, error) {
	converted, err := convertAmount("amount", amount)
	if err != nil {
		return "", err
	}
	return w.getOpened().Fleet().GetUnit().FormatAmount(converted), nil
}

// ParseAmount returns the positive amount that a user has typed in the fleet's unit: with 2 decimals, "12.5" is 1250
// and "12" is 1200. It never rounds, and refuses a comma, so replace the locale's decimal separator by a point first.
//
// A wallet that knows no unit first asks the servers whether the fleet has got one. Only such a wallet
// can give the code "no_quorum" or "suspended".
func (w *Wallet) ParseAmount(text string) (int64, error) {
	opened := w.getOpened()
	unit := opened.Fleet().GetUnit()
	if unit == (fleet.Unit{}) {
		confirmed, err := opened.ConfirmFleet(context.Background())
		if unit = confirmed.GetUnit(); err != nil && unit == (fleet.Unit{}) {
			return 0, err
		}
	}
	text = strings.TrimSpace(text)
	if text != "" && strings.Trim(text, "0123456789") == "" {
		text += unit.Name // Unit.ParseAmount refuses a bare whole number.
	}
	amount, err := unit.ParseAmount(text)
	return int64(amount), err
}

// GetLowestAmount returns, for an error with the code "no_exact_coins", the lowest maxAmount with which
// the send would have succeeded. It returns 0 for any other error.
func GetLowestAmount(cause error) int64 {
	if inexact, isInexact := errors.AsType[*wallet.InexactError](cause); isInexact {
		return int64(inexact.LowestAmount)
	}
	return 0
}

// convertAmount refuses an amount that an int would truncate in a 32-bit program. name is that of the parameter.
func convertAmount(name string, amount int64) (int, error) {
	if amount < -wallet.MaxAmount || amount > wallet.MaxAmount {
		return 0, fmt.Errorf("%w: %s is %d, expected a magnitude of at most %d",
			wallet.ErrInvalidRequest, name, amount, wallet.MaxAmount)
	}
	return int(amount), nil
}
