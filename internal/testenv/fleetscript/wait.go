package fleetscript

import (
	"fmt"
	"regexp"
	"time"

	"github.com/rogpeppe/go-internal/testscript"
)

const (
	// longTimeout bounds every step that is expected to succeed.
	longTimeout  = time.Minute
	pollInterval = 100 * time.Millisecond
)

// pollUntilMatch returns the first result of read that matches pattern, and fails script after timeout.
func pollUntilMatch(script *testscript.TestScript, timeout time.Duration, pattern string, read func() string) string {
	expression := regexp.MustCompile("(?m)" + pattern)
	for deadline := time.Now().Add(timeout); ; time.Sleep(pollInterval) {
		text := read()
		if expression.MatchString(text) {
			return text
		}
		if time.Now().After(deadline) {
			script.Fatalf("no match for %#q after %v in:\n%s", pattern, timeout, text)
		}
	}
}

// waitUntilMatch implements "wait-until TIMEOUT PATTERN SOURCE...", which polls SOURCE and prints the text that matches:
//
//	exec PROGRAM ARGUMENT...    the standard output, whatever the exit code
//	get-status SERVER PATH      the body
//	call-api PATH [OPTION...]   the status, a space and the body
func waitUntilMatch(script *testscript.TestScript, arguments []string) {
	timeout, err := time.ParseDuration(arguments[0])
	script.Check(err)
	source, sourceArguments := arguments[2], arguments[3:]
	text := pollUntilMatch(script, timeout, arguments[1], func() string {
		switch source {
		case "exec":
			_ = script.Exec(sourceArguments[0], sourceArguments[1:]...)
			return script.ReadFile("stdout")
		case "get-status":
			return fetchStatusRoute(script, parseServers(script, sourceArguments[0])[0], sourceArguments[1])
		case "call-api":
			status, body := callAPI(script, sourceArguments)
			return fmt.Sprint(status, " ", body)
		}
		script.Fatalf("unknown source %q, expected exec, get-status or call-api", source)
		return ""
	})
	if source != "exec" {
		fmt.Fprint(script.Stdout(), text)
	}
}
