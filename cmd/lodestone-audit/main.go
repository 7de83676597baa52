// Lodestone-audit checks records written by lodestone-bench --record against the
// promises in docs/promises.md, with the rules that the benchmark applies live.
//
// Usage:
//
//	lodestone-audit RECORD...
//
// A RECORD is one shard's file, or a directory of them. Each file is judged
// alone. The exit code is 0 if every rule holds, 1 after a violation, and 2 if a
// record is unreadable or ends before its final audit.
package main

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"strings"

	"example.com/lodestone/internal/verify/checker"
)

const (
	exitPassed = iota
	exitViolation
	exitIncomplete
)

// coresPerFile is how many cores one file keeps busy: to decompress, to parse and to apply the rules.
const coresPerFile = 3

func main() {
	os.Exit(runCommand(os.Args[1:], os.Stdout, os.Stderr))
}

func runCommand(arguments []string, stdout, stderr io.Writer) int {
	paths, err := listRecords(arguments)
	if err != nil {
		fmt.Fprintln(stderr, err)
		return exitIncomplete
	}
	hasViolation, isIncomplete := false, false
	for index, future := range startAudits(paths) {
		path, result, verdict := paths[index], <-future, "PASSED"
		if result.err != nil {
			verdict, isIncomplete = "INCOMPLETE", true
			fmt.Fprintf(stderr, "%s: %v\n", path, result.err)
		}
		if result.CountViolations() > 0 {
			verdict, hasViolation = "FAILED", true
		}
		result.WriteTable(stdout)
		fmt.Fprintf(stdout, "%s %s: %d violations\n", verdict, path, result.CountViolations())
	}
	switch {
	case hasViolation:
		return exitViolation
	case isIncomplete:
		return exitIncomplete
	default:
		return exitPassed
	}
}

// auditResult holds the findings of one file, up to err if it is incomplete.
type auditResult struct {
	checker.Findings
	err error
}

// startAudits returns the future result of each path. It starts them in order, and
// no more at once than the cores can run, since each holds the state of its coins.
func startAudits(paths []string) []chan auditResult {
	futures, indexes := make([]chan auditResult, len(paths)), make(chan int, len(paths))
	for index := range paths {
		futures[index] = make(chan auditResult, 1)
		indexes <- index
	}
	close(indexes)
	for range (runtime.GOMAXPROCS(0) + coresPerFile - 1) / coresPerFile {
		go func() {
			for index := range indexes {
				findings, err := checker.CheckRecord(paths[index])
				futures[index] <- auditResult{findings, err}
			}
		}()
	}
	return futures
}

// listRecords replaces each directory among arguments with the record files in it.
func listRecords(arguments []string) ([]string, error) {
	if len(arguments) == 0 || strings.HasPrefix(arguments[0], "-") {
		return nil, errors.New("usage: lodestone-audit RECORD...\nA RECORD is a wallets-J.jsonl.gz file of lodestone-bench --record, or a directory of them")
	}
	var paths []string
	for _, argument := range arguments {
		info, err := os.Stat(argument)
		if err != nil {
			return nil, err
		}
		if !info.IsDir() {
			paths = append(paths, argument)
			continue
		}
		entries, err := os.ReadDir(argument)
		if err != nil {
			return nil, err
		}
		previousCount := len(paths)
		for _, entry := range entries {
			if strings.HasSuffix(entry.Name(), ".jsonl.gz") {
				paths = append(paths, filepath.Join(argument, entry.Name()))
			}
		}
		if len(paths) == previousCount {
			return nil, fmt.Errorf("directory %s has no .jsonl.gz file", argument)
		}
	}
	return paths, nil
}
