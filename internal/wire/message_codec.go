package wire

import (
	"iter"
	"math"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/replica"
)

// Append appends the encoding of r to buffer. r must satisfy the comments on its fields.
func (r *Request) Append(buffer []byte) []byte {
	encoder := codec{data: buffer}
	r.code(&encoder)
	return encoder.data
}

// RequestParser decodes requests into storage that it reuses.
type RequestParser struct {
	coins   []coin.Version
	ballots []Ballot
	proofs  []Proof
	tickets []Ticket
	paths   []coin.Path
}

// Parse decodes a Request that shares no memory with data and is valid until the next call, or returns ErrMalformed.
// If that error is ErrUnknownKind, the Request has its Op.
func (p *RequestParser) Parse(data []byte) (request Request, err error) {
	err = p.ParseInto(&request, data)
	return request, err
}

// ParseInto is Parse without the copies of request.
func (p *RequestParser) ParseInto(request *Request, data []byte) error {
	*request = Request{}
	request.Coins, request.Ballots, request.Proofs, request.Tickets = p.coins, p.ballots, p.proofs, p.tickets
	decoder := codec{data: data, decoding: true, paths: p.paths}
	request.code(&decoder)
	p.coins, p.ballots, p.proofs = request.Coins[:0], request.Ballots[:0], request.Proofs[:0]
	p.tickets, p.paths = request.Tickets[:0], decoder.paths[:0]
	if request.Op >= OpCount {
		return ErrUnknownKind
	}
	return decoder.finish()
}

// Append appends the encoding of r to buffer.
func (r *Reply) Append(buffer []byte) []byte {
	encoder := codec{data: buffer}
	r.code(&encoder)
	return encoder.data
}

// FixReplyEncoder encodes the replies to OpFix with StatusOK that differ only in their Results.
type FixReplyEncoder struct{ serverState, plaintext []byte }

// Reset takes the other fields from reply.
func (e *FixReplyEncoder) Reset(reply *Reply) {
	encoder := codec{data: e.serverState[:0]}
	reply.codeServerState(&encoder)
	e.serverState = encoder.data
}

// Encode returns what Reply.Append does for results. It is valid until the next call.
func (e *FixReplyEncoder) Encode(results []replica.Result) []byte {
	encoder := codec{data: append(e.plaintext[:0], byte(OpFix), byte(StatusOK))}
	encoder.codeResults(&results)
	e.plaintext = append(encoder.data, e.serverState...)
	return e.plaintext
}

// ParseReply decodes a Reply that shares no memory with data, or returns ErrMalformed.
func ParseReply(data []byte) (Reply, error) {
	var reply Reply
	decoder := codec{data: data, decoding: true}
	reply.code(&decoder)
	return reply, decoder.finish()
}

func (c *codec) codeOp(op *Op) {
	codeVarint(c, op)
	c.require(*op >= OpPoll && *op < OpCount)
}

func (c *codec) codeServer(server *coin.ServerIndex) {
	codeVarint(c, server)
	c.require(*server < coin.MaxServers)
}

func (c *codec) codeVersion(version *coin.Version, next *uint64) {
	codeAscending(c, &version.Coin, next)
	codeVarint(c, &version.Generation)
}

func (c *codec) codePath(path *coin.Path) {
	for level := range path {
		c.codeBytes(path[level][:])
	}
}

func (c *codec) codeOptionalPath(path **coin.Path) {
	present := *path != nil
	if c.codeFlags(&present); !present {
		return
	}
	if c.decoding {
		c.paths = append(c.paths, coin.Path{})
		*path = &c.paths[len(c.paths)-1]
	}
	c.codePath(*path)
}

// maxStatusSize is the largest encoding of a report.
const maxStatusSize = 1 + 5 + 5 + 2*len(coin.Tag{})

// codePadding extends a message to size bytes. While encoding, it began at index start.
func (c *codec) codePadding(start, size int) {
	if !c.decoding {
		c.data = append(c.data, make([]byte, max(start+size-len(c.data), 0))...)
	}
}

func (r *Request) code(c *codec) {
	start := len(c.data)
	c.codeOp(&r.Op)
	switch r.Op {
	case OpPoll:
		if c.decoding {
			r.Poll = new(Poll)
		}
		r.Poll.code(c)
		c.codePadding(start, MinPollSize)
	case OpCheck:
		c.codeFlags(&r.Resolve, &r.NeedsChecksums)
		r.codeCoins(c)
		if len(r.Coins) <= MaxDatagramReports {
			c.codePadding(start, len(r.Coins)*maxStatusSize/MaxAmplification)
		}
	case OpVote:
		c.codeFlags(&r.Resolve, &r.IsAdmitted)
		codeVarint(c, &r.HandledSum)
		r.codeCoins(c)
		r.codeBallots(c)
	case OpAdmit:
		c.codeFlags(&r.IsAdmitted)
	case OpTicket:
		c.codeServer(&r.Target)
		r.codeCoins(c)
		r.codeProofs(c)
	case OpCollect:
		c.codeServer(&r.Target)
		r.codeCoins(c)
		r.Collect.code(c)
		c.codePadding(start, MinCollectSize)
	case OpFix:
		r.codeCoins(c)
		r.codeProofs(c)
		r.codeTickets(c)
	case OpScan:
		if c.decoding {
			r.Scan = new(ScanRequest)
		}
		r.Scan.code(c)
	case OpFreeIDs:
		r.FreeIDs.code(c)
		c.codePadding(start, minFreeIDsSize)
	default:
	}
}

func (r *Request) codeCoins(c *codec) {
	codeLength(c, &r.Coins, MaxRequestCoins)
	c.require(len(r.Coins) > 0)
	var next uint64
	for index := range r.Coins {
		c.codeVersion(&r.Coins[index], &next)
	}
}

func (r *Request) codeBallots(c *codec) {
	c.require(len(c.data) >= len(r.Coins)*len(coin.AuthenticityNumber{}))
	allocate(c, &r.Ballots, len(r.Coins))
	for index := range r.Ballots {
		ballot := &r.Ballots[index]
		c.require(r.Coins[index].Generation < math.MaxUint32)
		codeVarint(c, &ballot.Round)
		c.codeBytes(ballot.Number[:])
		c.codePath(&ballot.Path)
		c.codeBytes(ballot.Memo[:])
		if r.Coins[index].Generation == 0 {
			if codePresence(c, &ballot.MintSignature) {
				c.codeBytes(ballot.MintSignature[:])
			}
			continue
		}
		c.codeBytes(ballot.Token[:])
		c.codeOptionalPath(&ballot.TokenPath)
	}
}

func (r *Request) codeProofs(c *codec) {
	allocate(c, &r.Proofs, len(r.Coins))
	for index := range r.Proofs {
		proof := &r.Proofs[index]
		c.codeBytes(proof.Number[:])
		if r.Op == OpFix {
			c.codeBytes(proof.Tag[:])
		} else {
			c.codeOptionalPath(&proof.Path)
		}
	}
}

func (r *Request) codeTickets(c *codec) {
	const aggregatedFlag = 0x40
	header := uint8(len(r.Tickets))
	if r.IsAggregated {
		header |= aggregatedFlag
	}
	codeFixed(c, &header, 1)
	c.require(header&^aggregatedFlag <= coin.MaxServers)
	if allocate(c, &r.Tickets, int(header&^aggregatedFlag)); c.decoding {
		r.IsAggregated = header&aggregatedFlag != 0
	}
	var expiry uint32
	for index := range r.Tickets {
		ticket := &r.Tickets[index]
		if c.codeTicketHeader(&ticket.Issuer, &ticket.Expiry, &expiry, &ticket.Omitted, len(r.Coins)); !r.IsAggregated {
			c.codeBytes(ticket.MAC[:])
		}
	}
	if r.IsAggregated {
		c.codeBytes(r.AggregateMAC[:])
	}
}

// codeTicketHeader codes an issuer, an expiry and the omitted ones of coinCount coins, and sets *previousExpiry.
// That takes one byte if no coin is omitted and the expiry is within one unit of the previous one.
func (c *codec) codeTicketHeader(issuer *coin.ServerIndex, expiry, previousExpiry *uint32, omitted *[]uint16, coinCount int) {
	const issuerMask, omittedFlag, stepShift, explicitStep = 0x1f, 0x20, 6, 3
	var header byte
	if c.decoding {
		header = c.readByte()
		*issuer, *expiry = coin.ServerIndex(header&issuerMask), *previousExpiry+uint32(header>>stepShift)-1
		c.require(*issuer < coin.MaxServers)
	} else {
		header = byte(*issuer) | byte(min(*expiry-*previousExpiry+1, explicitStep))<<stepShift
		if len(*omitted) > 0 {
			header |= omittedFlag
		}
		c.data = append(c.data, header)
	}
	if header>>stepShift == explicitStep {
		codeVarint(c, expiry)
	}
	*previousExpiry = *expiry
	if header&omittedFlag != 0 {
		c.codeIndexes(omitted, coinCount)
	}
}

// codeIndexes codes ascending indexes below limit.
func (c *codec) codeIndexes(indexes *[]uint16, limit int) {
	codeAscendingSlice(c, indexes, limit)
	c.require(len(*indexes) == 0 || int((*indexes)[len(*indexes)-1]) < limit)
}

func (r *Reply) code(c *codec) {
	c.codeOp(&r.Op)
	codeVarint(c, &r.Status)
	if r.Status != StatusOK {
		return
	}
	// A fix's results come first, so that the replies of one batch end alike. See AppendRelayedAfter.
	if r.Op == OpFix {
		c.codeResults(&r.Results)
	}
	hasChecksums := r.codeServerState(c)
	switch r.Op {
	case OpAdmit:
		c.codeAdmissionDelay(&r.AdmissionDelay)
	case OpPoll:
		if c.decoding {
			r.Notice = new(Notice)
		}
		r.Notice.code(c)
	case OpCheck:
		c.codeReports(&r.Reports)
		if hasChecksums {
			r.codeChecksums(c)
		}
	case OpVote:
		c.codeReports(&r.Reports)
		codeVarint(c, &r.CoveredStamp)
		codeFixed(c, &r.Delays.SlowSyncDelay, 1)
		codeFixed(c, &r.Delays.FleetRoundTrip, 1)
		codeFixed(c, &r.Delays.AbsentCount, 1)
	case OpTicket:
		c.codeResults(&r.Results)
		c.codeTicketHeader(&r.Ticket.Issuer, &r.Ticket.Expiry, new(uint32), &r.Ticket.Omitted, len(r.Results))
		c.codeBytes(r.Ticket.MAC[:])
		c.codeBytes(r.Share[:])
	case OpCollect:
		if c.decoding {
			r.Collect = new(CollectReply)
		}
		r.Collect.code(c)
	case OpScan:
		if c.decoding {
			r.Scan = new(ScanReply)
		}
		r.Scan.code(c)
	case OpFreeIDs:
		c.codeIDRuns(&r.IDRuns)
	default:
	}
}

// codeChecksums omits those of unsettled reports, so a report with its checksum stays within maxStatusSize.
func (r *Reply) codeChecksums(c *codec) {
	allocate(c, &r.Checksums, len(r.Reports))
	for index := range r.Checksums {
		if r.Reports[index].HasSettledNumber() {
			c.codeBytes(r.Checksums[index][:])
		}
	}
}

func (r *Reply) codeServerState(c *codec) (hasChecksums bool) {
	codeFixed(c, &r.Epoch, 8)
	codeVarint(c, &r.Incarnations)
	codeVarint(c, &r.Stamp)
	hasFleetSequence, hasChecksums := r.FleetSequence != 0, r.Checksums != nil
	c.codeFlags(&r.Load.NeedsAdmission, &r.Load.PrefersRelay, &hasFleetSequence, &r.WasSpent, &r.LacksVotes,
		&r.Load.IsLasting, &hasChecksums)
	if hasFleetSequence {
		codeFixed(c, &r.FleetSequence, 1)
	}
	return hasChecksums
}

// codeResults codes the number of results, then only those that are not ResultPass.
func (c *codec) codeResults(results *[]replica.Result) {
	resultCount := uint16(len(*results))
	codeVarint(c, &resultCount)
	c.require(resultCount <= MaxRequestCoins)
	allocate(c, results, int(resultCount))
	failures := FindFailures(*results)
	c.codeIndexes(&failures, len(*results))
	for _, index := range failures {
		if c.failed {
			return
		}
		codeVarint(c, &(*results)[index])
		c.require((*results)[index] < replica.ResultCount)
	}
}

// FindFailures returns the ascending indexes of the results that are not ResultPass.
func FindFailures(results []replica.Result) []uint16 {
	var failures []uint16
	for index, result := range results {
		if result != replica.ResultPass {
			failures = append(failures, uint16(index))
		}
	}
	return failures
}

// ListCovered yields the indexes below coinCount that are not in the ascending omitted.
func ListCovered(coinCount int, omitted []uint16) iter.Seq[int] {
	return func(yield func(int) bool) {
		for index, rest := 0, omitted; index < coinCount; index++ {
			if len(rest) > 0 && int(rest[0]) == index {
				rest = rest[1:]
			} else if !yield(index) {
				return
			}
		}
	}
}
