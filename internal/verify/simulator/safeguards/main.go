// Command safeguards removes each safeguard of the protocol in turn, with a
// build overlay, and prints a Markdown table of the simulator checks that notice.
// It fails if a removal goes unnoticed.
//
// Run it from the repository root:
//
//	go run ./internal/verify/simulator/safeguards [-seeds N] [name pattern]
package main

import (
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"

	"example.com/lodestone/internal/verify/overlay"
)

// safeguard is a set of edits that together remove one protection.
type safeguard struct {
	name  string
	edits []overlay.Edit
	// trace, if not empty, is the trace that was written for this mistake and must fail.
	trace string
}

var (
	failedTestPattern = regexp.MustCompile(`--- FAIL: (\S+) .*\n\s+\S+\.go:\d+: (?:seed \d+: )?(.*)`)
	failedSeedPattern = regexp.MustCompile(`(?m)^seed (\d+): (.*)`)
	timePattern       = regexp.MustCompile(` at [0-9.]+[a-zµ0-9.]*s:`)
)

func main() {
	seedCount := flag.Int("seeds", 2000, "number of generated schedules to try for each safeguard")
	flag.Parse()
	if err := run(flag.Arg(0), *seedCount); err != nil {
		fmt.Fprintln(os.Stderr, "safeguards:", err)
		os.Exit(1)
	}
}

func run(namePattern string, seedCount int) error {
	filter, err := regexp.Compile(namePattern)
	if err != nil {
		return err
	}
	directory, err := os.MkdirTemp("", "safeguards")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	fmt.Println("| Safeguard removed | Scenario tests that fail | First finding | First failing seed |\n|---|---|---|---|")
	var failures []error
	for _, s := range safeguards {
		if !filter.MatchString(s.name) {
			continue
		}
		if err := s.report(directory, seedCount); err != nil {
			failures = append(failures, fmt.Errorf("%s: %w", s.name, err))
		}
	}
	return errors.Join(failures...)
}

// report prints the table row of s.
func (s *safeguard) report(directory string, seedCount int) error {
	overlayFlag, err := overlay.Write(directory, s.edits)
	if err != nil {
		return err
	}
	program := filepath.Join(directory, "lodestone-sim")
	if output, err := exec.Command("go", "build", overlayFlag, "-o", program, "./cmd/lodestone-sim").CombinedOutput(); err != nil {
		return fmt.Errorf("build without the safeguard: %w\n%s", err, output)
	}
	// Both commands exit with 1 when they notice the removal, so only their output matters.
	testOutput, _ := exec.Command("go", "test", overlayFlag, "-vet=off", "-skip", "TestGenerated|TestSeed", "./internal/verify/simulator").CombinedOutput()
	searchOutput, _ := exec.Command(program, "search", "--count", strconv.Itoa(seedCount), "--max-failures", "1").CombinedOutput()

	failedTests, failedSeed := failedTestPattern.FindAllStringSubmatch(string(testOutput), -1), failedSeedPattern.FindStringSubmatch(string(searchOutput))
	tests, finding, seed := "none", "", "none"
	if failedSeed != nil {
		seed, finding = failedSeed[1], failedSeed[2]
	}
	if len(failedTests) > 0 {
		best := failedTests[0]
		for _, failed := range failedTests {
			if s.rankFailure(failed) > s.rankFailure(best) {
				best = failed
			}
		}
		tests = fmt.Sprintf("%d: `%s`", len(failedTests), strings.TrimPrefix(best[1], "TestTraces/"))
		if finding == "" || strings.Contains(best[2], "violation") {
			finding = best[2]
		}
	}
	finding, _, _ = strings.Cut(timePattern.ReplaceAllString(finding, ":"), ";")
	fmt.Printf("| %s | %s | %s | %s |\n", s.name, tests, finding, seed)
	if !strings.Contains(tests, s.trace) {
		return fmt.Errorf("trace %s passes without the safeguard, expected it to fail", s.trace)
	}
	if isNoticed := finding != ""; isNoticed != (len(s.edits) > 0) {
		return fmt.Errorf("a check noticed the removal: %t, expected %t", isNoticed, !isNoticed)
	}
	return nil
}

// rankFailure prefers the safeguard's own trace, then a broken invariant to an
// unmet expectation, then a trace to another test.
func (s *safeguard) rankFailure(match []string) string {
	return fmt.Sprint(match[1] == "TestTraces/"+s.trace, strings.Contains(match[2], "violation"), strings.HasPrefix(match[1], "TestTraces/"), match[1])
}
