package replica

// Result is the outcome of a ticket request or a fix for one coin.
type Result uint8

// The results.
const (
	// ResultPass means that the coin passes: it already did, or the fix was applied.
	ResultPass Result = iota
	// ResultOlder means that the server holds an older record.
	ResultOlder
	// ResultNoNumber means that the server holds the record without its AN.
	ResultNoNumber
	// ResultTransferPending means that the server has a vote for the next generation.
	ResultTransferPending
	// ResultSuperseded means that the server holds a newer record, or another tag.
	ResultSuperseded
	// ResultFenced means that the server has not finished recovering the coin.
	ResultFenced
	// ResultBadProof means that the AN does not belong to the record.
	ResultBadProof
	// ResultTooFewTickets means that valid tickets of fewer than a quorum of distinct issuers cover the coin.
	ResultTooFewTickets
	// ResultTicketExpired means that the quorum was missed and at least one ticket had expired.
	ResultTicketExpired
	// ResultTicketRefused means that the quorum was missed and at least one issuer no longer stands by its ticket.
	ResultTicketRefused
	// ResultIssuerTimeout means that the quorum was missed because issuers did not answer.
	ResultIssuerTimeout
	// ResultCount is the number of results.
	ResultCount
)

// String returns the snake-case name of r.
func (r Result) String() string {
	return [...]string{"pass", "older", "no_number", "transfer_pending", "superseded", "fenced", "bad_proof",
		"too_few_tickets", "ticket_expired", "ticket_refused", "issuer_timeout"}[r]
}

// IsTicketFailure reports whether r refuses a fix for its tickets, and not for the state of its coin.
func (r Result) IsTicketFailure() bool { return r >= ResultTooFewTickets }
