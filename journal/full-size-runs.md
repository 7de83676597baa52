# Full-size runs of the final code

## The questions

One 32-core machine cannot hold 25 tables of 60 million coins, and its loopback network has no cost for each source.
Each question below therefore has the smallest fleet that answers it. Every fleet has 25 servers and an MTU of 1,500.

| Question | Fleet |
|---|---|
| Which change ends the congestion collapse of `empty-disk`, and does it then heal in 100 s? | Four-core servers, 28 four-core wallet machines |
| Which changes shorten `storm-full` and raise the restored server's share? How does the result compare with 4fc1787? | The same |
| Does `storm-full` pass with nearly 1,000 sources, and how long does it take? | Four-core servers, about 970 one-core wallet machines |
| Do `hosted-full` and `host-million` meet their targets? | Four-core servers, two eight-core hosts, eight machines for the load |
| Do `continents-full` and `growth` meet theirs? | As the first row; `growth` needs eight-core servers |
| Do separate relays shorten the storm? | Four-core servers, 180 one-core wallet machines, two-core relays |

## The answers

[Performance](../docs/performance.md#25-four-core-machines) has the runs of commit a7b22c52, and [another entry](time-breakdown.md) says where their time went.
Every one passed its checks and the final audit, and failed no payment. **Every target for the heal time is missed.**
The three storms and those of v0.4.0 ran in the order old, new, old, new, old, new. Three other fleets ran beside them, and may have shared their physical hosts.

- **The collapse is gone:** [its entry](congestion-collapse.md) has the three runs of the candidates.
- **Against v0.4.0,** the undisturbed pairs had 99% healed in 6.7 and 5.7 s against 12.2 and 8.9. The third run of v0.4.0 had 58% of the restored server's time withheld, so it compares nothing.
  The share of payments is still 0.3 to 1.4 points below that release's.
- **The run with nearly 1,000 sources was not made.** A request for 1,000 machines was refused, since only 500 were available. The run had 474 wallet machines.
  Before it, a coordinator had passed all phases with 974 roles that did no work, and 150 real wallet processes had passed on one machine.
- A first attempt at `host-million` with 3,000 payments a second never started, because its host role had stopped waiting for the coordinator.

## Separate relays

The runs of [the operator's page](../docs/relays.md#performance) were in the order 2, 1 and 0 relays. The hypervisors withheld a median of 7 to 9% of a server's time, and up to 62% of a wallet machine's.

| Relays for each server | 0 | 1 | 2 |
|---|---|---|---|
| Peak fixes sealed a second | 173,000 | 301,000 | 467,000 |
| The restored server's idle time in the bulk, % | 27 | 21 | 9 |
| The least time that its cores allow, s | 5.9 | 6.5 | 7.0 |
| The median wallet machine has healed all, s | 13.8 | 11.1 | 11.4 |
| The last one has, s | 14.0 | 17.2 | 43.6 |
| Other fractures | 4 | 7,170 | 7,056 |

Without relays the other servers' notices set the pace, and with two the restored server does. So relays gain about 2.5 s for most wallet machines, and cannot reach 6 s on these VMs.
With two relays, two wallet machines had no idle time, and lagged by 13 and 27 s. A wallet machine with 11,000 wallets on one core is the benchmark's limit, but faster pushes probably cause its backlog.
The other fractures took up to 10 and 25 s to heal. They recur in every run with relays, and were not traced.

## Storms before the final commit

One run each, with 50 or 55 s of load and without the final audit. No check failed, and no payment. Only the last two rows share their VMs, so the rows do not separate a change's gain from the noise.

| Commit | What it adds, or the fleet | Serves, s | 99%, s | All, s | p99, quiet and storm, ms | Share, % | The restored server's core-seconds | Withheld from it, % |
|---|---|---|---|---|---|---|---|---|
| 5dbb6e10 | The limit on the installer's queue, and [shorter replies](fix-bytes-and-replies.md) | 3.8 | 10.1 | 10.1 | 87, 140 | 99.0 | 15.1 | 6 |
| 9edea4ff, with temporary counters | Cheaper ticket checks, and the changes against the collapse | 2.9 | 7.8 | 9.7 | 113, 177 | 97.8 | 11.3 | 19 |
| e3813919 | 180 one-core wallet machines | 3.9 | 8.7 | 11.4 | 41, 81 | 99.3 | 11.0 | 15 |
| e3813919 | The same, with one relay for each server | 4.2 | 9.3 | 10.8 | 62, 172 | 97.8 | 15.5 | 12 |

The withheld time is that of the bulk. The last two runs had 10,461 and 11,342 other fractures, which were not traced. In the first of them, 9,006 fixes went to a server without any fault.
