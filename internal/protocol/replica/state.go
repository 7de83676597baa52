// Package replica holds one server's rules for one coin: vote, confirm, ticket,
// fix and recovery, and the incarnation set. It does no I/O.
package replica

import (
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
)

// State is everything that a server stores for one coin. The zero State is an
// unminted coin. Number is zero unless HasNumber; Vote and VoteNumber are zero
// unless HasVote.
type State struct {
	quorum.Report
	// Number is this server's AN under Record.Tag.
	Number coin.AuthenticityNumber
	// VoteNumber is this server's AN under Vote.
	VoteNumber coin.AuthenticityNumber
}
