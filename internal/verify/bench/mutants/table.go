package main

import "example.com/lodestone/internal/verify/checker"

var mutants = []mutant{
	{"Tickets never expire", "backlog", checker.RuleFixWithExpiredTickets, "tickets-expire"},
	{"12 approvals of 13 tickets suffice", "races", checker.RuleFixWithoutTickets, "fix-needs-quorum-of-issuers"},
	{"A host reports a taken coin as saved", "hosted-races", checker.RuleDoubleSave, "bench-taken-coin-is-not-saved"},
	{"A host's fix has a wrong AN", "hosted-races", checker.RuleCoinUnhealed, "bench-fix-has-the-owners-an"},
	{"A sync makes no system call", "smoke", checker.RuleIneffectiveSync, "bench-sync-calls-fdatasync"},
}
