package report

import (
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"time"
)

// The values of Outcome.Verdict.
const (
	VerdictPassed = "PASSED"
	VerdictFailed = "FAILED"
	// VerdictIncomplete marks a run without violations that lacks the results of a failed role.
	VerdictIncomplete = "INCOMPLETE"
	// VerdictUnfinished marks a run that is in progress, or was killed.
	VerdictUnfinished = "UNFINISHED"
	VerdictAborted    = "ABORTED"
)

// Outcome is the start of every report, and all that a run without results writes.
type Outcome struct {
	Version int       `json:"version"`
	Name    string    `json:"name"`
	Passed  bool      `json:"passed"`
	Verdict string    `json:"verdict"`
	Date    time.Time `json:"date"`
	Error   string    `json:"error,omitempty"`
}

func newOutcome(name, verdict string) Outcome {
	return Outcome{Version: formatVersion, Name: name, Passed: verdict == VerdictPassed, Verdict: verdict, Date: time.Now().UTC().Truncate(time.Second)}
}

// SaveWithoutResults replaces the report at path, and its page, by one that has not passed:
// an aborted one with cause, or an unfinished one if cause is nil.
func SaveWithoutResults(path, name string, cause error) error {
	outcome := newOutcome(name, VerdictUnfinished)
	if cause != nil {
		outcome.Verdict, outcome.Error = VerdictAborted, cause.Error()
	}
	return writeFiles(path, outcome, page{Outcome: outcome})
}

// Save writes r as JSON to path, and as HTML beside it.
func (r *Report) Save(path string) error { return writeFiles(path, r, r.buildPage()) }

func writeFiles(path string, report any, p page) error {
	text, jsonErr := json.MarshalIndent(report, "", " ")
	html, pageErr := p.render()
	if err := errors.Join(jsonErr, pageErr, os.MkdirAll(filepath.Dir(path), 0o750)); err != nil {
		return err
	}
	return errors.Join(os.WriteFile(path, append(text, '\n'), 0o644), os.WriteFile(strings.TrimSuffix(path, filepath.Ext(path))+".html", html, 0o644))
}
