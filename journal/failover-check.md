# A check of the host's failover

A model that wrote none of the code made this check. It read `pgstore`, the store's backends, the move and the salvage of the write-ahead log,
followed [the manual](../docs/hosts.md) with the real programs and PostgreSQL 15, and checked a record of HTTP calls under faults.

## A holder verified a timeline that lacked a later term

The holder of a term accepted any database that ended with that term and had all its commits. But it cannot know that its term was the last.
Daemon A is stopped for maintenance, a dump is taken, and daemon B serves. If B is then lost with the database, A opens the restored dump without a gap.
A replaced token worked again, and by the same cause a forgotten idempotency key could pay again. An asynchronous replica that is stopped or cut off together with A has the same effect.
The model found this by reading. No load test could, since B reports the loss whenever it survives.

| Option | Result |
|---|---|
| The holder waits for an objection from the other daemon | Not built. It does not help if that one is lost, and it delays each promotion. |
| Every new timeline is a gap | Not built. Each synchronous failover would suspend the tokens. |
| **Only a process that has not restarted verifies, and only if its commits awaited a replica** | A later takeover then awaited that replica too. For planned work, `confirm-move --database` takes the operator's word, as for a moved file. |

The cost is a gap after each promotion of an asynchronous replica under running daemons, even if nothing was lost.
`TestHolderThatMayHaveMissedATermVerifiesNoTimeline` and `TestRestoredDumpBeginsAGapUnlessTheMoveIsConfirmed` fail without the rule.

One case remains: a synchronous set-up promotes a replica that was not synchronous, which lacks a whole term, and that term's daemon is lost too.
That replica is identical to a complete one of a history without the takeover, so no rule in the surviving daemon can tell them apart.

## Smaller findings

| Finding | Outcome |
|---|---|
| `postgres://USER%3APASSWORD@HOST` passed the check, and the error then quoted the password. | Fixed. |
| After the disabled `wallet.db` was deleted, a repeated move reported damage and advised a restore. | Fixed. |
| If only the committing connection hangs, changes wait for 35 s while `/readyz` answers 200. | Documented. Nothing is lost. |
| During a suspension, a token from a lost commit answers `unauthorized`, and not `tokens_suspended`. | Documented, from reading. |
| A standby's directory that was never served reports a missing `wallet.db` as damage if `--database` is forgotten. | Left. It changes nothing. |

## The record

Each run had 25 servers with a separate relay each, two daemons, a primary with a synchronous replica, ten accounts and three single wallets.
Eight clients sent, received with change, raced for one payment, cancelled and transferred. Each repeated its request until the status was 200 or 4xx.
Others followed the event log, took the webhooks, replaced a token, and read a rising balance at both daemons, also at a paused one.

The first phase injected these faults in a random order, and recorded evidence of each:

- The active daemon was killed, terminated and paused, also while a commit awaited the replica, and while transfers lacked a quorum. Both daemons were killed.
- All connections were cut, and all were hung. Reads of a cold cache failed on a locked table. The last two runs also hung the committing connection alone.
- The primary crashed and restarted, and the replica was promoted.
- Servers and relays were killed and paused. One server got an old snapshot and one lost its disk, while the active daemon was killed.

The second phase lost commits, and followed the manual's steps up to the rotation. After each phase, every stored key was repeated on a new term.

| Run | Code | Loss | Lost commits | Sends, receives, transfers | Slowest takeover, s |
|---|---|---|---|---|---|
| 1 | Before the fixes | A lagging replica | 490 | 742, 1,057, 320 | 3.1 |
| 2 | Before the fixes | A dump | 411 | 757, 1,083, 286 | 3.2 |
| 3 | After them | A lagging replica | 70 | 553, 820, 240 | **7.4** |
| 4 | After them, with the seed of run 3 | A dump | 831 | 895, 1,324, 360 | 3.5 |

These checks held in all four runs. For each, and for the two that faults happened and takeovers took under 5 s, a changed record made it fail.

- Each acknowledged operation is in the history once, and each repeat has its first result. After a loss, no forgotten key pays again.
- A coin of a payment is saved under one key. Without a loss, each balance is what the clients' answers add up to. Each minted coin has one owner, also after a loss.
- Every coin passes on all 25 servers, without a call to `repair`.
- No daemon accepts a replaced token, or reports an outdated balance.
- The follower and the webhooks get the stored log in order, and its events add up to the balances.
- Only lost commits begin a gap. The suspension outlasts a failover.
- No answer has the status 500. No daemon's log, command line, error or event has the password, a current token or a payment.

**Run 3 missed the 5 s once.** The lease took about 3.8 s, and opening the host 3.6 s. Its four cores also ran ten failover tests at once, on a machine with a load of about 600,
and new database connections failed. The other 27 takeovers took at most 4.5 s. Run 4 had 14 cores; the others had four shared ones.

Not covered: refunds, since no race split a payment; separate machines, TLS, a point-in-time recovery and `pg_upgrade`; large hosts.
The record does not show whether a single wallet used a separate relay. The salvage of the write-ahead log was only read.

## Changed tests

No test of `walletstore`, `treefile` or `wal` was deleted since d2cff07, and none of `wal` was changed.

| Test | Change | Strictness |
|---|---|---|
| `requireRows` in `treefile` | It also compares `ListAllRows`. | Stricter. |
| `TestEntriesMatchGoldenVectors` | It has one more vector. | Stricter. |
| `TestDatabaseOfAnEarlierFormatIsARollback`, `TestVersion1LogNeedsARestoreWhereverItEnds`, `TestInterruptedMigrationIsRepeated` | `writeKeyFile` takes the empty passphrase from its `Config`. | The same. |
| `TestBackfillOfALostReleaseFreesNoLaterUseOfItsKey` | `addLostKeys` is a method of the database. | The same. |
| `TestRestoreKeepsTheLinkedDatabaseOfAnotherWallet` | A link is no longer replaced, so it expects a refusal, the link, and the intact wallet. | As strict, for the new rule. |
| `TestInterruptedCreateLeavesAFleetFile` | It lost its variant with a link. | Weaker by itself. `TestInterruptedCreateLeavesALinkedFleetFile` now interrupts each step with a link, so the two are as strict. |
