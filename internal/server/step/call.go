package step

import (
	"sync"
	"time"

	"example.com/lodestone/internal/channel"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/protocol/replica"
	"example.com/lodestone/internal/server/route"
	"example.com/lodestone/internal/wire"
)

// Call is one wallet request that needs the writer lock, and may wait for a query of the peers.
type Call struct {
	Route   route.Route
	Session channel.Session
	// Request aliases Parser.
	Request wire.Request
	Parser  wire.RequestParser
	Reply   wire.Reply
	// Ballots is the request's hashes and signatures, evaluated outside the lock.
	Ballots []replica.Ballot
	// ScanEpoch is the epoch in which a scan began.
	ScanEpoch quorum.Epoch
	// QueryCount is the number of queries that the call has waited for. After the first, it needs MayQueryAgain for another.
	QueryCount    int
	MayQueryAgain bool
	// WasQueryIneffective means that the latest query has changed none of its coins.
	WasQueryIneffective bool
	// CertificateDeadline ends the wait for a certificate that may replace the query. It is 0 before that wait.
	CertificateDeadline time.Duration
}

var callPool = sync.Pool{New: func() any { return new(Call) }}

// NewCall returns an empty Call. The Step that answers it recycles it.
func NewCall() *Call {
	c, _ := callPool.Get().(*Call)
	return c
}

func recycleCall(c *Call) {
	*c = Call{Parser: c.Parser, Ballots: c.Ballots[:0]}
	callPool.Put(c)
}
