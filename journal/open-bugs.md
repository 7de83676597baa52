# Open bugs, and why they are open

Testers, which are models, and the simulator found these, and a second model reviewed the arguments for those of 23ae138. None is proved by machine.
Each name is an expected failure: a script in `test/cases`, or a Go test. The last two sections have none.

## Closed since v0.5.0

| Earlier entry | Now |
|---|---|
| A refund was withheld without a copy. | [Fixed](bugs/change-and-refund-rule.md). A snapshot of a pending `receive` can refund instead. |
| A rollback of the wallet's volume left no trace. | [A witness shows it](bugs/traceless-rollback-pays-twice.md), unless that is lost too. |
| Seven disks of a memory clone took coins. | [Fixed where 13 peers refute them](bugs/refuted-disks-take-coins.md). |

## Two histories that look the same

In each row the deciding party sees the same state after both histories, and the right answers differ.

| Case | One history | The other | Considered |
|---|---|---|---|
| `last-holder-reverts-coin` | 24 servers lose a payment. | One corrupt server invents it. Nothing irreversible may follow from its word. | [The coin reverts](bugs/last-holder-reverts-coin.md) with an alert. If the payer has not spent it, the payee's repeated `receive` gets it back. |
| `rollback-with-lost-witness-pays-twice` | An offline `send` with this key followed the snapshot, and the witness is lost. | None did, and the key is new. | [A fix would cost storage for each coin](operation-state-machine.md#what-no-design-fixes). |
| `TestSnapshotOfAPendingReceiveRefundsAKeptPayment` | A rival won one coin of a pending `receive`, and moved it on. A refund is due. | The original of this snapshot kept the payment, and spent that coin. | [Both refund](bugs/change-and-refund-rule.md#what-it-cost), since the first needs only a restart. |
| `TestRestoredWalletDeniesAKeyThatWasAddedAfterTheBallots` | A pending `receive` or `cancel` got this key after its ballots had won, and the backup precedes it. | It never got the key, and was reported without one. | [Refusing an added key](bugs/key-added-to-pending-receive-is-denied-after-restore.md) would break a documented use. |
| `kill-after-release-repeats-mint` | The command was killed after its last write. | It exited, and the user mints again. | [Why no design helps](operation-state-machine.md#what-no-design-fixes). |
| `upgrade-revokes-tokens-reissued-after-downgrade` | An earlier release issued the token after a return from 4fc1787. | It issued and replaced the token before the first upgrade, and an older file is back. | [Logging the replaced digests](bugs/second-upgrade-revokes-current-tokens.md) revives that token. No return from a later release is possible, so no new directory gets into this state. |

## Rollbacks whose evidence is lost

No gap begins in these, so a forgotten key can pay again. The control has the same rollback with its evidence.

| Expected failure | Cause | Control |
|---|---|---|
| `TestCommitThatThePositionFileHasLostTooGoesUnnoticed` | PostgreSQL loses a commit on one timeline, and a power loss of the daemon's machine takes the position that was not yet synced. A sync for each commit would close that second, at the cost of every payment. | `TestKilledHolderNoticesTheLossOfItsLastCommit` |
| `TestPromotedReplicaThatLacksAWholeTermGoesUnnoticed` | A running daemon trusts that only the synchronous replica is promoted. Another one lacks a whole later term, and the daemon of that term does not return. | `TestReturningHolderNoticesThatAPromotedReplicaLacksItsTerm` |
| `TestUnreadableCommitLogWithoutAWitnessHidesARollback` | A wallet opens without its commit log, so that a failing log stops no intact wallet. Without a witness, nothing else shows an older database until the log is readable. | The same test, with a readable log |

## Waits whose fix changes the recovery rules

These lose nothing, and each wait is logged with its way out. [The attempts](waits-for-absent-servers.md) have the history that refutes each candidate.

| Case | Cause | Candidate |
|---|---|---|
| `power-loss-waits-within-bound` | Six vouchers of seven IDs look like foreign disks. | None: a higher threshold admits cloned disks. |
| `recognized-disks-halt-fleet` | Two foreign disks look like the last holders after 23 rollbacks. | A stored mark for the coins on which they differ. |

## Not yet fixed

| Expected failure | Cause |
|---|---|
| `overload-after-reboots-drains-slowly` | Each payment with a forgotten vote needs queries, a new round and repairs, and [those do not yield enough](overload-ends-by-itself.md#what-remains). Generated overloads 1 to 3, 5 to 7 and 12 missed a limit. It runs only by name. |
| `large-last-webhook-batch-outgrows-gateway`, `latency-that-rises-in-a-backlog-throttles-webhooks` | One duration cannot tell a receiver's latency from its work for each event, and [each estimate so far](bugs/webhook-backlog-exceeds-body-limit.md) has had such a case. Both only delay events, and run only by name. Two batches of different sizes would separate the two. |
| `catch-up-fills-tiny-disk` | A checkpoint writes a segment's copy before it frees the log, and [6.7 MB hold no such copy](bugs/catch-up-fills-data-disk.md#a-disk-below-10-mb-of-spare-space) beside 100,000 coins. Overwriting a segment in place would not survive a crash. |
| `hung-checkpoint-connection-stalls-host`, `TestHungCheckpointIsNotRepeatedAfterALease` | A checkpoint's connection to PostgreSQL may hang for 35 s, because [a repeat beside a slow attempt ends the term](bugs/hung-disk-blocks-host-takeover.md). |
| `unreadable-host-stays-ready`, `TestStoreWhoseReadsFailStaysReady` | Failing reads raise an alert, but leave `/readyz` at 200. Cached accounts still pay, and a standby would meet the same fault. |
| `TestKnownIssueManyMemoryClonesTakeACoinAfterAPowerLoss` | Disks of a memory clone that start while fewer than 13 other servers serve get no mark. [No complete fix exists](bugs/cloned-rehearsal-disks-overwrite-coins.md#clones-of-memory-images-have-no-complete-fix). |
| `TestNoticedRollbackOfAHostReopensAClosedAccount` | A witness shows that commits are lost, but not which. [The accounts' tokens are revoked](bugs/noticed-rollback-reopens-closed-account.md), and the operator must repeat the closures. |
| `TestScanMissesAnUnlabeledCoinWhoseFirstServersHaveWrongANs` | A coin of v0.1.0 has no label, so a restore recognizes it only by [its ANs on the first two servers](bugs/wrong-numbers-stay-unrepaired.md). |

### A host near its memory limit

The causes are mostly from reading. Only `GOMEMLIMIT` was tested, not a cgroup.

| Case | Cause |
|---|---|
| `background-transfers-exceed-memory-limit` | Background deliveries and claim checks reserve no memory. |
| `overload-collapses-host-at-memory-limit` | The backlog's limit does not follow the memory limit, so the garbage collector takes the CPU. |
| `small-pending-payments-exceed-memory-limit` | Small transfers skip the memory check, and keep their state while they are stalled. |
| `paused-server-exceeds-memory-limit` | A decided transfer keeps its state until a silent server's timeouts end, and no limit counts that. |

### Five simulated servers stay fenced

`TestSoleHolderAndLeadingServerKeepFiveServersFenced` is its expected failure. [A fleet of 25 ends that wait](simulator-findings.md#a-sole-holder-and-a-leading-server-among-five), and the product has no other size.

### Change from two copies

`TestCopiesWithEqualSaltsBothPayChange` is its expected failure. Two copies without a gap that draw the same salt for each saved coin vote for the same records, so both pay back.
That is 1 in 4,080 for one coin. [The memo has no more bits to spare](salted-memos.md), and a `send` of such a copy pays twice every time.

## Delays and misleading results

None of these loses data. Each Go test asserts that its issue shows, and has a control without the trigger. None of the candidates is in the product, because they came after the last measurements.

| Expected failure | Cause | Evidence | Candidate |
|---|---|---|---|
| `TestRebootRightAfterAFirstPollDelaysRepairsUntilTheNextPoll` | The [subscription journal](subscriptions.md) lags by up to 500 ms. A renewal survives that by its previous poll, and a first poll has none. | 22 s in virtual time. In generated workload 52040 all servers reboot 57 ms after a phone subscribes. It settles in 5.8 s against 4, and in 0.85 s with a lag of 20 ms. | Poll again once, a few seconds after the first. It adds two polls to each start of a wallet. |
| `TestWipedServerVotesOnFewPaymentsAtTheFullRate` | A payee without a healed key coin sends three frames under the public key: a ballot, that ballot with its token's path, and a check. The server opens 4,000 a second. | [See below](#a-wiped-servers-share-of-the-payments). | Add the path to the ballot that follows an unknown-key hint. |
| `TestPaymentOfSeveralTransfersExceedsTheWindowOfAnOverload` | A payment of over 256 coins [has its own window](fix-path-check.md#findings). | 8 transfers at once on a fake fleet. | Three lines in `sequence.canStart` make it 2 for each payment. Their effect on real processes was not measured. |
| `TestTwoSilentRelaysMakeARepairProbeAllServers` | A wallet cannot tell overloaded relays from dead ones, and [probes all servers](congestion-collapse.md#what-remains). | Without probes, the small wipe took 27 requests for each wallet instead of 39, but 47 s instead of 43. | None: the guess that the probes lengthen the overload did not hold. |
| `TestStuckVotesDelayTheQueryOfAMissedRecordInAnOverload` | Due votes precede missed records in a scheduled query, and an overload limits those to as few as 32 coins a second. | 3 s with 0 or 64 stuck votes, and over 10 s with 256. | Reserve a part of each query. |
| `TestSmallPaymentIgnoresLateRepliesBesideTwoPromptServers` | A transfer [waits long for replies](bugs/slow-quorum-member-starves-payment.md) only once 3 servers have answered. | On 14 fake servers with a delay of 45 s: pending after 20 minutes if 2 are prompt, saved in 54 s if 3 are, and in 46 s if none is. A delay of 22 s does not show it. | None. |
| `TestUndecidablePaymentsDelayAnotherOfTheirWallet` | A wallet's undecided transfers [share one queue](bugs/undecidable-payment-delays-other-tenant.md). | 36 s behind 16 payments, and 2 s alone, in a window with room for one. | None. |
| `TestManyWalletsWithUndecidableTransfersDelayAnother` | Wallets take turns in that window, so a transfer waits for one of each. | The test counts the turns, without a host. | None. |
| `TestManyWalletsTogetherFillThePool` | Each wallet leaves only a part of the daemon's free memory pool. | 32 wallets leave no request's worth of 1 MiB. The test has the pool without HTTP. | None. |
| `TestPendingReceiveIsUncertainOnceASaltedCoinIsRotated` | A [salted memo](salted-memos.md#what-remains) states no tenure, so that of its rotation is inexact. | `uncertain` with a salt, and `taken` without. | Start an exact tenure at that rotation. It changes what stored memos state. |
| `TestConflictAdvisesToStartServersThatAllServe` | A server's status counts conflicts, and only its log names the peers. | The test gives `fleet status` such a status. It was seen once on real processes. | Report those peers. |

### A wiped server's share of the payments

In virtual time and without service times, suspended wallets wake and pay for 0.4 s. The table has the share of those payments that the wiped server voted on.
`empty-disk` has 4,000 a second, and [its share was 31 to 47%](congestion-collapse.md#on-four-core-machines) over the whole heal, in which ever more wallets have a key coin.

| Payments a second | With the limit | With ten times `publicKeyRate` |
|---|---|---|
| 1,000 | 100% | 100% |
| 2,000 | 87% | 100% |
| 4,000 | 12% | 100% |
| 8,000 | 6% | 100% |

A server that was only killed voted on all at 4,000. A higher limit is no fix by itself: 12,000 frames a second take about one core.

## Limits without an expected failure

| Limit | Source |
|---|---|
| A host that v0.5.0 moved to PostgreSQL shows the own receives of v0.2.0 as taken back, until it is backed up and restored. | [The correction](bugs/stepwise-upgrade-calls-own-receive-taken-back.md) runs only on a file. |
| A balance change that a 32-bit v0.5.0 stored wrapped stays in the history. | [No coin or balance depends on it](bugs/restore-on-32-bit-stores-negative-balance-change.md). |
| A snapshot of a host revives a `*.token` file that was replaced since. | [Those files have no witness](bugs/noticed-rollback-reopens-closed-account.md). |
| A salvaged wallet denies the coins of a mint if it has lost the outcome and every operation that moved them. | [By reading](bugs/salvaged-repeats-give-wrong-answers.md). |
| A host that has lost both copies of a log page opens only for `backup --skip-damaged`. | [That backup keeps the other commits](bugs/lost-log-page-drops-later-commits.md). |
| In an overload, an account with over 256 unfinished payments may get `busy` for receives while sends are accepted. | [The fix for smaller backlogs](bugs/overload-refuses-receives.md). |
| The status omits a relay that a signal has stopped, or whose server has restarted since it went down. | The alert `LodestoneRelayDegraded` needs a scrape of the relay itself. |
| An account whose payee once refunded it, and is now damaged, does not close as empty. | [Only the payee knows what it owes](bugs/damaged-payee-blocks-closure.md). |

## Unconfirmed leads

| Lead | What was tried |
|---|---|
| Seen, and not traced: with syncs of 1.2 s on one of exactly 13 servers, under 1,000 of 10,000 coins were saved in 80 s. | A payment now needs 14. With one such disk among 14, all 10,000 were saved in 17 s of virtual time, and in 2 s without it. That model has no TCP flow control, and real processes were not tried. |
| By reading: two server pauses within 15 s could make `fleet status` say that a server lacks transfers. | Read again, and not run. For 15 s after any pause, a server whose counts change [may be behind](../docs/operations.md#is-it-healed), by design. No further effect of a second pause was found. |
| By reading: a largest payment beside full memory pools can exceed the daemon's limit. | Nothing. It needs a real process under a memory limit. |
| Seen once: a daemon that resumed 100,000 coins reached 261 MiB with a limit of 230. | One rerun, since passes free their answered requests, reached 239 MiB, 16 of them the binary's pages. |
| Aurora is said to refuse `pg_current_wal_lsn()`, so the move to it would fail. | Nothing. |
| With 75 servers and two large mints on four cores, a start after a total power loss took 14 to 50 s, and once over 60. | On cores without those mints, about 130 starts took 2 to 22 s. |
