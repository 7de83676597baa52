# The restored server is the storm's limit

All runs: `storm-full`, 25 four-core VMs for servers, one run per row unless stated. Down to 44 s there were 32 wallet VMs, and the restored
server was always the same VM. In a payments-only run it used 83 CPU seconds where the median server used 66, the most of the 17 that were sampled.

## Problem

Once overload control held ([overload-control.md](overload-control.md)), the storm took 84 s. The host showed the
restored VM at 100% of its four cores, of which the server process got about 1.5: the packet tunnel took 1.1, and the rest went to the kernel and the
hypervisor. The estimate before building was 12 µs of server CPU per wallet. The profile showed about 66 µs, spread thin: a cache miss costs
about 170 ns here, and both table lookups and fresh allocations miss.

## From 84 s to 44 s

| Commit | Change | Coins/s under live load | Heal, all / 99% |
|---|---|---|---|
| 30367b5 | Every wallet lists its 30 coins to the target. | 22,000 | 84 / 83 s (payments ended 40 s in) |
| 5cb6762 | Peers answer from the target's fracture lists; table reads are prefetched. | 45,000 | 88 / 52 s (the same) |
| 98e527f | Verdicts are counted outside the lock; calls are recycled; deeper queues. | 49,000 | 63 / 59 s; 61 / 54 s |
| f90450a | One batch of ticket checks for all links; gentler start. | 65,000 | 44 / 43 s |
| 25e5364 | 10 ms between commits during the storm. Reverted. | 62,000 | 47 / 47 s, with 100 one-core wallet machines |

Each row but the last holds more than one change, so the gains are not separated further. A full-size run takes five minutes.

- **Lookups at peers.** Admit requests were an estimated 40% of the target's CPU and half of its lock time, mostly 60 million
  table reads at 380 ns. The target now sees 230,000 admits in place of 2.15 million.
- **The lock.** The VM showed 25% idle at every load, which looked like a serial section. Moving most of the
  fix's work out of the lock gained under 10%, and the idle time was put down to the host's cap. Both conclusions were wrong; see below.
- **Batch size.** A batch per link read held about 16 fixes and cost 24 messages each way. Collecting fixes
  for a tick, or up to 512, was the largest late gain.
- **Fewer commits** were expected to save hypervisor time. The run differed in its wallet machines too, but showed no gain, and the
  restored server answered 96% of payments in time.

## From 44 s to 26 s

These runs were on another set of VMs, with 20 wallet VMs and, from 7a75565 on, 28. The load was cut to 70 or 75 s until c06f478.

| Commit | Change | Notice rate: start, limit; queue threshold | Serving, s | Heal, s | p99 ratio | Admits |
|---|---|---|---|---|---|---|
| 1206647 | SipHash tickets, compact pending fixes, catch-up by ranges | 1,300, 6,500; 80 ms | 6.3 | 30.4 | 2.9 | 222,000 |
| 1206647 | | 3,000, 6,500; 120 ms | 4.8 | 38.1 | 22 | 550,000 |
| 6d16914, two runs | | 3,300, 3,900; 150 ms | 4.8, 6.3 | 43.6, 50.3 | 2.0, 1.9 | 351,000, 574,000 |
| a12370f | Threading switched every 0.7 s, as an experiment | 3,600, 6,000; 300 ms | 4.6 | 73.8 | 1.7 | 817,000 |
| 7a75565 | Less work under the lock; no admits from overload | 2,400, 3,900; 80 ms | 5.3 | 27.5 | 1.3 | 59,000 |
| c06f478, three runs | Page cache kept after loading | the same | 4.5, 4.3, 4.9 | 25.9, 28.7, 28.4 | 1.84, 2.07, 1.78 | |
| 437464e | Wallets' packets take the lock first; checkpoints pause | the same | 4.8 | 48.7 | 1.5 | |
| 858172a, three runs | The lock's priority removed | the same | 3.6, 4.3, 4.5 | 25.3, 26.5, 26.3 | 1.76, 2.03, 1.68 | |

All passed their checks. In the second row, payments were already slow 6 s before the fault, while no server was saturated; the cause was not found.

- **Wrong guess, for the second time: that a deeper queue would raise throughput.** Each increase of the threshold made the heal
  slower. Once a link was 800 ms late, its peer refused slots, and the wallets asked the target itself. Overload thus created admits,
  each as costly as a fix. Wallets now repeat the lookup instead ([overload-control.md](overload-control.md)).
- **The rate limit is for the payments.** The first row's samples had a p99 of 32 to 48 ms at about 3,000 notices a second, and 62 to 101 ms above
  4,500. At 3,900 the target is rarely the limit, so the heal takes the serving time plus 21 s. A 10 s heal needs faster peers too, not only a faster target.
- **A checkpoint fell into the third run of c06f478.** The target wrote 80 MB/s throughout its storm, and answered 98.6% of payments in time.
  Checkpoints now pause; the third run of 858172a had 99.8%.
- **The slowest wallet VM sets the p99.** In one run, the shards' own quiet p99 ranged from 10 to 51 ms, and followed the CPU time that their hosts withheld.

### What a VM's time goes to

A scratch program on three VMs, one 3 s sample each, and two for TCP at full rate. Cores are the whole VM's, tunnel included.

| Load on one VM | Cores |
|---|---|
| 7,300 UDP exchanges a second | 1.06 |
| The same, with replies sent every 2 ms, or every 10 ms | 1.15, 1.33 |
| 20,000 UDP exchanges a second | 1.38 |
| 24 TCP links at 0.3 MB/s, written every 15 ms, or every 50 ms | 0.48, 0.14 |
| 24 links with 25 MB/s in and 20 MB/s out, every 15 ms: BBR, CUBIC | 0.80–1.13, 0.86–0.98 |
| The same every 40 ms | 0.80–0.90, 0.85–0.88 |
| 1,850 syncs a second, or 180 | 0.60, 0.11 |

Wake-ups, not packets, are most of the cost: nearly three times the datagrams cost a third more. Congestion control and linger make no difference under load.

### A closed loop against one target

A storm takes four minutes and gives one noisy figure. So 12,000 scratch clients repeated ticket and fix rounds beside the live load, while the target
switched between variants every 1.5 s. The fixes were repeats and wrote nothing. Thousands of fixes a second, three or four samples each:

| Variant | e3b6d1d | With less work under the lock (1a70918) |
|---|---|---|
| As committed | 64–71; 46–56 and 63–74 at other times | 77–84 |
| At most two links handled at once | 43–69 | |
| `GOMAXPROCS` 2, or 3 | 53–75, 63–68 | |
| 8 ms before each commit | 65–74 | |
| 4 ms before each UDP read | 63–77 | |
| 40 ms of linger | 57–65 | |
| Up to 64 KiB per read, in place of one TLS record | 59–76; 52–60 and 69–88 at those other times | 75–83 |
| Larger reads with both delays | 65–76 | 72–84 |
| Huge pages for the Go heap | 52–67, beside the 46–56 | 79–88 |

**It was the lock after all.** The runtime's mutex metric showed 12 goroutines waiting at any time, though only a third of the CPU time was spent under the
lock. One always-busy thread got about half a core, because the tunnel's threads have priority and the guest keeps about one core idle at any load. A lock
holder is therefore off its core half of the time. Building the checks and the replies outside the lock gained about 20%, and 7 goroutines still wait.

**Priority for payments failed.** With at most one peer link waiting for the lock (861da6c), the target answered every payment in time, and the closed loop fell
from 64,000–75,000 fixes a second to 32,000–43,000. With three or six waiting it was 46,000–60,000. Each handoff then waits for a sleeping thread, while the lock is free.

Huge pages gained 5 to 12%, and were not kept: Go offers no way to ask for them, other than advising memory that it later reuses. An operator gets them with
transparent huge pages set to `always`. The larger reads gained up to 20% before the lock change and nothing after it.

Compact pending fixes (ff80a39) gained nothing alone on the development machine: 7.3–8.8 µs a repair against 7.8–8.5 µs (`BenchmarkRepair`).
On three VMs, one run each, they took 11.8, 12.3 and 12.5 µs against 16.8, 19.2 and 13.3 µs. That version also built the checks under the lock, which 1a70918 undid.

## Not built

- **Newest coins first.** A restore loses a suffix, so a wallet could list only its newest coins. The rest still need a
  check, and that second pass would compete with other wallets' first.
- **Log positions in replies** would let a wallet tell its fractured coins without a lookup, a third of the storm's datagrams. It changes the wallet protocol.
- **A check without the tickets' MACs** would save a sixth of the target's bytes, but issuers would no longer verify the tickets themselves.
- **Serving block by block** would overlap the 2 s of catch-up with repairs, but both need the same CPU.
- **A lock per range of coins** is the next step for the target. It touches every rule that reads two coins in one turn.
