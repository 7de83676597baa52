# Five times the customer

## The question

What breaks first with 300 million coins and 10 million wallets, and does `growth` heal in 12 s? One table takes 14 GB of memory, so 25 do not fit one machine.
The smallest fleet that answers it is the workload's own: 25 eight-core servers and 28 four-core wallet machines, with an MTU of 1,500.
The same fleet then shows where a wiped server of 60 million coins spends its time.

## Answer

**Nothing failed, and both targets are missed.** `growth` healed 4.17 million online coins in **21.2 s**, against 12 s. A waking wallet's p99 was **9.9 s**, against 5.
The [run](../benchmarks/reports/earlier/growth.json) passed every check and the final audit, and failed no payment. It is one run, of the change 24df5d9 on a slightly earlier base.
The hosts withheld 3% of the restored server's CPU time, a median of 12% of a server's, and up to 68% of a machine's. A user-space tunnel carries every packet.

| Time, s | What happened | What limited it |
|---|---|---|
| 0 to 3.9 | The target loads 12.3 GB, and compares 45% of it. | Its disk, at 3.4 GB/s. |
| To 7.4 | It compares the rest, installs 700,000 coins, and serves. Relays hold 2.4 million. | Not found: [see below](#the-comparison). |
| To 12 | It installs 700,000 to 800,000 coins a second, until 91% are healed. | Not traced. It was half idle, and its allowance was at its ceiling of 262,144. |
| To 21.2 | The last 380,000 coins, at a falling rate. | [Single wallets](#one-large-wallet), probably: every queue of the servers was nearly empty. |

**The tail breaks first.** The machine with the largest payee, which has about 170,000 fractured coins by the workload's weights, had healed half of its coins after 14.3 s, and all after 18.4 s.
It was not saturated, and neither were its relays' pacers. That is 15,000 to 20,000 coins a second for one wallet at a round trip of 40 to 80 ms. The last machine had 69% of its time withheld.
The wakes probably miss their target because [their measure includes the outage](#waking-wallets).

| Payments | Quiet | During the heal |
|---|---|---|
| Median, ms | 109 | 114 |
| p99, ms | 342 | 560; 745 in the worst 10 s, which is **2.2** times the quiet one |
| Answered in time by the target | | **92%** |

A server took 15.0 GB of memory and 12.9 GB of disk. A whole fleet started in 31 s, where every server compares its table with SHA-256.

## Roofline

| Resource | Count | Least time, s |
|---|---|---|
| The target's disk | 12.3 GB at the 3.7 GB/s of `dd` | 3.3 |
| Its link | About 350 MB for the catch-up and 180 MB of fixes, at the 130 MB/s that it received at best | 3 to 4 |
| **Its cores** | 25 core-seconds on 5.8 spare cores: 4.7 to load, 6.4 to compare | **4.4** |
| The wallet machines | 186 core-seconds on 50 | 3.7 |
| The relays | 210 core-seconds on 108 | 1.9 |

So 12 s is within reach of these machines, and the run took five times its limit. On a volume of 300 MiB/s the load alone would take 39 s.
The restored process reused the memory of the killed one. On the development machine, whose host must first fault such pages in, the same table took 11 core-seconds of page faults.

## One large wallet

**No constant bounds it.** At a round trip of 40 to 80 ms with 0.5% loss, real processes on 14 cores healed 205,000 coins of a few merchants in 2.65 s, of which the bulk took 0.9 s.

**One late part did.** A part whose tickets take over 1 s halves the wallet's window, which then grew by only an eighth in each round trip for the rest of the run.
The window exists for the wallet's link, but a relay's queue or a stall makes parts late too. In `growth`, over a tenth of the sampled requests waited 1.7 s or more for tickets.
The largest payee needed 7 s for its first half and 2.6 s for the next 40%, which fits that slow growth. Its window was not logged, so this is an inference.

The window now doubles in every round trip whose parts meet less than half of the allowed queueing. A host's window is unchanged, because it also protects the host's payments.
Each row is one run in virtual time, with 170,000 coins in one wallet, 20,000 small wallets, payments on 30% of each server's core, and a round trip of 40 to 80 ms with 0.5% loss.

| The large wallet | From the reboot until 99% and all are healed, s | Payments' p99, ms |
|---|---|---|
| No part is late | 2.5, 3.5 | 92 |
| It stalls for 1.2 s after its first requests | 5.5, 6.5 | 78 |
| **The same stall, with the doubling** | **3.5, 4.25** | 89 |

The p99 covers each run until its heal, so the slow run dilutes it. `growth` has not run with this change.

**Wrong guess: that loss halves the window.** The benchmark also drops messages on TCP, but a repeated request took 0.64 s, which is not late.

**Left alone:**

- The last 1% takes 0.75 to 1 s, probably in the timeouts of those dropped messages.
- A run does not replace a relay that it has left. In an overloaded fleet one went from four relays to one.
- No run lost TCP segments. On paper, 0.5% loss at 60 ms limits each of the four connections to about 420 kB/s.

## Waking wallets

**They do not wait behind the standing repairs.** `wake_to_heal_p99_seconds` includes two other waits. Each row is one run on real processes with 7 cores, and the first has 14.

| Workload | p99, s | Cause | Without that cause |
|---|---|---|---|
| Half of `phones-tenth`, whose target serves 7.6 s after it stops | 7.25 | The outage | The 1,642 wakes after it: a median of 0.40 s, and a p99 of 0.80 s |
| Seed 9102: two servers are wiped, and start 3.4 s later | 6.48 | The outage, and the heal on an overloaded machine | At most 0.7 s, from 3 s after they serve |
| Seed 9105: partitions and restores for 6.4 s | 6.94 | The outage | At most 1.8 s after the last partition |
| Seed 9109 | 7.89 | The first poll's delay | A p99 of 0.30 s with `--disable-poll-spread` |
| Seed 9110, with a round trip of 206 ms and 4.5% loss | 9.16 and 9.36 in two runs | That delay | A p99 of 2.60 s with `--disable-poll-spread` |

- **The outage.** The time starts at the wake, even if a server that lacks the coin is down. In the first row, the slowest wake of each of the outage's first six seconds ended within 0.1 s of the others.
  The target of `growth` served after 7.4 s, so over 1% of the wakes probably could not meet 5 s. That run's wakes were not split by time.
- **The first poll's delay.** The benchmark's offline wallets draw up to 8 s, as wallets do that share a connection. A suspended wallet, and one with its own connection, poll at once.

The measure is unchanged, since a waking user does wait through an outage.

**Not traced:** a third run of seed 9110 had a p99 of 16.2 s, and settled in 20.4 s against a target of 16.4. Its payments had a p99 of 9.9 s, against 0.7 in the other two.
It healed in bursts at a low CPU load, so other processes may have taken its cores.

## The comparison

A trace on four cores showed 18 readers of peer links waiting for a mutex. The reader of a range's last reply verified that range, and so was probably last again for the next ones.
At 300 million coins that would put 6.4 core-seconds on one core. A pool of half the cores now verifies the ranges. **Its gain was not measured by itself:** every run here has it.

The target still compared only 10,000 blocks a second, with 40% of its cores idle. A log of the window at 60 million coins showed 200 to 400 ranges waiting for the pool, so the peers and the link were not the limit there.
One server was then restored nine times, with 600,000 stale changes and the variants in turn. `catch-up-experiments.patch` on commit cf78631 has the last.

| Variant | Process start to serving, s |
|---|---|
| **Four workers on eight cores**, which was kept | 1.26, 1.70, 1.27 |
| Eight workers | 1.25, 2.21, 1.32 |
| Eight workers, and one hold of the writer lock for a range instead of one for each block | 1.80, 2.11, 2.05 |

Both guesses were wrong: neither more workers nor fewer acquisitions of the lock gain anything. A block profile at full size is the next step.

## A wiped server

The same eight-core fleet ran `empty-disk` with 110 s of load after the wipe. Four small restores preceded it, and the audit was skipped.
**The run has no report and no verdict:** the coordinator ran out of its 16 GB while it collected 60 million installs. These figures are the wiped server's own metrics and profile.

| Measure | Result |
|---|---|
| It serves after | 16.0 s. It received up to 130 MB/s. |
| Installs | 0.85 to 1.26 million coins a second, with half of its cores idle and about 130,000 coins allowed |
| Its fractured coins are below 1% | After 78 s |
| They are below 100 | After 90 s. About 62 stayed while the load ran, which was not traced. |
| CPU time of its process | 171 core-seconds: 28 to install, of which 13 are cache misses of the table, 17 for HPKE, 12 for ticket checks, 10 for checkpoints and 6 to compare |
| CPU time of its machine in those 90 s | 301 core-seconds, so four cores would need at least 75 s |

The earlier 289 s were on four cores, so the two do not compare directly. The share of payments that it answered in time is unknown.
