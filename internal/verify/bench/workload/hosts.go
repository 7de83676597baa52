package workload

import "math"

// GetHost returns the index of the host whose account is wallet. Hosts must be above 0.
func (w *Workload) GetHost(wallet int) int { return wallet % w.Hosts }

// ListKilledHosts returns the hosts that the KillWallets fault at faultIndex kills: its fraction of them, rounded up.
func (w *Workload) ListKilledHosts(faultIndex int) []int {
	count := int(math.Ceil(w.Faults[faultIndex].Fraction * float64(w.Hosts)))
	return w.NewRandom("killed hosts", faultIndex).Perm(w.Hosts)[:count]
}
