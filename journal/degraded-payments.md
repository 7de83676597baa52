# Payments on 13 to 18 servers, and the cost of a vote

Below 19 servers, each one queries its peers before it answers a ballot. The code and the records of slow payments showed four causes beyond those two round trips.

| Cause | Change |
|---|---|
| For 1 s after peers died, servers answered with votes, and the wallet needed a second pass. | A peer that leaves a request unanswered for 100 ms and two round trips counts as down. |
| A query overtook the ballot on one peer. With 13 servers that failed about one payment in a hundred. | The server repeats the query once. |
| A call waited for every coin of its query, and for peers that were recovering. | Each call leaves when its own coins resolve. |
| On a LAN, nearly every payment had its own query on each server: 480 messages with 16 servers. | Under load one query starts in each tick. |

**A mistake:** the first timeout included the link's queueing, which grows without limit toward a dead peer. Three servers kept answering with votes for 0.4 s longer than the rest,
and a mix of votes and records saves nothing.

Not built: pushing votes to all peers would save half a round trip, but is a third way to confirm a vote. A certificate that the wallet carries needs no failure detection, but 200 bytes in every reply.

## Figures

`settle-partition` with 4,000 wallets, 300 changes a second and other faults; 25 one-thread servers and the wallets shared 4 cores of a busy AMD EPYC VM, with data in memory. The builds alternated.
The first rows give the range of each second's figure during the outage, after its first 2 s, over two runs. 1ee917d also has the wallet's shorter wait, so the gains are not separated.

| Fault; quiet p99 | Figure, ms | 3ef1663 | 1ee917d |
|---|---|---|---|
| 12 killed, 40 ms round trip; 73 ms | p99 | 131 to 1,771, mostly 440 | 137 to 169 |
| | p99 in the first 2 s | 351 to 513 | 244 to 310 |
| 9 killed, no delay; 5 to 8 ms | p50 | 41 to 48 | 12 to 23 |
| | p99 | 66 to 183 | 21 to 48 |
| A reboot each second, one run; 73 ms | Worst 10 s p99 at 100 changes a second | 184 | 115 |
| | The same at 300 | 191 | 304 |

Three times the quiet p99 is missed in the first second, on the shared cores without delay, and while the returning servers are repaired. The rise in the last row was not traced;
its median rose too, which suggests that repairs filled the cores.

## The cost of a vote

`BenchmarkVote` runs 40,000 one-coin payments a second without system calls. A server spends 5 µs on each, a third of it in SHA-256 and ChaCha20-Poly1305, and 8 µs with 15 servers.
That is a fifth of a core, so this code does not limit the capacity. Prefetching outside the writer lock, and reading each certified coin once, lowered the share under the lock from 33% to 29%
(one profile each). The total did not change: 4.8, 5.0 and 5.1 µs before, and 5.4, 4.9 and 5.0 after.

## The CPU time of `storm-tenth`

Servers used 20% more at 3ef1663 than at 5d13407. **Wrong guess: the storm, or the doubled polls.** The rise is there without any fault, with 2,000 wallets as with 50,000, and with 0.2 million coins as with 1.5 million.
At 100 payments a second a server has 2,400 context switches a second, and pays for that, not for work. The host's speed drifted, so the table divides by the wallets' CPU time. That assumes equal wallet costs, which holds exactly only among the last three rows.

| Build; 2,000 wallets | Server CPU time / wallet CPU time |
|---|---|
| 5d13407 | 8.3, 8.4, 8.6 |
| 3ef1663 | 10.2, 10.2, 10.3 |
| With the changes above | 10.7, 10.7, 10.5 |
| The same, all servers ticking together as at 5d13407 | 9.9, 9.8, 10.0, 9.8, 10.0 |
| And without anti-entropy | 9.6, 9.9 |

Staggered ticks explain 7 points: servers on one machine no longer share wake-ups. They stay, since they spread a storm's bursts. Anti-entropy explains 1 or 2.
Reads and writes rose by 15%, from 1,014 to 1,159 a second, which is probably the rest; it was not traced to a message kind.
