// Command safeguards removes each safeguard of the protocol in turn, with a
// build overlay, and prints a Markdown table of the first test that notices.
// It fails if a removal goes unnoticed. removals.txt lists the removals.
//
// Run it from the repository root:
//
//	go run ./internal/verify/simulator/safeguards [-parallel N] [-build] [name pattern]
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

var (
	failedTestPattern = regexp.MustCompile(`--- FAIL: (\S+) .*\n\s+\S+\.go:\d+: (.*)`)
	seedPattern       = regexp.MustCompile(`^go run .* (\d+): |^seed \d+: `)
	timePattern       = regexp.MustCompile(` at [0-9.]+[a-zµ0-9.]*s:`)
)

func main() {
	workerCount := flag.Int("parallel", 2, "number of removals to test at a time")
	isBuildOnly := flag.Bool("build", false, "only check that each removal compiles")
	flag.Parse()
	if err := run(flag.Arg(0), max(*workerCount, 1), *isBuildOnly); err != nil {
		fmt.Fprintln(os.Stderr, "safeguards:", err)
		os.Exit(1)
	}
}

func run(namePattern string, workerCount int, isBuildOnly bool) error {
	filter, err := regexp.Compile(namePattern)
	if err != nil {
		return err
	}
	markers, err := overlay.FindMarkers(".")
	if err != nil {
		return err
	}
	process := (*removal).report
	if isBuildOnly {
		process = (*removal).compile
	}
	fmt.Println("| Safeguard removed | First test that fails | Finding |\n|---|---|---|")
	selected := slices.DeleteFunc(listRemovals(), func(r removal) bool { return !filter.MatchString(r.name) })
	failures, slots := make([]error, len(selected)), make(chan struct{}, workerCount)
	var workers sync.WaitGroup
	for index, r := range selected {
		slots <- struct{}{}
		workers.Go(func() {
			if err := r.runWithOverlay(markers, process); err != nil {
				failures[index] = fmt.Errorf("%s: %w", r.name, err)
			}
			<-slots
		})
	}
	workers.Wait()
	return errors.Join(failures...)
}

// runWithOverlay calls process with a temporary directory and the go command's flag that applies r.
func (r *removal) runWithOverlay(markers overlay.Markers, process func(*removal, string, string) error) error {
	directory, err := os.MkdirTemp("", "safeguards")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	overlayFlag, err := markers.Write(directory, r.markerNames)
	if err != nil {
		return err
	}
	return process(r, directory, overlayFlag)
}

func (r *removal) compile(_, overlayFlag string) error {
	return runCompiler("build", overlayFlag, "./"+r.testPackage)
}

func runCompiler(arguments ...string) error {
	if output, err := exec.Command("go", arguments...).CombinedOutput(); err != nil {
		return fmt.Errorf("build without the safeguard: %w\n%s", err, output)
	}
	return nil
}

// report prints the table row of r.
func (r *removal) report(directory, overlayFlag string) error {
	program := filepath.Join(directory, "tests")
	if err := runCompiler("test", "-c", "-vet=off", overlayFlag, "-o", program, "./"+r.testPackage); err != nil {
		return err
	}
	test, finding := r.findFailure(program)
	fmt.Printf("| %s | %s | %s |\n", r.name, test, finding)
	if isNoticed := finding != ""; isNoticed != (len(r.markerNames) > 0) {
		return fmt.Errorf("a test noticed the removal: %t, expected %t", isNoticed, !isNoticed)
	}
	return nil
}

// findFailure runs the test of r or, without one, ever slower tests of the simulator until one fails.
// Among those that fail together it prefers a broken invariant to an unmet expectation.
func (r *removal) findFailure(program string) (test, finding string) {
	selections := []string{"-test.run=TestTraces", "-test.run=TestGenerated", "-test.skip=TestTraces|TestGenerated|TestSeed"}
	if r.test != "" {
		selections = []string{"-test.run=" + r.test + "$"}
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
