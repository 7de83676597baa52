// Command safeguards removes each safeguard of the protocol in turn, with a
// build overlay, and prints a Markdown table of the first test that notices.
// It fails if a removal goes unnoticed.
//
// Run it from the repository root:
//
//	go run ./internal/verify/simulator/safeguards [-parallel N] [name pattern]
package main

import (
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"

	"example.com/lodestone/internal/verify/overlay"
)

// safeguard is a set of edits that together remove one protection.
type safeguard struct {
	name  string
	edits []overlay.Edit
	// test, if not empty, is the test that was written for this mistake and must fail.
	test string
	// testPackage is the directory of the tests, relative to internal/.
	testPackage string
}

var (
	failedTestPattern = regexp.MustCompile(`--- FAIL: (\S+) .*\n\s+\S+\.go:\d+: (.*)`)
	seedPattern       = regexp.MustCompile(`^go run .* (\d+): |^seed \d+: `)
	timePattern       = regexp.MustCompile(` at [0-9.]+[a-zµ0-9.]*s:`)
)

func main() {
	workerCount := flag.Int("parallel", 2, "number of removals to test at a time")
	flag.Parse()
	if err := run(flag.Arg(0), max(*workerCount, 1)); err != nil {
		fmt.Fprintln(os.Stderr, "safeguards:", err)
		os.Exit(1)
	}
}

func run(namePattern string, workerCount int) error {
	filter, err := regexp.Compile(namePattern)
	if err != nil {
		return err
	}
	fmt.Println("| Safeguard removed | First test that fails | Finding |\n|---|---|---|")
	selected := slices.DeleteFunc(safeguards, func(s safeguard) bool { return !filter.MatchString(s.name) })
	failures, slots := make([]error, len(selected)), make(chan struct{}, workerCount)
	var workers sync.WaitGroup
	for index, s := range selected {
		slots <- struct{}{}
		workers.Go(func() {
			if err := s.report(); err != nil {
				failures[index] = fmt.Errorf("%s: %w", s.name, err)
			}
			<-slots
		})
	}
	workers.Wait()
	return errors.Join(failures...)
}

// report prints the table row of s.
func (s *safeguard) report() error {
	directory, err := os.MkdirTemp("", "safeguards")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	overlayFlag, err := overlay.Write(directory, s.edits)
	if err != nil {
		return err
	}
	program := filepath.Join(directory, "tests")
	if output, err := exec.Command("go", "test", "-c", "-vet=off", overlayFlag, "-o", program, "./internal/"+s.testPackage).CombinedOutput(); err != nil {
		return fmt.Errorf("build without the safeguard: %w\n%s", err, output)
	}
	test, finding := s.findFailure(program)
	fmt.Printf("| %s | %s | %s |\n", s.name, test, finding)
	if isNoticed := finding != ""; isNoticed != (len(s.edits) > 0) {
		return fmt.Errorf("a test noticed the removal: %t, expected %t", isNoticed, !isNoticed)
	}
	return nil
}

// findFailure runs the test of s or, without one, ever slower tests of the simulator until one fails.
// Among those that fail together it prefers a broken invariant to an unmet expectation.
func (s *safeguard) findFailure(program string) (test, finding string) {
	selections := []string{"-test.run=TestTraces", "-test.run=TestGenerated", "-test.skip=TestTraces|TestGenerated|TestSeed"}
	if s.test != "" {
		selections = []string{"-test.run=" + s.test + "$"}
	}
	for _, selection := range selections {
		// The program exits with 1 when it notices the removal, so only its output matters.
		output, _ := exec.Command(program, selection).CombinedOutput()
		failures := failedTestPattern.FindAllStringSubmatch(string(output), -1)
		if len(failures) == 0 {
			continue
		}
		failure := failures[max(slices.IndexFunc(failures, func(match []string) bool { return strings.Contains(match[2], "violation") }), 0)]
		test = "`" + strings.TrimPrefix(failure[1], "TestTraces/") + "`"
		if seed := seedPattern.FindStringSubmatch(failure[2]); seed != nil && seed[1] != "" {
			test = "seed " + seed[1]
		}
		finding, _, _ = strings.Cut(timePattern.ReplaceAllString(seedPattern.ReplaceAllString(failure[2], ""), ":"), ";")
		return test, finding
	}
	return "none", ""
}
