package checker

import (
	"encoding/binary"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"math/bits"
	"slices"
	"time"
)

// The protocol's constants, restated from docs/protocol.md.
const (
	ServerCount    = 25
	quorumSize     = 13
	fastQuorumSize = 19
	// lockQuorumSize is also the fewest servers with which a transfer or a fix can finish.
	lockQuorumSize = 14
	ticketLifetime = 30 * second
)

const (
	// RecordVersion is the version of the events that this package defines. It also reads the earlier ones.
	RecordVersion = 4
	// AllServers has a bit for every server.
	AllServers = ServerSet(1<<ServerCount - 1)

	// firstLockVersion is the first record of servers that lock. Before it, 13 votes decided a transfer.
	firstLockVersion = 4

	second   = Microseconds(1_000_000)
	rootSize = 16
)

// Microseconds is a time on the shard's monotonic clock, or a duration.
type Microseconds int64

// ToMicroseconds converts duration.
func ToMicroseconds(duration time.Duration) Microseconds {
	return Microseconds(duration.Microseconds())
}

// Duration converts m.
func (m Microseconds) Duration() time.Duration { return time.Duration(m) * time.Microsecond }

// ServerSet has bit i for server i.
type ServerSet uint32

func (s ServerSet) countMembers() int { return bits.OnesCount32(uint32(s)) }

func (s *ServerSet) setMember(server int, isMember bool) { s.setMembers(1<<server, isMember) }

func (s *ServerSet) setMembers(servers ServerSet, isMember bool) {
	*s &^= servers
	if isMember {
		*s |= servers
	}
}

// Tag is the public name of one generation's owner: a Merkle root, then a memo. The zero Tag means none.
type Tag [24]byte

// MarshalText returns t in hexadecimal.
func (t Tag) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, t[:]), nil }

// UnmarshalText also accepts a root alone, as records of version 1 have it.
func (t *Tag) UnmarshalText(text []byte) error {
	if len(text) == 2*rootSize {
		return decodeHex(t[:rootSize], text)
	}
	return decodeHex(t[:], text)
}

// Digest is an epoch, or the name of a ticket.
type Digest uint64

// MarshalText returns d in hexadecimal.
func (d Digest) MarshalText() ([]byte, error) { return fmt.Appendf(nil, "%016x", uint64(d)), nil }

// UnmarshalText is the inverse of MarshalText.
func (d *Digest) UnmarshalText(text []byte) error {
	var decoded [8]byte
	err := decodeHex(decoded[:], text)
	*d = Digest(binary.BigEndian.Uint64(decoded[:]))
	return err
}

func decodeHex(destination, text []byte) error {
	if len(text) != 2*len(destination) {
		return fmt.Errorf("a value has %d hexadecimal digits, expected %d", len(text), 2*len(destination))
	}
	_, err := hex.Decode(destination, text)
	return err
}

// Version is a coin ID and a generation.
type Version [2]uint32

// Event is one observation of a run, and one line of its record. The package documentation defines the fields.
type Event struct {
	Time   Microseconds `json:"t"`
	Type   string       `json:"type"`
	Wallet int          `json:"wallet,omitempty"`
	Copy   int          `json:"copy,omitempty"`
	Server int          `json:"server,omitempty"`
	// OtherServers gave the same Reports as Server in a final audit.
	OtherServers ServerSet `json:"other_servers,omitempty"`

	Op           string       `json:"op,omitempty"`
	Coins        []Version    `json:"coins,omitempty"`
	Ballots      []Ballot     `json:"ballots,omitempty"`
	Target       int          `json:"target,omitempty"`
	Tickets      []TicketName `json:"tickets,omitempty"`
	SentAt       Microseconds `json:"sent_t,omitempty"`
	Status       string       `json:"status,omitempty"`
	Epoch        Digest       `json:"epoch,omitempty"`
	Incarnations uint32       `json:"incarnations,omitempty"`
	Reports      []Report     `json:"reports,omitempty"`
	Results      []string     `json:"results,omitempty"`
	// Roots has, in the final audit's check of written coins, the root that each owner's seed gives.
	Roots []Tag `json:"roots,omitempty"`
	// HasSlot occurs only in records of version 1, and no rule reads it.
	HasSlot bool `json:"has_slot,omitempty"`

	Details Details `json:"details,omitzero"`
}

// Ballot asks a server to vote for Tag.
type Ballot struct {
	Round uint32 `json:"round"`
	Tag   Tag    `json:"tag"`
}

// TicketName identifies a ticket by its issuer and a hash of its MAC.
type TicketName struct {
	Issuer int    `json:"issuer"`
	ID     Digest `json:"id"`
}

// Report is one server's state of one coin.
type Report struct {
	Generation uint32 `json:"generation"`
	Tag        Tag    `json:"tag"`
	// Round is that of Vote. VoteLacksNumber, HasLock and LockRound describe Vote too.
	Round           uint32 `json:"round,omitempty"`
	Vote            Tag    `json:"vote,omitzero"`
	VoteLacksNumber bool   `json:"vote_lacks_number,omitempty"`
	HasLock         bool   `json:"locked,omitempty"`
	LockRound       uint32 `json:"lock_round,omitempty"`
	HasNumber       bool   `json:"has_number,omitempty"`
	IsFenced        bool   `json:"fenced,omitempty"`
}

// Details holds the fields of a header or a phase.
type Details struct {
	Version          int             `json:"version,omitempty"`
	Workload         json.RawMessage `json:"workload,omitempty"`
	Shard            int             `json:"shard,omitempty"`
	ShardCount       int             `json:"shard_count,omitempty"`
	UnixMicroseconds int64           `json:"unix_microseconds,omitempty"`

	Name       string       `json:"name,omitempty"`
	Repetition int          `json:"repetition,omitempty"`
	StartAt    Microseconds `json:"start_t,omitempty"`

	// ServingMask and Incarnations occur only in records of version 1, and no rule reads them.
	ServingMask  uint32   `json:"serving_mask,omitempty"`
	Incarnations []uint32 `json:"incarnations,omitempty"`
}

func isInvalidServer(server int) bool { return server < 0 || server >= ServerCount }

// validate checks every index and length that the rules rely on.
func (e *Event) validate() error {
	if isInvalidServer(e.Server) || isInvalidServer(e.Target) || slices.ContainsFunc(e.Tickets, func(t TicketName) bool { return isInvalidServer(t.Issuer) }) {
		return fmt.Errorf("server is %d, target is %d and tickets are %v, expected 0 to %d for each server", e.Server, e.Target, e.Tickets, ServerCount-1)
	}
	if e.OtherServers != 0 && (e.OtherServers > AllServers || e.Type != "audit" || e.Op != "check") {
		return fmt.Errorf("other_servers is %#x, expected it only for an audit's check, and at most %#x",
			uint32(e.OtherServers), uint32(AllServers))
	}
	ballotCount, reportCount, resultCount := 0, 0, 0
	switch {
	case e.Type == "probe":
		reportCount, resultCount = len(e.Coins), len(e.Coins)
	case e.Type == "holdings":
		resultCount = len(e.Coins)
	case e.Type == "tickets":
	case e.Status != "ok":
		return nil
	case e.Op == "vote":
		ballotCount, reportCount = len(e.Coins), len(e.Coins)
	case e.Op == "check":
		reportCount = len(e.Coins)
	case e.Op == "admit", e.Op == "ticket", e.Op == "fix":
		resultCount = len(e.Coins)
	}
	if len(e.Ballots) != ballotCount || len(e.Reports) != reportCount || len(e.Results) != resultCount || len(e.Roots) > reportCount {
		return fmt.Errorf("op %q has %d ballots, %d reports, %d roots and %d results, expected %d, %d, at most %d and %d",
			e.Op, len(e.Ballots), len(e.Reports), len(e.Roots), len(e.Results), ballotCount, reportCount, reportCount, resultCount)
	}
	return nil
}
