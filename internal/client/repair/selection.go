package repair

import (
	"slices"

	"example.com/lodestone/internal/protocol/coin"
)

// isRequested reports whether coin id is to be repaired: by a started wallet, or by a running Repair that selected it.
func (r *scheduler) isRequested(id coin.ID) bool {
	return r.engine.IsStarted || slices.ContainsFunc(r.operations, func(o *repairOperation) bool {
		_, isSelected := o.isFixed[id]
		return isSelected
	})
}
