# What a server's packets, syncs and page faults cost

## The problem

On four-core VMs, 4,000 payments and 6,500 polls a second took 2.0 of a server's cores, and only 0.35 of them in user mode.
A restored server heals with what is left ([earlier-time-breakdown.md](earlier-time-breakdown.md)). All figures are from one fleet of 25 servers and 28 wallet machines, AMD EPYC VMs with an MTU of 1,500.
A user-space tunnel carries their packets on their own cores, and processors differ by up to a factor of 2.

## The flows of a quiet server

| Flow | In, a second | Out, a second |
|---|---|---|
| Polls | 6,400 | 650 |
| Ballots and votes | 4,000 | 4,000 |
| All datagrams | 10,600 | 4,800 |
| Payment class: certificates and 2,200 relayed checks | 1,400 segments, 640 kB | 1,200, 410 kB |
| Bulk class: anti-entropy | 160, 78 kB | 150, 62 kB |
| Control class: heartbeats | 120, 15 kB | 120, 15 kB |
| Bare acknowledgements of all classes | 310 | 390 |

The classes were told apart by their sizes. The peer links have a fifth of the packets, and heartbeats with their acknowledgements a fortieth.
So coalescing them further could gain little, and was not built.

## Syncs and reads

One run switched all servers between six variants every 4 s, four times over. Cells are medians over the servers, and over the seconds for latencies.

| Least time between commits | Sleep after a partial batch of datagrams | Syncs a second | Server, % of a core | Whole VM | Payment p50, ms | p99 |
|---|---|---|---|---|---|---|
| none | none | 1,533 | 80 | 200 | 6.3 | 48 |
| **2 ms** | **none** | 495 | 65 | 173 | 7.2 | 24 |
| 4 ms | none | 250 | 64 | 169 | 8.8 | 26 |
| none | 1 ms | 686 | 66 | 177 | 7.3 | 32 |
| 2 ms | 1 ms | 494 | 65 | 170 | 8.2 | 28 |
| 4 ms | 2 ms | 250 | 61 | 165 | 10.4 | 27 |

Commits now start at least 2 ms apart. A commit after a pause does not wait.
**Wrong guess: that reading datagrams in batches would save wake-ups.** It saves only the syncs that it happens to merge. The tunnel takes about one core for 18,000 packets a second either way.

## Page faults

A storm grows the Go heap by hundreds of megabytes, and a VM's faults are slow. They took 8 and 19% of a core on the restored server in two runs, and 2 and 4% in two runs with huge pages for the heap.

[An earlier test](storm-target.md) gained 5 to 12% from huge pages, and dropped them because Go cannot ask for them. The server now allocates untouched blocks at its start, advises them, and frees them.
The runtime reuses those addresses, and the advice stays.

**The first version advised every server.** An idle one then took 108 MB instead of 46, since the links' unused buffers became resident, and a local fleet on two cores started in 8 s instead of 4.
Only a table of four million coins or more gets the advice now.
That version also took one block of 768 MiB. After any collection the runtime cleared all of it, which took 0.7 s in a scratch program, so the blocks now have 16 MiB.

## More threads for the installs

An execution trace of the restored server showed the one goroutine that checks, installs and answers fixes busy for 97% of 1.5 s, with 100,000 coins queued before it, while half a core was idle.
It was running for 79% of that time, but a profile of another run gives it only 34% of a core. The tunnel's threads have priority, and the hypervisor takes the rest.

**Wrong guess: that this goroutine was the limit.** Commit 4baebd5f, whose branch is lost, moved the installs into the pool that verifies fixes. Its one run installed 280,000 coins a second, against 290,000 and 330,000 before.
A storm of 7.2 million coins on that commit then switched variants every second:

| `GOMAXPROCS` | Workers | Thousands of coins in each second |
|---|---|---|
| 4 | 2 | 338, 384, 351, 362 |
| 4 | 3 | 455, 313, 360, 410 |
| 8 | 2 | 273, 313, 299, 352, 327 |
| 8 | 4 | 413, 290, 328, 455, 344 |

No variant is clearly better. Idle and withheld time together stayed between 0.7 and 1.2 cores, so such a VM gives about 3.1 cores, whatever runs. The commit was not kept; a server with more cores may gain from it.

## Not built

The wallet machines were 28 to 48% idle in the bulk of the first storm, and the restored server set the pace. So their cost of a datagram was left alone.
