package report

import (
	"errors"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"example.com/lodestone/internal/testenv"
	"example.com/lodestone/internal/verify/bench/control"
	"example.com/lodestone/internal/verify/checker"
)

func TestPageInBrowser(t *testing.T) {
	testenv.RequireProgram(t, "chromium")
	passed := buildExample(func(*control.ShardResult) {})
	failed := buildExample(func(shard *control.ShardResult) {
		shard.Findings.Violations = map[string]checker.Finding{"coin_lost": {Count: 1, Examples: []string{"example"}}}
	})
	failed.Name = "<script>document.write('inj' + 'ected')</script>"
	for _, test := range []struct {
		verdict, expectedText string
		chartCount            int
		save                  func(path string) error
	}{
		{VerdictPassed, "settled in 17.00 s", 2, passed.Save},
		{VerdictFailed, "1 coins lost", 2, failed.Save},
		{VerdictUnfinished, "in progress", 0, func(path string) error { return SaveWithoutResults(path, "example", nil) }},
		{VerdictAborted, "disk is full", 0, func(path string) error { return SaveWithoutResults(path, "example", errors.New("disk is full")) }},
	} {
		t.Run(test.verdict, func(t *testing.T) {
			directory := t.TempDir()
			if path := filepath.Join(directory, "report.json"); errors.Join(passed.Save(path), test.save(path)) != nil {
				t.Fatal("cannot save the report")
			}
			document := testenv.RenderPage(t, "file://"+filepath.Join(directory, "report.html"))
			top := `<body><h1><span id="verdict"[^>]*>` + test.verdict + `</span>.*</h1>\s*<p><time [^>]*>\d{4}-\d\d-\d\d [0-9:]+ UTC</time></p>\s*<p>.*` + test.expectedText
			if !regexp.MustCompile(top).MatchString(document) || strings.Count(document, "<svg") != test.chartCount ||
				strings.Contains(document, "injected") || strings.Contains(document, VerdictPassed) != (test.verdict == VerdictPassed) {
				t.Errorf("expected a page that starts with %s, has %d charts, runs no script and has no other verdict:\n%s", top, test.chartCount, document)
			}
		})
	}
}
