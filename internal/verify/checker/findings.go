package checker

import (
	"fmt"
	"io"
	"sync"
	"sync/atomic"
)

// Rule is one check. The package documentation defines each under its String.
type Rule int

// The rules, named after their violations.
const (
	RuleSaveWithoutQuorum Rule = iota
	RuleSaveWithFewNumbers
	RuleDoubleSave
	RuleLateRival
	RuleOtherTag
	RuleUnrecordedHolding
	RuleCoinLost
	RuleFixWithoutTickets
	RuleFixWithExpiredTickets
	RuleFixForEarlierOwner
	RuleValidFixRefused
	RuleExpiredTicketSent
	RuleServerRegressed
	RuleCoinUnhealed
	RuleUnacknowledgedRepair
	RuleProgressDuringOutage
	RuleIneffectiveSync
	ruleCount
)

var ruleNames = [ruleCount]string{
	"saved_without_quorum", "saves_with_fewer_than_13_numbers",
	"generation_saved_twice", "late_rival_succeeded", "server_showed_other_tag", "holding_without_save", "coin_lost",
	"fix_without_13_tickets", "fix_with_expired_tickets", "fix_for_earlier_owner", "valid_fix_refused", "expired_ticket_sent",
	"server_returned_to_earlier_owner", "coin_unhealed", "repair_without_acknowledgement", "progress_during_outage", "sync_without_system_call",
}

// String returns the name of r in reports.
func (r Rule) String() string { return ruleNames[r] }

// statistic is a count that shows what a run exercised, and is no violation.
type statistic int

const (
	statisticFastSaves statistic = iota
	statisticContestedSaves
	statisticRepeatedSaves
	statisticReportedSaves
	statisticRefusedFixes
	statisticUnprovenFixes
	statisticChecksAcrossRecovery
	statisticOutageReplies
	statisticFewTicketProbes
	statisticWithdrawnTicketProbes
	statisticEarlierOwnerProbes
	statisticExpiredTicketProbes
	statisticValidProbes
	statisticUnauditedServers
	statisticCount
)

var statisticNames = [statisticCount]string{
	"saves_on_19_votes", "contested_saves", "repeated_saves", "reported_saves", "refused_fixes",
	"fixes_of_unproven_age", "rollback_checks_across_recovery", "replies_during_outage",
	"probes_with_12_issuers", "probes_with_a_withdrawn_ticket", "probes_with_an_earlier_owner", "probes_with_expired_tickets", "probes_with_valid_tickets",
	"unaudited_servers",
}

const maxExampleCount = 5

// Finding is the violations of one Rule.
type Finding struct {
	Count    int      `json:"count"`
	Examples []string `json:"examples"`
}

// Findings is the outcome of the checks. Its maps are keyed by name.
type Findings struct {
	// Violations holds only the rules that were violated.
	Violations map[string]Finding
	// Counts holds how often each rule was evaluated, and the statistics.
	Counts map[string]int64
}

// NewFindings returns empty Findings.
func NewFindings() Findings { return Findings{map[string]Finding{}, map[string]int64{}} }

// Merge adds other to f.
func (f Findings) Merge(other Findings) {
	for name, addition := range other.Violations {
		finding := f.Violations[name]
		finding.Count += addition.Count
		finding.Examples = append(finding.Examples, addition.Examples...)
		finding.Examples = finding.Examples[:min(len(finding.Examples), maxExampleCount)]
		f.Violations[name] = finding
	}
	for name, count := range other.Counts {
		f.Counts[name] += count
	}
}

// CountViolations returns the total over all rules.
func (f Findings) CountViolations() (violationCount int) {
	for _, finding := range f.Violations {
		violationCount += finding.Count
	}
	return violationCount
}

// IsAuditPartial reports whether a final audit left out a lost server.
func (f Findings) IsAuditPartial() bool {
	return f.Counts[statisticNames[statisticUnauditedServers]] > 0
}

// WriteTable writes one row for each rule and statistic.
func (f Findings) WriteTable(output io.Writer) {
	fmt.Fprintf(output, "%-32s %12s %10s\n", "RULE", "CHECKS", "VIOLATIONS")
	for _, name := range ruleNames {
		fmt.Fprintf(output, "%-32s %12d %10d\n", name, f.Counts[name], f.Violations[name].Count)
		for _, example := range f.Violations[name].Examples {
			fmt.Fprintln(output, "   ", example)
		}
	}
	for _, name := range statisticNames {
		fmt.Fprintf(output, "%-32s %12d\n", name, f.Counts[name])
	}
}

// tally accumulates Findings. It is safe for concurrent use.
type tally struct {
	checkCounts [ruleCount]atomic.Int64
	statistics  [statisticCount]atomic.Int64

	mutex      sync.Mutex
	violations [ruleCount]Finding
}

func (t *tally) count(s statistic) { t.statistics[s].Add(1) }

// isViolated counts one evaluation of r. After true, the caller calls addViolation.
func (t *tally) isViolated(r Rule, isSatisfied bool) bool {
	t.checkCounts[r].Add(1)
	return !isSatisfied
}

func (t *tally) addViolation(r Rule, at Microseconds, format string, arguments ...any) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	finding := &t.violations[r]
	if finding.Count++; len(finding.Examples) < maxExampleCount {
		finding.Examples = append(finding.Examples, fmt.Sprintf("t=%d: ", at)+fmt.Sprintf(format, arguments...))
	}
}

// TakeFindings returns the findings since its last call.
func (t *tally) TakeFindings() Findings {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	findings := NewFindings()
	for r, name := range ruleNames {
		findings.Counts[name] = t.checkCounts[r].Swap(0)
		if t.violations[r].Count > 0 {
			findings.Violations[name], t.violations[r] = t.violations[r], Finding{}
		}
	}
	for index, name := range statisticNames {
		findings.Counts[name] = t.statistics[index].Swap(0)
	}
	return findings
}
