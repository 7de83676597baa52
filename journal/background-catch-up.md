# Catching up while serving

At 5d13407 only a recovery compared coins. A server that was stopped during a payment of 400 coins still showed 154 fractured 6 s after its start:
those on which it happened to hold an old vote. With this design the same run on real servers shows 400 within 3 s.

| Option | Cost | Why, or why not |
|---|---|---|
| Apply `Certify` without a vote | Almost none | Covers lost ballots only. A server that is down or partitioned misses the certificates too, so it needs a second mechanism. Not built. |
| Each peer keeps a log of changed IDs | Memory for the longest outage | A restart of the peer, or an overflow, needs a full comparison anyway. Not built. |
| Repeat recovery's comparison | Hashes all tags on every peer | It assumes that no coin changes meanwhile. Not built. |
| **Checksums of generations with one peer, then a query** | See below | One mechanism for every cause. The peer's answer is a hint, and the query's certificate is an existing rule. |

Generations are 16 KiB a block, and a checksum is cached by the block's revision, so the work follows the changes and not the table.
`BenchmarkAntiEntropy` with 60 million coins and 4,000 changes a second gave 1.5% of a core and 141 kB/s a server, heartbeats included (one run, busy machine).
Its servers share a store. On a real network, blocks that change in flight add about 4 kB each.

The price is the query: 24 reports for each missed coin, where recovery needs one. After a long outage at full size a recovery is the cheaper way. That case was not measured.

## Late ballots

A server that has adopted the record cannot vote, so a ballot that arrives afterwards brings no AN. Accepting such a ballot's AN would be a
repair without tickets, so the server waits 2 s instead, which covers a wallet's retransmission. `late_ballot_refused` fails without the wait.

## Queries

- **Timeouts.** A query waited 2 s for a silent peer, with one background query at a time and a backoff of up to 8 s. Waiters are now released after 100 ms plus four
  round trips, and a returning peer resets the backoff. The query still accepts replies for 2 s: pings do not wait for a sync and replies do,
  so a timeout from pings alone would discard every reply of a slow disk.
- **Budget.** Any check or ballot at a future generation caused a query. Only coins that a query leaves unchanged are now charged. Refusing
  loses nothing, since a server that really is behind catches up by itself. Eight watch-only clients each checked 1,024 such coins up to five times a second on all 25 real
  servers while a wallet rotated single coins. The machine was heavily loaded by other work, and the last two runs of 5d13407 came after the others.

| Median payment, ms | Quiet | With the checks |
|---|---|---|
| 5d13407 | 5.0, 7.9, 7.1 | 16.3, 21.9, 34.2 |
| With the budget | 5.6, 4.3, 4.3 | 5.3, 5.0, 5.4 |
