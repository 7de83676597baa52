# Open bugs, and why they are open

Testers, which are models, and the simulator found these, and a second model reviewed the arguments for those of 23ae138. None is proved by machine.
Each name is a script in `test/cases` that is expected to fail.

## Two histories that look the same

In each row the deciding party sees the same state after both histories, and the right answers differ.

| Case | One history | The other | Considered |
|---|---|---|---|
| `last-holder-reverts-coin` | 24 servers lose a payment. | One corrupt server invents it. Nothing irreversible may follow from its word. | [The coin reverts](bugs/last-holder-reverts-coin.md) with an alert. If the payer has not spent it, the payee's repeated `receive` gets it back. |
| `traceless-rollback-pays-twice` | An offline `send` with this key followed the snapshot. | None did, and the key is new. | [A fix would cost storage for each coin](operation-state-machine.md#what-no-design-fixes). |
| `kill-after-release-repeats-mint` | The command was killed after its last write. | It exited, and the user mints again. | [Why no design helps](operation-state-machine.md#what-no-design-fixes). |
| `upgrade-revokes-tokens-reissued-after-downgrade` | An earlier release issued the token after a return from 4fc1787. | It issued and replaced the token before the first upgrade, and an older file is back. | [Logging the replaced digests](bugs/second-upgrade-revokes-current-tokens.md) revives that token. No return from a later release is possible, so no new directory gets into this state. |

## Waits whose fix changes the recovery rules

These lose nothing, and each wait is logged with its way out. [The attempts](waits-for-absent-servers.md) have the history that refutes each candidate.

| Case | Cause | Candidate |
|---|---|---|
| `power-loss-waits-within-bound` | Six vouchers of seven IDs look like foreign disks. | None: a higher threshold admits cloned disks. |
| `recognized-disks-halt-fleet` | Two foreign disks look like the last holders after 23 rollbacks. | A stored mark for the coins on which they differ. |

## Not yet fixed

| Case | Cause |
|---|---|
| `overload-after-reboots-drains-slowly` | Each payment with a forgotten vote needs queries, a new round and repairs, and [those do not yield enough](overload-ends-by-itself.md#what-remains). Generated overloads 1, 3, 6, 7 and 12 missed their limit. It runs only by name. |
| `catch-up-fills-tiny-disk` | A checkpoint writes a segment's copy before it frees the log, and [6.7 MB hold no such copy](bugs/catch-up-fills-data-disk.md#a-disk-below-10-mb-of-spare-space) beside 100,000 coins. Overwriting a segment in place would not survive a crash. |

[Disks of a memory clone](bugs/cloned-rehearsal-disks-overwrite-coins.md#clones-of-memory-images-have-no-fix) have an expected failure in Go instead of a script.

### Change from two copies

`TestCopyWithoutAGapPaysChangeAgainAfterALostBallot` is its expected failure. Two copies without a gap vote for one record under one key, so neither can prove that it made that record.
The servers' hint shows an earlier copy, but only in the reply to a first ballot. A `send` of such a copy pays twice as well, and that has no fix. For change there are candidates, and each has a cost.

| Candidate | What it leaves |
|---|---|
| A random memo for a `receive` that can pay back | It is exact, but no restored wallet could report such a payment under its key. That would harm every merchant who restores correctly. |
| 8 random bits in the memo's nonce | One repeat in 256 still pays twice. A restored wallet would take one key in a million for the lost one, in place of one in 268 million, and a payer can try keys. |
| A check of the coins before the first ballot | One more round trip for every such `receive`. Concurrent copies still both pay. |
| A longer memo | It is exact, and changes the tag in every table, vote and wallet. |

### Congestion collapse after a wipe

A wipe of 60 million coins on four-core servers [ended in a congestion collapse](time-breakdown.md#other-workloads) of the whole fleet.
`TestWipeUnderManyWalletsEndsInCongestionCollapse` is its expected failure, in virtual time on slowed servers. There 3,000 wallets heal within 15 s, and 6,000 heal a fifth of their coins in 40 s.

A relay's pacer spaces only the notices and the collections. It does not limit what waiting wallets send:

1. A wallet polls again while it awaits its notice. After three or six such polls it asks for tickets without one, however long the relay's queue is.
2. Notices and requests get equal shares of the credits, but a request for 30 coins costs about two notices. Such wallets so pile up in the queue of requests, where each repeats its request every few seconds or sooner.
3. Once sockets overflow, polls time out and move to other servers, and requests move to TCP and to other relays. After two silent relays a wallet probes all servers.
4. That load keeps the pacers at a low rate, so the wallets keep waiting.

The steps are from the code and from the test's request counts. That the cluster's collapse had the same cause is an inference from its similar counters.
The test's trigger differs. It does not slow the pacer with the servers, so the first notices already overload them, while the cluster healed for a minute first.
With a pacer slowed a hundredfold, a similar run of 6,000 wallets healed without a collapse. The test therefore shows that retries sustain an overload, but not how the cluster's began.

## Delays and leads without a test

- By reading: a network that duplicates ballots can make a `receive` [withhold its change](late-fixes-check.md), which it reports.
- By reading, many tenants together can fill the daemon's memory pool, and a largest payment beside full pools can exceed its limit.
- Seen once: a daemon that resumed 100,000 coins reached 261 MiB with a limit of 230. One rerun, since passes free their answered requests, reached 239 MiB, 16 of them the binary's pages.
- Seen, and not traced: with syncs of 1.2 s on one of exactly 13 servers, under 1,000 of 10,000 coins were saved in 80 s.
- With 75 servers and two large mints on four cores, a start after a total power loss took 14 to 50 s, and once over 60. On cores without those mints, about 130 starts took 2 to 22 s.
- By reading: an expired snapshot that belongs to root makes every later snapshot fail, with its path in the error, until it is removed; two server pauses within 15 s could make `fleet status` say that a server lacks transfers; undecidable coins in hundreds of hosted wallets still delay the others.
- By reading: a check drops a server after one missed batch, so a long one during rolling restarts could end with `no_quorum`; many stuck votes could delay the queries for missed transfers. Seen once: for a coin that one corrupt server kept fenced, `fleet status` advised to start all servers, not to replace that one.
- Seen once: in an outage, [the probes of 500 concurrent calls](bugs/short-repeat-counts-no-answers.md#the-probes-of-many-calls-added-up) of 2.5 s made their errors blame a slow network.
- The limits of single fixes are in their files: [slow servers](bugs/slow-quorum-member-starves-payment.md) and [a wallet's own undecidable coins](bugs/undecidable-payment-delays-other-tenant.md).
