package main

import (
	_ "embed"
	"strings"
)

const simulatorPackage = "internal/verify/simulator"

//go:embed removals.txt
var removalList string

// removal is a set of markers that together remove one protection.
type removal struct {
	name        string
	markerNames []string
	// test, if not empty, is the test that was written for this mistake and must fail.
	test string
	// testPackage is the directory of the tests, relative to the repository's root.
	testPackage string
}

// listRemovals returns a control without markers, and then the lines of removals.txt.
func listRemovals() []removal {
	removals := []removal{{name: "none (control)", testPackage: simulatorPackage}}
	for line := range strings.Lines(removalList) {
		fields := strings.Fields(line)
		if len(fields) == 0 || strings.HasPrefix(line, "#") {
			continue
		}
		listed := removal{name: fields[0], markerNames: strings.Split(fields[0], ","), testPackage: simulatorPackage}
		if len(fields) > 1 {
			listed.testPackage, listed.test = fields[1], strings.Join(fields[2:], " ")
		}
		removals = append(removals, listed)
	}
	return removals
}
