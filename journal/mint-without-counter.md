# Minting without a counter

## The problem

A file beside the mint key held the next ID, so that the key never signed two owners for one ID. Testers, which are models, broke it in nine ways:
copies, links, a deleted lock, root's ownership, an unsynced copy and a flipped bit. Two could not be fixed, because an old counter with dropped votes
[looks like](bugs/mint-retry-accepts-stale-counter.md) one lying server. Its lock also failed concurrent mints of one process after 2 s.

The counter was never what kept an ID from having two owners: the vote on generation 0 does that. It only spared a loser the work of choosing again.

## Choosing IDs

| Option | Result |
|---|---|
| Random IDs | No races, but the coin table is dense: each ID would cost a block. |
| Above the highest ID, by the servers' median | One old or stolen mint near 2^32 would end minting, and gaps stay for good. |
| Probing with checks | Needs no new message, but takes about 26 round trips for 60 million coins, and each check can make servers drop abandoned votes. |
| The lowest free IDs, as runs (chosen) | One round trip. It fills gaps, and a lie is outvoted ID by ID. |

A server remembers which blocks are full. Its first answer reads at most 2,048 blocks, or 8 million coins, in 5.2 ms; later ones take 0.05 ms
(`BenchmarkListRuns`, one run). A round or a fence does not make an ID used, since one faulty peer can cause either on any ID.

The first draft asked for the next page as soon as 13 replies had decided any ID. A server that covers one ID in each reply could then hold a mint to one ID
a round trip. The wallet now waits for a 14th reply or a timeout before it turns the page (`TestServerThatCoversOneIDDoesNotSlowASearch`).

## Replacing a lost ID

A replacement is new money, so it needs proof that the first ID was not this mint's.

- `taken` is no such proof: it also results when this mint won and a copy of the wallet spent the coin. Only 13 records of generation 1 with another root are.
- Deciding at the moment of `taken` would let one server, which claims generation 2 among 12 others, make a lost coin uncertain. The coin stays pending until either side has 13.
- A restored wallet may have forgotten that it replaced the ID. A mint therefore stores the restore ID at its start, and replaces nothing under another.
- The loss is stored as a flag. Inferring it from an open coin without an intent would have needed no format, but damage produces that state too.

The background and `resume` have no key, so they leave a lost coin pending. Storing the key, or signing spare IDs in advance, would let a wallet's backup mint.

## What stays

A rival that moves its coin before the loser sees generation 1 leaves the loser with `taken`, and fewer coins than it asked for. Servers keep only the newest
record, so that history and a win that a copy has spent look the same. The result says so, and no coin is created twice.

## Cost

`lodestone mint` on 25 local servers that shared 3 cores of a busy machine, in milliseconds, in three alternating runs with fresh fleets:

| Coins | With the counter | Without |
|---|---|---|
| 1 | 30 to 60 | 32 to 80 |
| 1,000 | 684; 886; 981 | 707; 966; 951 |
| 20,000 | 10,794; 15,572; 14,930 | 13,770; 15,911; 14,103 |

Verifying the signatures takes nearly all of a large mint. With the same cores, 32 concurrent mints of 1,000 coins in one host passed in 22 s, set-up included.

Separate processes that start together do race. In one run each on the same cores, 2 mints of 1,000 coins took 3 s, 8 of 200 took 9 s, and 6 of 1,000 took 14 s,
where two had to be repeated once. Another 4 of 300 were killed up to 7 times each. Every wallet ended with its count, and the 10,810 coins had the IDs 0 to 10,809.
