package workload

import (
	"fmt"
	"slices"

	"example.com/lodestone/internal/wire"
)

// validateRelays refuses the conditions that the harness does not apply to a separate relay,
// since a run would show the relays as faster than they are.
func (w *Workload) validateRelays() error {
	hasPartition := slices.ContainsFunc(w.Faults, func(fault Fault) bool { return fault.Kind == Partition })
	hasDelay := w.Network.RoundTrip > 0 || len(w.Regions.ServerCounts) > 0
	if w.Relays > 0 && (hasPartition || hasDelay || w.NATTimeout > 0) {
		return fmt.Errorf("relays is %d, expected 0 with network.rtt_ms, regions, nat_timeout_s or a partition: "+
			"the harness does not apply those to a separate relay", w.Relays)
	}
	return checkRange("relays", w.Relays, 0, wire.MaxRelaysPerServer)
}
