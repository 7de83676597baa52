package transfer

import (
	"slices"

	"example.com/lodestone/internal/protocol/coin"
)

// areAllSpent reports whether the server has a later record of each of versions.
func (v *Service) areAllSpent(versions []coin.Version) bool {
	return !slices.ContainsFunc(versions, func(version coin.Version) bool {
		return v.store.Get(version.Coin).Record.Generation <= version.Generation
	})
}
