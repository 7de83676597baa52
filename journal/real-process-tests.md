# Real-process tests

## Problem

Every test in `test/` passed on its first run, which shows nothing until each can fail.

## Method

One safeguard at a time was removed from a copy of the tree, and the related tests were run.

| Removed | Caught by |
|---|---|
| Ticket expiry | `TestExpiredTicketsAreRefused` |
| The issuer's check of its current state | `TestPreviousOwnersTicketsAreRefused`, `TestCoinSpentDuringItsRepair` |
| The 13th server of a quorum | `TestPaymentNeeds13Servers`, `TestInvalidTicketsAreRefused` |
| The epoch in a ticket's MAC | `TestRestartOrRecoveryVoidsTickets` |
| Adoption and the fence in recovery | `TestRepairAfterRollback`, `TestCoinSavedOn13ServersSurvivesARollback` |
| TCP-only public-key polls and checks | `TestUnauthenticatedPacketGetsNoLargerReply`: 69 bytes were answered with 181 |
| Completion on the first 13 answers | At first nothing; now `TestPausedIssuersDoNotDelayAFix` |
| The first of two checks for a repeated issuer | Nothing: the second check still refuses the fix |
| The target's refusal to replace a newer record | Nothing in `test/`: the issuers refuse first. `TestApplyFixFollowsTheFixTable` has that case |

## What failed

- The paused-issuer test sent its fixes straight after SIGSTOP, and passed on a server that waits
  for every issuer. The likely cause is that a signalled process answered before it stopped. The test
  now waits until the target has lost those heartbeats. It compares the order of two fixes, not a duration.
  Later the target stopped waiting for issuers without heartbeats, so the test now requires a fix to complete before they lapse.
- The proxy let the kernel choose a TCP port and bound the same port for UDP, which was in use in
  5 of 12 runs on a busy machine. It now retries.
- "Unauthenticated" was first taken to mean a frame that fails to open. But anyone can seal a request
  to a server's public key, so a poll or check from a spoofed address was an amplifier. Those two are now
  served over TCP only, and the test sends every operation under the public key.

- The first NAT test failed for the wrong reason. Its setup ran `repair`, whose abandoned subscriptions got the
  pushes that found no mapping; they also made a wallet look subscribed before its first poll.

Each limit of the transport was raised out of reach in turn (two client queues, a connection's queue, its backpressure, the shared
memory, the connection count, the peer queue, unfinished handshakes and TCP trials), and each failed a test in `internal/transport`.

## Failures under load

These were seen on 32 shared cores, at load averages of 130 to 1,600.

### A late server counted as unreachable

A check ended about 0.5 s after its 13th reply, so `repair` reported healthy coins as fractured. That failed the setup of
`TestExpiredTicketsAreRefused`, and `TestHonestWalletsProgressBesideAMisbehavingOne` had been changed to repeat its repairs, which hid the fault.

| Option | Why, or why not |
|---|---|
| A longer grace period | Every check would pay it while a server is down. |
| Wait for the wallet's own serving set | `check` does not poll, so a new process takes all 25 to serve. A payment also removes a server that is merely late. |
| The serving set in each check reply | Changes the wire, and is stale for the second in which a killed server's heartbeats lapse. |
| **Poll two servers that have answered, after the grace period** | Costs nothing while all answer, and one round trip and a TCP handshake for a server that is down. |

A server that serves but that the wallet cannot reach costs a third of the timeout, at most 5 s, once for each call. The first version
could wait into a short timeout, which turned fractured coins into ones without a quorum, so nothing waits in the last third.
`TestExplicitOperationWaitsOnlyForALateServerThatServes` fails without the wait, and one repair must again suffice beside a misbehaving wallet.

### Datagrams for a port's previous user

A server pushes to a closed wallet's port for up to 55 s, and the kernel reuses that port.

- `TestCloseFlushesQueuedPackets` waited for exactly 200 packets. The first guess was the 500 ms limit of `Close`. Repeating the test
  showed a `Close` of 10 ms and 330 datagrams received for 100 sent. `TestClientRoundTrip` once got an unexpected reply, probably likewise.
  The transport tests now run in a network namespace.
- The proxy recorded any frame as a request, and `TestReplaysChangeNothing` waited for an answer to it. A server answers every
  request that a wallet sends, at least with a hint, but no push. One injected push reproduced the failure. The proxy now ignores frames that are not requests.

### A second pass on a slow link

`TestLargePaymentOverASlowLink` sent 4.08 MB instead of 3.2. The first guess was abstention, but a traced run with 4.19 MB had a transfer undecided
after all 25 replies. A server adopts a missed record after 2 to 3 s, and the last ballots arrived later than that. In another trace 17 servers
reported a vote and 8 the record, which is neither 19 votes nor 13 records. The second pass then sent every ballot again.

| Option | Result |
|---|---|
| Two transfers at once, as before | 3.17 to 3.28 MB in 5 of 6 runs; 4.19 MB and 44 s in one. |
| One at a time (3fc7444) | The longest time from reply 13 to reply 19 fell from 4.2 to 2.6 s, and 6 runs passed. Of 10 later ones, one sent 4.32 MB, untraced. Another stayed pending after 11 s: one stalled connection left the link idle, so the timeout was not extended. Reverted. |
| Count records toward the 19 votes | Rejected on paper. A record may come from a later round, so the votes beside it may be dropped, and fewer than 13 servers would hold either. |
| A check instead of the ballots, for voters | 3.50 MB in the one run that split: the 8 servers with the record still got ballots, which they cannot use. |
| **A check for those too** | `TestSecondPassOfALargePaymentRepeatsNoStoredBallot` scripts the split. A check costs a few bytes for each coin. |

With two transfers the link can still fall idle for 3 s, if the last connections of both stall. [The timeout now outlasts that](bugs/slow-link-stall-ends-payment.md).

### A ticket of a restarted issuer

`TestRestartOrRecoveryVoidsTickets` got `ticket_refused` instead of `too_few_tickets`. By the code, that is the result before the issuer's first heartbeat: the target
verifies the ticket with the old key, and the issuer refuses it. Both results refuse the fix. The test now waits until every peer has that heartbeat.

### Too many fleets

An idle fleet uses 0.6 cores, and minting 20,000 coins took it 45 CPU seconds, since each server verifies each signature. With Go's default parallelism,
four or more fleets shared two cores: that mint passed its 55 s timeout, and `fleet status` its 2 s. `.ci/run` now tests the packages that start
fleets apart from the others, one for each 8 cores. `test/` kills a fleet that stays unused for a second, and the full-disk test mints 6,000 coins.

One run with default parallelism, beside four more fleets and other work, took the load average to 1,600. Processes then outlived SIGKILL by 10 s, which failed
`TestErrorsNameUnreachableServers` and a misbehavior case, and Chromium passed its timeout in `TestPageInBrowser`. What stalled the kernel is unknown.

## Cost

`.ci/run` at a6a4d55 passed on two cores (`taskset`) of a busy machine in 920 s, with 21 CPU minutes and a warm build cache. `test/` took 323 s of that.

## A late kill that never came

On an idle machine, `TestKilledCommandsNeitherLoseNorDoubleCoins` ran 400 rounds without killing a send between its commit and its output: its 20 fixed delays were 4 ms apart, and the command's timing barely varied.
After the first 20 rounds, the delay now moves towards that moment. The assertions are unchanged, an independent review agreed, and 12 runs needed 20 to 51 rounds.
