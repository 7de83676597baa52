package main

import (
	"bytes"
	"io"
	"path/filepath"
	"regexp"
	"runtime"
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

func TestExitCodes(t *testing.T) {
	text := buildCompleteRecord(serverCount)
	complete := compressText(text)
	appendLine := func(line string) []byte { return slices.Concat(complete, compressText([]byte(line))) }
	for _, c := range []struct {
		name           string
		content        []byte
		expectedCode   int
		expectedOutput string
	}{
		{"complete", complete, exitPassed, "PASSED"},
		{"unhealed", compressText(buildCompleteRecord(24)), exitViolation, "FAILED"},
		{"truncated", complete[:len(complete)-100], exitIncomplete, "unexpected EOF"},
		{"no audit", compressText(newRecordBuilder().text.Bytes()), exitIncomplete, "expected a final audit"},
		{"load after the audit", appendLine(`{"type":"phase","details":{"name":"load"}}`), exitIncomplete, "expected a final audit"},
		{"empty", compressText(nil), exitIncomplete, "expected a final audit"},
		{"not compressed", text, exitIncomplete, "invalid header"},
		{"another version", compressText([]byte(`{"type":"header","details":{"version":2}}`)), exitIncomplete, "version is 2"},
		{"unknown type", appendLine(`{"type":"refund"}`), exitIncomplete, "unknown event type"},
		{"unknown coin", appendLine(`{"type":"save","coins":[[6,2]]}`), exitIncomplete, "coin 6"},
		{"unknown server", appendLine(`{"type":"reply","server":25}`), exitIncomplete, "expected 0 to 24"},
		{"unknown field", appendLine(`{"type":"save","coin":5}`), exitIncomplete, "expected a field of an event"},
		{"missing result", appendLine(`{"type":"reply","op":"fix","status":"ok","coins":[[5,2]]}`), exitIncomplete, "0 results"},
	} {
		t.Run(c.name, func(t *testing.T) {
			var output bytes.Buffer
			code := runCommand([]string{filepath.Dir(writeRecordFile(t, c.content))}, &output, &output)
			if code != c.expectedCode || !strings.Contains(output.String(), c.expectedOutput) {
				t.Errorf("exit code is %d, expected %d with %q:\n%s", code, c.expectedCode, c.expectedOutput, &output)
			}
		})
	}
}

func TestFilesAreJudgedAloneAndReportedInOrder(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(2 * coresPerFile))
	paths := []string{
		writeRecordFile(t, compressText(buildCompleteRecord(serverCount))),
		writeRecordFile(t, compressText(nil)),
		writeRecordFile(t, compressText(buildCompleteRecord(24))),
		writeRecordFile(t, compressText(buildCompleteRecord(serverCount))),
	}
	var output bytes.Buffer
	code := runCommand(paths, &output, io.Discard)
	verdicts := regexp.MustCompile(`(?m)^\w+ .*: \d+ violations$`).FindAllString(output.String(), -1)
	expected := []string{
		"PASSED " + paths[0] + ": 0 violations", "INCOMPLETE " + paths[1] + ": 0 violations",
		"FAILED " + paths[2] + ": 1 violations", "PASSED " + paths[3] + ": 0 violations",
	}
	if code != exitViolation || !slices.Equal(verdicts, expected) {
		t.Errorf("exit code is %d with %q, expected %d with %q", code, verdicts, exitViolation, expected)
	}
}

func TestNoRecordIsAnError(t *testing.T) {
	for _, arguments := range [][]string{nil, {"--help"}, {t.TempDir()}, {filepath.Join(t.TempDir(), "absent")}} {
		if code := runCommand(arguments, io.Discard, io.Discard); code != exitIncomplete {
			t.Errorf("exit code for %q is %d, expected %d", arguments, code, exitIncomplete)
		}
	}
}

// FuzzApplyEvent checks that no line makes a rule panic, or count more violations than checks.
func FuzzApplyEvent(f *testing.F) {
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
		a := newAuditor()
		for _, e := range slices.Concat(events, parseBatch(line, 1, nil).events) {
			_ = a.applyEvent(e)
		}
		_ = a.finishRecord()
		for r, count := range a.violationCounts {
			if count > a.checkCounts[r] {
				t.Errorf("rule %s has %d violations in %d checks", ruleNames[r], count, a.checkCounts[r])
			}
		}
	})
}
