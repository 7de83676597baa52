// Package quorum holds the thresholds of a fleet and the functions that count
// server reports against them. It does no I/O.
package quorum

import (
	"iter"
	"math/bits"

	"example.com/lodestone/internal/protocol/coin"
)

// Size is the number of servers in a fleet: odd, and at most coin.MaxServers.
type Size int

// Quorum returns the size of a majority: 13 of 25.
func (n Size) Quorum() int { return (int(n) + 1) / 2 }

// RollbackBound returns how many servers may have lost state at one time: 6 of 25.
func (n Size) RollbackBound() int { return (n.Quorum() - 1) / 2 }

// FastQuorum returns how many votes remain a quorum after RollbackBound losses: 19 of 25.
func (n Size) FastQuorum() int { return n.Quorum() + n.RollbackBound() }

// All returns the set of every server.
func (n Size) All() Set { return 1<<n - 1 }

// IsRecoveryQuorum reports whether replies from peers suffice for a recovering
// server. reliableCount of the peerCount peers are serving and not fenced. The
// recovering server counts as one more unreliable reply.
func (n Size) IsRecoveryQuorum(reliableCount, peerCount int) bool {
	return n.Thresholds().RecoveryCover.IsReached(reliableCount, peerCount)
}

// Set is a set of servers, with bit i for server i.
type Set uint32

// Has reports whether server is in s.
func (s Set) Has(server coin.ServerIndex) bool { return s&(1<<server) != 0 }

// With returns s with server added.
func (s Set) With(server coin.ServerIndex) Set { return s | 1<<server }

// Without returns s with server removed.
func (s Set) Without(server coin.ServerIndex) Set { return s &^ (1 << server) }

// Len returns the number of servers in s.
func (s Set) Len() int { return bits.OnesCount32(uint32(s)) }

// Members yields the servers of s in ascending order.
func (s Set) Members() iter.Seq[coin.ServerIndex] {
	return func(yield func(coin.ServerIndex) bool) {
		for rest := uint32(s); rest != 0; rest &= rest - 1 {
			if !yield(coin.ServerIndex(bits.TrailingZeros32(rest))) {
				return
			}
		}
	}
}

// Select returns up to count consecutive members of s in cyclic order, skipping
// the first offset members.
func (s Set) Select(count, offset int) Set {
	memberCount := s.Len()
	if count >= memberCount {
		return s
	}
	var selected Set
	rank := memberCount - offset%memberCount
	for server := range s.Members() {
		if rank%memberCount < count {
			selected = selected.With(server)
		}
		rank++
	}
	return selected
}

// First returns the lowest server of s, which must not be empty.
func (s Set) First() coin.ServerIndex { return coin.ServerIndex(bits.TrailingZeros32(uint32(s))) }
