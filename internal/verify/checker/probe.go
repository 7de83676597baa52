package checker

import "fmt"

// The values of Event.Op for a probe. All but ProbeSync are fixes of a coin whose AN the target has never received.
const (
	// ProbeFewTickets presents the tickets of 12 issuers.
	ProbeFewTickets = "12_issuers"
	// ProbeWithdrawnTicket presents 13 tickets, of which one issuer has since voted for the next owner.
	ProbeWithdrawnTicket = "withdrawn_ticket"
	// ProbeEarlierOwner presents the tickets of the previous owner.
	ProbeEarlierOwner = "earlier_owner"
	// ProbeExpiredTickets presents tickets that are older than 30 s.
	ProbeExpiredTickets = "expired_tickets"
	// ProbeValidTickets must be accepted. It shows that the other probes are refused for their tickets alone.
	ProbeValidTickets = "valid_tickets"
	// ProbeSync syncs a file for which the kernel refuses that. Its Status is "ok" if the sync succeeded.
	ProbeSync = "sync"
)

var fixProbes = map[string]struct {
	rule      Rule
	statistic statistic
}{
	ProbeFewTickets:      {RuleFixWithoutTickets, statisticFewTicketProbes},
	ProbeWithdrawnTicket: {RuleFixWithoutTickets, statisticWithdrawnTicketProbes},
	ProbeEarlierOwner:    {RuleFixForEarlierOwner, statisticEarlierOwnerProbes},
	ProbeExpiredTickets:  {RuleFixWithExpiredTickets, statisticExpiredTicketProbes},
	ProbeValidTickets:    {RuleValidFixRefused, statisticValidProbes},
}

// checkProbe takes the target's answers to a fix in Results, and its state afterwards in Reports.
func (c *Checker) checkProbe(e *Event) error {
	if e.Op == ProbeSync {
		if c.isViolated(RuleIneffectiveSync, e.Status != "ok") {
			c.addViolation(RuleIneffectiveSync, e.Time, "the product's sync of a device file succeeded, expected EINVAL from the kernel")
		}
		return nil
	}
	probe, isKnown := fixProbes[e.Op]
	if !isKnown {
		return fmt.Errorf("unknown probe %q", e.Op)
	}
	for index, version := range e.Coins {
		c.count(probe.statistic)
		report, isValid := &e.Reports[index], e.Op == ProbeValidTickets
		hasNumber := report.HasNumber && report.Generation == version[1]
		if c.isViolated(probe.rule, isInstalled(e.Results[index]) == isValid && hasNumber == isValid) {
			c.addViolation(probe.rule, e.Time, "server %d answered %s to the probe %s for generation %d of coin %d, and then held its AN: %t",
				e.Server, e.Results[index], e.Op, version[1], version[0], hasNumber)
		}
	}
	return nil
}
