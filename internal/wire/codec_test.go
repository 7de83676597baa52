package wire

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"math"
	"os"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/protocol/replica"
	"example.com/lodestone/internal/protocol/ticket"
)

var updateGolden = flag.Bool("update", false, "rewrite the golden files in testdata")

// format is one family of messages, with an example of each kind.
type format struct {
	name     string
	examples []any
	encode   func(any) []byte
	parse    func([]byte) (any, error)
}

var (
	exampleCoins   = []coin.Version{{Coin: 0, Generation: 1}, {Coin: 1, Generation: 300}, {Coin: math.MaxUint32, Generation: 2}}
	exampleRecord  = quorum.Record{Generation: 2, Tag: coin.Tag{3, 23: 1}}
	exampleReports = []quorum.Report{
		{}, {Record: exampleRecord, HasNumber: true}, {Record: exampleRecord, Round: 4, Vote: coin.Tag{5, 23: 2}, HasVote: true, Fenced: true},
		{Round: 4, VoteRound: 3, LockRound: 2, Permit: quorum.PermitNone, Vote: coin.Tag{5}, HasVote: true, HasVoteNumber: true, HasLock: true},
		{Round: 1, Permit: quorum.PermitOne, Vote: coin.Tag{6}, Fenced: true, Rejoined: true, IsRefuted: true},
	}
	exampleResults  = []replica.Result{replica.ResultPass, replica.ResultOlder, replica.ResultPass, replica.ResultIssuerTimeout}
	examplePath     = coin.Path{{1}, {2}, {3}, {4}, {5}}
	exampleProof    = Proof{Number: coin.AuthenticityNumber{6}, Path: &examplePath}
	exampleFixProof = Proof{Number: coin.AuthenticityNumber{6}, Tag: coin.Tag{7}}
	exampleTicket   = Ticket{Issuer: 24, Expiry: 70000, MAC: [8]byte{7}}
	exampleSet      = []replica.Incarnation{{Server: 0, ID: 1}, {Server: 24, ID: math.MaxUint64, Predecessors: []uint64{2, 3}, KeyNumber: 2, Signature: bytes.Repeat([]byte{7}, 64), Number: 3, Horizon: 900, Trust: replica.TrustEstablished}}
	exchange        = Exchange{ID: 8, Epoch: 9}
	proposals       = []quorum.Proposal{{Coin: 4, Record: exampleRecord}, {Coin: 900, Record: exampleRecord, Round: 1}}
)

var requestFormat = format{
	name: "requests",
	examples: []any{
		Request{Op: OpPoll, Poll: &Poll{
			Subscriber: 1, Sequence: 2, IsBackup: true, Partner: 24, IsLarge: true, Pending: 6, Handled: [25]uint32{24: 3}, Stamps: Stamps{Vote: 4, Repair: 500, Repaired: 8},
		}},
		Request{Op: OpCheck, Resolve: true, NeedsChecksums: true, Coins: exampleCoins},
		Request{Op: OpPoll, Poll: &Poll{Cookie: 7, Recent: []RecentCoin{{exampleCoins[1], 700}, {exampleCoins[0], 3}}}},
		Request{Op: OpAdmit},
		Request{Op: OpFreeIDs, FreeIDs: FreeIDsRequest{Start: 300, Count: MaxFreeIDs}},
		Request{Op: OpVote, IsAdmitted: true, HandledSum: 25, Coins: []coin.Version{{Coin: 3}, {Coin: 4, Generation: 1}, {Coin: 9, Generation: 2}}, Ballots: []Ballot{
			{Number: coin.AuthenticityNumber{1}, Path: examplePath, MintSignature: &[64]byte{2}},
			{Number: coin.AuthenticityNumber{3}, Path: examplePath, Memo: coin.Memo{7}, Token: coin.SpendToken{4}},
			{Round: 2, Number: coin.AuthenticityNumber{5}, Token: coin.SpendToken{6}, TokenPath: &examplePath},
		}},
		Request{Op: OpTicket, Target: 24, Coins: exampleCoins[:2], Proofs: []Proof{{Number: coin.AuthenticityNumber{1}}, exampleProof}},
		Request{Op: OpFix, Coins: exampleCoins[:1], Proofs: []Proof{exampleFixProof}, Tickets: []Ticket{{Issuer: 3, Expiry: 700}, {Issuer: 4, Expiry: 701}}, IsAggregated: true, AggregateMAC: ticket.MAC{1, 7: 2}},
		Request{Op: OpFix, Coins: exampleCoins[:2], Proofs: []Proof{exampleFixProof, {Tag: coin.Tag{23: 8}}}, Tickets: []Ticket{exampleTicket, {Issuer: 1, Omitted: []uint16{1}}}},
		Request{Op: OpScan, Scan: &ScanRequest{Start: 16384, Count: MaxScanCoins, Key: coin.FindKey{7}, IncludesUnlabeled: true, KnownRecords: &ScanDigest{8}}},
		Request{Op: OpCollect, Target: 24, Coins: exampleCoins, Collect: Collect{Notice: 5, Holders: 1<<25 - 2, AsksAll: true}},
	},
	encode: func(message any) []byte { return new(message.(Request)).Append(nil) },
	parse:  func(data []byte) (any, error) { return new(RequestParser).Parse(data) },
}

var replyFormat = format{
	name: "replies",
	examples: []any{
		Reply{Op: OpVote, Status: StatusRecovering},
		Reply{Op: OpAdmit, Load: Load{NeedsAdmission: true, PrefersRelay: true}, AdmissionDelay: MaxAdmissionDelay},
		Reply{Op: OpFix, Status: StatusBusy},
		Reply{Op: OpFreeIDs, IDRuns: []uint32{0, 3, math.MaxUint32}},
		Reply{Op: OpCheck, FleetSequence: 255},
		Reply{Op: OpVote, Delays: Delays{SlowSyncDelay: 5, FleetRoundTrip: 50, AbsentCount: 2}},
		Reply{Op: OpPoll, Epoch: 9, Incarnations: 2, Stamp: 700, Notice: &Notice{
			Serving: 1<<25 - 2, IsSubscribed: true, Sequence: 2, Recoveries: []Recovery{{Server: 24, From: 1, To: 3, Horizon: 400}},
			Repairs: []RepairNotice{{ID: 5, Target: 24, Relays: 6}}, QueueDelay: 1500 * time.Millisecond,
		}},
		Reply{Op: OpPoll, Notice: &Notice{Cookie: 7, Held: 2, Results: []FixResult{{Target: 24, Frame: []byte{1, 2}}}}},
		Reply{Op: OpPoll, Notice: &Notice{IsPushed: true, Repairs: []RepairNotice{{
			ID: 5, Coins: exampleCoins, Tickets: &CollectReply{State: CollectTicketed, Tickets: []BoxedTicket{{Issuer: 1}}},
		}}}},
		Reply{Op: OpCheck, Epoch: math.MaxUint64, Reports: exampleReports},
		Reply{Op: OpCheck, Reports: []quorum.Report{{}, {HasNumber: true}}, Checksums: []coin.NumberChecksum{{}, {1, 3: 2}}},
		Reply{Op: OpVote, Reports: exampleReports[1:], CoveredStamp: 708},
		Reply{Op: OpTicket, Results: exampleResults, Ticket: exampleTicket, Share: ticket.Share{1, 15: 2}},
		Reply{Op: OpFix, Results: make([]replica.Result, MaxRequestCoins)},
		Reply{Op: OpScan, Scan: &ScanReply{
			Count: 4096, Limit: 1 << 32, HasFence: true,
			Records: []ScanEntry{{exampleCoins[0], [4]byte{1}, true}, {exampleCoins[2], [4]byte{2}, false}}, Votes: []ScanEntry{{exampleCoins[0], [4]byte{3}, true}},
		}},
		Reply{Op: OpCollect, Collect: &CollectReply{Wait: 300 * time.Millisecond}},
		Reply{Op: OpCollect, Collect: &CollectReply{State: CollectUnreachable, Relays: 6}},
		Reply{Op: OpCollect, Collect: &CollectReply{State: CollectTicketed, Repair: 1, Collection: 2, Epoch: 3, Answered: 1<<24 | 3, Roots: []coin.Root{{5}}, Tickets: []BoxedTicket{
			{Issuer: 1, Process: 4, Expiry: 70000, Box: ticket.Box{5, 27: 6}}, {Issuer: 24, Omitted: []uint16{1, 700}},
		}}},
	},
	encode: func(message any) []byte { return new(message.(Reply)).Append(nil) },
	parse:  func(data []byte) (any, error) { return ParseReply(data) },
}

var peerFormat = format{
	name: "peer_messages",
	examples: []any{
		&Heartbeat{Process: 1, Epoch: 2, HasIncarnation: true, Serving: true, MACKey: [32]byte{3}, Own: LogPosition{4, 5}, Seen: LogPosition{6, 7},
			Incarnations: 8, Clock: 9 * time.Second, BlockCount: 10, EmptyRanges: []uint16{1, 3}, Live: 12, IsDiscarded: true, MergedRevision: 13, Set: exampleSet},
		&Heartbeat{Process: 1, IsMigrating: true, Sequence: 300, Echo: 2, GenerationCeiling: 3},
		&SetRead{Exchange: exchange},
		&SetReply{Exchange: exchange, Process: 1, Serving: true, Set: exampleSet},
		&Query{Exchange: exchange, Coins: []coin.ID{0, 1, math.MaxUint32}},
		&QueryReply{Exchange: exchange, Reports: exampleReports},
		&TicketCheck{ID: 8, Coins: []coin.Version{exampleCoins[2], exampleCoins[0]}},
		&TicketCheckReply{Exchange: exchange, Process: 1, Uptime: 121, Refused: []uint16{1}},
		&Propose{Exchange: exchange, IsLock: true, Proposals: proposals},
		&Endorse{Exchange: exchange, Omitted: []uint16{1}, MACs: [25][8]byte{24: {1}}},
		&Certify{IsLock: true, Proposals: proposals, Endorsements: []Endorsement{{Issuer: 24, Omitted: []uint16{1}, MAC: [8]byte{2}}}},
		&Compare{Exchange: exchange, Key: &[16]byte{9}, Mode: CompareSketch, Blocks: []BlockSketch{{Block: 3, Sketch: []byte{0x21, 0, 0, 0}}, {Block: 5}}},
		&CompareReply{Exchange: exchange, Mode: CompareFull, Serving: true, IsMigrating: true, Blocks: []BlockReport{{
			Block: 3, Digest: [16]byte{1}, Idle: []BlockRecord{{Offset: 1}, {Offset: 7, Record: exampleReports[2].Record}},
			Active: []BlockEntry{{Offset: BlockSize - 1, Report: exampleReports[2]}},
		}}},
		&Diff{Exchange: exchange, FirstBlock: 2, EndBlock: BlockLimit, Checksums: []BlockChecksum{{Block: 3, Checksum: 4}}, Digests: []BlockDigest{{Block: 3, Digest: [16]byte{5}}}},
		&DiffReply{Exchange: exchange, NextBlock: 5, Blocks: []BlockGenerations{{Block: 3, Generations: []coin.Generation{0, 200}, Tags: []coin.Tag{{}, {1}}}}},
		&Close{Exchange: exchange, HasLeft: true, IsChecked: true, Rounds: proposals},
		&IssueRequest{Exchange: exchange, Target: 24, RootIssuer: 3, Coins: []coin.Version{exampleCoins[2], exampleCoins[0], exampleCoins[1]}, Lengths: []uint16{1, 2}},
		&IssueReply{Exchange: exchange, Process: 1, Expiry: 70000, Boxes: []ticket.Box{{}, {2, 27: 3}}, Refused: []uint16{0},
			Roots: []coin.Root{{}, {15: 4}}},
		&MigrationStatus{Epoch: 1, Stage: MigrationSettled, Digest: [32]byte{2, 31: 3}},
		&MigrationStatus{Epoch: 1, Stage: MigrationFinished, IsAnswer: true},
		&Ping{SentAt: 1, Echo: 2, Queueing: 3, Overload: OverloadStatus{IsLimiting: true, SyncDelay: 3}, Repair: RepairStatus{Process: 4, Epoch: 5, Issuers: 6, ServingDelay: 7 * time.Second, Allowance: 8, Targets: 9, HeldCoins: 10, IsBacklogged: true}},
	},
	encode: func(message any) []byte { return EncodePeerMessage(message.(PeerMessage)) },
	parse:  func(data []byte) (any, error) { return ParsePeerMessage(data) },
}

var formats = []format{requestFormat, replyFormat, peerFormat}

func (f format) checkRoundTrip(t *testing.T, message any) {
	t.Helper()
	if parsed, err := f.parse(f.encode(message)); err != nil || !reflect.DeepEqual(parsed, message) {
		t.Errorf("round trip = %+v, %v, expected %+v", parsed, err, message)
	}
}

// A change to these files needs a new Version once a release is deployed.
func TestEncodingsMatchGoldenFiles(t *testing.T) {
	for _, f := range formats {
		var actual strings.Builder
		for _, message := range f.examples {
			fmt.Fprintf(&actual, "%x\n", f.encode(message))
			f.checkRoundTrip(t, message)
		}
		path := "testdata/" + f.name + ".hex"
		if *updateGolden {
			if err := os.WriteFile(path, []byte(actual.String()), 0o644); err != nil {
				t.Fatal(err)
			}
		}
		if expected, err := os.ReadFile(path); err != nil || actual.String() != string(expected) {
			t.Errorf("the encodings differ from %s (read error: %v); if that is intended, run go test -update", path, err)
		}
	}
}

func TestTruncatedMessagesAreMalformed(t *testing.T) {
	for _, f := range formats {
		for _, message := range f.examples {
			data := f.encode(message)
			var variants [][]byte
			if request, ok := message.(Request); ok && (request.Op == OpPoll || request.Op == OpCheck || request.Op == OpCollect || request.Op == OpFreeIDs) {
				// Padding of any length follows the last field, which is not 0 in the examples.
				data = bytes.TrimRight(data, "\x00")
			}
			for length := range data {
				variants = append(variants, data[:length])
			}
			for _, variant := range variants {
				if _, err := f.parse(variant); !errors.Is(err, ErrMalformed) {
					t.Errorf("%s: parsing %x: error = %v, expected ErrMalformed", f.name, variant, err)
				}
			}
		}
	}
}

func TestMessagesOutsideLimitsAreMalformed(t *testing.T) {
	tooManyCoins := make([]coin.Version, MaxRequestCoins+1)
	for index := range tooManyCoins {
		tooManyCoins[index].Coin = coin.ID(index)
	}
	requestFormat.checkRoundTrip(t, Request{Op: OpCheck, Coins: tooManyCoins[:MaxRequestCoins]})
	makeFix := func(proof Proof, tickets ...Ticket) Request {
		return Request{Op: OpFix, Coins: exampleCoins[:1], Proofs: []Proof{proof}, Tickets: tickets}
	}
	for name, test := range map[string]struct {
		format  format
		message any
	}{
		"operation 0":               {requestFormat, Request{}},
		"unknown operation":         {requestFormat, Request{Op: OpCount}},
		"no coins":                  {requestFormat, Request{Op: OpCheck}},
		"too many coins":            {requestFormat, Request{Op: OpCheck, Coins: tooManyCoins}},
		"repeated coin":             {requestFormat, Request{Op: OpCheck, Coins: []coin.Version{{Coin: 5}, {Coin: 5}}}},
		"descending coins":          {requestFormat, Request{Op: OpCheck, Coins: []coin.Version{{Coin: 5}, {Coin: 2}}}},
		"vote on last generation":   {requestFormat, Request{Op: OpVote, Coins: []coin.Version{{Generation: math.MaxUint32}}, Ballots: []Ballot{{}}}},
		"target 25":                 {requestFormat, Request{Op: OpTicket, Target: 25, Coins: exampleCoins[:1], Proofs: []Proof{{}}}},
		"collection for target 25":  {requestFormat, Request{Op: OpCollect, Target: 25, Coins: exampleCoins}},
		"collection without coins":  {requestFormat, Request{Op: OpCollect}},
		"box of issuer 25":          {replyFormat, Reply{Op: OpCollect, Collect: &CollectReply{State: CollectTicketed, Tickets: []BoxedTicket{{Issuer: 25}}}}},
		"lists longer than coins":   {peerFormat, &IssueRequest{Coins: exampleCoins, Lengths: []uint16{2, 2}}},
		"lists shorter than coins":  {peerFormat, &IssueRequest{Coins: exampleCoins, Lengths: []uint16{2}}},
		"issuer 25":                 {requestFormat, makeFix(exampleProof, Ticket{Issuer: 25})},
		"26 tickets":                {requestFormat, makeFix(exampleProof, make([]Ticket, 26)...)},
		"omitted index too high":    {requestFormat, makeFix(exampleProof, Ticket{Omitted: []uint16{1}})},
		"unknown result":            {replyFormat, Reply{Op: OpFix, Results: []replica.Result{replica.ResultCount}}},
		"too many results":          {replyFormat, Reply{Op: OpFix, Results: make([]replica.Result, MaxRequestCoins+1)}},
		"incarnation of server 25":  {peerFormat, &SetReply{Set: []replica.Incarnation{{Server: 25}}}},
		"block past the last coin":  {peerFormat, &Compare{Blocks: []BlockSketch{{Block: 1 << 32 / BlockSize}}}},
		"run without an end":        {peerFormat, &Heartbeat{EmptyRanges: []uint16{1}}},
		"partial sketch word":       {peerFormat, &Compare{Blocks: []BlockSketch{{Sketch: []byte{1}}}}},
		"too many blocks":           {peerFormat, &Compare{Blocks: make([]BlockSketch, MaxComparedBlocks+1)}},
		"offset past the block":     {peerFormat, &CompareReply{Blocks: []BlockReport{{Idle: []BlockRecord{{Offset: BlockSize}}}}}},
		"omitted proposal too high": {peerFormat, &Certify{Proposals: proposals, Endorsements: []Endorsement{{Omitted: []uint16{2}}}}},
	} {
		if _, err := test.format.parse(test.format.encode(test.message)); !errors.Is(err, ErrMalformed) {
			t.Errorf("%s: error = %v, expected ErrMalformed", name, err)
		}
	}
}

func TestEveryOperationAndResultHasADistinctName(t *testing.T) {
	var names []string
	for op := range OpCount {
		names = append(names, op.String())
	}
	for result := range replica.ResultCount {
		names = append(names, result.String())
	}
	if distinct := slices.Compact(slices.Sorted(slices.Values(names))); len(distinct) != len(names) {
		t.Errorf("names = %v, expected no repetition", names)
	}
}

// fuzzParser checks that whatever the parser accepts survives a round trip.
func (f format) fuzzParser(fuzzer *testing.F) {
	for _, message := range f.examples {
		fuzzer.Add(f.encode(message))
	}
	fuzzer.Fuzz(func(t *testing.T, data []byte) {
		if message, err := f.parse(data); err == nil {
			f.checkRoundTrip(t, message)
		} else if !errors.Is(err, ErrMalformed) {
			t.Errorf("error = %v, expected ErrMalformed", err)
		}
	})
}

func FuzzParseRequest(f *testing.F)     { requestFormat.fuzzParser(f) }
func FuzzParseReply(f *testing.F)       { replyFormat.fuzzParser(f) }
func FuzzParsePeerMessage(f *testing.F) { peerFormat.fuzzParser(f) }

// A server parses all requests of a batch, also malformed ones, into one Request with one RequestParser.
func FuzzReusedParserKeepsNothingOfAnEarlierRequest(f *testing.F) {
	for _, earlier := range requestFormat.examples {
		for _, later := range requestFormat.examples {
			f.Add(requestFormat.encode(earlier), requestFormat.encode(later))
		}
	}
	f.Fuzz(func(t *testing.T, earlier, later []byte) {
		var parser RequestParser
		var actual Request
		_ = parser.ParseInto(&actual, earlier)
		input := bytes.Clone(later)
		err := parser.ParseInto(&actual, input)
		clear(input)
		expected, expectedErr := new(RequestParser).Parse(later)
		if !errors.Is(err, expectedErr) {
			t.Fatalf("error = %v, expected %v", err, expectedErr)
		}
		// A reused slice is empty instead of nil.
		for _, request := range []*Request{&actual, &expected} {
			request.Coins = append([]coin.Version(nil), request.Coins...)
			request.Ballots = append([]Ballot(nil), request.Ballots...)
			request.Proofs = append([]Proof(nil), request.Proofs...)
			request.Tickets = append([]Ticket(nil), request.Tickets...)
		}
		if err == nil && !reflect.DeepEqual(actual, expected) {
			t.Errorf("the reused parser returned %+v, expected %+v", actual, expected)
		}
	})
}
