package simulator

import (
	"log/slog"
	"regexp"
	"strings"
	"testing"
	"time"
)

func TestEachWaitIsLoggedWithItsRemedy(t *testing.T) {
	splitVote := []Step{vote(walletA, 0, s0|s1), vote(walletB, 0, s2|s3), wait(settleTime)}
	for name, test := range map[string]struct {
		trace Schedule
		// expected matches every warning, and is empty if there must be none.
		expected string
	}{
		"too few servers": {
			newTrace("", 5, crash(crashPower, allOf5), start(s0|s1|s2)),
			`recovery waits for a quorum: start.* absent_servers="\[3 4\]"`,
		},
		"too few vouchers": {
			newTrace("", 9, crash(crashPower, allOf9), restoreForeign(s7|s8), start(allOf9&^(s0|s1))),
			`too few servers confirm some disks: start.* absent_servers="\[0 1\]" unconfirmed_servers="\[7 8\]"`,
		},
		"too many discarded disks": {
			newTrace("", 9, takeSnapshot(s0|s1|s2, 1), crash(crashPower, s0|s1|s2), start(s0|s1|s2), wait(time.Second),
				crash(crashProcess, s7|s8), restore(s0|s1|s2, 1), start(s0|s1|s2)),
			`too many servers have discarded their data: start.* absent_servers="\[7 8\]" discarded_servers="\[0 1 2\]"`,
		},
		"fenced coin": {
			newTrace("", 5, vote(walletA, 0, allOf5), wait(settleTime), query(s0, allOf5),
				crash(crashPower, s1|s2|s3|s4), start(s1|s2|s3)),
			`a fenced coin waits for absent servers: start.* coin=0 servers=\[4\]`,
		},
		"split vote": {
			newTrace("", 5, append(splitVote[:3:3], crash(crashProcess, s4))...),
			`an undecided transfer waits for its payee or for absent servers: start.* coin=0 servers=\[4\]`,
		},
		"corrupt round": {
			newTrace("", 5, append(splitVote[:3:3], vote(walletA, 0, s4), wait(settleTime),
				corruptCoin(s4, flipRoundBit))...), "",
		},
		"too few holders": {
			newLaggingTrace("", crash(crashProcess, s2|s3|s4|s5)),
			`newest record waits for absent servers.* coin=0 servers="\[2 3 4 5\]"`,
		},
		"abandoned vote beside an absent server": {newTrace("", 5, vote(walletA, 0, s0), crash(crashProcess, s4)), ""},
		"recovery beside an absent server":       {newTrace("", 5, crash(crashProcess, s4), wipe(s0), start(s0)), ""},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var log strings.Builder
			w := startWorld(t, newTrace("", test.trace.Layout.Size, crash(crashProcess, test.trace.Layout.Size.All())))
			w.exceedsRollbackBound = true
			w.serverLogger = slog.New(slog.NewTextHandler(&log, &slog.HandlerOptions{Level: slog.LevelWarn}))
			w.executeAll([]Step{start(w.layout.Size.All()), wait(handshakeTime)})
			w.executeAll(test.trace.Steps)
			if w.executeAll([]Step{healNetwork(), wait(40 * time.Second)}); w.err != nil {
				t.Fatal(w.err)
			}
			warnings := regexp.MustCompile(`level=WARN.* waits.*`).FindAllString(log.String(), -1)
			if (len(warnings) > 0) != (test.expected != "") || len(warnings) > int(w.layout.Size) {
				t.Fatalf("warnings are %q, expected at most one for each server, and a match of %q", warnings, test.expected)
			}
			for _, warning := range warnings {
				if !regexp.MustCompile(test.expected).MatchString(warning) {
					t.Errorf("warning is %q, expected a match of %q", warning, test.expected)
				}
			}
		})
	}
}
