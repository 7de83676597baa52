package workload

import (
	"crypto/ed25519"
	"math"
	"slices"

	"example.com/lodestone/internal/protocol/coin"
)

// CountRelays returns the number of separate relays of all servers.
func (w *Workload) CountRelays() int { return w.Relays * coin.MaxServers }

// GetRelayServer returns the server of the separate relay at index.
func GetRelayServer(index int) coin.ServerIndex { return coin.ServerIndex(index % coin.MaxServers) }

// DeriveRelayKey returns the key of the separate relay at index.
func (w *Workload) DeriveRelayKey(index int) ed25519.PrivateKey {
	seed := w.DeriveSecret("relay key", index)
	return ed25519.NewKeyFromSeed(seed[:])
}

// IsRelayFault reports whether f applies to separate relays.
func (f Fault) IsRelayFault() bool { return f.Kind == KillRelays || f.Kind == PauseRelays }

// IsRelaySelected reports whether the fault at faultIndex, which selects its fraction of all separate relays,
// rounded up, selects the one at index.
func (w *Workload) IsRelaySelected(faultIndex, index int) bool {
	count := int(math.Ceil(w.Faults[faultIndex].Fraction * float64(w.CountRelays())))
	return slices.Contains(w.NewRandom("faulty relays", faultIndex).Perm(w.CountRelays())[:count], index)
}
