# Independent audit

The auditor, a model, wrote none of the code under audit. [docs/promises.md](../docs/promises.md) lists the promises,
their tests and the rules of `cmd/lodestone-audit`.

## The checker

It reads only the record's text and imports only the standard library. Three design points:

- **Rollback rule.** "A server's generation never falls" is too strict: a recovery may drop a record that nobody had
  saved. The rule binds a server to every generation within one incarnation, and across recoveries to those that were
  saved before the request, or that proved the save. A reply is compared only with those that arrived before its request left.
- **Ticket age.** A record brackets the issue and the fix and shows neither instant. The checker fails a fix that is certainly
  late, and counts those that are not certainly in time. That count was 0 in every run.
- **Speed.** It skips requests other than fixes, since each reply repeats its request, and parses on all cores. `races`
  (1.84 million lines, 749 MB, 102 MB compressed) takes 3.5 s, 25 CPU seconds and 168 MB.

Each rule has synthetic records that violate it and boundary cases that do not. Three broken builds also ran
`every-fault.json` on real processes:

| Change to the product | Violations |
|---|---|
| Saved at 13 bare votes | `save_quorum` 167 of 167, `coin_healed` 1 |
| Catch-up clears the fence without adopting | `no_rollback` 500, `coin_healed` 2 |
| A fix needs 10 tickets | `fix_quorum` 506 of 528 |

## Records

One shared 32-core machine. `overlapping-faults` has every fault kind, six servers restored or wiped at once (twice), three
restores of one server, a 34 s pause of a restored server and a reboot of all 25. `minimal-quorum` saves on exactly 13
servers, then rolls back six of them. Both are in `cmd/lodestone-audit/testdata`. Counts are per coin.

| Workload | After fixes | Saves | Contested | Accepted fixes | Rollback checks | Across a recovery | Coins audited | Violations |
|---|---|--:|--:|--:|--:|--:|--:|--:|
| `every-fault` | none | 171 | 0 | 525 | 35,236 | 356 | 400 | 0 |
| `races` | none | 34,873 | 261 | 68,030 | 6,574,489 | 1,088,578 | 40,000 | 0 |
| `overlapping-faults` | 1 to 3 | 8,922 | 476 | 36,970 | 2,011,388 | 520,463 | 4,000 | 0 |
| `overlapping-faults`, gateway | 1 to 5 | 9,405 | 490 | 38,505 | 1,874,832 | 454,927 | 4,000 | 0 |
| `smoke` | 1 to 5 | 4,295 | 1 | 1,960 | 1,070,051 | 2,717 | 30,000 | 0 |
| `minimal-quorum` | 1 to 5 | 7,132 | 548 | 44,732 | 2,358,374 | 179,176 | 6,000 | 0 |
| `races` | 1 to 5 | 34,883 | 285 | 70,780 | 6,329,114 | 1,149,956 | 40,000 | 0 |

Two earlier runs of `overlapping-faults` ended before their audit. In one, the paused server got SIGHUP, apparently
because the launching shell exited; its partial record had no violation. In the other, a server's port was in use after the reboot.

330 of the 99,681 saves rested on 13 records while the wallet had seen the AN itself on fewer than 13 servers: a query
had confirmed the record on servers that had not voted. That is safe, because the tag commits to all 25 ANs and such a
server accepts a Merkle path. docs/promises.md therefore says what "confirm" means.

## Defects

No record showed any of these. Reading found them all. Each has a test that failed before the fix.

| | Defect | Effect | Commit |
|---|---|---|---|
| 1 | An admit for 588 to 591 consecutive coins fits a datagram. Its reply does not if all are fractured, and the server dropped it. | A running wallet of 716 to 719 minted coins did not heal after a wipe; the test used 717. The benchmark's coin IDs are not consecutive, and the simulator has few coins. | e3c7e6b |
| 2 | After a failed `fdatasync`, Linux can keep the pages readable and clean. The next start read that batch and appended after it. | A gap in the log after a reboot: a recovery for a server, a restore for a wallet. The kernel's part was not reproduced. | 8a5290c |
| 3 | `OUTPUT.tmp` was opened with `O_TRUNC`. | A link or file prepared there received the payment or backup, with its own mode. | 568165a |
| 4 | `check` took the wallet's own saved, unacknowledged cancel for another owner. | The coin showed as spent, and the history said for good that the payee had claimed it. | af5c002 |
| 5 | A coin with a pending cancel no longer counted as sent. | A repeated `cancel --all` selected nothing and succeeded while the payee could still claim. `cancel --coins` was refused. | 12c0741 |

Two promises had no test and now have one: the rate limit of public-key requests, and a repair with 12 and with 13 issuers.

Two wrong guesses: background repair seemed to have no TCP fallback when UDP is blocked, but the transport has one; and
key files seemed to lack a directory sync, but their caller makes it.

## What the code relies on

Read: `internal/{server,client,replica,quorum,wire,channel,ticket,coin,transport,wal,vfs,walletstore}` and `wallet`, except
the pacer and some declarations, and the write paths of `internal/store`. Not read: the status page, `armor` and the store's file encodings.

| Subject | Finding |
|---|---|
| Sync and rename | Replacing a file syncs it, renames it and syncs the directory. A failed sync is never retried. The log overwrites zeros in place, so it assumes that a torn sector keeps its earlier bytes. Defects 2 and 3. |
| UDP | At most 1,232 bytes; a spare byte reveals a larger datagram. The largest reply of each operation was computed. Defect 1. |
| ChaCha20-Poly1305 | Nonces are 96 random bits, which `x/crypto` advises against in favour of XChaCha. Each key serves one coin version, server and direction, and 2^32 frames under one key collide with probability 2^-33. The wallet's log uses XChaCha. |
| `math/rand/v2` ChaCha8 | It draws nonces, ticket keys and incarnation IDs. The type is documented as cryptographically strong, although its package warns against security use. Each process seeds it from `crypto/rand` and uses it under a lock. A resumed memory image would repeat reply nonces. Wallet seeds come from `crypto/rand` directly. |
| HPKE | One context for each request, one `Seal` and one `Open`, with the header as associated data and an exported reply key. |
| TLS | `VerifyConnection` runs despite `InsecureSkipVerify`, on both ends. Client certificates are required and resumption is off. A link belongs to the key that was proved, not to the address that was dialled. |
| Secrets in text | ANs, tokens, seeds and payments format as placeholders, and parse errors of key files quote no value. |
| Data races | None reported by `-race` in `test`, `wallet`, `daemon`, `transport`, `store`, `walletstore`, `walletapi` and `lodestone-bench`, with the servers built with it too. One case of `test` lost its ports in the first run; the package passed in a second. |
| Panics | None found: the decoder bounds every index that a request or reply supplies. |

## Left as it is

The first three are reasoned from the code and were not measured.

- **There is no quota per wallet.** Admit needs no proof of ownership, so anyone can occupy the repair slots with public-key
  requests, and one key coin can fill the subscriber table. This delays repairs and changes no coin.
- **Queues count requests, not bytes.** A query counts its distinct coins and not its waiters. 1,024 waiting checks of 1,024 coins
  hold the lock for a million table reads, up to 0.35 s. During a stalled sync, 65,536 held replies of up to 44 KB are 2.9 GB. 4,096 TCP connections with
  partial packets are 1 GB.
- **Two lists grow under deliberate load:** a coin's scheduled queries, by one for each dead round until it is transferred, and the
  unnotified subscribers while polls exhaust the notice budget.
- A wallet restored from a backup shows a payment that was cancelled after the backup as claimed. The coins are found.
- `fleet assemble` does not sync the directory of its output, which can be assembled again.
- Local fleets probe their ports and bind them later, so concurrent fleets can collide. That happened twice here.

## Repeat at commit 15935f6

A second model, which wrote none of the code either, repeated the runs after lookups, batched fixes and call recycling
were added. Each workload ran once. Reading those changes found no defect in the product, and `go test -race ./test` passed.

| Workload | Saves | Contested | Accepted fixes | Rollback checks | Across a recovery | Coins audited | Violations |
|---|--:|--:|--:|--:|--:|--:|--:|
| `overlapping-faults` | 9,092 | 519 | 37,301 | 1,934,539 | 509,582 | 4,000 | 0 |
| `minimal-quorum` | 6,691 | 485 | 41,090 | 2,232,548 | 178,879 | 6,000 | 0 |
| `smoke` | 4,394 | 0 | 1,992 | 1,053,650 | 2,713 | 30,000 | 0 |
| `races` | 34,840 | 276 | 68,752 | 6,232,499 | 1,097,451 | 40,000 | 0 |
| `backlog` | 95,351 | 0 | 59,188 | 22,337,794 | 123,400 | 600,000 | 0 |

- **Expired tickets.** `backlog` granted 14,721 slots and issued 146,897 tickets, of which 59,449 counted as expired: 4 a slot, where a slot's first attempt collects 14.
- **Inflated heal times.** The benchmark's checker counted one passing coin as fractured until the audit in each of two runs. In
  `overlapping-faults` (161 s; 99% in 21 s), an issuer answered `older` while its vote was unconfirmed; that is fixed. In
  `minimal-quorum` (90 s; 99% in 14 s), a restore left the coin intact and the checker ignores lookups; that remains.
- **`findSavedSuccessor`** is as strict as the promises require. It returns the earliest save of any later generation, which
  rejects at least the fixes that a save of the next generation would. A wallet may drop a coin only after such a save.

## Changes since release 31ffa28

A third model, which wrote none of the code, read the product's and the checker's changes up to 71d02c9. No promise was
violated in the reading or in any record.

| Subject | Finding |
|---|---|
| GMAC | The zero nonce is reused, which would reveal the hash key to someone who sees two digests; only peers do, and they hold the key. None of 27 incarnation IDs appeared in the logs or status routes of a fleet after two wipes. The public epoch is a hash of the same IDs, so a guess can be tested offline, at 2^64 for each unknown ID. |
| SipHash | The tag is still 64 bits. Its key derives from the pairwise secret under a label that endorsements do not use. |
| Views of the table | Only the holder of a range's mutex changes its blocks, and every other writer requires the serving phase or a query, which recovery drops. |
| Reused buffers | A pending fix copies its coins and proofs. The omitted indexes, which it keeps, are allocated for each request. |
| Checks | The probe applies the rule for wallets' replies, and the final audit is unchanged. The simulator's mutation "Issuers are distinct" now also drops the quorum of approvals, so it is easier to detect than before. |

**One defect, a delay.** `races` healed in 128 s at d92d0cf, with 99% in 16 s. Two wallets had checked server 9 between the
fleet's reboot and its wipe. It then had one unchecked recovery, like the rebooted servers, and waited among their deferred
checks, three to a poll. A first patch broke the tie by the total count of recoveries, which would send all wallets of an old fleet to the same servers.
The second ranks first a server that recovered again after a recent check. `races` healed in 38 s at c06f478, in 59 s at 71d02c9, and in 28 s
with that patch, one run each.

### Records

Each workload ran once at each commit, on 8 cores; the table has the runs at d92d0cf. The five older workloads also passed at c06f478,
and `smoke`, `races` and `minimal-quorum` at 71d02c9.
`interrupted-catch-up` has seven ranges and overlapping recoveries. The last row is a smaller workload of that kind, with every process
built with `-race`, which reported nothing.

| Workload | Saves | Contested | Accepted fixes | Rollback checks | Across a recovery | Coins audited | Violations |
|---|--:|--:|--:|--:|--:|--:|--:|
| `overlapping-faults` | 9,607 | 434 | 35,221 | 1,995,913 | 519,658 | 4,000 | 0 |
| `minimal-quorum` | 7,215 | 571 | 43,712 | 2,063,418 | 168,598 | 6,000 | 0 |
| `interrupted-catch-up` | 36,985 | 319 | 83,672 | 14,889,330 | 329,329 | 400,000 | 0 |
| `smoke` | 4,226 | 1 | 1,983 | 1,033,011 | 2,139 | 30,000 | 0 |
| `races` | 35,212 | 306 | 70,613 | 6,264,322 | 1,135,782 | 40,000 | 0 |
| `backlog` | 95,351 | 0 | 67,677 | 22,235,918 | 102,752 | 600,000 | 0 |
| Restores under `-race` | 3,237 | 31 | 3,580 | 5,502,658 | 18,040 | 200,000 | 0 |

### Upgrade

Real processes on loopback, from 31ffa28 to c06f478. Payments succeeded at each of the 25 clean restarts, between wallets of both
releases. Plain and encrypted wallets, pending intents, backups, payments and snapshots of the release opened whole. A store of
1.5 million coin IDs in random states had the same content after each change of release, in both directions. A running wallet of either
release healed a restored server of the other.

| Upgraded servers | Repair or recovery of an old server | Of a new server | After a total power loss |
|---|---|---|---|
| 1 to 6 | works | waits | the old ones serve |
| 7 to 11 | works | waits | none serves |
| 12, 13 | waits | waits | none serves |
| 14 to 18 | waits | works | none serves |
| 19 to 24 | waits | works | the new ones serve |

Reboot, restore and wipe each ran at 0, 1, 11 to 14, 24 and 25, and the power loss at 6, 7, 12, 18 and 19. A waiting server stays in `catch_up`, and
serves once 13 peers run its release; changing its own binary is one way to get there. Every wallet healed after the upgrade.
A server that is upgraded by a reboot waits too, so an upgrade that requires 25 serving servers before each step cannot continue.

Comparisons that go to the other release time out. With 6 million coins, on the clock of an in-process fleet, catch-up took 0.09 s with
24 answering peers, 2 s with 23, 6 s with 22, 22 s with 18 and 145 s with 13.

Five fleets at once overloaded the cores, and their first mint timed out. Some repairs that should have worked then reported
fractured coins. One such case, reproduced, was also fractured on a server of the other release; repeated on a healthy mint, every repair followed the table.

## Repeat after the last fix

A fourth model, which wrote none of the code, read `internal/client/transfer_queue.go` and the product's changes from 71d02c9 to 587bf26.
It found no violation of a promise. `go test -race` passed on `internal/{client,server,store,daemon}`, and a search of 1,000,000 schedules
had no failure, both before and after 587bf26.

Each workload ran once, on 8 cores beside the search. All but the last row precede 587bf26, which only adds syncs to a server's start.

| Workload | Commit | Saves | Contested | Accepted fixes | Rollback checks | Across a recovery | Coins audited | Violations |
|---|---|--:|--:|--:|--:|--:|--:|--:|
| `overlapping-faults` | f077bc2 | 8,913 | 430 | 35,499 | 2,001,666 | 527,162 | 4,000 | 0 |
| `minimal-quorum` | f077bc2 | 7,081 | 457 | 43,716 | 2,351,121 | 189,470 | 6,000 | 0 |
| `interrupted-catch-up` | f077bc2 | 36,196 | 339 | 76,767 | 14,774,655 | 308,184 | 400,000 | 0 |
| `races` | f077bc2 | 35,012 | 307 | 67,816 | 5,792,559 | 1,021,031 | 40,000 | 0 |
| `backlog` | f077bc2 | 95,351 | 0 | 65,949 | 22,351,985 | 110,451 | 600,000 | 0 |
| `smoke` | f077bc2 | 4,465 | 13 | 2,025 | 1,047,211 | 2,116 | 30,000 | 0 |
| `smoke` | 4818118 | 4,406 | 1 | 2,018 | 1,046,785 | 1,980 | 30,000 | 0 |

`races` healed in 34 s, with 99% in 16 s.

**A gap in the tests.** The simulator's default run never merged two payments, and no test gave merged payments different outcomes.
`shared_transfer_test.go` in `internal/client` and `internal/simulator` now do both. Each of the three client tests fails under a
mutation of `transfer.go` that the package's other tests miss.

Left as it is, all reasoned from the code:

- A server ignores the ballots after a bad mint signature, and in a shared transfer those may belong to another payment.
  No payer can cause this: only `Wallet.Mint` supplies signatures, after it has checked the key.
- A transfer schedules the repair of its saved coins when it ends, so one undecided payment can delay that for the others in it.
  Their outcomes are not delayed.
- A start syncs a copied data directory, but not its entry in the parent directory. Losing that entry is a wipe.

After the last product change (587bf26), `races`, `backlog` and the three workloads in `cmd/lodestone-audit/testdata` were recorded once more. The checker found no violation.

## Changes since release 0c35e4b

A fifth model, which wrote none of the product, read its changes up to e300608. It found no wrong result and no unbounded queue.

| Subject | Finding |
|---|---|
| Skipped tag | A report of a later generation is classified alike under any tag. |
| Skipped `decide` | It could delay the rejection of an invalid offer by one pass (reasoned). 2ef3023 removed it. |
| Payment window | Still bounded: 8 transfers, or the window if that is larger. |
| Coordinators | Their queues hold about half a second of votes, and batches expire after a second. Without any coordinator, votes wait a second for the background query. |
| Ballot timeout | The limit of 4 s left a delay. A pass with fewer than 13 `ok` replies sent all four transmissions to one silent server while the other 24 served; five traced payments of `fault-sequence` all did. On the scripted fleet, that delayed a save by 9, 15 and 18 s at round trips of 0.1, 0.5 and 1.5 s; with 2ef3023, by 0.3, 1.1 and 3.1 s. |
| Early end of a pass (2ef3023) | Such a pass never reaches its TCP retransmission. On the scripted fleet with one server recovering, 12 serving, and 12 that only TCP reaches, a payment took 5 s before that commit, and was not saved in 10 minutes with it. With e300608 it takes 2 s. |
| `late_fix_replies` | It was 835,683 where `fixes_of_unproven_age` was 0, because it dated a retry by the first attempt's tickets. 1440a7a fixed that. |

### Mixed releases

Real processes on loopback, 0c35e4b and 22ab41f, with either on servers 0 to 2 and the other on the rest. Wallets of both releases minted, paid each other,
were refused a claimed payment, and repaired a restored server of each release.

**A fleet is slow while its three first-ranked servers run the old release.** Each proposes a 25th of the votes, and no new server proposes any. One run
each of `peak` with 5,000 wallets, 300,000 coins, 1,500 changes/s for 20 s and 30% respends, on 10 cores; all passed their checks.

| Servers 0 to 2 | The others | p50, ms | p99, ms | Queries |
|---|---|--:|--:|--:|
| old | old | 15 | 48 | 3,606 |
| new | old | 14 | 48 | 2,951 |
| old | new | 51 | 147 | 49,813 |
| new | new | 7 | 23 | 2,457 |

### The checker's speed

The records of the VM run were not examined. On local ones, nothing was superlinear: a wipe makes every coin a fixed one, so the final audit
alone has 300 million answers among 6 million coins. `encoding/json` took 53% of the CPU time, and files were judged in turn, each limited by one goroutine that
applies the rules. The VM run's failed audit also repeated its questions, which these runs do not reproduce.

| Checker | A wipe among 1.5 million coins, 2 files, 12 cores | `fault-sequence`, 8 files |
|---|---|---|
| 22ab41f | 43 s, 282 CPU seconds | 334 s, 2,392 CPU seconds, 20 cores |
| With a decoder for the record's subset of JSON | 41 s, 149 | |
| And several files at once | 24 and 27 s, 159 and 176 | 103 s, 1,310, 20 cores shared with other programs; [28 and 2 cores](../docs/benchmark.md#checks) |
| And `GOGC=300`; not adopted, for 75% more memory | 24 and 23 s, 128 and 132 | |

No rule changed. The old and the new checker gave identical output on these two records and on the seven small ones of 22ab41f. A fuzz test compares the decoder with `encoding/json`.

### Records

    lodestone-bench run --workload W --report R --record DIR && lodestone-audit DIR

The seven small workloads ran once each at 22ab41f, 1440a7a and e300608, on 9 to 13 cores, some shared with a search.
Every run passed the benchmark's checks and the checker, and no payment failed.

| Workload | Commit | Saves | Contested | Accepted fixes | Rollback checks | Across a recovery | Coins audited | Violations |
|---|---|--:|--:|--:|--:|--:|--:|--:|
| `smoke` | e300608 | 4,424 | 12 | 2,031 | 1,043,447 | 2,032 | 30,000 | 0 |
| `races` | e300608 | 35,354 | 320 | 66,138 | 5,587,164 | 875,197 | 40,000 | 0 |
| `backlog` | e300608 | 95,351 | 0 | 70,142 | 22,290,003 | 97,108 | 600,000 | 0 |
| `minimal-quorum` | e300608 | 8,352 | 417 | 43,487 | 2,399,855 | 194,622 | 6,000 | 0 |
| `overlapping-faults` | e300608 | 8,940 | 379 | 35,768 | 1,849,012 | 469,797 | 4,000 | 0 |
| `interrupted-catch-up` | e300608 | 36,353 | 412 | 84,305 | 14,468,928 | 317,387 | 400,000 | 0 |
| `coordinator-faults` | e300608 | 28,909 | 1,370 | 36,212 | 3,627,379 | 144,765 | 30,000 | 0 |
| `fault-sequence` | b5107fa | 1,156,140 | 902 | 6,623,568 | 643,814,230 | 43,693,718 | 6,000,000 | 0 |
| `fault-sequence` | 1440a7a | 1,153,994 | 875 | 6,646,902 | 642,338,274 | 43,243,705 | 6,000,000 | 0 |

`fault-sequence` ran with `--shards 8` on 28 cores, which it nearly saturated, after a 90 s run with the wipe alone had shown that they sustain this size.
It did not run at e300608. The format cannot express a full disk or a one-way partition, and a `reboot` drops only unsynced file contents.
The product at b5107fa is that of 22ab41f. Both runs saved all 422,168 payments and healed 246 to 247 s after the restore; the wipe's repair overlaps every fault.

| From, s | Fault | Worst p99 of a second at b5107fa, s | At 1440a7a |
|---|---|--:|--:|
| 3 | Wipe of one server | 0.21 | 0.29 |
| 62 | Reboot of one | 0.17 | 0.18 |
| 78 | Reboot of six | 0.90 | 0.72 |
| 100 | Restore, and a pause of 40 s from 2 s later | 0.09 | 0.21 |
| 108 | Meanwhile, 400 ms per sync on one disk | 0.29 | 0.19 |
| 120 | Meanwhile, two clocks stepped by an hour in opposite directions and back | 0.12 | 0.19 |
| 142 | End of the pause | 0.35 | 0.20 |
| 152 | 12 servers partitioned for 10 s; the wiped one is among the other 13 | 23.8 | 18.0 |
| 200 | Reboot of all 25 for 3 s; the three sampled servers served 3 to 5 s later | 32.3 | 18.1 |
| 240 | Kill and restart of each server in turn | 0.49 | 0.27 |

The gaps between retransmissions in the traced payments of b5107fa, up to 12 s, exceed the product's limit and coincide across wallets, so the
benchmark's timers were probably late too. The 18 s at 1440a7a were not traced.

## Wire version 2, at 67f5ae7

The store, the memo, the repair protocol and the wallet database were new. This audit used a harness of its own, which is not in the
repository and shares no checker with it. It ran 25 real servers on loopback, and drove wallets through the commands, the HTTP API and the public Go package.
The last run was at 67f5ae7, after the last fix, on 4 cores. It found no violation.

### Random faults

Thirteen wallets pay each other: four by command, four daemons, two of a host and two through the package, of which three are copies of one.
Half send through a proxy that drops up to 40% of datagrams, duplicates some late, blocks or mutes servers and cuts TCP connections.
Each request is repeated under its idempotency key until no coin is pending. At most 6 servers have lost state at a time.

- At most one request reports a coin's generation as `saved`, and a repeat never takes that back. Nothing is saved while fewer than 13 servers run.
- Afterwards every coin passes on all 25. The running wallets get there without a request.
- Each wallet holds exactly the coins of the harness's books, and the history of each standalone one adds up to them. So does a restore of its first backup, and of its seed.
- No output, log, metric, status page or command line holds a seed, AN, spend token, channel key, private key or API token, as bytes, hexadecimal, base64 or decimal.

| Three runs of 130 s, with 420, 10,500 and 420 coins | Count |
|---|--:|
| Commands; HTTP requests; package calls | 3,403; 3,574; 1,952 |
| Payments; given to two payees; raced by a cancel; given to all copies | 791; 202; 106; 209 |
| Coins `saved`, without mints; `taken`; `already_received` | 16,278; 8,533; 4,217 |
| Kills of commands; of daemons; of package callers | 387; 235; 104 |
| Server kills; pauses; reboots | 849; 59; 65 |
| Snapshot restores; rollbacks to a copied disk; wipes; kills soon after such a start | 119; 81; 95; 112 |
| Partitions between servers; outages of 13 or more; receives wholly within an outage | 13; 12; 8 |
| Dropped datagrams; cut connections | 203,389; 3,379 |
| Wallet restores | 54 |
| Text searched for secrets | 40 MB |

Ten earlier runs of 60 to 440 s passed, from e136845 on. Seven more stopped on three wrong rules of the harness, each traced:

| The rule demanded | Why it was wrong |
|---|---|
| A recovery after every snapshot restore | A snapshot that equals the disk loses nothing. |
| `already_received` only from copies | Two copies can pay one coin to the same payee. The rule now requires that payee's earlier save. |
| Exactly one `saved` for each claimed coin | A losing copy can adopt and spend the coin before the winner learns its result. The winner then reports `taken`. This is now in docs/wallet.md. |

With the memo's random bits removed, the harness reported a double save within 4 s.

### Directed scenarios

All 24 passed, with 1,274 commands and 331 server kills. Eleven, marked *, were also run on 5d13407, and failed there.

| Subject | Scenarios |
|---|---|
| Copies | A copy, a rollback, a standby and 30 concurrent receives* |
| Restore | A coin saved only as votes*; its holders fenced; a killed or timed-out restore*; payment IDs*; 26 kB for 30 coins among 20,030; a host with wallets newer than its backup |
| Files | 51 truncated or zeroed wallet databases*; `FILE.tmp`*; another server's snapshot*; a snapshot onto a full disk; 49 damaged or misplaced secret files |
| Messages | Another tag, a short timeout and exhausted descriptors* |
| Rollbacks | 7 of 13 holders*; 19 of 25, and the refusal of `server restore`; the runbook's procedure for fenced coins; all 25 disks replaced |
| Promise 2 | An old owner repairs and rotates while 18 servers have its record. A fix that the proxy held is accepted after 4 s, and refused after 34 s or a transfer. |
| Promise 3 | Missed transfers and lost votes*; abandoned votes on 12* |
| Promise 4 | 12 servers, and 13 with the target |
| Data of 5d13407 | Directories after SIGTERM and SIGKILL, snapshots, half-voted and unanswered receives, keys, backups, seeds, exports, unclaimed payments and killed migrations; an encrypted wallet and 10 truncated logs |

### Defects

| Defect | Fix | Test, which failed before |
|---|---|---|
| Without file descriptors and with a timeout above 2 s, `check` blamed the timeout or the servers. The answer to the probe, a datagram, cleared the error of the TCP dial. The existing test used 500 ms, which sends no probe. | 87e99ee | `TestErrorNamesExhaustedFileDescriptorsWhileDatagramsAreAnswered`, `TestCheckWithTooFewDescriptorsForAllServersNamesThem` |
| Over HTTP and in Go, the coins, history, check and repair of an unfinished restore looked empty and healthy. | ff2e1b1 | `unfinished_restore.txtar` |

### Replaced tests

**`TestKilledCommandsNeitherLoseNorDoubleCoins` (25a8c40) is at least as strict as before.** Its final counts are unchanged; it now fails on any error, and requires
kills before and after the commit. Its one allowance, `resume` after a kill that followed the output, is the documented rule, which `killed.txtar` checks.
It fails if `mint` or `send` takes a new key in each run, and passed 5 of 5 runs. Its commands have the default timeout, which one run of a mutant exceeded at a load average above 350.

**The removal of the wallet's crash-at-every-write test was a loosening:** nothing noticed a missing sync. `TestWalletSyncsBeforeItSendsOrReports` now rebuilds
from strace the database that a power loss would leave at a command's first packet, at its first output and after each sync. It fails with bbolt's `NoSync`,
with an acknowledgement before the commit, and with no sync before a new database's rename; its first version missed the last of these.
It covers neither `mint`, compaction nor directory syncs.

### Not covered

Power loss and clock faults on real servers, one-way partitions, lying servers, forged or too few tickets, fleets above 20,030 coins, and timings.
