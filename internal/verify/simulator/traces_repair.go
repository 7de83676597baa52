package simulator

import (
	"time"
)

// newRepairTrace returns a trace of 5 servers in which S4 has lost its AN.
func newRepairTrace(name string, steps ...Step) Schedule {
	return newTrace(name, 5, append([]Step{wipe(s4), start(s4), awaitStates("P1 P1 P1 P1 P1?"), wait(settleTime)}, steps...)...)
}

func buildRepairTraces() []Schedule {
	return []Schedule{
		newRepairTrace("no_issuer_check",
			collectTickets(allOf5, s4), wait(settleTime),
			vote(walletA, 0, s0|s1|s2|s3), wait(settleTime), allowQueries(s0|s1|s2), resolve(s0|s1|s2), awaitStates("A2 A2 A2 P1>A P1?"),
			presentTickets(s4), awaitFixResult("ticket_refused")),

		newRepairTrace("ticket_despite_vote",
			vote(walletA, 0, s0|s1|s2|s3), wait(settleTime),
			collectTickets(allOf5, s4), wait(settleTime), presentTickets(s4), awaitFixResult("too_few_tickets")),

		newRepairTrace("issuer_approves_despite_vote",
			collectTickets(allOf5, s4), wait(settleTime),
			vote(walletA, 0, s0|s1|s2|s3), wait(settleTime), presentTickets(s4), awaitFixResult("ticket_refused")),

		newRepairTrace("no_generation_check",
			collectTickets(allOf5, s4), wait(settleTime),
			hold(kindTicketCheckReply, allOf5, s4), presentTickets(s4), wait(settleTime),
			vote(walletA, 0, allOf5), wait(settleTime), allowQueries(s4), resolve(s4), awaitStates("P1>A P1>A P1>A P1>A A2"),
			release(kindTicketCheckReply, s4), awaitFixResult("superseded")),

		newRepairTrace("fix_despite_own_vote",
			vote(walletA, 0, s4), collectTickets(allOf5, s4), wait(settleTime),
			presentTickets(s4), awaitFixResult("transfer_pending"), awaitStates("P1 P1 P1 P1 P1?>A")),

		newRepairTrace("invalid_tickets_counted",
			collectTickets(allOf5, s4).forged(forgeryCredentials), wait(settleTime),
			presentTickets(s4), awaitFixResult("too_few_tickets"),
			collectTickets(s0|s1, s4), collectTickets(allOf5, s0), collectTickets(allOf5, s4).onCoin(1), wait(settleTime),
			presentTickets(s4), awaitFixResult("too_few_tickets"),
			presentTickets(s4).forged(forgeryDuplicateTickets), awaitFixResult("too_few_tickets"),
			presentTickets(s4).forged(forgeryOtherServer), awaitFixResult("too_few_tickets"),
			presentTickets(s4).forged(forgeryOtherCoin), awaitFixResult("too_few_tickets"),
			collectTickets(s2, s4), wait(settleTime),
			presentTickets(s4).forged(forgeryCredentials), awaitFixResult("too_few_tickets"),
			presentTickets(s4).forged(forgeryForeignNumber), awaitFixResult("too_few_tickets"),
			presentTickets(s4), awaitFixResult("pass"), awaitStates("P1 P1 P1 P1 P1")),

		newRepairTrace("expired_ticket_accepted",
			collectTickets(allOf5, s4), wait(ticketLifetime+settleTime), presentTickets(s4), awaitFixResult("ticket_expired")),

		newRepairTrace("approval_outlives_ticket",
			collectTickets(allOf5, s4), wait(ticketLifetime-time.Second),
			hold(kindTicketCheckReply, allOf5, s4), presentTickets(s4), wait(2*time.Second),
			release(kindTicketCheckReply, s4), awaitFixResult("ticket_expired")),

		newRepairTrace("longest_approval_counted",
			// Only the ticket of S0 expires while the approvals are delayed.
			collectTickets(s0, s4), wait(ticketLifetime-time.Second), collectTickets(s1|s2, s4), wait(settleTime),
			hold(kindTicketCheckReply, allOf5, s4), presentTickets(s4), wait(2*time.Second),
			release(kindTicketCheckReply, s4), awaitFixResult("ticket_expired")),

		newRepairTrace("ticket_outlives_issuer_process",
			// A restart resets the issuer's uptime, which would extend the ticket.
			collectTickets(allOf5, s4), wait(5*time.Second),
			crash(crashProcess, s0|s1|s2|s3), start(allOf5), wait(ticketLifetime-4*time.Second),
			presentTickets(s4), awaitFixResult("too_few_tickets")),

		newRepairTrace("approval_from_later_process",
			// The issuers restart while the check is on its way, and their uptime with them.
			collectTickets(s0|s1|s2, s4), wait(ticketLifetime-time.Second), hold(kindTicketCheck, s4, allOf5), presentTickets(s4), wait(settleTime),
			crash(crashProcess, s0|s1|s2), start(allOf5), wait(1500*time.Millisecond), release(kindTicketCheck, allOf5), awaitFixResult("ticket_refused")),

		newRepairTrace("approval_outlives_epoch",
			collectTickets(allOf5, s4), wait(settleTime),
			hold(kindTicketCheckReply, allOf5, s4), presentTickets(s4), wait(settleTime),
			wipe(s0), start(s0), awaitStates("P1? P1 P1 P1 P1?"),
			release(kindTicketCheckReply, s4), awaitFixResult("ticket_refused")),

		newTrace("fix_with_foreign_number", 5,
			vote(walletA, 0, s0|s1|s2|s3), wait(settleTime), allowQueries(allOf5), resolve(s0|s1|s2|s3), awaitStates("A2 A2 A2 A2 P1"),
			collectTickets(allOf5, s4).spending(2), wait(settleTime),
			presentTickets(s4).spending(2).forged(forgeryForeignNumber), awaitFixResult("too_few_tickets")),

		newTrace("aggregated_fix_with_foreign_number", 5,
			vote(walletA, 0, s0|s1|s2|s3), wait(settleTime), allowQueries(allOf5), resolve(s0|s1|s2|s3), awaitStates("A2 A2 A2 A2 P1"),
			collectTickets(allOf5, s4).spending(2), wait(settleTime),
			presentTickets(s4).spending(2).aggregated().forged(forgeryForeignNumber), awaitFixResult("too_few_tickets"),
			presentTickets(s4).spending(2).aggregated(), awaitFixResult("pass")),

		newTrace("wrong_numbers_block_payee", 5,
			// The payer replaces every AN, so no server accepts the payee's token without its path.
			collectTickets(allOf5, allOf5), wait(settleTime),
			presentTickets(allOf5).forged(forgeryWrongNumber), awaitFixResult("pass"), wait(settleTime),
			vote(walletA, 0, allOf5).withoutTokenPaths(), expectStatesAfter(settleTime, "P1 P1 P1 P1 P1"),
			operate(actionStartWallet, walletA), leakTokens(walletA), awaitOutcome(walletA, "saved")),

		newTrace("fenced_server_issues_tickets", 9,
			// A is saved on the fast path, and two of its voters are restored.
			crash(crashPower, s8), start(s8), awaitStates("P1 P1 P1 P1 P1 P1 P1 P1 P1"),
			vote(walletA, 0, allOf9&^(s7|s8)), wait(settleTime),
			restore(s0|s1, 0), drop(kindCompare, s0|s1, s6), start(s0|s1), wait(2*time.Second),
			awaitStates("P1/1-+ P1/1-+ P1>A P1>A P1>A P1>A P1>A P1 P1"),
			collectTickets(allOf9, s8), wait(3*time.Second), presentTickets(s8), awaitFixResult("too_few_tickets")),
	}
}
