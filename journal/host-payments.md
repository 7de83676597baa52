# What a payment costs a host

The target is 10,000 payments a second on eight cores, for a million accounts: under 0.7 ms of CPU time for a send and a receive through HTTP. A host took 1.4 to 2.1 ms.
Every figure here is from a 32-core VM whose other jobs kept its load average at 90 to 260. One SHA-256 took about 110 ns in the profiles, and repeats of one build differed by a third.
The target rate was run later, [on separate machines](hosts-on-machines.md), and is missed by a factor of four.

## Roofline

For one coin between two accounts that are not in memory, by calculation.

| Work | Count | Floor, µs |
|---|---|---|
| SHA-256: tokens, two trees, frame keys | about 280 | 30 |
| Sealed frames and rows | 50 and 25 | 25 |
| HTTP: reads, writes and `net/http` | 2 requests | 80 |
| Datagrams, merged | 5 out, 3 in | 45 |
| Pages read and written | about 5 and 4 | 40 |
| Sum | | 220 |

The disk took 1.5 GB/s in sequence and 770 MB/s in runs of 64 KiB, but only 8,000 to 40,000 scattered pages a second.
A payment changed an account five times, and each time rewrote its leaves and the branches above them: about 200,000 pages a second at the target.

## The store

Each commit also had two syncs, and encoded the page map of the whole file. A payment waits for three commits, behind up to 128 wallets' hints.
That, and collections of a heap with every account, is the likely cause of `hosted-tenth`'s quiet p99 of 49 ms. They were not measured apart. Without both it was 28 ms on 14 cores.

| Option | Result |
|---|---|
| Keep changed nodes in memory, and log their rows | Not built. Each commit would copy about 28 KB of decoded branches, and read leaves on the writer's goroutine. |
| A log in a second file | Not built. A copy of `wallet.db` alone would be an older state, and the damage tests cover one file. |
| **A ring inside the file, memtables, and a checkpoint in the background** | One write and one sync for a commit. |

- A log page has two copies, since its loss would hit every account in it. An end marker shows the loss of both copies of the last record. The first version lacked it, and the store's damage test found that when it was forced to use the log.
- A write no longer reads its page, so a checkpoint can meet damage after the commit was acknowledged. Those rows go to a remainder that stays readable.
- The log and the checkpoint take turns to sync, because Linux reports a lost write to only one of two concurrent calls.
- A checkpoint enlarges the file by up to a third to write runs of 16 pages. It syncs in steps of 16 nodes while the ring has room, so that a payment waits for few pages.
- Files below 8 MiB, and single wallets, commit to the tree as before.

**A large operation.** Its row was rewritten at each commit. A second row now holds its statuses as runs. `BenchmarkLargeRotation` stores a million coins:
4,965 MB written before, and 96 MB after, for a file of 62 MB. A real `rotate` of that size was not repeated.

## What each change gained

The profiles are of one host on one core, with 200,000 accounts, against a throwaway stub of the 25 servers; or of the benchmark on 14 cores at 2,500 to 3,000 payments a second.
A gain is the share that the profiles gave the removed work, since the noise exceeds most of them.

| Change | Before, for a payment | After |
|---|---|---|
| Wallets of a commit written on several cores | 175 µs on one goroutine, a cap of 5,700 a second | The same time, of which the memtable and the catalog stay serial |
| Pages read without decoding, from a cache without a lock; pooled HMAC | 100 µs to look up keys | 25 µs |
| No text reader or JSON decoder for a plain payment | 70 µs and 10 KB | 15 µs |
| First claim checks shared by all accounts, 25 ms at a time | 14 frames, and about 80 µs | 0.4 frames, and 25 µs |
| Ballots fill one socket at a time | 26 datagrams, together with the previous row | 11 |
| Up to 768 MiB more heap between collections, and accounts loaded on demand | 680 µs in the collector | 40 to 65 µs |
| Callbacks started outside the database's mutex | Waits of up to 15 ms in a trace | Not traced again |

Against the stub, the shared checks and sockets took the total from 1.07 ms to 0.82 in the quietest runs.
In the benchmark at 2,500 payments a second it was 1.4 to 1.45 ms, of which much is the waking of threads and small batches.

## A search for local gains

`host-million` was cut to 200,000 accounts, 1.2 million coins and 800 payments a second, without a fault. The host, 25 servers and the load shared four cores of a loaded machine.
The figure is the host's CPU time from the 18th to the 48th second of the load, with the profiler on. The builds ran alternately, and no payment failed.

| Build | µs a payment, three runs | Allocated in the first run, GB | Kept |
|---|---|---|---|
| Before | 1,611, 1,592, 1,595 | 5.5 | |
| **The memtable as a trie of B-trees** | 1,579, 1,552, 1,541 | 5.5 | Yes |
| That, with profile-guided optimization from a run before | 1,631, 1,635, 1,611 | 7.0 | No |

- **The trie gains 2.6%.** One B-tree had about seven levels of three objects each, and a commit copied them for each account. A level of the trie is one object, and takes no comparison.
  In `BenchmarkMemtable`, an account's commit took 9.8 to 11.0 µs instead of 13.8 to 17.6. Leaves of degree 2, 3 and 8 were no faster than those of 4.
- **A wrong guess was that it would save most of the memtable's 7%.** The catalog is one partition, and so still one B-tree with random keys. Its rows cause two fifths of the bytes that the memtable allocates.
- **Profile-guided optimization lost 4%.** The build allocated a quarter more; the cause was not traced. It needs no code, only `go build -pgo`.

The profile before was as flat as [on separate machines](hosts-on-machines.md#the-cost-of-a-payment). The first three rows below are spread over the others.

| Work | Share, % |
|---|---|
| System calls | 15 |
| Allocation | 12 |
| SHA-256 | 3 |
| HTTP requests, with the loading of accounts | 31 |
| Commits | 17 |
| Ballots, built and sent | 13 |
| Replies | 11 |
| The collector's workers | 7 |
| Checkpoints | 6 |

Apart from page reads and the memtable, no line of code allocates over 4% of the bytes. By the profile, reusing the buffers of replies, transactions or checkpoints would gain about 1% each, so none was built.
The target needs a third of today's time. That takes fewer operations: one frame for many accounts' ballots, which changes the wire, and fewer than five writes of an account for each payment.

## A million accounts

One run on 14 cores, without the final audit: `host-million` with 2,000 payments a second for 24 s, 5 million coins, and 90,000 stale changes. No payment failed.

| Figure | Measured | Target |
|---|---|---|
| From the start to the first response | 0.6 s | 3 s |
| Peak memory, with the storm | 1,661 MB | 2 GB |
| CPU time for a payment, with the storm's repairs | **1.93 ms** | 0.7 ms |
| Payment p99, quiet and in the storm | **111 and 258 ms** | a factor of 2 |
| 85,832 fractured coins healed | 1.79 s | |
| Seeding the host; the prelude | 22 s; 4,120 changes a second | |

With 5,000 payments a second offered to 300,000 accounts, the 14 cores completed about 2,300, and the host used 4.7 of them. Refused sends were then most of the requests.

## What failed, and what is left

- **Huge pages for the heap** changed nothing: 1,072 µs against 1,070.
- **The larger heap broke two cases** under a limit of 256 MiB, so it applies only from 1.5 GiB.
- **A collection triples the latency for its 60 to 160 ms,** every 2 s at 2,500 payments a second. The loaded accounts are most of the pointers.
- **One run stalled for 4 s,** with commits of 1 s and more. Other jobs shared the disk. The cause was not traced.
- **One frame for the ballots of many accounts** would save about 60 µs more, and most of a server's work to open frames. It was not built: a request's flags, and a reply's `WasSpent`, belong to one account's transfer.
- **The benchmark's prelude still goes through HTTP,** so a host has the history and the pending claims of real payments. It made 6,570 changes a second on 14 cores, against 3,700 on 32 before.
