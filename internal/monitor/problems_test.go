package monitor

import (
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/lodestone/internal/server/membership"
	"example.com/lodestone/internal/server/relaytable"
)

func TestEachFaultIsAProblem(t *testing.T) {
	healthy := relaytable.Description{IsReady: true, LinkedServers: 25, Expiry: time.Now().Add(2 * minCertificateLifetime)}
	for _, test := range []struct {
		expectedText string
		isCritical   bool
		addFault     func(*Status)
	}{
		{"damaged data", true, func(s *Status) { s.IsStoreDamaged = true }},
		{"cannot write a checkpoint", true, func(s *Status) { s.IsCheckpointFailing = true }},
		{"another copy of the fleet", true, func(s *Status) { s.Node.DiscardCause = membership.DiscardForeign }},
		{"conflicting records", true, func(s *Status) { s.Node.Counters.RollbackConflicts = 1 }},
		{"no snapshot for a day", false, func(s *Status) { s.SnapshotAgeSeconds = new(2 * maxSnapshotAge.Seconds()) }},
		{"snapshot of servers [3] has failed", false, func(s *Status) { s.IsSnapshotFailing = true }},
		{"not ready: those of servers [3]", false, func(s *Status) { s.Node.Relays[0].IsReady = false }},
		{"fewer than 19 servers", false, func(s *Status) { s.Node.Relays[0].LinkedServers = 18 }},
		{"expires within a week", false, func(s *Status) { s.Node.Relays[0].Expiry = time.Now().Add(time.Hour) }},
		{"expired certificate", false, func(s *Status) { s.DisconnectedRelays = []RelaySummary{{IsDisconnected: true}} }},
		{"Disconnected", false, func(s *Status) { s.DisconnectedRelays = []RelaySummary{{Description: healthy, IsDisconnected: true}} }},
		{"Revoked", false, func(s *Status) { s.DisconnectedRelays = []RelaySummary{{Description: healthy, IsRevoked: true}} }},
	} {
		t.Run(test.expectedText, func(t *testing.T) {
			f := startTestFleet(t)
			faulty := f.servers[3]
			faulty.update(func() { faulty.status.Node.Relays = []relaytable.Description{healthy} })
			if problems := new(Sampler).Sample(t.Context(), f.description, testTimeout).Problems; len(problems) > 0 {
				t.Fatalf("the problems without the fault are %+v, expected none", problems)
			}
			faulty.update(func() { test.addFault(&faulty.status) })
			problems := new(Sampler).Sample(t.Context(), f.description, testTimeout).Problems
			if len(problems) != 1 || problems[0].IsCritical != test.isCritical || !strings.Contains(problems[0].Text, test.expectedText) {
				t.Errorf("the problems are %+v, expected one with IsCritical %t", problems, test.isCritical)
			}
		})
	}
}

func TestNoCoinIsSpendableWithoutAQuorum(t *testing.T) {
	for servingCount, expected := range map[int]bool{13: false, 14: true} {
		problems := listProblems(&FleetStatus{ServingCount: servingCount, Quorum: 14, FracturedCoins: 1, Servers: make([]ServerSummary, 25)})
		if slices.ContainsFunc(problems, func(problem Problem) bool { return strings.Contains(problem.Text, "spendable") }) != expected {
			t.Errorf("with %d servers the problems are %+v, expected spendable coins: %t", servingCount, problems, expected)
		}
	}
}
