package walletapi

import (
	"bytes"
	"encoding/json"
	"errors"
	"slices"

	"example.com/lodestone/wallet"
)

// readCoinRequest is readJSON for a body with a coinList. A large body reserves the memory for
// its work at once, because a call holds none while it waits for a larger reservation.
func (c *call) readCoinRequest(target any) error {
	c.minLargeBodySize = maxWorkSize
	return c.readJSON(maxBodySize, target)
}

// coinList holds the distinct IDs of a JSON array, in ascending order. It refuses an empty array, which
// package wallet would take as every coin, and a null element, which encoding/json would take as coin 0.
type coinList []wallet.CoinID

// UnmarshalJSON implements json.Unmarshaler.
func (l *coinList) UnmarshalJSON(data []byte) error {
	var ids []wallet.CoinID
	if err := json.Unmarshal(data, &ids); err != nil {
		return err
	}
	if ids != nil && (len(ids) == 0 || bytes.Contains(data, []byte("null"))) {
		return errors.New("coins is empty or contains null, expected coin IDs")
	}
	slices.Sort(ids)
	*l = slices.Clone(slices.Compact(ids))
	return nil
}
