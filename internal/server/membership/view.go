// Package membership is what a server knows about itself and the fleet. A [Table] exchanges
// heartbeats, reads the incarnation set, and keeps the lineage. Components that take no
// lock see it as an immutable [View] and the stamp [Clock].
package membership

import (
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/protocol/replica"
	"example.com/lodestone/internal/protocol/ticket"
)

// View is one server's picture of the fleet at one moment. It is never modified.
// Live and Serving only choose whom to ask; no decision about a coin depends on them.
type View struct {
	// Version grows with each View of one process.
	Version uint64
	Epoch   quorum.Epoch
	// Set holds the incarnations of Epoch that the server vouches for.
	Set []replica.Incarnation
	Members
}

// Members is the comparable part of a View. Each array and set includes the server itself.
type Members struct {
	// Live holds the servers with a recent heartbeat, and Serving those of them that serve.
	Live, Serving quorum.Set
	// Processes identifies each server's process. It changes when the server starts or begins a recovery.
	Processes [coin.MaxServers]uint64
	// Keys verifies what each of Processes signs for this server. An element is nil before the first heartbeat.
	Keys [coin.MaxServers]*ticket.Key
	// Incarnations holds each server's highest established incarnation number, which rises before its catch-up.
	Incarnations [coin.MaxServers]uint32
	// FleetSequence is the sequence number of the fleet file.
	FleetSequence uint8
}

// SumIncarnations returns the sum of Incarnations, which grows with every recovery.
func (m *Members) SumIncarnations() (sum uint32) {
	for _, number := range m.Incarnations {
		sum += number
	}
	return sum
}
