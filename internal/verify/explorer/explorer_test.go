package explorer

import (
	"flag"
	"fmt"
	"slices"
	"strings"
	"testing"

	"example.com/lodestone/internal/protocol/quorum"
)

var isLong = flag.Bool("long", false, "also run the searches that take minutes")

// buildScenario returns 25 servers in groups of sizes. A negative size is a group that refuses the thief.
func buildScenario(hasRestarts bool, sizes ...int) Scenario {
	scenario := Scenario{Thresholds: *quorum.Size(25).Thresholds(), LastRound: 1, HasRestarts: hasRestarts, LossBound: 5}
	for _, size := range sizes {
		scenario.Groups = append(scenario.Groups, Group{Size: max(size, -size), RefusesThief: size < 0})
	}
	return scenario
}

// buildSmallScenario returns serverCount single servers, of which rollbackBound may lose state, the lying one included.
func buildSmallScenario(serverCount, rollbackBound, fastQuorum int, lastRound quorum.Round, hasRestarts bool) Scenario {
	scenario := Scenario{
		Thresholds: quorum.ComputeThresholds(serverCount, rollbackBound, fastQuorum),
		LastRound:  lastRound, HasRestarts: hasRestarts, LossBound: rollbackBound - 1,
		// If the fast quorum is the whole fleet, a fenced server can wait indefinitely for its recovery quorum.
		AllowsStall: fastQuorum == serverCount,
	}
	for range serverCount - 1 {
		scenario.Groups = append(scenario.Groups, Group{Size: 1})
	}
	return scenario
}

func describeScenario(s *Scenario) string {
	var sizes []string
	for _, group := range s.Groups {
		sizes = append(sizes, fmt.Sprint(group.Size, map[bool]string{true: "r"}[group.RefusesThief]))
	}
	return fmt.Sprintf("groups=%s,rounds=%d,restarts=%t,losses=%d", strings.Join(sizes, "+"), s.LastRound+1, s.HasRestarts, s.LossBound)
}

// isSlow reports whether a complete search of scenario takes more than a few seconds.
func isSlow(scenario *Scenario) bool { return scenario.HasRestarts && scenario.Thresholds.Size == 25 }

// weakenings each lower one threshold, in a scenario that the real thresholds pass.
var weakenings = []struct {
	name     string
	apply    func(*Scenario)
	scenario Scenario
}{
	{"FastQuorum 18", func(s *Scenario) { s.Thresholds.FastQuorum-- }, buildScenario(false, 11, 6, 7)},
	{"LockQuorum 13", func(s *Scenario) { s.Thresholds.LockQuorum-- }, buildScenario(false, 12, 12)},
	{"DecisionQuorum 13", func(s *Scenario) { s.Thresholds.DecisionQuorum-- }, buildScenario(false, 12, 1, 11)},
	{"RoundQuorum 13", func(s *Scenario) { s.Thresholds.RoundQuorum-- }, buildScenario(true, 1, 11, 12)},
	{"VoteCover 7", func(s *Scenario) { s.Thresholds.VoteCover.Unfenced-- }, buildScenario(false, 11, 6, 7)},
	{"VoteCover 12 of any kind", func(s *Scenario) { s.Thresholds.VoteCover.Total-- }, buildScenario(true, 11, 2, 5, 6)},
	{"LockCover 12", func(s *Scenario) { s.Thresholds.LockCover.Unfenced-- }, buildScenario(false, 11, 2, 11)},
	{"LockCover 17 of any kind", func(s *Scenario) { s.Thresholds.LockCover.Total -= 2 }, buildScenario(true, 8, 5, 11)},
	{"Cover 12", func(s *Scenario) { s.Thresholds.Cover.Unfenced-- }, buildScenario(false, 11, 2, 11)},
	{"Cover 17 of any kind", func(s *Scenario) { s.Thresholds.Cover.Total -= 2 }, buildScenario(true, 8, 5, 11)},
	{"RecoveryCover 12", func(s *Scenario) { s.Thresholds.RecoveryCover.Unfenced-- }, buildScenario(true, 1, 11, 12)},
	{"RecoveryCover 16 of any kind", func(s *Scenario) { s.Thresholds.RecoveryCover.Total -= 2 }, buildScenario(true, 8, 5, 11)},
	{"SupersedingCount 1", func(s *Scenario) { s.Thresholds.SupersedingCount-- }, buildScenario(false, 11, 2, 11)},
	{"AuthorizingVoteCount 12", func(s *Scenario) { s.Thresholds.AuthorizingVoteCount-- }, buildScenario(false, 11, -2, -11)},
	{"AuthorizingLockCount 1", func(s *Scenario) { s.Thresholds.AuthorizingLockCount-- }, buildScenario(false, 11, -2, -11)},
	{"HolderCount 1", func(s *Scenario) { s.Thresholds.HolderCount-- }, buildScenario(false, 11, 6, 7)},
	{"7 faults", func(s *Scenario) { s.LossBound++ }, buildScenario(true, 12, 6, 6)},
}

// slowWeakenings have their first counterexample after more than 100,000 states.
var slowWeakenings = []string{"RoundQuorum 13", "VoteCover 12 of any kind"}

func TestEachLoweredThresholdBreaksAnInvariant(t *testing.T) {
	for _, weakening := range weakenings {
		t.Run(weakening.name, func(t *testing.T) {
			if slices.Contains(slowWeakenings, weakening.name) && !*isLong {
				t.Skip("this search needs -long")
			}
			t.Parallel()
			scenario := weakening.scenario
			weakening.apply(&scenario)
			result := Search(scenario)
			if result.Violation == "" {
				t.Fatalf("%d states break no invariant", result.WorldCount)
			}
			t.Logf("%s, after %d states:\n%s", result.Violation, result.WorldCount, strings.Join(result.Trace, "\n"))
		})
	}
}

func TestNoHistoryBreaksAnInvariant(t *testing.T) {
	scenarios := []Scenario{buildSmallScenario(5, 1, 4, 1, true), buildScenario(true, 11, -2, -11)}
	if *isLong {
		threeRounds := buildScenario(false, 11, 2, 11)
		threeRounds.LastRound = 2
		scenarios = append(scenarios, threeRounds, buildSmallScenario(5, 1, 4, 2, false),
			buildSmallScenario(4, 1, 4, 2, true), buildSmallScenario(5, 2, 5, 1, true),
			buildScenario(true, 5, 6, 13), buildScenario(true, 11, 6, 7))
	}
	for _, weakening := range weakenings {
		if *isLong || !isSlow(&weakening.scenario) {
			scenarios = append(scenarios, weakening.scenario)
		}
	}
	isStarted := map[string]bool{}
	for _, scenario := range scenarios {
		name := describeScenario(&scenario)
		if isStarted[name] {
			continue
		}
		isStarted[name] = true
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			result := Search(scenario)
			if result.Violation != "" || result.WonCount == 0 {
				t.Fatalf("violation %q, and %d states with a winner:\n%s", result.Violation, result.WonCount, strings.Join(result.Trace, "\n"))
			}
			t.Logf("%d states, %d with a winner", result.WorldCount, result.WonCount)
		})
	}
}
