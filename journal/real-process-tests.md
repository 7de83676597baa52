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

## Cost

Tests take turns on at most three fleets. With `taskset` on two cores of a busy machine, ten
runs in shuffled order took 51 to 81 s, of which the expiry test waits 30 s.
