package wire

import (
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
)

// Query asks for a report on each of the ascending Coins.
type Query struct {
	Exchange
	Coins []coin.ID
}

// QueryReply answers Query. A server that is not serving reports every coin as fenced, and not rejoined.
type QueryReply struct {
	Exchange
	Reports []quorum.Report
}

// Propose asks for an endorsement of Proposals, which are ascending by coin.
type Propose struct {
	Exchange
	// IsLock asks about the receiver's locks instead of its votes.
	IsLock    bool
	Proposals []quorum.Proposal
}

// Endorse attests every proposal but the Omitted indexes, with one MAC per receiving server.
type Endorse struct {
	Exchange
	Omitted []uint16
	MACs    [coin.MaxServers][8]byte
}

// Endorsement is the part of an Endorse that one server can verify.
type Endorsement struct {
	Issuer  coin.ServerIndex
	Omitted []uint16
	MAC     [8]byte
}

// Certify passes on the Endorsements of a Propose.
type Certify struct {
	IsLock       bool
	Proposals    []quorum.Proposal
	Endorsements []Endorsement
}

// Close asks the receiver to leave a round, unless it has. Each of Rounds, which is
// ascending by coin, has the sender's Record, and that Round of the next generation.
type Close struct {
	Exchange
	// HasLeft means that the sender has left these rounds. Otherwise it has a stalled vote in each.
	HasLeft bool
	// IsChecked means that a wallet's check waits for these coins.
	IsChecked bool
	Rounds    []quorum.Proposal
}

func (*Query) getKind() uint8      { return kindQuery }
func (*QueryReply) getKind() uint8 { return kindQueryReply }
func (*Propose) getKind() uint8    { return kindPropose }
func (*Endorse) getKind() uint8    { return kindEndorse }
func (*Certify) getKind() uint8    { return kindCertify }
func (*Close) getKind() uint8      { return kindClose }

func (m *Query) code(c *codec) {
	m.Exchange.code(c)
	codeAscendingSlice(c, &m.Coins, MaxRequestCoins)
}

func (m *QueryReply) code(c *codec) {
	m.Exchange.code(c)
	c.codeReports(&m.Reports)
}

func (c *codec) codeProposals(proposals *[]quorum.Proposal) {
	codeLength(c, proposals, MaxRequestCoins)
	var next uint64
	for index := range *proposals {
		proposal := &(*proposals)[index]
		codeAscending(c, &proposal.Coin, &next)
		codeVarint(c, &proposal.Record.Generation)
		c.codeBytes(proposal.Record.Tag[:])
		codeVarint(c, &proposal.Round)
	}
}

func (m *Propose) code(c *codec) {
	m.Exchange.code(c)
	c.codeFlags(&m.IsLock)
	c.codeProposals(&m.Proposals)
}

func (m *Endorse) code(c *codec) {
	m.Exchange.code(c)
	c.codeIndexes(&m.Omitted, MaxRequestCoins)
	for server := range m.MACs {
		c.codeBytes(m.MACs[server][:])
	}
}

func (m *Certify) code(c *codec) {
	c.codeFlags(&m.IsLock)
	c.codeProposals(&m.Proposals)
	codeLength(c, &m.Endorsements, len(Endorse{}.MACs))
	for index := range m.Endorsements {
		endorsement := &m.Endorsements[index]
		c.codeServer(&endorsement.Issuer)
		c.codeIndexes(&endorsement.Omitted, len(m.Proposals))
		c.codeBytes(endorsement.MAC[:])
	}
}

func (m *Close) code(c *codec) {
	m.Exchange.code(c)
	c.codeFlags(&m.HasLeft, &m.IsChecked)
	c.codeProposals(&m.Rounds)
}
