# Figures of wire version 1

This was docs/performance.md at release 5d13407, before [horizons](loss-horizon.md) and [credits](repair-credits.md) replaced its repair protocol and
the memo widened every vote. It is the baseline of later work, with its misses and stopped runs. "Now" and the targets are those of that release, and its commands need that commit.

On four-core VMs, 2.4 million fractured coins healed in 25 to 27 s, against a target of 30 s. Payments' p99 meanwhile was 1.7 to 2.03 times the quiet one, against
a limit of 2. Cells list runs in order, and every run passed its checks unless it says otherwise.

## Many machines

These runs predate the [single coordinator](confirm.md#one-coordinator) and the wallet's [shorter retries](wallet-repair.md#shorter-retries), which have run on one machine only.

25 server VMs and 26 to 28 wallet VMs, each with four AMD EPYC cores and 16 GiB, Go 1.26.8, MTU 1,500. A user-space tunnel carries
every packet on the VM's own cores, and the VMs' speeds differ by up to a factor of 2. [Benchmark](../docs/benchmark.md#many-machines) has the commands of the roles; the coordinator's was:

    lodestone-bench coordinator --workload workloads/storm-full.json --report storm.json --prelude-window 1000 \
        --listen 0.0.0.0:6999 --server-hosts HOSTS --shards 28 --repeat 3

### The full storm

| Measure | Target | `independent` (858172a) | Verdict | `gateway` (cd8f146, one run of 80 s) |
|---|---|---|---|---|
| Heal, s | 30 | 25.3, 26.5, 26.3 | met | 31.5 |
| Quiet p99, ms | | 28.4, 21.8, 22.1 | | 21.4 |
| Storm p99 over quiet p99 | 2 | 1.76, 2.03, 1.68 | **missed in one run** | 2.50 |
| Failed payments | 0 | 0, 0, 0 | met | 0 |
| Restored server's share, % | 99 | 99.8, 98.8, 99.8 | **missed in one run** | 97.0 |
| Expired tickets, of 19 million | 0.1% | 0, 0, 0 | met | 0 |
| Process start to serving, s | 5 | 3.6, 4.3, 4.5 | met | 3.1 |
| Server memory, GB | 4 | 3.0, 3.2, 3.3 | met | 2.6 |
| Server disk, GB | 4 | 2.4, 2.4, 2.3 | met | 2.4 |

The baseline, cc718c0, with 16 wallet VMs, served after 25 s and had healed 726 coins when it was stopped 190 s later.
The plot shows the worst run, the second.

![Fractured coins and payment latency during the full storm](wire-version-1-storm.png)

**Roofline.** The restored server is the only resource that every repair shares.

| Resource at the restored server | Needed | Available | Time |
|---|---|---|---|
| Loading 2.2 GB | | about 1.1 GB/s of page faults | 2 s |
| Catch-up | 1.2 GB compared, 46 MB received | 0.8 s of one core without a network | 1 s |
| Network, 1.4 million fixes | 0.6 GB each way | 200 MB/s | 3 s |
| The same as datagrams, without relays | 1.4 million exchanges | 22,000/s | 64 s |
| Syncs | one per group | 500/s | no limit |
| Cryptography and table writes | about 12 µs a fix | 1.5 cores, after the tunnel and live payments | 11 s |

That gives about 14 s, so the stretch target of 10 s is out of reach on these VMs. The restored server can take 70,000 to 80,000 fixes a second, and then
waits for its one lock, as do the payments that it answers late. Its peers hold the rate at about 65,000, because the storm doubles their own work and
a faster one slows payments further ([journal](storm-target.md)).

**Discovery** costs each server 3,300 requests a second for 2 million wallets. It adds no waiting of its own to the heal: the first coins
heal within a second of serving, and the news is then released at that rate.

**Growth.** From [`storm-tenth`](#storm), which ran on one machine, ten times the size takes about 6 times as long and 6 times the memory. Time to serving grows 15 times, on slower cores.

**An empty disk** of 60 million coins served after 19.5, 14.6 and 9.6 s, with 2.6 GB of memory; the target is 60 s. A [plain server](../docs/benchmark.md#faults-from-outside)
(cd8f146) was wiped three times under `storm-full`'s payments. That load was stopped without its checks, because the repair needs HPKE for
every wallet, which a server limits to about 2,000 wallets a second: 17 minutes for 2 million, by calculation.

### Many wallet machines

`storm-full` has **no result on more than 100 wallet VMs.** On 975 one-core VMs (587bf26), it made its 2.3 million prelude payments, at 13,000 a second, and was stopped
before its report was read. Earlier code passed its checks on 100 one-core VMs, with a heal of 47 s and a p99 ratio of 4.5 (25e5364), and passed `storm-tenth` on 943 (f3696f8).

### Payment rate

The target is a p99 under 100 ms. Commit cd8f146.

| Workload | Offered changes/s | Achieved | p99, ms | Verdict |
|---|---|---|---|---|
| `throughput`: the payment sizes of `peak`, milder merchants, 6 million coins | 40,000 | 39,800, 40,000, 40,000 | 40, 39, 39 | met, at 2.75 coins a payment |
| The closed-loop prelude of `storm-full`: one coin a payment | | about 22,000 | | **missed** at one coin |
| `storm-full --transfers-per-s 12000`, worst 10 s of the storm; two runs | 12,000 | 12,000, 12,000 | 709, 77 | **missed in the first run** |

In that first run, the host withheld half of one wallet VM's CPU time, and the quiet p99 was already 194 ms. The second ran without that VM. They healed in 49.8 and 31.3 s.

### Wide area

One run of `storm-full-mobile` (a8bc7a5): 80 ms round trips plus up to 20 ms each way, 0.5% loss each way,
merchants, and half of the wallets asleep until 100 s. No payment failed.

| Measure | Target | Result | Verdict |
|---|---|---|---|
| 99% of online owners' coins healed | 30 s | 18.3 s | met |
| All healed | 60 s | 29.8 s | met |
| Woken wallets healed | 30 s | 16.3 s | met |
| Payment p50 | 1.5 round trips | 113 ms | met |
| Payment p99 over the quiet 132 ms | 2 | 3.3, while the largest merchants repaired | **missed** |

A wallet that is receiving payments has since been limited to 7 repair batches in place of 32. On one machine that doubles a merchant's heal time and lowers
its p99 ([journal](wallet-repair.md)); the limit has not run on this workload.

### Real faults

One run of `external-faults` (6 million coins, 4,000 changes a second for 290 s, 8 wallet VMs, e7e4623) on
[plain servers](../docs/benchmark.md#faults-from-outside). The wallet VMs, which also wrote the record, were at 98% CPU when sampled.

| From, s | Fault | Worst p99 of a second |
|---|---|---|
| 3 | One machine replaced by an empty one. Its repair overlaps everything below. | 0.07 s |
| 62 | Power cut to one server, then to six. | 0.5 s |
| 100 | One server restored from a `cp -r` of its live directory, and paused for 40 s, 2 s after its start. Meanwhile one disk limited to 20 operations a second, one filled, and two clocks stepped by an hour in opposite directions and back. | 0.2 s |
| 152 | 12 servers partitioned from the other 13 and the wallets for 10 s, both ways and then one way. | 29 s |
| 200 | Power cut to all 25. The two that were sampled served 7 s later. | 60 s; under 0.3 s from 23 s after the cut |
| 240 | A restart of each server in turn. | 0.3 s |

**Payments recover slowly from an outage while a server still lacks its ANs** ([journal](wallet-repair.md#payments-in-an-outage-while-a-server-lacks-its-ans)).
The restored copy was lost in the power cut, because nothing had synced it; that server recovered from its peers. A start now syncs what it loads, which the serving times on this page predate.

All 422,168 payments were saved, with no violation and no lost coin. **The run failed its check that every coin heals:** a server VM was lost,
unplanned, near the end of the load, and its empty replacement started after the heal timeout. The final audit found 3.1 million coins not yet repaired; its examples all failed
on that server alone. `lodestone-audit` did not finish these records. A run of the same faults at 338765d passed every check, and `lodestone-audit` too.

## One machine

All 25 servers and all wallets ran on one virtual machine with 32 AMD EPYC cores, 126 GiB and one disk, with Go 1.26.8.
The host had other tenants. A run marked \* is from a series of runs in which it withheld over 2,000 CPU seconds in 9 minutes, against about 35 otherwise.
The product's code is that of 1440a7a unless stated; the [baseline](baseline.md), commit cc718c0, ran once.

    go build -o bin/ ./cmd/lodestone ./cmd/lodestone-bench
    bin/lodestone-bench run --workload workloads/NAME.json --report reports/NAME.json --repeat 3

### Storm

`storm-tenth` fractures about 235,600 coins. **The target of 6 s is met in two runs and missed by 0.6 s in the third.** The repair competes with payments for the same 32 cores.

| | Independent | `--wallet-transport gateway` (cd8f146) | Baseline |
|---|---|---|---|
| Heal, s | 4.1, 4.0\*, 6.6\* | 3.9, 4.3, 4.4 | 11.2 |
| Process start to serving, s | 0.22, 0.22, 0.47 | 0.22, 0.26, 0.30 | 0.67 |
| Quiet p99, ms | 8.5, 7.7, 90 | 8.1, 9.8, 9.7 | 20 |
| Storm p99, ms | 41, 42, 166 | 20, 25, 28 | 57 |
| Restored server's share, % | 100, 100, 99.2 | 100, 100, 100 | 100 |
| Expired tickets | 0 | 0 | 0 |
| Peak server memory, MB | 414, 415, 421 | 417, 465, 552 | |

### Payments beside etcd

A 25-member etcd 3.7.4 makes one compare-and-swap transaction per payment, with synced logs. It ran `peak` in turn with
Lodestone (22ab41f) on the same machine. Its clients talk only to the leader and encrypt nothing. A rate is sustained if p99 stays under 1 s
for 15 s, in steps of 4,000. That search gave each server one thread, which is not the default.

    (cd benchmarks/etcd && go build -o ../../bin/etcd-bench . && cp "$(go tool -n server)" ../../bin/etcd)
    benchmarks/etcd/find_saturation.py 20000 etcd bin/etcd-bench --etcd bin/etcd
    benchmarks/etcd/find_saturation.py 40000 lodestone bin/lodestone-bench run --server-threads 1

| | Lodestone | etcd | Ratio of medians | Target | Baseline |
|---|---|---|---|---|---|
| Sustained changes/s | 44,000, 48,000, 48,000 | 20,000, 20,000, 20,000 | 2.4 | 2: met | |
| p99 at 4,000 changes/s, ms | 13.0, 13.3, 14.6 | 16.9, 14.1, 17.5 | 0.79; the ranges overlap | 0.5: **missed** | 31.8 |

The rate needs a quiet host. In 11 later runs on other hosts, without etcd, 44,000 was sustained in 4 ([journal](payment-rate.md#on-other-hosts)).

**Roofline.** A payment waits for four syncs in a row, three of its wallets and one of the servers, and each keeps a promise. A sync takes 0.13 ms alone, and at least 1 ms
while 33 processes share the disk. With the data in memory instead, p99 is 3 to 5 ms. At saturation the cores are the limit, and the profile is flat.

### Faults at peak

The target is twice the quiet p99. No payment failed.

| Workload | Quiet p99, ms | p99 of the worst 10 s from the fault, ms | Verdict |
|---|---|---|---|
| `peak-kill` | 18.0, 15.7\*, 90\* | 13.4, 19.7, 93 | met |
| The same with the coordinator, server 0, killed | 14.3, 86\*, 27\* | 11.7, 73, 46 | met |
| `peak-pause`, six servers | 13.4, 16.7\*, 97\* | 17.6, 249, 164 | **missed in the second run** |

That miss is not traced. The next workload on its host had a p99 of 86 ms without any fault.

### Fault sequence

    bin/lodestone-bench run --workload cmd/lodestone-audit/testdata/fault-sequence.json --report REPORT --record DIR
    go run ./cmd/lodestone-audit DIR

This has the size of the [real faults](#real-faults), and all of them except the full disk and the one-way partition. In one run, all 422,168 payments were saved, every coin healed, and
`lodestone-audit` found no violation. The worst p99 of a second was 18 s in the 10 s partition and in the reboot of all 25, and under 0.8 s around every other fault ([journal](audit.md)).

### Repair under overload

    benchmarks/repair_overload/measure_goodput.py bin/lodestone-bench WAKE_SECONDS [NICENESS]

The restored server gets a small share of one core, and the owners of 48,600 fractured coins wake over `WAKE_SECONDS`.
Goodput is the rate until 90% have healed; the target is 90% of its peak at 10 times the capacity. All ran on 8 cores, and no ticket expired.

| `WAKE_SECONDS` | `NICENESS` | Offered coins/s | Goodput, coins/s | Commit |
|---|---|---|---|---|
| 0.8 | 12 | 61,000 | 11,800, 15,200, 15,300 | e300608 |
| 0.35 | 12 | 139,000 | 15,400, 21,900, 20,500 | e300608 |
| 0.5 | 17 | 97,000 | 5,600, 6,700, 5,800, against a peak of 6,500 in one run | f1d1c11, on a busy machine |

No run was at exactly 10 times. Goodput was highest in the second row, at 7 times its median. At 15 times, in the third, it was 86%, 103% and 89% of the peak: **narrowly missed in two runs.**

### One large wallet

    benchmarks/merchant/time_repair.sh bin/lodestone

The script times whole commands on 100,000 coins, and checks them on all 25 servers after the mint, the receive and the
repair. The repair follows the loss of one server's disk, and **meets its target of 3 s.** Commit e300608.

| Command | Seconds | Baseline |
|---|---|---|
| `mint` | 12.9, 10.4, 10.4 | 10.8 |
| `wallet send` | 0.52, 0.47, 0.47 | 1.3 |
| `wallet receive` | 3.9, 3.7, 4.2 | 5.7 |
| `wallet repair` | 0.84, 0.85, 0.88 | 2.3 |

## Commands

| Subject | Command |
|---|---|
| Payments while servers are killed or paused | The workloads `peak-kill` and `peak-pause` |
| Mint, payment and repair of 100,000 coins in one wallet | `benchmarks/merchant/time_repair.sh bin/lodestone` |
| Repair goodput of a target that is short of CPU | `benchmarks/repair_overload/measure_goodput.py bin/lodestone-bench WAKE_SECONDS [NICENESS]` |
