package wallets

import (
	"compress/gzip"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/replica"
	"example.com/lodestone/internal/verify/bench/control"
	"example.com/lodestone/internal/verify/checker"
	"example.com/lodestone/internal/wire"
)

const recordVersion = 1

// event is one line of the record. docs/benchmark.md defines the fields.
type event struct {
	Time   int64  `json:"t"`
	Type   string `json:"type"`
	Wallet *int   `json:"wallet,omitempty"`
	Copy   uint32 `json:"copy,omitempty"`
	Server *int   `json:"server,omitempty"`

	Op           string         `json:"op,omitempty"`
	Coins        [][2]uint32    `json:"coins,omitempty"`
	Ballots      []recordBallot `json:"ballots,omitempty"`
	Target       *int           `json:"target,omitempty"`
	Tickets      []recordTicket `json:"tickets,omitempty"`
	SentAt       int64          `json:"sent_t,omitempty"`
	Status       string         `json:"status,omitempty"`
	Epoch        string         `json:"epoch,omitempty"`
	Incarnations uint32         `json:"incarnations,omitempty"`
	Reports      []recordReport `json:"reports,omitempty"`
	Results      []string       `json:"results,omitempty"`
	HasSlot      bool           `json:"has_slot,omitempty"`

	Details map[string]any `json:"details,omitempty"`
}

type recordBallot struct {
	Round uint32 `json:"round"`
	Tag   string `json:"tag"`
}

type recordTicket struct {
	Issuer int    `json:"issuer"`
	ID     string `json:"id"`
}

type recordReport struct {
	Generation uint32 `json:"generation"`
	Tag        string `json:"tag"`
	Round      uint32 `json:"round,omitempty"`
	Vote       string `json:"vote,omitempty"`
	HasNumber  bool   `json:"has_number,omitempty"`
	IsFenced   bool   `json:"fenced,omitempty"`
}

// recorder writes a shard's record as compressed JSON lines. A nil recorder writes nothing.
type recorder struct {
	shard *shard
	file  *os.File

	mutex      sync.Mutex
	compressor *gzip.Writer
}

func newRecorder(s *shard) (*recorder, error) {
	if err := os.MkdirAll(s.RecordDirectory, 0o750); err != nil {
		return nil, err
	}
	file, err := os.Create(filepath.Join(s.RecordDirectory, fmt.Sprintf("wallets-%d.jsonl.gz", s.Index)))
	if err != nil {
		return nil, err
	}
	r := &recorder{shard: s, file: file}
	r.compressor, err = gzip.NewWriterLevel(file, gzip.BestSpeed)
	r.write(event{Type: "header", Details: map[string]any{
		"version": recordVersion, "workload": s.workload, "shard": s.Index, "shard_count": s.plan.ShardCount, "unix_microseconds": s.origin.UnixMicro(),
	}})
	for index := range s.wallets {
		e := event{Type: "initial", Wallet: new(s.members.FirstWallet + index)}
		for coinIndex := s.members.GetFirstCoinIndex(index); coinIndex < s.members.GetFirstCoinIndex(index+1); coinIndex++ {
			e.Coins = append(e.Coins, [2]uint32{uint32(s.members.GetCoinID(coinIndex)), 1})
		}
		r.write(e)
	}
	return r, err
}

func (r *recorder) write(e event) {
	e.Time = r.shard.getTime().Microseconds()
	line, err := json.Marshal(&e)
	if err == nil {
		r.mutex.Lock()
		_, err = r.compressor.Write(append(line, '\n'))
		r.mutex.Unlock()
	}
	if err != nil {
		r.shard.fail(fmt.Errorf("write the record: %w", err))
	}
}

// flush ends a gzip member, so that the file is complete up to here. If isFinal, it discards later events.
func (r *recorder) flush(isFinal bool) error {
	if r == nil {
		return nil
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	var next io.Writer = r.file
	if isFinal {
		next = io.Discard
	}
	defer r.compressor.Reset(next)
	return errors.Join(r.compressor.Close(), r.file.Sync())
}

func (r *recorder) writePhase(phase control.Phase, start time.Time) {
	if r == nil {
		return
	}
	details := map[string]any{"name": phase.Name, "repetition": phase.Repetition}
	if phase.Name == control.PhaseLoad {
		details["start_t"] = start.Sub(r.shard.origin).Microseconds()
	}
	r.write(event{Type: "phase", Details: details})
}

// newEvent returns an event of w, which is nil for the audit.
func (r *recorder) newEvent(eventType string, w *wallet, coins []coin.Version) event {
	e := event{Type: eventType}
	if w != nil {
		e.Wallet = new(r.shard.members.FirstWallet + int(w.index))
		if w.clientID != w.index {
			e.Copy = w.clientID
		}
	}
	for _, version := range coins {
		e.Coins = append(e.Coins, [2]uint32{uint32(version.Coin), uint32(version.Generation)})
	}
	return e
}

func (r *recorder) writeSave(w *wallet, version coin.Version) {
	if r != nil {
		r.write(r.newEvent("save", w, []coin.Version{version}))
	}
}

func (r *recorder) writeRepair(w *wallet, server coin.ServerIndex, coins []coin.Version) {
	if r != nil {
		e := r.newEvent("repair", w, coins)
		e.Server = new(int(server))
		r.write(e)
	}
}

func (r *recorder) writeRequest(w *wallet, server coin.ServerIndex, request *wire.Request) {
	if r != nil {
		r.write(r.describeRequest("request", w, server, request))
	}
}

// writeReply records a reply together with its request. w is nil for the audit.
func (r *recorder) writeReply(w *wallet, server coin.ServerIndex, request *wire.Request, reply *wire.Reply, sentAt time.Duration) {
	if r == nil {
		return
	}
	e := r.describeRequest("reply", w, server, request)
	if w == nil {
		e.Type = "audit"
	}
	e.SentAt, e.Status = sentAt.Microseconds(), [...]string{"ok", "recovering", "busy"}[reply.Status]
	e.Epoch, e.Incarnations, e.HasSlot = fmt.Sprintf("%016x", reply.Epoch), reply.Incarnations, reply.HasSlot
	for _, report := range reply.Reports {
		recorded := recordReport{uint32(report.Record.Generation), hex.EncodeToString(report.Record.Tag[:]), uint32(report.Round), "", report.HasNumber, report.Fenced}
		if report.HasVote {
			recorded.Vote = hex.EncodeToString(report.Vote[:])
		}
		e.Reports = append(e.Reports, recorded)
	}
	if reply.Notice != nil {
		e.Details = map[string]any{"serving_mask": reply.Notice.Serving, "incarnations": reply.Notice.Incarnations}
	}
	for _, result := range reply.Results {
		e.Results = append(e.Results, result.String())
	}
	if request.Op == wire.OpTicket && slices.Contains(reply.Results, replica.ResultPass) {
		e.Tickets = []recordTicket{describeTicket(server, reply.Ticket)}
	}
	r.write(e)
}

func (r *recorder) describeRequest(eventType string, w *wallet, server coin.ServerIndex, request *wire.Request) event {
	e := r.newEvent(eventType, w, request.Coins)
	e.Server, e.Op = new(int(server)), request.Op.String()
	for position := range request.Ballots {
		tag := checker.GetBallotTag(server, request, position)
		e.Ballots = append(e.Ballots, recordBallot{uint32(request.Ballots[position].Round), hex.EncodeToString(tag[:])})
	}
	for _, ticket := range request.Tickets {
		e.Tickets = append(e.Tickets, describeTicket(ticket.Issuer, ticket))
	}
	if request.Op == wire.OpTicket {
		e.Target = new(int(request.Target))
	}
	return e
}

// describeTicket names a ticket by a hash of its MAC.
func describeTicket(issuer coin.ServerIndex, ticket wire.Ticket) recordTicket {
	digest := sha256.Sum256(ticket.MAC[:])
	return recordTicket{int(issuer), hex.EncodeToString(digest[:8])}
}
