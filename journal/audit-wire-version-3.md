# Independent audit of wire version 3

The auditor, a model, wrote none of the code under audit. It did write the three fixes below, which nobody else has reviewed.
[The first audit](audit.md) judged wire messages; this one judges what applications send and get back. Its recorder and checker are not in the repository.

## Method

25 server processes ran on loopback, on three cores, usually beside a second fleet. Ten wallets paid each other through the command line, the daemon,
a host and the Go package. Half of the payments were cancelled, presented twice or contested. Timeouts were 5 ms to 2 s, and each keyed request was
repeated until it had a final answer. Up to 60 idle hosted wallets and one of 1,500 coins depended on background repair.

| Target | Faults |
|---|---|
| Servers | Kill or pause of up to 13; reboot of up to 25; restore or wipe of up to 6; two restores in a row; kills during a recovery; saves on exactly 13, of which up to 6 then roll back. |
| Held fixes | With the target paused in its catch-up: wipe it, kill the relays, restart the issuers, spend the coins, or wait 32 s. |
| Wallets | Kill of commands and daemons, pause, and restore from a backup under load. |
| Upgrade | 3ef1663 or 5d13407 carries the first 10 s of load, and is killed during an outage. Its snapshots and backups are restored later. |

| Promise | Rule for the record |
|---|---|
| 1: saved means 13 confirmations, and is never lost | Each spent version has exactly one request that reports `saved`. After a sampled save, at most 12 servers show that they lack the AN. At the end each wallet has exactly the coins and generations that the answers imply. |
| 2: only fresh tickets of the owner; no reversion | No server shows an earlier saved generation than it has shown, or a second tag. Fixes that were held for 32 s install nothing while their wallets are paused. |
| 3: back to all 25 | Within 60 s of the last fault every coin passes on 25 servers. Only closed wallets are told to repair. |
| 4: nothing is guessed | With 12 servers, no transfer is saved and no server's count of missing ANs falls. |
| One server destroys no coin | Servers start from the disks of a rehearsal that gave the coins to other owners. Only they discard, and every coin stays spendable. |
| Idempotency and history | A repeat gives the first payment or outcome. The history agrees with every answer and adds up to the balance. No coin is called `spent` or `invalid`. |
| One backup lasts for life | Each backup from before the load finds exactly its wallet's final coins, and spends them. |
| No false alarm | No process exits by itself, logs a panic or an exceeded rollback bound, or returns an unexpected error code. |

The checker reported each of 11 alterations of a record. It was not tried on a deliberately broken build.

## Defects

| | Found by | Defect | Outcome |
|---|---|---|---|
| 1 | Rehearsal disks | Two of them that start during a total power loss vouch for each other, and the fleet adopts their records: 20 of 40 coins were lost, with an alert. Six do the same. One at a power loss, and six in a running fleet, do no harm. | [Fixed later](vouching.md#several-foreign-disks). |
| 2 | Reading | One damaged page let a recovery reopen a closed hosted account, under a seed that its export had revealed. | 440da39 |
| 3 | Seed 5 | A later payment of a coin ended an earlier pending receive of it, but not its intent. A wallet without background work listed the coin as incoming for good. | 668a493 |
| 4 | Seed 6 | A coin that was sent and claimed during a check or repair was reported as `spent`. | 0b87d09 |

Each fix has a test that fails without it. The first version of the test of defect 4 failed for another reason, an unconfirmed claim, and was corrected.

Defect 1 has no fix by a threshold. Unless production has recovered since the copy, two rehearsal disks and 23 good ones look the same as
two good disks and 23 that were rolled back, and the protocol lets two holders win. A higher threshold would lose the coins in that case instead.
For defect 3, dropping the intent at the later credit would need an index of intents by coin; leaving the operation open until the servers reject it needs none.

## Records

| Seeds | Faults | Code | Calls | Coin transfers | Seconds to heal | Result |
|---|---|---|--:|--:|---|---|
| 2 | 38, mixed | 463ebd2 | 2,688 | 7,140 | 3.9 | passed |
| 3, 4 | 24, with upgrades | 463ebd2 | 3,071 | 10,014 | 12.1, 1.2 | passed |
| 5 | 29, with held fixes | 440da39 | 2,947 | 7,084 | 0.8 | defect 3 |
| 6 | 50, mixed | 440da39 | 2,769 | 6,388 | 1.5 | defect 4 |
| 7 | 5, with an expiry | 440da39 | 1,253 | 4,096 | 0.2 | passed |
| 8 to 11 | 163, mixed | 0b87d09 | 10,602 | 24,740 | 3.8, 7.2, 19.8, 2.1 | passed |
| 200 to 205 | 151, of every kind | d206298 | 15,848 | 41,934 | 0.2 to 7.3 | passed |
| 2, on a disk | 33, mixed | d206298 | 2,059 | 5,188 | 3.4 | passed |

In seed 10, a server was wiped 6 s after a reboot of all 25, and about 13 of 60 idle wallets took 8 to 20 s to repair. The guess, not
confirmed, is that they had lost both subscriptions and waited for their periodic poll.

Two more runs gave no verdict. In seed 1 the recorder took a library result with pending coins for final. The first run of seed 2 made no progress for a minute
while the machine's disk was saturated, and was stopped without a diagnosis; 3ef1663 timed out beside it.

At 79725d1, five of six further records passed. In the sixth, the 5d13407 binary ended two receives with exit code 1 on a timeout before the upgrade, and the recorder
never repeated them, so the checker found no winner for their 60 coins.

## Stored data

Both releases wrote server directories, snapshots, plain, encrypted and empty wallets, pending receives and mints, payments, three kinds of backup, a watch-only
export and a mint counter. 3ef1663 also wrote hosts, tokens, a host backup and an unfinished restore. All opened whole, and each keyed request repeated its first result.

For each release and run, 30 commands were killed during or near the migration, and 80 copies of an old or new database were damaged by a bit, a page or a truncation, as were 30
of a host and its tokens. Every read gave the right answer or a refusal. Six servers with one damaged file each started and healed. A full disk during a migration or a send lost nothing.

## Repeated at a21e296

Seeds 731920 to 731925 passed, with 169 faults, 18,177 calls and 47,487 coin transfers, and healed within 0.7 s. So did both releases' stored data,
two runs with rehearsal disks, and 33 of 34 directed scenarios.

The other scenario expects a half-voted payment to finish after a total power loss while one server stays absent. Its coins stay fenced, a
[stated limit](../docs/protocol.md#trust-model). With the runbook's [succession](../docs/runbook.md#replace-an-operator-or-a-key), the payment finished 2 s after the successor started.

A model-labelled review of the server and client changes since 2c5d9ef found one defect, which no record showed. A server kept a certificate that preceded
its ballot, and confirmed the late vote on it in a later epoch. By then the voters may have rolled back and voted for another tag.
The certificate now counts only in its epoch. `TestLateVoteIsNotConfirmedOnACertificateOfAnEarlierEpoch` failed before; it shows the confirmation, not a second owner.

## Repeated at 4b8e9ac

Another auditor, also a model that wrote none of the product, used a new recorder and checker, which are not in the repository either. Nine wallets paid each other through the
command line, the daemon, a host and the Go package, beside 60 idle hosted wallets and a large one: 9,000 coins in all, on six cores. Faults and rules are those above,
without the rehearsal disks, the damaged files and the rule for fixes that were held for 32 s. Three things are new:

- Some receives have no idempotency key, and some payments are presented again long after they were settled.
- A rolled-back server starts while its 24 peers are paused. No server may then show an earlier generation than was saved.
- Seven servers each recover 132 times, so that their incarnations are evicted. Then snapshots from before that are restored.

| Run | Seeds | Calls | Coin transfers | Server and wallet faults | Seconds to heal | Result |
|---|---|--:|--:|--:|---|---|
| Mixed faults | 904171, 904172 | 15,150 | 39,906 | 21, 41 | 2.5, 5.7 | passed |
| Upgrade under load from 5d13407, 3ef1663 and a5416eb | 904173, 904174, 904176 | 11,915 | 44,473 | 11, 12 | 2.7 to 3.8 | passed |
| Eviction, at 5ce3198 | 1058 | 30,109 | 41,559 | 1, 77 | 2.2 | passed |

`lodestone-audit` found no violation in the records of `minimal-quorum`, `overlapping-faults` and the generated workloads 904171 and 904172, nor at f810c3d
in those of `coordinator-faults` and `interrupted-catch-up`. Of the 34 directed scenarios, 33 passed, and the other is the stated limit above.

The checker reported each of 16 to 18 alterations of every record. It also caught two broken builds: a wallet that saves on 12 votes, and a server that ignores its witness.
**The second passed at first,** probably because peers reveal a rollback before the next sample; the start with paused peers was added for it.

### Open: repair stops when a benchmark shard is starved

`lodestone-bench run --shards 1 --server-niceness 0` on three cores, with 100,000 wallets, 1 million coins, 10 s of 20 transfers a second and one wipe, repairs about 20,000 coins in 45 s,
and **none in the next 150 s**. a5416eb does the same. A quarter of that size heals in about a minute.

The shard had 0.6 cores. Relays kept collecting tickets, almost no fix came back, repairs were abandoned for their wallets' silence, and 90,000 datagrams a second flowed without a
new drop. The guess, not confirmed, is that the shard's backlog exceeds a ticket's life, and that polls and retries sustain it.

A separate run with 40,000 wallets in one shard on six cores healed after 164 s at a5416eb and 176 s at 4b8e9ac, with a wallet lag above 150 s, which fits that guess.

A real host did not stall at 8237060. `BenchmarkHostHeal` was altered to wipe the server and then confine the host's process, with 100,000 wallets of 10 coins and no payments.
In one run each, it healed in 15 s on four cores, 97 s on two and 243 s on one, with peaks of 1.8, 3.4 and 3.3 GB. Starvation therefore still wastes work: one core takes 17 times as long as four.
The servers had 24 cores there. A host also [defers its timers](wallet-store.md#a-host-that-is-short-of-cpu-time) behind received datagrams, which a shard does not.

`fault-sequence`, which is sized for 28 cores, gave no verdict on six: none in 15 minutes as written, with no violation among its 66,988 saves, and at 200 transfers a second
it repaired about 100 of 5.9 million coins a second.

### Failures of the method

| Failure | Cause |
|---|---|
| An upgrade run and the first eviction run reached the recorder's overall timeout while still progressing. | Fourteen workers queued for two command-line wallets. In the other, a reboot of seven servers slowed from 0.6 s to 3 to 6 s as the set grew to 900 entries; with a longer timeout and less other load, the same seed passed. |
| The daemon was killed under its 256 MiB limit, also at a5416eb. | Its wallet was on a tmpfs, which counts toward the limit. On a disk, both commits passed twice. |
| A mint of 25,000 coins timed out, and two scenarios could not start. | Three fleets shared three cores; a scenario hid the temporary directory; a linked worktree gives a binary no version. |

### Review of a5416eb to 4b8e9ac

Reading found no defect within the trust model, and two at its edge, both fixed in b362149. The bound on an incarnation's number could wrap, with a retired key and a faulty server.
An unsigned ID that no peer had heard before an upgrade could break the chain by which an abandoned disk is recognized.

No test became less strict. The test of 2,000 forged incarnations was replaced by four that follow the new bound, and the only deleted tests belong to two changes that were reverted.

## Repeated at 4a46ee0

A further model-written recorder covered explicit repairs through the Go package and the command line, while servers were killed, paused, wiped, restored and cut off from their peers.
It has no host, daemon or upgrade, and no real queue of over 12 s. Its author ran it at f2431a0, where the checker reported all 21 alterations of each record,
and the review found [two mistakes](wallet-repair.md#repair-gave-up-in-a-queue) in when `Repair` ends. The author of their correction repeated it with new seeds.

| Commit | Seeds | Calls | Explicit repairs | Server faults, killed calls | Violations |
|---|---|--:|--:|--:|--:|
| f2431a0 | 583101, 583102 | 28,096 | 1,993 | 136, 317 | 0 |
| 4a46ee0 | 583103, 583104 | 28,562 | 1,940 | 136, 310 | 0 |

The first start of the second pair failed, because both recorders used the same ports. `lodestone-audit` passed `minimal-quorum` and `overlapping-faults` at both commits.

Open: on eight overloaded cores, `overlapping-faults` settled in 2.8, 4.5 and 17.9 s at c61caa4, in 4.9 to 5.2 s in four runs at f2431a0, and in 16.8 s at 4a46ee0; the target is 4.8.
In both slow runs 99% had healed within 4 s, and the tail was not traced. A `Receive` whose deadline has passed before it starts returns an error, which the package comment does not say.

## Not covered

Most data was on tmpfs, and SIGKILL drops no written page, so a missing sync would go unnoticed. There was no packet loss, partition, clock step or
replaced operator in the records, and no fleet had over 9,000 coins. Only the benchmark's runs have loss, partitions, lost unsynced writes and invalid fixes.
The last two audits have no faulty server and no succession beyond the directed scenarios.
