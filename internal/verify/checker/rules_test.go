package checker

import (
	"fmt"
	"slices"
	"testing"
)

// ruleCase is a record and the names of exactly the rules that it violates, in the order of ruleNames.
type ruleCase struct {
	name     string
	faults   []fields
	build    func(b *recordBuilder)
	expected []string
}

// buildPaidCase returns a case that starts with payee's payment.
func buildPaidCase(name string, build func(b *recordBuilder), expected ...string) ruleCase {
	return ruleCase{name: name, expected: expected, build: func(b *recordBuilder) {
		b.addPayment()
		build(b)
	}}
}

// buildSaveCase returns a case that ends with payee's save.
func buildSaveCase(name string, build func(b *recordBuilder), expected ...string) ruleCase {
	return ruleCase{name: name, expected: expected, build: func(b *recordBuilder) {
		build(b)
		b.addSave(payee, 2)
	}}
}

func runRuleCases(t *testing.T, cases ...ruleCase) {
	t.Helper()
	for _, c := range cases {
		t.Run(c.name, func(t *testing.T) {
			b, checker := newRecordBuilder(c.faults...), New(nil)
			c.build(b)
			b.addPhase("report")
			if err := readRecord(writeRecordFile(t, compressText(b.text.Bytes())), checker.Apply); err != nil {
				t.Fatal(err)
			}
			violations := checker.TakeFindings().Violations
			violated := slices.DeleteFunc(slices.Clone(ruleNames[:]), func(name string) bool { return len(violations[name].Examples) == 0 })
			if !slices.Equal(violated, c.expected) {
				t.Errorf("violated rules are %v, expected %v: %v", violated, c.expected, violations)
			}
		})
	}
}

func TestSaveRules(t *testing.T) {
	record := buildReport(2, payeeTag)
	splitVotes := func(last ...fields) func(*recordBuilder) {
		return func(b *recordBuilder) {
			b.addVoteReplies(0, 18, buildVote())
			b.addVoteReplies(18, 19, last...)
		}
	}
	addLocks := func(lastRound int) func(*recordBuilder) {
		return func(b *recordBuilder) {
			b.addVoteReplies(0, 13, buildVote(fields{"locked": true}))
			b.addVoteReplies(13, 14, buildVote(fields{"locked": true, "lock_round": lastRound}))
		}
	}
	repeated := buildPaidCase("save repeated after a wallet crash", func(b *recordBuilder) { b.addSave(payee, 2) })
	repeated.faults = []fields{{"kind": "kill_wallets"}}
	runRuleCases(t,
		buildSaveCase("19 votes", splitVotes(buildVote())),
		buildSaveCase("18 votes and a record", splitVotes(record), "saves_with_fewer_than_13_numbers"),
		buildSaveCase("19 votes and 12 ANs", func(b *recordBuilder) {
			b.addVoteReplies(0, 12, buildVote())
			b.addVoteReplies(12, 19, buildVote(fields{"vote_lacks_number": true}))
		}, "saves_with_fewer_than_13_numbers"),
		buildSaveCase("13 ANs in two epochs", func(b *recordBuilder) {
			b.addVoteReplies(0, 12, record)
			b.addVoteReplies(12, 13, buildReport(2, payeeTag, fields{"has_number": false}))
			b.addVoteReplies(13, 14, record, fields{"epoch": formatDigest(2)})
		}, "saves_with_fewer_than_13_numbers"),
		buildSaveCase("ANs of a round before the 19 votes", func(b *recordBuilder) {
			b.addVoteReplies(0, 13, buildVote())
			b.addVoteReplies(0, 19, buildVote(fields{"round": 1, "vote_lacks_number": true}))
		}, "saves_with_fewer_than_13_numbers"),
		buildSaveCase("14 locks", addLocks(0), "saves_with_fewer_than_13_numbers"),
		buildSaveCase("14 locks of two rounds", addLocks(1), "saved_without_quorum"),
		buildSaveCase("13 records", func(b *recordBuilder) { b.addVoteReplies(0, 13, record) }),
		buildSaveCase("25 records and 12 ANs", func(b *recordBuilder) {
			b.addVoteReplies(0, 12, record)
			b.addVoteReplies(12, 25, buildReport(2, payeeTag, fields{"has_number": false}))
		}, "saves_with_fewer_than_13_numbers"),
		buildSaveCase("12 records", func(b *recordBuilder) { b.addVoteReplies(0, 12, record) }, "saved_without_quorum"),
		buildSaveCase("18 votes", splitVotes(buildReport(1, initialTag)), "saved_without_quorum"),
		buildSaveCase("two rounds", splitVotes(buildVote(fields{"round": 1})), "saved_without_quorum"),
		buildSaveCase("two epochs", splitVotes(buildVote(), fields{"epoch": formatDigest(2)}), "saved_without_quorum"),
		buildSaveCase("fenced vote", splitVotes(buildVote(fields{"fenced": true})), "saved_without_quorum"),
		buildSaveCase("duplicate vote", splitVotes(buildVote(), fields{"server": 0}), "saved_without_quorum"),
		buildSaveCase("reply to another wallet", splitVotes(buildVote(), fields{"wallet": rival}), "saved_without_quorum"),
		buildSaveCase("records of a rival", func(b *recordBuilder) { b.addVoteReplies(0, 25, buildReport(2, rivalTag)) }, "saved_without_quorum"),
		buildPaidCase("second owner", func(b *recordBuilder) { b.addSave(rival, 2) }, "generation_saved_twice"),
		buildPaidCase("second credit", func(b *recordBuilder) { b.addSave(payee, 2) }, "generation_saved_twice"),
		buildPaidCase("skipped generation", func(b *recordBuilder) { b.addSave(rival, 4) }, "saved_without_quorum", "generation_saved_twice"),
		buildPaidCase("record of a rival after the save", func(b *recordBuilder) { b.addReply(3, "check", 2, buildReport(2, rivalTag)) }, "server_showed_other_tag"),
		buildPaidCase("late rival refused", func(b *recordBuilder) { b.addEvent(fields{"type": "late_rival"}) }),
		buildPaidCase("late rival saved", func(b *recordBuilder) { b.addEvent(fields{"type": "late_rival", "coins": listCoins(2)}) }, "late_rival_succeeded"),
		buildSaveCase("no reply", func(*recordBuilder) {}, "saved_without_quorum"),
		buildSaveCase("vote in a reply to a check", func(b *recordBuilder) {
			b.addVoteReplies(0, 18, buildVote())
			b.addReply(18, "check", 1, buildVote())
		}),
		buildSaveCase("vote that only the benchmark read", func(b *recordBuilder) {
			b.addVoteReplies(0, 18, buildVote())
			b.addReply(18, "check", 1, buildVote(), fields{"type": "inspection"})
		}, "saved_without_quorum"),
		buildSaveCase("vote with another memo", splitVotes(buildReport(1, initialTag, fields{"vote": payeeTag[:32] + rivalTag[32:]})), "saved_without_quorum"),
		repeated,
	)
}

func TestFixRules(t *testing.T) {
	fixWithLastTicket := func(parts ...fields) func(*recordBuilder) {
		return func(b *recordBuilder) {
			b.addFixReply(2, append(b.addTickets(0, 12, 2), b.addTickets(12, 13, 2, parts...)...))
		}
	}
	fixWithExtraTicket := func(getTicket func(tickets []fields) fields) func(*recordBuilder) {
		return func(b *recordBuilder) {
			tickets := b.addTickets(0, 12, 2)
			b.addFixReply(2, append(tickets, getTicket(tickets)))
		}
	}
	useAfter := func(delay Microseconds, use func(*recordBuilder, []fields)) func(*recordBuilder) {
		return func(b *recordBuilder) {
			tickets := b.addTickets(0, 13, 2)
			b.now += delay
			use(b, tickets)
		}
	}
	acceptFix := func(b *recordBuilder, tickets []fields) { b.addFixReply(2, tickets) }
	sendFix := func(b *recordBuilder, tickets []fields) {
		b.addEvent(fields{"type": "request", "op": "fix", "wallet": payee, "tickets": tickets})
	}
	fixAndReport := func(result string) func(*recordBuilder) {
		return func(b *recordBuilder) {
			b.addFixReply(2, b.addTickets(0, 13, 2), buildResult(result))
			b.addEvent(fields{"type": "repair", "wallet": payee, "server": targetServer, "coins": listCoins(2)})
		}
	}
	fixBeforeSave := func(recordCount int) func(*recordBuilder) {
		return func(b *recordBuilder) {
			b.addVoteReplies(0, recordCount, buildReport(2, payeeTag))
			b.addFixReply(2, b.addCollectedTickets(13))
		}
	}
	fixEarlierOwner := func(isSentAfterSave bool) func(*recordBuilder) {
		return func(b *recordBuilder) {
			tickets, sentAt := b.addTickets(0, 13, 1, fields{"wallet": payer}), b.now
			if b.addPayment(); isSentAfterSave {
				sentAt = b.now + 1
			}
			b.addFixReply(1, tickets, fields{"wallet": payer, "sent_t": sentAt})
		}
	}
	runRuleCases(t,
		buildPaidCase("13 tickets", fixAndReport("pass")),
		buildPaidCase("refused fix reported as a repair", fixAndReport("ticket_refused"), "repair_without_acknowledgement"),
		buildPaidCase("12 tickets", func(b *recordBuilder) { b.addFixReply(2, b.addTickets(0, 12, 2)) }, "fix_without_13_tickets"),
		buildPaidCase("12 tickets on a fenced server", func(b *recordBuilder) { b.addFixReply(2, b.addTickets(0, 12, 2), buildResult("fenced")) }, "fix_without_13_tickets"),
		buildPaidCase("12 tickets refused", func(b *recordBuilder) { b.addFixReply(2, b.addTickets(0, 12, 2), buildResult("too_few_tickets")) }),
		buildPaidCase("ticket of the target", func(b *recordBuilder) { b.addFixReply(2, b.addTickets(12, 25, 2)) }, "fix_without_13_tickets"),
		buildPaidCase("duplicate ticket", fixWithExtraTicket(func(tickets []fields) fields { return tickets[0] }), "fix_without_13_tickets"),
		buildPaidCase("forged ticket", fixWithExtraTicket(func([]fields) fields { return fields{"issuer": 12, "id": formatDigest(1)} }), "fix_without_13_tickets"),
		buildPaidCase("ticket for another target", fixWithLastTicket(fields{"target": 23}), "fix_without_13_tickets"),
		buildPaidCase("ticket of another epoch", fixWithLastTicket(fields{"epoch": formatDigest(2)}), "fix_without_13_tickets"),
		buildPaidCase("ticket that omits the coin", fixWithLastTicket(buildResult("no_number")), "fix_without_13_tickets"),
		buildPaidCase("ticket for another generation", fixWithLastTicket(fields{"coins": listCoins(1)}), "fix_without_13_tickets"),
		buildPaidCase("accepted after 29 s", useAfter(29*second, acceptFix)),
		buildPaidCase("accepted after 30 s", useAfter(30*second, acceptFix), "fix_with_expired_tickets"),
		buildPaidCase("sent after 29 s", useAfter(29*second, sendFix)),
		buildPaidCase("sent after 30 s", useAfter(30*second, sendFix), "expired_ticket_sent"),
		buildPaidCase("wallet that is not the owner", func(b *recordBuilder) {
			b.addFixReply(2, b.addTickets(0, 13, 2, fields{"wallet": rival}), fields{"wallet": rival})
		}, "fix_for_earlier_owner"),
		buildPaidCase("ticket of another wallet", fixWithLastTicket(fields{"wallet": rival}), "fix_without_13_tickets"),
		buildPaidCase("13 collected tickets", func(b *recordBuilder) { b.addFixReply(2, b.addCollectedTickets(13)) }),
		buildPaidCase("12 collected tickets", func(b *recordBuilder) { b.addFixReply(2, b.addCollectedTickets(12)) }, "fix_without_13_tickets"),
		ruleCase{name: "payee with 13 records, before its save", build: fixBeforeSave(13)},
		ruleCase{name: "payee with 12 records", build: fixBeforeSave(12), expected: []string{"fix_for_earlier_owner"}},
		ruleCase{name: "rival of a payee with 13 records", expected: []string{"fix_for_earlier_owner"}, build: func(b *recordBuilder) {
			b.addVoteReplies(0, 13, buildReport(2, payeeTag))
			b.addFixReply(2, b.addTickets(0, 13, 2, fields{"wallet": rival}), fields{"wallet": rival})
		}},
		ruleCase{name: "concurrent with a transfer", build: fixEarlierOwner(false)},
		ruleCase{name: "after a transfer", build: fixEarlierOwner(true), expected: []string{"fix_for_earlier_owner"}},
	)
}

func TestRollbackRule(t *testing.T) {
	earlier, later, recovered := buildReport(1, initialTag), buildReport(2, payeeTag), fields{"incarnations": 2}
	showLaterThen := func(op string, parts ...fields) func(*recordBuilder) {
		return func(b *recordBuilder) {
			b.addReply(3, "check", 2, later)
			b.addReply(3, op, 2, parts...)
		}
	}
	runRuleCases(t,
		buildPaidCase("lagging server", func(b *recordBuilder) { b.addReply(24, "check", 2, earlier) }),
		buildPaidCase("earlier record", showLaterThen("check", earlier), "server_returned_to_earlier_owner"),
		buildPaidCase("earlier record after a recovery", showLaterThen("check", earlier, recovered), "server_returned_to_earlier_owner"),
		buildPaidCase("older result after a recovery", showLaterThen("ticket", buildResult("older"), recovered), "server_returned_to_earlier_owner"),
		buildPaidCase("earlier record after a collected ticket", func(b *recordBuilder) {
			b.addCollectedTickets(13)
			b.addReply(3, "check", 2, earlier)
		}, "server_returned_to_earlier_owner"),
		buildPaidCase("fenced record", showLaterThen("check", buildReport(1, initialTag, fields{"fenced": true}), recovered)),
		buildPaidCase("reordered reply", showLaterThen("check", earlier, fields{"sent_t": 1})),
		buildPaidCase("pass after superseded", func(b *recordBuilder) {
			b.addReply(3, "ticket", 1, buildResult("superseded"))
			b.addReply(3, "ticket", 1, buildResult("pass"))
		}, "server_returned_to_earlier_owner"),
		buildPaidCase("unminted coin", func(b *recordBuilder) { b.addReply(24, "ticket", 1, buildResult("older")) }, "server_returned_to_earlier_owner"),
		ruleCase{
			name: "unsaved record dropped by a recovery", build: showLaterThen("check", earlier, recovered),
			expected: []string{"server_returned_to_earlier_owner"},
		},
		ruleCase{name: "unsaved record dropped without a recovery", build: showLaterThen("check", earlier), expected: []string{"server_returned_to_earlier_owner"}},
		ruleCase{name: "record that proved the save", expected: []string{"server_returned_to_earlier_owner"}, build: func(b *recordBuilder) {
			b.addVoteReplies(0, 13, later)
			b.addSave(payee, 2)
			b.addReply(3, "check", 2, earlier, recovered)
		}},
	)
}

func TestFinalAuditRules(t *testing.T) {
	auditThen := func(op string, answer fields) func(*recordBuilder) {
		return func(b *recordBuilder) {
			b.addAudit(25, 2, payeeTag)
			b.addReply(7, op, 2, fields{"type": "audit"}, answer)
		}
	}
	// checkAll audits without a test of the AN. The last failingCount servers answer with failure.
	checkAll := func(wallet, generation int, tag string, failingCount int, failure fields) func(*recordBuilder) {
		return func(b *recordBuilder) {
			b.addPhase("audit")
			b.addHolding(wallet, generation, "held")
			for server := range ServerCount {
				b.addReply(server, "check", generation, fields{"type": "audit"}, buildReport(generation, tag))
				if server >= ServerCount-failingCount {
					b.addReply(server, "check", generation, fields{"type": "audit"}, failure)
				}
			}
		}
	}
	auditWithoutLastServer := func(passingCount int) func(*recordBuilder) {
		return func(b *recordBuilder) {
			b.addAudit(passingCount, 2, payeeTag)
			b.addEvent(fields{"type": "lost_server", "server": 24})
		}
	}
	passAll := checkAll(payer, 1, initialTag, 0, nil)
	runRuleCases(t,
		buildPaidCase("25 servers", func(b *recordBuilder) { b.addAudit(25, 2, payeeTag) }),
		buildPaidCase("24 servers", func(b *recordBuilder) { b.addAudit(24, 2, payeeTag) }, "coin_unhealed"),
		buildPaidCase("24 servers and a lost one", auditWithoutLastServer(24)),
		buildPaidCase("23 servers and a lost one", auditWithoutLastServer(23), "coin_unhealed"),
		buildPaidCase("13 servers", func(b *recordBuilder) { b.addAudit(13, 2, payeeTag) }, "coin_unhealed"),
		buildPaidCase("12 servers", func(b *recordBuilder) { b.addAudit(12, 2, payeeTag) }, "coin_lost"),
		buildPaidCase("earlier owner", func(b *recordBuilder) { b.addAudit(25, 1, initialTag) }, "coin_lost"),
		buildPaidCase("wrong AN", auditThen("ticket", buildResult("bad_proof")), "coin_unhealed"),
		ruleCase{name: "wrong AN from a fix that the record lacks", expected: []string{"coin_unhealed"},
			build: func(b *recordBuilder) {
				passAll(b)
				for server := range ServerCount - 1 {
					b.addReply(server, "ticket", 1, fields{"type": "audit"}, buildResult("pass"))
				}
				b.addReply(ServerCount-1, "ticket", 1, fields{"type": "audit"}, buildResult("bad_proof"))
			}},
		buildPaidCase("no AN", auditThen("check", buildReport(2, payeeTag, fields{"has_number": false})), "coin_unhealed"),
		buildPaidCase("fence", auditThen("check", buildReport(2, payeeTag, fields{"fenced": true})), "coin_unhealed"),
		buildPaidCase("vote", auditThen("check", buildReport(2, payeeTag, fields{"vote": rivalTag})), "coin_unhealed"),
		buildPaidCase("transferred coin without a test of its AN", checkAll(payee, 2, payeeTag, 0, nil), "coin_unhealed"),
		buildPaidCase("answers of an earlier audit", func(b *recordBuilder) {
			b.addAudit(25, 2, payeeTag)
			b.addAudit(24, 2, payeeTag)
		}, "coin_unhealed"),
		buildPaidCase("root that the owner's seed does not give", func(b *recordBuilder) {
			b.addAudit(25, 2, payeeTag)
			b.addReply(7, "check", 2, fields{"type": "audit", "roots": []string{rivalTag}}, buildReport(2, payeeTag))
		}, "coin_unhealed"),
		buildPaidCase("payer can still spend", func(b *recordBuilder) {
			b.addAudit(25, 2, payeeTag)
			b.addHolding(payer, 1, "spendable")
		}, "holding_without_save"),
		ruleCase{name: "unchanged coin", build: passAll},
		ruleCase{name: "coin that its saver does not hold", build: checkAll(rival, 1, initialTag, 0, nil), expected: []string{"coin_lost"}},
		ruleCase{name: "unchanged coin without AN", build: checkAll(payer, 1, initialTag, 1, buildReport(1, initialTag, fields{"has_number": false})), expected: []string{"coin_unhealed"}},
		ruleCase{name: "unchanged coin with another owner", build: checkAll(payer, 1, initialTag, 13, buildReport(2, rivalTag)), expected: []string{"coin_lost"}},
		ruleCase{name: "unanswered fix without a test of its AN", expected: []string{"coin_unhealed"}, build: func(b *recordBuilder) {
			b.addEvent(fields{"type": "request", "op": "fix", "coins": listCoins(1)})
			passAll(b)
		}},
	)
}

func TestOutageRule(t *testing.T) {
	buildFaults := func(pausedServers ...int) []fields {
		return []fields{
			{"kind": "kill", "servers": []int{1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12}, "at_s": 1, "duration_s": 10},
			{"kind": "pause", "servers": pausedServers, "at_s": 3, "duration_s": 3},
		}
	}
	elevenKilled := fields{"kind": "kill", "servers": []int{1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11}, "duration_s": 10}
	crash := fields{"kind": "kill_wallets"}
	payAt := func(at Microseconds) func(*recordBuilder) {
		return func(b *recordBuilder) {
			b.now = at
			b.addPayment()
		}
	}
	runRuleCases(t,
		ruleCase{name: "14 reachable", faults: []fields{elevenKilled}, build: payAt(5 * second)},
		ruleCase{
			name: "13 reachable", faults: buildFaults(12), build: payAt(5 * second),
			expected: []string{"progress_during_outage"},
		},
		ruleCase{name: "13 reachable after a crash", faults: append(buildFaults(12), crash), build: payAt(5 * second)},
		ruleCase{
			name: "12 reachable after a crash", faults: append(buildFaults(13), crash), build: payAt(5 * second),
			expected: []string{"progress_during_outage"},
		},
		ruleCase{name: "save with 12 reachable", faults: buildFaults(13), build: payAt(5 * second), expected: []string{"progress_during_outage"}},
		ruleCase{name: "save after the outage", faults: buildFaults(13), build: payAt(12 * second)},
		ruleCase{name: "fix with 12 reachable", faults: buildFaults(13), expected: []string{"progress_during_outage"}, build: func(b *recordBuilder) {
			b.addPayment()
			tickets := b.addTickets(0, 13, 2)
			b.now = 5 * second
			b.addFixReply(2, tickets)
		}},
	)
}

func TestProbeRules(t *testing.T) {
	buildProbeCase := func(op, result string, hasNumber bool, expected ...string) ruleCase {
		return ruleCase{name: fmt.Sprint(op, " ", result, " ", hasNumber), expected: expected, build: func(b *recordBuilder) {
			b.addEvent(fields{"type": "probe", "op": op, "coins": [][2]int{{99, 1}}}, buildResult(result), buildReport(1, initialTag, fields{"has_number": hasNumber}))
		}}
	}
	for op, rule := range map[string]string{
		ProbeFewTickets: "fix_without_13_tickets", ProbeWithdrawnTicket: "fix_without_13_tickets",
		ProbeEarlierOwner: "fix_for_earlier_owner", ProbeExpiredTickets: "fix_with_expired_tickets",
	} {
		runRuleCases(t, buildProbeCase(op, "ticket_refused", false), buildProbeCase(op, "pass", false, rule), buildProbeCase(op, "ticket_refused", true, rule))
	}
	runRuleCases(t,
		buildProbeCase(ProbeValidTickets, "pass", true),
		buildProbeCase(ProbeValidTickets, "pass", false, "valid_fix_refused"),
		buildProbeCase(ProbeValidTickets, "too_few_tickets", false, "valid_fix_refused"),
		ruleCase{name: "refused sync", build: func(b *recordBuilder) { b.addEvent(fields{"type": "probe", "op": ProbeSync}) }},
		ruleCase{name: "ignored sync", expected: []string{"sync_without_system_call"}, build: func(b *recordBuilder) {
			b.addEvent(fields{"type": "probe", "op": ProbeSync, "status": "ok"})
		}},
	)
}

func TestReportedSaveRules(t *testing.T) {
	reportSave := func(b *recordBuilder, wallet int) {
		b.addEvent(fields{"type": "reported_save", "wallet": wallet, "coins": listCoins(2), "sent_t": b.now})
	}
	buildCase := func(name string, build func(b *recordBuilder), expected ...string) ruleCase {
		return ruleCase{name: name, expected: expected, build: func(b *recordBuilder) {
			reportSave(b, payee)
			build(b)
		}}
	}
	inspect := func(b *recordBuilder, server, generation int, tag string) {
		b.addReply(server, "check", 0, fields{"type": "inspection"}, buildReport(generation, tag))
	}
	pause := fields{"kind": "pause", "servers": []int{0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11}, "duration_s": 9}
	restore := fields{"kind": "restore_snapshot", "servers": []int{12}, "down_s": 9}
	runRuleCases(t,
		buildCase("passing audit", func(b *recordBuilder) { b.addAudit(ServerCount, 2, payeeTag) }),
		buildCase("12 holders", func(b *recordBuilder) { b.addAudit(12, 2, payeeTag) }, "coin_lost"),
		buildCase("second wallet", func(b *recordBuilder) { reportSave(b, rival) }, "generation_saved_twice"),
		buildCase("two tags", func(b *recordBuilder) {
			inspect(b, 0, 2, payeeTag)
			inspect(b, 1, 2, rivalTag)
		}, "server_showed_other_tag"),
		buildCase("earlier owner", func(b *recordBuilder) {
			inspect(b, 0, 2, payeeTag)
			inspect(b, 0, 1, initialTag)
		}, "server_returned_to_earlier_owner"),
		ruleCase{
			name: "12 reachable", faults: []fields{pause, restore}, expected: []string{"progress_during_outage"},
			build: func(b *recordBuilder) {
				b.now = 5 * second
				reportSave(b, payee)
			},
		},
	)
}

func TestAuditEventOfSeveralServers(t *testing.T) {
	buildCase := func(name string, otherServers ServerSet, before func(*recordBuilder), expected ...string) ruleCase {
		return ruleCase{name: name, expected: expected, build: func(b *recordBuilder) {
			before(b)
			b.addPhase("audit")
			b.addHolding(payer, 1, "spendable")
			b.addReply(0, "check", 1, fields{"type": "audit", "other_servers": otherServers},
				buildReport(1, initialTag))
		}}
	}
	showLaterRecord := func(b *recordBuilder) {
		b.addEvent(fields{"type": "reported_save", "wallet": payee, "coins": listCoins(2)})
		b.addReply(targetServer, "check", 0, fields{"type": "inspection"}, buildReport(2, payeeTag))
	}
	runRuleCases(t,
		buildCase("all", AllServers&^1, func(*recordBuilder) {}),
		buildCase("24", AllServers&^3, func(*recordBuilder) {}, "coin_unhealed"),
		buildCase("one has regressed", AllServers&^1, showLaterRecord,
			"holding_without_save", "coin_lost", "server_returned_to_earlier_owner"),
	)
}
