// Package checker judges a run from what its wallets sent, received and saved,
// and from a final audit of every server. The benchmark feeds it live, and
// lodestone-audit from a record. It imports only the standard library, so every
// threshold here is a second statement of the protocol.
//
// # Rules
//
//   - saved_without_quorum: Before a save, that wallet received, unfenced and in one epoch, 13 records of its tag, or
//     19 votes or 14 locks of one round. A record counts as a vote and a lock.
//   - saves_with_fewer_than_13_numbers: Before a save, 13 servers of one epoch had shown that wallet the new AN. A
//     vote's AN counts only if 19 votes had decided its round or a lower one.
//   - generation_saved_twice: Each save is of the generation after the last one. Only a workload that kills wallets
//     may repeat one, by the same wallet.
//   - late_rival_succeeded: No wallet reports as saved an offer that the honest payee had saved.
//   - server_showed_other_tag: After a save, no server shows that generation with another tag.
//   - holding_without_save: At the end, a wallet can spend only coins that it saved last.
//   - coin_lost: At the end, the last saver holds the coin, and 13 servers hold its record.
//   - coin_unhealed: Every other coin passes on all 25. If a vote or fix named it, or a host may have fixed it, each
//     server also shows the root that the owner's seed gives, and issues a ticket against the owner's AN.
//   - fix_without_13_tickets: An accepted fix carried tickets that 13 other servers had issued to that wallet for that
//     coin, generation, target and epoch.
//   - fix_with_expired_tickets: 13 of those had been received at most 30 s before the fix was first sent.
//   - fix_for_earlier_owner: No later generation had been saved by then. A fix of the latest generation came from its
//     owner, and one of the next from the payee that had won its vote.
//   - expired_ticket_sent: No wallet sends a ticket that it received more than 30 s before.
//   - repair_without_acknowledgement: A wallet reports a repair only after the target's passing reply.
//   - server_returned_to_earlier_owner: No unfenced reply shows an earlier generation than that server showed before
//     the request. Across a recovery, this applies to reported records and to saved generations.
//   - progress_during_outage: No save or fix starts and ends while the workload's faults leave fewer than 14 servers
//     reachable, from 1 s after their scheduled start. If it kills wallets, a simulated wallet may save with 13, since
//     it can find a transfer that finished before its crash.
//   - valid_fix_refused, sync_without_system_call: See Probes.
//
// A record before version 4 is judged by the rules of its servers: no locks, every AN counts, and 13 servers suffice.
//
// The other entries of check_counts are no violations. They count coins, except the last two.
//
//   - saves_on_19_votes, contested_saves, repeated_saves: Saves in one round trip, against a rival, and again after a
//     wallet's crash.
//   - reported_saves: Saves whose votes the record lacks; see Hosts.
//   - refused_fixes: Fixes that a target refused.
//   - fixes_of_unproven_age: Fixes that were sent in time, but acknowledged more than 30 s after their tickets were
//     requested. The record cannot show when a paused server applied them.
//   - rollback_checks_across_recovery: Checks of server_returned_to_earlier_owner with a recovery between the two
//     replies.
//   - replies_during_outage: Replies to requests made while fewer than 14 servers were reachable.
//   - unaudited_servers: Lost servers that the final audit left out, summed over the shards.
//
// # Hosts
//
// A host's traffic is sealed, so the record has only its HTTP responses: each saved coin, and every account's coins at
// the end. The benchmark reads each saved coin from all servers. The two rules on the evidence before a save, and
// those on honest fixes, therefore do not see a host. progress_during_outage and the probes cover that ground, and all
// other rules apply. The same holds for the prelude of simulated wallets, whose ballots the benchmark casts itself.
//
// # Probes
//
// Honest wallets never send a bad fix, so shard 0 does. Every 2 s, and once more after the final audit, it mints a
// coin beyond the workload's on all servers but one, the target. It presents the fixes below, and reads the target's
// state after each. A passing reply or a stored AN is a violation. A refusal counts only if the epoch is still that of
// the tickets and the issuers answered.
//
//   - probes_with_12_issuers: 12 tickets, and then the same with one repeated. Its rule is fix_without_13_tickets.
//   - probes_with_a_withdrawn_ticket: 13 tickets, after one issuer has voted for the next owner. Its rule is
//     fix_without_13_tickets.
//   - probes_with_an_earlier_owner: After a transfer, the previous owner's tickets with the previous AN, and then with
//     the new one. Its rule is fix_for_earlier_owner.
//   - probes_with_expired_tickets: Tickets that are 30.1 s old. It takes 30 s without a recovery. Its rule is
//     fix_with_expired_tickets.
//   - probes_with_valid_tickets: Valid tickets, in the last sequence only. It must be accepted, which shows that the
//     others were well-formed. Its rule is valid_fix_refused.
//
// The fault injection takes a returned sync for durable. The last probe therefore syncs /dev/null through the
// product's file system, which the kernel must refuse; a success is sync_without_system_call.
//
// # The record
//
// With --record DIR, given to run or to each wallets role, every shard writes wallets-J.jsonl.gz: one JSON object per
// line, without secrets. Writing it slows the wallets. Shards share no coin, so each file can be judged alone. A field
// that is zero or empty may be absent. Each has t, the microseconds on the shard's monotonic clock, and one of these
// types:
//
//   - "header": "details": "version" (4), "workload", "shard", "shard_count", and "unix_microseconds" at "t" 0.
//   - "initial": "wallet" starts with "coins", each "[coin, generation]".
//   - "phase": "details": "name", "repetition", and for "load" the "start_t" from which "at_s" counts.
//   - "request": One transmission, before any loss: "wallet", "server", "op", "coins". A "vote" has "ballots"
//     ("round", new "tag") for the versions being spent, a "ticket" has "target", and a "fix" has "tickets" ("issuer",
//     "id"). "copy" marks a late rival's copy of "wallet".
//   - "reply": The request's fields, with "sent_t" of its first transmission, "status" ("ok", "recovering", "busy"),
//     "epoch" and "incarnations". Per coin, "check" and "vote" have "reports" ("generation", "tag", "has_number",
//     "fenced", and "vote" with its "round", "vote_lacks_number", "locked" and "lock_round"), and
//     "ticket" and "fix" have "results". "ticket" has the issued one in "tickets".
//   - "tickets": "wallet" received "tickets" of "epoch" for "coins" and "target" through a relay, which it had asked
//     at "sent_t".
//   - "save": "wallet" decided that "coins" is saved. It may repeat this after a crash.
//   - "reported_save": "wallet" has saved "coins", which it was given at "sent_t".
//   - "late_rival": "wallet" tried to receive spent offers, and reported "coins" as saved.
//   - "repair": "wallet" saw a fix make "coins" pass on "server".
//   - "inspection": A "reply" to the benchmark's own check of fractured or newly saved coins.
//   - "probe": "op" names the probe. "results" has the answer of "server" to the fix, and "reports" its state
//     afterwards.
//   - "audit": A "reply" to the final audit. A "check" of written coins has the "roots" that their owners' seeds give.
//     One of other coins has the mask "other_servers" of those that gave the same "reports".
//   - "lost_server": The final audit leaves out "server".
//   - "holdings": At the end, "wallet" has "coins", each "spendable" or "held" in "results".
package checker
