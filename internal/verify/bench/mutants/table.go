package main

import (
	"example.com/lodestone/internal/verify/checker"
	"example.com/lodestone/internal/verify/overlay"
)

var mutants = []mutant{
	{"Tickets never expire", "backlog", checker.RuleFixWithExpiredTickets, []overlay.Edit{
		{Path: "protocol/ticket/ticket.go", Original: "time.Duration(expiry)*TimeUnit - uptime", Replacement: "TTL"},
	}},
	{"12 approvals of 13 tickets suffice", "races", checker.RuleFixWithoutTickets, []overlay.Edit{
		{Path: "server/fix.go", Original: "covered.hasQuorum(n.config.Size, index)", Replacement: "covered.hasQuorum(n.config.Size-2, index)"},
	}},
	{"A sync makes no system call", "smoke", checker.RuleIneffectiveSync, []overlay.Edit{
		{Path: "vfs/os_linux.go", Original: "syscall.Fdatasync(int(f.Fd()))", Replacement: "nil"},
	}},
}
