// Command mutants builds the benchmark with one defect of the product at a time,
// runs a workload on each build, and prints a Markdown table of the violations.
// It fails unless each run fails with the rule that its defect breaks.
//
// Run it from the repository root:
//
//	go run ./internal/verify/bench/mutants [name pattern]
package main

import (
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"example.com/lodestone/internal/verify/bench/report"
	"example.com/lodestone/internal/verify/checker"
	"example.com/lodestone/internal/verify/overlay"
)

// mutant is a defective build, and the workload in workloads/ on which it must violate rule.
type mutant struct {
	name, workload string
	rule           checker.Rule
	// markerName names the marker in the product's source that adds the defect.
	markerName string
}

func main() {
	flag.Parse()
	if err := runMutants(flag.Arg(0)); err != nil {
		fmt.Fprintln(os.Stderr, "mutants:", err)
		os.Exit(1)
	}
}

func runMutants(namePattern string) error {
	filter, err := regexp.Compile(namePattern)
	if err != nil {
		return err
	}
	fmt.Println("| Defect | Workload | Violations |\n|---|---|---|")
	var failures []error
	for _, m := range mutants {
		if !filter.MatchString(m.name) {
			continue
		}
		if err := m.printRow(); err != nil {
			failures = append(failures, fmt.Errorf("%s: %w", m.name, err))
		}
	}
	return errors.Join(failures...)
}

func (m *mutant) printRow() error {
	directory, err := os.MkdirTemp("", "mutants")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	markers, err := overlay.FindMarkers(".")
	if err != nil {
		return err
	}
	overlayFlag, err := markers.Write(directory, []string{m.markerName})
	if err != nil {
		return err
	}
	program, reportPath := filepath.Join(directory, "lodestone-bench"), filepath.Join(directory, "report.json")
	if output, err := exec.Command("go", "build", overlayFlag, "-o", program, "./cmd/lodestone-bench").CombinedOutput(); err != nil {
		return fmt.Errorf("build: %w\n%s", err, output)
	}
	output, runErr := exec.Command(program, "run", "--workload", filepath.Join("workloads", m.workload+".json"), "--report", reportPath, "--dir", directory).CombinedOutput()
	text, readErr := os.ReadFile(reportPath)
	var r report.Report
	if err := errors.Join(readErr, json.Unmarshal(text, &r)); err != nil {
		return fmt.Errorf("%w\n%s", err, output)
	}
	var violations []string
	for _, name := range slices.Sorted(maps.Keys(r.Findings)) {
		violations = append(violations, fmt.Sprintf("%d `%s`", r.Findings[name].Count, name))
	}
	fmt.Printf("| %s | `%s` | %s |\n", m.name, m.workload, strings.Join(violations, ", "))
	if runErr == nil || r.Findings[m.rule.String()].Count == 0 {
		return fmt.Errorf("the verdict is %s, expected a failure with %s\n%s", r.Verdict, m.rule, output)
	}
	return nil
}
