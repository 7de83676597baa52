# Five times the customer

## The question

What breaks first with 300 million coins and 10 million wallets, and does `growth` heal in 12 s? One table takes 14 GB of memory, so 25 do not fit one machine.
The smallest fleet that answers it is the workload's own: 25 eight-core servers and 28 four-core wallet machines, with an MTU of 1,500.
The same fleet then shows where a wiped server of 60 million coins spends its time.

## Answer

**Nothing failed, and both targets are missed.** `growth` healed 4.17 million online coins in **21.2 s**, against 12 s. A waking wallet's p99 was **9.9 s**, against 5.
The [run](../benchmarks/reports/growth.json) passed every check and the final audit, and failed no payment. It is one run, of the change 24df5d9 on a slightly earlier base.
The hosts withheld 3% of the restored server's CPU time, a median of 12% of a server's, and up to 68% of a machine's. A user-space tunnel carries every packet.

| Time, s | What happened | What limited it |
|---|---|---|
| 0 to 3.9 | The target loads 12.3 GB, and compares 45% of it. | Its disk, at 3.4 GB/s. |
| To 7.4 | It compares the rest, installs 700,000 coins, and serves. Relays hold 2.4 million. | Not found: [see below](#the-comparison). |
| To 12 | It installs 700,000 to 800,000 coins a second, until 91% are healed. | Not traced. It was half idle, and its allowance was at its ceiling of 262,144. |
| To 21.2 | The last 380,000 coins, at a falling rate. | Single wallets, probably: every queue of the servers was nearly empty. |

**The tail breaks first.** The machine with the largest payee, which has about 170,000 fractured coins by the workload's weights, had healed half of its coins after 14.3 s, and all after 18.4 s.
It was not saturated, and neither were its relays' pacers. That is 15,000 to 20,000 coins a second for one wallet at a round trip of 40 to 80 ms. The last machine had 69% of its time withheld.
The wakes probably miss their target because no coin counts as healed before the target serves; they were not split by time.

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
