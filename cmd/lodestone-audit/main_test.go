package main

import (
	"bytes"
	"compress/gzip"
	"errors"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"testing"
)

// completePath is a record of version 1, written by the previous release, with one restore and its repair.
const completePath = "testdata/version-1.jsonl.gz"

// writeRecordFile returns the path of a file with the record at completePath if isComplete, followed by line.
func writeRecordFile(t *testing.T, isComplete bool, line string) string {
	t.Helper()
	complete, err := os.ReadFile(completePath)
	var content bytes.Buffer
	if isComplete {
		content.Write(complete)
	}
	compressor := gzip.NewWriter(&content)
	_, writeErr := io.WriteString(compressor, line)
	path := filepath.Join(t.TempDir(), "wallets-0.jsonl.gz")
	if err := errors.Join(err, writeErr, compressor.Close(), os.WriteFile(path, content.Bytes(), 0o600)); err != nil {
		t.Fatal(err)
	}
	return path
}

func TestExitCodes(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(2 * coresPerFile))
	empty, violating := writeRecordFile(t, false, ""), writeRecordFile(t, true, `{"type":"repair","coins":[[0,1]]}`)
	verdicts := map[string]string{
		completePath: "PASSED " + completePath + ": 0 violations", empty: "INCOMPLETE " + empty + ": 0 violations", violating: "FAILED " + violating + ": 1 violations",
	}
	for expectedCode, paths := range map[int][]string{
		exitPassed: {completePath}, exitIncomplete: {completePath, empty}, exitViolation: {completePath, empty, violating, completePath},
	} {
		var output bytes.Buffer
		code := runCommand(paths, &output, io.Discard)
		actual := regexp.MustCompile(`(?m)^\w+ .*: \d+ violations$`).FindAllString(output.String(), -1)
		if code != expectedCode || !slices.EqualFunc(actual, paths, func(verdict, path string) bool { return verdict == verdicts[path] }) {
			t.Errorf("exit code for %q is %d with %q, expected %d and one verdict for each, in order", paths, code, actual, expectedCode)
		}
	}
}

func TestRecordOfVersion1IsChecked(t *testing.T) {
	var output bytes.Buffer
	code := runCommand([]string{filepath.Dir(completePath)}, &output, &output)
	for _, rule := range []string{"saved_without_quorum", "fix_without_13_tickets", "coin_unhealed"} {
		if code != exitPassed || !regexp.MustCompile(rule+` +[1-9]\d* +0\n`).Match(output.Bytes()) {
			t.Errorf("exit code is %d, expected %d with checks of %s:\n%s", code, exitPassed, rule, &output)
		}
	}
}

func TestNoRecordIsAnError(t *testing.T) {
	for _, arguments := range [][]string{nil, {"--help"}, {t.TempDir()}, {filepath.Join(t.TempDir(), "absent")}} {
		if code := runCommand(arguments, io.Discard, io.Discard); code != exitIncomplete {
			t.Errorf("exit code for %q is %d, expected %d", arguments, code, exitIncomplete)
		}
	}
}
