package checker

import (
	"fmt"
	"slices"
	"strings"
	"testing"
)

// buildCompleteRecord returns a record of several batches whose audit finds passingCount passing servers.
func buildCompleteRecord(passingCount int) []byte {
	b := newRecordBuilder()
	b.addPayment()
	for b.text.Len() < 3*batchBytes {
		b.addFixReply(2, b.addTickets(0, 13, 2))
	}
	b.addAudit(passingCount, 2, payeeTag)
	return b.text.Bytes()
}

func TestCheckRecord(t *testing.T) {
	text := buildCompleteRecord(ServerCount)
	complete := compressText(text)
	appendLine := func(line string) []byte { return slices.Concat(complete, compressText([]byte(line))) }
	for _, c := range []struct {
		name           string
		content        []byte
		violationCount int
		expectedError  string
	}{
		{"complete", complete, 0, "<nil>"},
		{"unhealed", compressText(buildCompleteRecord(24)), 1, "<nil>"},
		{"lost server", appendLine(`{"type":"lost_server","server":24}`), 0, "lacks a lost server"},
		{"truncated", complete[:len(complete)-100], 0, "unexpected EOF"},
		{"no audit", compressText(newRecordBuilder().text.Bytes()), 0, "expected a final audit"},
		{"load after the audit", appendLine(`{"type":"phase","details":{"name":"load"}}`), 0, "expected a final audit"},
		{"empty", compressText(nil), 0, "expected a final audit"},
		{"not compressed", text, 0, "invalid header"},
		{"another version", compressText([]byte(`{"type":"header","details":{"version":5}}`)), 0, "version is 5"},
		{"unknown type", appendLine(`{"type":"refund"}`), 0, "unknown event type"},
		{"unknown coin", appendLine(`{"type":"save","coins":[[6,2]]}`), 0, "coin 6"},
		{"repeated coin", appendLine(`{"type":"initial","coins":[[5,1]]}`), 0, "second initial event"},
		{"unknown server", appendLine(`{"type":"reply","server":25}`), 0, "expected 0 to 24"},
		{"unknown field", appendLine(`{"type":"save","coin":5}`), 0, `unknown field "coin"`},
		{"two objects", appendLine(`{"type":"save"}{}`), 0, "unexpected text"},
		{"short tag", appendLine(`{"type":"reply","ballots":[{"tag":"12"}]}`), 0, "2 hexadecimal digits"},
		{"missing result", appendLine(`{"type":"reply","op":"fix","status":"ok","coins":[[5,2]]}`), 0, "0 results"},
	} {
		t.Run(c.name, func(t *testing.T) {
			findings, err := CheckRecord(writeRecordFile(t, c.content))
			if findings.CountViolations() != c.violationCount || !strings.Contains(fmt.Sprint(err), c.expectedError) {
				t.Errorf("violations are %v with error %v, expected %d with %q", findings.Violations, err, c.violationCount, c.expectedError)
			}
		})
	}
}

// FuzzApply checks that no line makes a rule panic, or count more violations than checks.
func FuzzApply(f *testing.F) {
	b := newRecordBuilder()
	b.addPayment()
	b.addFixReply(2, b.addTickets(0, 13, 2))
	b.addAudit(1, 2, payeeTag)
	lines := b.text.String()
	for line := range strings.Lines(lines) {
		f.Add(line)
	}
	events := parseBatch(lines, 1, nil).events
	f.Fuzz(func(t *testing.T, line string) {
		c := New(nil)
		for _, e := range slices.Concat(events, parseBatch(line, 1, nil).events) {
			_ = c.Apply(e)
		}
		c.endPhase(0)
		findings := c.TakeFindings()
		for name, finding := range findings.Violations {
			if int64(finding.Count) > findings.Counts[name] {
				t.Errorf("rule %s has %d violations in %d checks", name, finding.Count, findings.Counts[name])
			}
		}
	})
}
