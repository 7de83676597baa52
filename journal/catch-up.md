# Catch-up: what a restored server downloads

A restored server must learn a recovery quorum's state of every coin, and 4% of the coins differ from its disk.

| Option | Status |
|---|---|
| Range digests | Not built. With 4% of the coins differing at random, a range of 64 coins differs with probability 93%, and one of 16 with 48%. A digest tree would descend almost everywhere. |
| Full comparison | Every peer of the quorum sends every record. |
| **Sketch and digests** | The server sends four bits of each generation to one peer, which returns the coins that differ. The other peers confirm the result with one digest per 4,096 coins. |

`experiments.patch` on commit a4701d7, with `EXP=full`, selects the full comparison. The workload and machine are those
of [fan-out](fan-out.md): 1.5 million coins, 60,000 stale changes. Three runs each; all checks passed.

| Variant | Received, MB | Process start to serving, s | Heal, s | Peak server memory, MB |
|---|---|---|---|---|
| Sketch and digests | 1.2 | 0.24, 0.35, 0.30 | 1.7, 2.5, 1.6 | 267–376 |
| Full comparison | 403–425 | 4.25, 3.98, 4.39 | 6.3, 6.2, 6.5 | 1,100 |

"Received" is the server's own estimate, at 19 bytes an entry. The sketches that it sends add 0.75 MB.

The full comparison ran against the server's heap limit of 1 GiB, so a tuned version would be faster than this one. Its
bytes would remain: about 16 GB at 60 million coins. It stays as the last step for a block whose digest does not match.

## The cost of comparing 60 million coins

On a slow four-core VM the first version took 4.7 to 7.7 s to catch up on 2.4 million changes. Of its 5.6 s of CPU, 2.6 s
ran under the node's lock, and 1.4 s was hashing. Four changes were made together, so only their sum was timed:

| Change | Cost that it removes |
|---|---|
| 16 blocks share a message; each keeps its own digest | 205,000 exchanges. One digest per range would mismatch 16 times as often under live payments. |
| AES-GMAC over the two arrays instead of SHA-256 over re-encoded records | 1.38 s of the target's CPU. GMAC took 0.35 s in a later profile, on another VM. |
| A range waits for its quorum; then each block is copied, verified and applied in one pass. A coin that is idle everywhere and equal on all peers skips the general rules. | One copy, the second trip to memory, and 13 reports built for each adopted coin. |
| The source of a range forwards its fracture list | 60 MB and 350,000 messages from the target. |

    go test ./internal/server -run '^$' -bench CatchUp/Restored -benchtime 1x -catch-up-coins 60000000

One goroutine on a shared AMD EPYC machine, three alternating runs; "before" is 31ffa28 with the same benchmark.

| | Before | After |
|---|---|---|
| Target's handlers, s | 3.05, 2.98, 2.87 | 0.87, 0.78, 0.71 |
| Mean peer's handlers, s | 0.68, 0.67, 0.66 | 0.26, 0.23, 0.21 |
| Target sent, received, MB | 97, 53 | 33, 48 |
| Target's messages | 762,000 | 27,000 |

On that other VM, under live payments, one run caught up in 2.2 s with 2.0 s of CPU in the comparison. The kernel used more than
half of the machine meanwhile. The 81 MB are 30 MB of sketches and 43 MB of records, most of them tags.

### The digest's key

Wallets choose tags, so an unkeyed fast hash is not enough.

| Key | Status |
|---|---|
| Drawn by the asker | Not built. When a whole fleet recovers, each server would hash its table once for each of 24 askers. |
| Drawn by each peer | Not built. The asker would hash each block once for each of 13 peers. |
| **Derived from the incarnation set** | All servers of an epoch share it, so a peer's digests serve every asker. Each recovery adds a random ID, which changes it. |

A peer could forge digests under that key, so it was [replaced](start-up.md#the-digests-key-again).

### From an empty disk

Real server processes on loopback, without payments, the target on four cores. To fit one machine, the fleet size was
patched to 3; the target receives the same records as from 25. Four runs each, in sequence. The first also starts the fleet.

| 60 million coins | Before | After |
|---|---|---|
| Process start to serving, s | 41.3, 31.6, 33.5, 27.9 | 13.6, 5.5, 5.5, 5.6 |
| Peak resident memory, GB | 4.8, 3.9, 3.9, 3.8 | 2.4, 2.5, 2.5, 2.5 |

The target receives 1.08 GB, so a link slower than 200 MB/s sets the time. A profile showed a quarter of the target's time in
regrowing the commit buffer, which was dropped after every batch above 16 MiB. It is now kept while batches fill a quarter of it.

Not tried: two bits of sketch per coin. It saves 15 MB, but a coin that changed four times would cost its whole block.
