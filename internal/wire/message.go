package wire

import (
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/protocol/replica"
	"example.com/lodestone/internal/protocol/ticket"
)

// Limits of wallet messages.
const (
	// MaxRequestCoins is the most coins that one request may name.
	MaxRequestCoins = 1024
	// MaxDatagramReports is the most reports that fit a reply datagram, with rounds below 2^14.
	// A server drops a larger reply.
	MaxDatagramReports = 18
)

// Op is the operation of a wallet request.
type Op uint8

// The operations.
const (
	// OpPoll subscribes to notices and returns a Notice.
	OpPoll Op = iota + 1
	// OpCheck returns a Report for each coin.
	OpCheck
	// OpVote votes for each coin's next owner and returns a Report for each coin.
	OpVote
	// OpTicket returns a Result for each coin and a Ticket over those with ResultPass.
	OpTicket
	// OpFix installs each coin's AN on the strength of tickets and returns a Result for each coin.
	OpFix
	// OpScan returns the records and votes of an ID range that may belong to one seed.
	OpScan
	// OpCollect has a relay collect tickets over the coins. It is answered with CollectReply, possibly many times.
	OpCollect
	// OpAdmit asks whether a payment may start in an overloaded fleet.
	OpAdmit
	// OpFreeIDs lists the coin IDs that a mint may take.
	OpFreeIDs
	// OpCount is one more than the highest operation.
	OpCount
)

// String returns the lower-case name of o.
func (o Op) String() string {
	return [...]string{"none", "poll", "check", "vote", "ticket", "fix", "scan", "collect", "admit", "free_ids"}[o]
}

// NeedsStream reports whether o is served over TCP only, because its reply can be much larger than its request
// and would let a forged source address amplify traffic. isKeyed is false for a public-key request, which anyone can seal.
func (o Op) NeedsStream(isKeyed bool) bool {
	return o == OpScan || (o == OpCheck || o == OpCollect) && !isKeyed
}

// Request is a wallet's message to one server.
type Request struct {
	Op Op
	// Resolve asks the server to collect its peers' attestations before it
	// replies to OpCheck or OpVote.
	Resolve bool
	// NeedsChecksums asks for the Checksums in the reply to an OpCheck.
	NeedsChecksums bool
	// IsAdmitted asks an overloaded server not to refuse an OpVote.
	// It gives an OpAdmit priority, as the payment has votes.
	IsAdmitted bool
	// Coins is strictly ascending by coin ID. For OpVote each is the version being spent.
	Coins []coin.Version
	// Ballots has one element per coin for OpVote.
	Ballots []Ballot
	// Proofs has one element per coin for OpTicket and OpFix.
	Proofs []Proof
	// Target is the server that the tickets of an OpTicket or OpCollect are for.
	Target coin.ServerIndex
	// Tickets belongs to OpFix.
	Tickets []Ticket
	// IsAggregated means that Tickets travel with AggregateMAC instead of their own MACs.
	IsAggregated bool
	AggregateMAC ticket.MAC
	// HandledSum, if not 0, asks the server of an OpVote to make the wallet's subscription cover the new coins. It is the sum of Poll.Handled.
	HandledSum uint32
	// Poll belongs to OpPoll.
	Poll *Poll
	// Scan belongs to OpScan.
	Scan *ScanRequest
	// Collect belongs to OpCollect.
	Collect Collect
	// FreeIDs belongs to OpFreeIDs.
	FreeIDs FreeIDsRequest
}

// AggregateTickets makes r carry one MAC for all its Tickets, which are then valid only together.
func (r *Request) AggregateTickets() {
	r.IsAggregated, r.AggregateMAC = true, ticket.MAC{}
	for index := range r.Tickets {
		r.AggregateMAC = ticket.AddMAC(r.AggregateMAC, r.Tickets[index].MAC)
	}
}

// Ballot asks a server to vote for the tag of Memo and the root that Number and Path produce.
type Ballot struct {
	Round  quorum.Round
	Number coin.AuthenticityNumber
	Path   coin.Path
	Memo   coin.Memo
	// Token authorizes the vote. It is unused for generation 0, and bound to the spent root unless TokenPath is set.
	Token coin.SpendToken
	// TokenPath proves Token to a server that holds the record without an AN. It may be nil.
	TokenPath *coin.Path
	// MintSignature authorizes the vote for generation 0, and is nil otherwise.
	MintSignature *[64]byte
}

// Proof shows ownership of a coin version to one server.
type Proof struct {
	Number coin.AuthenticityNumber
	// Path belongs to OpTicket. Only a server that does not store Number requires it.
	Path *coin.Path
	// Tag belongs to OpFix, and is that of the record to install.
	Tag coin.Tag
}

// Ticket is one issuer's statement that coins pass on it. The MAC also covers
// the target, the epoch, and each covered coin's generation and tag.
type Ticket struct {
	Issuer coin.ServerIndex
	// Expiry is on the issuer's boot clock, in ticket.TimeUnit from an origin that its process chooses.
	Expiry uint32
	MAC    [8]byte
	// Omitted lists, ascending, the indexes of the request's coins that the ticket does not cover.
	Omitted []uint16
}

// Status is the outcome of a request as a whole.
type Status uint8

// The statuses. Any but StatusOK, an unknown one too, is a refusal without a body.
const (
	StatusOK Status = iota
	// StatusRecovering means that the server is not serving yet.
	StatusRecovering
	// StatusBusy means that a queue is full.
	StatusBusy
	// StatusUnsupported means that the operation is from a later release than the server.
	StatusUnsupported
)

// Reply is a server's answer to a Request.
type Reply struct {
	Op     Op
	Status Status
	Epoch  quorum.Epoch
	// Incarnations is the number of incarnations that the server has taken.
	Incarnations uint32
	// Stamp is the server's, and no lower than that of any change that the reply shows.
	Stamp replica.Stamp
	Load  Load
	// AdmissionDelay answers OpAdmit with 0 for yes, or else with the time after which to ask again.
	AdmissionDelay time.Duration
	// WasSpent answers OpVote: the server had a later record of every coin before it read the ballots.
	WasSpent bool
	// LacksVotes answers OpVote without a fast quorum: the server has queried its peers
	// in vain, so some have not received the ballots, and waiting for their replies is useless.
	LacksVotes bool
	// Reports has one element per coin for OpCheck and OpVote.
	Reports []quorum.Report
	// Checksums belongs to OpCheck, and is nil or has one element per coin. An element is valid
	// if its report has the requested generation, and HasSettledNumber.
	Checksums []coin.NumberChecksum
	// Results has one element per coin for OpTicket and OpFix.
	Results []replica.Result
	// Ticket belongs to OpTicket and is valid if a result is ResultPass. Its Omitted is implied by Results.
	Ticket Ticket
	// Share comes with Ticket, and is for the first coin that it covers.
	Share ticket.Share
	// CoveredStamp answers Request.HandledSum with the vote stamp that the subscription now covers, or 0.
	CoveredStamp replica.Stamp
	// Notice belongs to OpPoll.
	Notice *Notice
	// Scan belongs to OpScan.
	Scan *ScanReply
	// Collect belongs to OpCollect.
	Collect *CollectReply
	// IDRuns answers OpFreeIDs with the numbers of consecutive IDs that are alternately used and free, from its Start on.
	IDRuns []uint32
	// Delays answers OpVote.
	Delays Delays
	// FleetSequence is the sequence number of the server's fleet file. A pushed notice and a reply to OpCollect omit it.
	FleetSequence uint8
}
