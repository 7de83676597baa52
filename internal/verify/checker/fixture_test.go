package checker

import (
	"bytes"
	"compress/gzip"
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"testing"
)

const (
	testCoin      = 5
	payer, payee  = 0, 1
	rival         = 2
	targetServer  = 24
	initialTag    = "111111111111111111111111111111111111111111111111"
	payeeTag      = "222222222222222222222222222222222222222222222222"
	rivalTag      = "333333333333333333333333333333333333333333333333"
	eventInterval = 10
)

type fields = map[string]any

// recordBuilder writes the record of a shard with one coin, which payer owns at first.
type recordBuilder struct {
	text bytes.Buffer
	now  Microseconds
}

func newRecordBuilder(faults ...fields) *recordBuilder {
	b := new(recordBuilder)
	b.addEvent(fields{"type": "header", "details": fields{"version": RecordVersion, "workload": fields{"faults": faults}}})
	b.addEvent(fields{"type": "initial", "wallet": payer, "coins": listCoins(1)})
	b.addPhase("load")
	return b
}

func formatDigest(value Microseconds) string { return fmt.Sprintf("%016x", value) }

func listCoins(generation int) [][2]int { return [][2]int{{testCoin, generation}} }

// addEvent appends the union of parts, in which later ones override earlier ones.
func (b *recordBuilder) addEvent(parts ...fields) {
	b.now += eventInterval
	merged := fields{"t": b.now}
	for _, part := range parts {
		maps.Copy(merged, part)
	}
	if err := json.NewEncoder(&b.text).Encode(merged); err != nil {
		panic(err)
	}
}

func (b *recordBuilder) addPhase(name string) {
	b.addEvent(fields{"type": "phase", "details": fields{"name": name, "start_t": b.now}})
}

func (b *recordBuilder) addReply(server int, op string, generation int, parts ...fields) {
	b.addEvent(append([]fields{{
		"type": "reply", "wallet": payee, "server": server, "op": op, "coins": listCoins(generation),
		"sent_t": b.now + 1, "status": "ok", "epoch": formatDigest(1), "incarnations": 1,
	}}, parts...)...)
}

func buildReport(generation int, tag string, parts ...fields) fields {
	report := fields{"generation": generation, "tag": tag, "has_number": true}
	for _, part := range parts {
		maps.Copy(report, part)
	}
	return fields{"reports": []fields{report}}
}

func buildResult(result string) fields { return fields{"results": []string{result}} }

func buildVote(parts ...fields) fields {
	return buildReport(1, initialTag, append(parts, fields{"vote": payeeTag})...)
}

// addVoteReplies adds the replies of the servers from first to before end to payee's ballot.
func (b *recordBuilder) addVoteReplies(first, end int, parts ...fields) {
	for server := first; server < end; server++ {
		b.addReply(server, "vote", 1, append([]fields{{"ballots": []fields{{"tag": payeeTag}}}}, parts...)...)
	}
}

func (b *recordBuilder) addSave(wallet, generation int) {
	b.addEvent(fields{"type": "save", "wallet": wallet, "coins": listCoins(generation)})
}

// addPayment has payee save generation 2 on 19 votes.
func (b *recordBuilder) addPayment() {
	b.addVoteReplies(0, fastQuorumSize, buildVote())
	b.addSave(payee, 2)
}

// addTickets adds the tickets of the servers from first to before end, and returns their names.
func (b *recordBuilder) addTickets(first, end, generation int, parts ...fields) (names []fields) {
	for server := first; server < end; server++ {
		names = append(names, fields{"issuer": server, "id": formatDigest(b.now)})
		b.addReply(server, "ticket", generation, append([]fields{buildResult("pass"), {"target": targetServer, "tickets": names[len(names)-1:]}}, parts...)...)
	}
	return names
}

// addCollectedTickets adds the tickets of the first count servers for generation 2 in one event, and returns their names.
func (b *recordBuilder) addCollectedTickets(count int) (names []fields) {
	for server := range count {
		names = append(names, fields{"issuer": server, "id": formatDigest(b.now)})
	}
	b.addEvent(fields{"type": "tickets", "wallet": payee, "target": targetServer, "coins": listCoins(2), "sent_t": b.now + 1, "epoch": formatDigest(1), "tickets": names})
	return names
}

func (b *recordBuilder) addFixReply(generation int, tickets []fields, parts ...fields) {
	b.addReply(targetServer, "fix", generation, append([]fields{buildResult("pass"), {"tickets": tickets}}, parts...)...)
}

func (b *recordBuilder) addHolding(wallet, generation int, state string) {
	b.addEvent(fields{"type": "holdings", "wallet": wallet, "coins": listCoins(generation)}, buildResult(state))
}

// addAudit adds a final audit, after payee's payment, in which the first passingCount servers pass.
func (b *recordBuilder) addAudit(passingCount, generation int, tag string) {
	b.addPhase("audit")
	b.addHolding(payee, 2, "spendable")
	for server := range passingCount {
		b.addReply(server, "check", generation, fields{"type": "audit"}, buildReport(generation, tag))
		b.addReply(server, "ticket", generation, fields{"type": "audit"}, buildResult("pass"))
	}
}

func compressText(text []byte) []byte {
	var compressed bytes.Buffer
	compressor := gzip.NewWriter(&compressed)
	_, _ = compressor.Write(text) // A bytes.Buffer never fails.
	_ = compressor.Close()
	return compressed.Bytes()
}

// writeRecordFile returns the path of a new record file with content.
func writeRecordFile(t *testing.T, content []byte) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), "wallets-0.jsonl.gz")
	if err := os.WriteFile(path, content, 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}
