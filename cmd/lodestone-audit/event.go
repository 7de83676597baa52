package main

import (
	"fmt"
	"math/bits"
	"slices"
	"strings"
)

// The protocol's constants, restated from docs/protocol.md.
const (
	serverCount    = 25
	quorumSize     = 13
	fastQuorumSize = 19
	ticketLifetime = 30 * second
)

const (
	recordVersion = 1
	second        = microseconds(1_000_000)
)

// microseconds is a time on the shard's monotonic clock, or a duration.
type microseconds int64

// serverSet has one bit per server.
type serverSet uint32

func (s serverSet) countMembers() int { return bits.OnesCount32(uint32(s)) }

func (s *serverSet) setMember(server int, isMember bool) {
	*s &^= 1 << server
	if isMember {
		*s |= 1 << server
	}
}

// ownerTag is the public name of one generation's owner. The zero ownerTag means none.
type ownerTag [24]byte

// coinVersion is a coin ID and a generation.
type coinVersion [2]uint32

// event is one line of a record. docs/benchmark.md defines the fields.
// The JSON tags outside Details let the tests compare decodeEvent with encoding/json.
type event struct {
	Time         microseconds `json:"t"`
	SentAt       microseconds `json:"sent_t"`
	Type, Op     string
	Wallet, Copy int
	Server       int
	Target       int
	Status       string
	Epoch        string
	Incarnations uint32
	Coins        []coinVersion
	Ballots      []ballot
	Tickets      []ticketName
	Reports      []coinReport
	Results      []string
	Details      struct {
		Version  int
		Name     string
		StartAt  microseconds `json:"start_t"`
		Workload struct{ Faults []fault }
	}
}

type ballot struct{ Tag ownerTag }

type ticketName struct {
	Issuer int
	ID     string
}

// coinReport is one server's state of one coin.
type coinReport struct {
	Generation uint32
	Tag, Vote  ownerTag
	Round      uint32
	HasNumber  bool `json:"has_number"`
	IsFenced   bool `json:"fenced"`
}

// isIgnoredRequest reports whether line is a request other than a fix. Those are
// half of a record, and each reply repeats its request.
func isIgnoredRequest(line string) bool {
	return strings.Contains(line, `"type":"request"`) && !strings.Contains(line, `fix"`)
}

// parseEvent decodes line and validates every index and length that the rules rely on.
func parseEvent(line string) (*event, error) {
	e, err := decodeEvent(line)
	if err != nil {
		return nil, err
	}
	servers := []int{e.Server, e.Target}
	for _, ticket := range e.Tickets {
		servers = append(servers, ticket.Issuer)
	}
	for _, fault := range e.Details.Workload.Faults {
		servers = append(servers, fault.Servers...)
	}
	if slices.Min(servers) < 0 || slices.Max(servers) >= serverCount {
		return nil, fmt.Errorf("server indexes are %v, expected 0 to %d", servers, serverCount-1)
	}
	ballotCount, reportCount, resultCount := 0, 0, 0
	switch e.Op {
	case "vote":
		ballotCount, reportCount = len(e.Coins), len(e.Coins)
	case "check":
		reportCount = len(e.Coins)
	case "admit", "ticket", "fix":
		resultCount = len(e.Coins)
	}
	if e.Status == "ok" && (len(e.Ballots) != ballotCount || len(e.Reports) != reportCount || len(e.Results) != resultCount) {
		return nil, fmt.Errorf("%s reply has %d ballots, %d reports and %d results, expected %d, %d and %d",
			e.Op, len(e.Ballots), len(e.Reports), len(e.Results), ballotCount, reportCount, resultCount)
	}
	return e, nil
}
