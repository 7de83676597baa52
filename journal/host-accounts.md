# A host loads its wallets on demand

## Problem

A host read every ledger at its start and kept every wallet in memory: 4.5 KB when idle, 29 KB in a storm, and 0.4 ms of CPU time at each start.
A million wallets would take 400 s of CPU time and 4.5 GB before their first request. The target is 3 s and 2 GB.
A horizon also had to reach every wallet, because only a wallet knew its coins' stamps.

## Eviction

| Option | Verdict |
|---|---|
| A handle that pins its loaded state in each method | Reasoned only. About 60 methods, every timer and every commit callback would need a count, and one missed count gives a wallet two instances, and so pays one coin twice. |
| Ask each component whether it is idle | Reasoned only. The answer is outdated once the lock is released, and each new component must remember to take part. |
| Weak pointers, with strong ones for the recently used wallets | Chosen. |

The collector already knows whether a handle, a call, a timer or a queued commit reaches a wallet. Once nothing does, its last commit is complete, and a new load
reads all of it. No method changed. There are two costs. A caller that keeps a million handles keeps a million wallets in memory, as before.
And a stray pointer delays an eviction: the writer's lists of stores had to clear their elements.

Timers that recur would pin a wallet for good, so they moved to the host. Polls and audits are in `client/group`. The checks for claims are in `claim.Schedule`: one
queue for each of the five delays, which is therefore sorted, and needs no heap. A shared scan holds a wallet only while it has undecided coins, which are not stored.

## What the host knows without loading

The catalog already had a row for each wallet's name. It now also has the seed, the counts, the gap and the last operation ID, and is rewritten in the wallet's own commits.
The host holds it in memory, with running totals. Encrypted names have no order on disk, so listing by ID needs them in memory anyway.

A row without a summary means that the ledger must be replayed. That one rule covers an upgrade, a restore, a gap that the open begins, and damage, so there is no migration step of its own.

## The coin index

The first plan held every coin in memory, at about 60 bytes. That overlooked that `hosted-full` gives each host 30 million coins.

| Option | Verdict |
|---|---|
| A row for each coin, ordered by stamp | Reasoned only: about 90 bytes a coin, a write to a random page for each send and claim, and coin IDs in keys, which are not encrypted. |
| Sealed pages of sorted coins | Reasoned only: each payment rewrites about four pages of 3 KB in the commit. |
| Only each wallet's newest stamp | A selection replays the ledger of each wallet at risk, at 44 µs. It is the fallback. |
| A log of changes, read backwards to the horizon | Chosen: one row for each commit, and no read. |

The log is truncated instead of compacted, at about the size that a replay of all ledgers reads. Below its floor, a selection reads the ledgers.
Changes of coins below the floor are not logged. The log is only an accelerator, so damage to it costs time, and never hides a coin.

A test that compares selections with the ledgers found one mistake. A new generation with a lower stamp than the old one was skipped, and the old one was then taken for the newest change.
Such a change now also logs that the old generation has left.

A server that reports a stamp far in the future makes later selections read the whole log, and after its truncation the ledgers. They stay correct. That is not bounded yet.

The design asked for a stored row for each repaired part. `client/group` needs none: it stores the stamp intervals of its finished sweeps, in one row. A backup carries that row,
since a restored host would otherwise repeat the repairs of every recovery since the fleet's start.

## Figures

`go test ./wallet -run '^$' -bench HostStart -benchtime 1x -host-wallets N -host-coins 30`, one run each, on two cores of a shared machine, with the file in the page cache:

| | 100,000 wallets | 1,000,000 wallets |
|---|---|---|
| Opening | 0.19 s, 38 MB live | 1.4 s, 241 MB live, peak 435 MB |
| Selecting 1.2 coins a wallet by the index | 0.10 s | 1.1 s |
| Selecting all coins from the ledgers | 3.6 s | 44 s |
| The first listing, which sorts the names | 0.02 s | 0.37 s |
| Loading every wallet once, in random order | 6.7 s, peak 709 MB | 81 s, 463 MB live, peak 1,219 MB |

`lodestone wallet serve` on the same two cores, with a million wallets of 30 coins and no running server, answered its first balance request after 1.7, 1.4 and 1.6 s, at a peak of 410 MB.
The start that first indexed that directory took 24 s, and 975 MB. A storm on a million wallets was not run.

A load takes 46 µs of CPU time. Half of it is two replays of the ledger: the store keeps a second copy, from which it derives the summary and the index.
That keeps both exact for whatever is stored, also for a closed account's second client.

A start after a kill used to read every wallet, for idempotency keys that the commit log had missed. It now skips those whose last operation is older. That was not timed.
A start after a power loss that cut the commit log short, or after a copy, still reads every wallet.

## An account's first payment

A wallet without a coin sealed each of its 25 ballots with HPKE. Another wallet's key coin would let that tenant read them. The host now reuses one HPKE secret for each server,
and derives each request's keys from it and the nonce. Servers already cached such secrets, for requests to a successor.

`-bench HostFirstPayment -host-wallets 1000`, in µs of the host's CPU time, alternately, on two cores that the 25 servers share:

| | First receive | Second receive |
|---|---|---|
| a994f12 | 5,071; 5,310; 5,388 | 1,119; 966; 1,002 |
| With the shared secret | 1,177; 1,053; 1,110 | 1,075; 1,099; 995 |

Only a secret's first request now counts against a server's limit of 4,000 public-key operations a second. So someone without a coin can send as many cheap
requests as the owner of one coin could. The rules against amplification still treat them as requests without a key coin.

That was also most of a restored host's time. `-bench 'HostRestore$' -host-wallets 20000`, one run each on 14 cores that the servers share:

| | Search and adoption | `rotate --restored` |
|---|---|---|
| a994f12 | 15.0 s | 25.8 s |
| Loading on demand, the shared secret, and the write-ahead log | 4.1 s | 4.9 s |

The three changes were not measured apart here.
