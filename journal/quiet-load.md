# What a server's packets, syncs and page faults cost

## The problem

On four-core VMs, 4,000 payments and 6,500 polls a second took 2.0 of a server's cores, and only 0.35 of them in user mode.
A restored server heals with what is left ([time-breakdown.md](time-breakdown.md)). All figures are from one fleet of 25 servers and 28 wallet machines, AMD EPYC VMs with an MTU of 1,500.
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

A storm grows the Go heap by hundreds of megabytes, and a VM's faults are slow. They took 8 and 19% of a core on the restored server in two runs, and under 6% once the heap had huge pages.

[An earlier test](storm-target.md) gained 5 to 12% from huge pages, and dropped them because Go cannot ask for them. The server now allocates one untouched block at its start, advises it, and frees it.
The runtime reuses those addresses, and the advice stays.
