package main

import (
	"example.com/lodestone/internal/verify/checker"
	"example.com/lodestone/internal/verify/overlay"
)

var mutants = []mutant{
	{"Tickets never expire", "backlog", checker.RuleFixWithExpiredTickets, []overlay.Edit{
		{Path: "protocol/ticket/ticket.go", Original: "min((time.Duration(expiry)-time.Duration(uptime))*TimeUnit, TTL)", Replacement: "TTL"},
	}},
	{"12 approvals of 13 tickets suffice", "races", checker.RuleFixWithoutTickets, []overlay.Edit{
		{Path: "server/repair/fix.go", Original: "claimed.approved.Len() >= size.Quorum()", Replacement: "claimed.approved.Len() >= size.Quorum()-1"},
	}},
	{"A sync makes no system call", "smoke", checker.RuleIneffectiveSync, []overlay.Edit{
		{Path: "vfs/os_linux.go", Original: "syscall.Fdatasync(int(f.Fd()))", Replacement: "nil"},
	}},
}
