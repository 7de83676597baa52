# undecided-payment-exceeds-memory-limit, undecidable-transfers-exceed-memory-limit

Independent testers, which are models, stopped one server and sent payments whose coins had valid tokens for 12 of the others. With a limit of 128 MiB,
one payment of 16,000 coins took a daemon past it, and 109 payments of 248 coins took a host to 336 MiB.

**Cause.** Such a transfer left the [coin window](outage-exceeds-memory-limit.md), so as not to stop other payments, and kept 14 KB for each coin.

**Fix.** After four passes that a quorum answered, a transfer moves to a window of 1,024 coins for undecided ones; those of up to 32 coins have their own.
While that window has room and nobody waits, nothing else changes. Otherwise the transfer drops its reports and its decided coins, and waits in order.
It then starts as after a restart, for four more passes. One such run in eight has eight passes, since only the later ones wait long for a slow server.

That alone gave peaks of 151 to 156 MiB in the second script, which allows 160. A pass now also frees each request once it is answered: 136 and 139 MiB.

**Rejected, by reasoning.** Returning to the window of new transfers would put every large payment behind all undecidable ones.
Dropping the state after every pass would lose the rounds and late replies that end an ordinary split vote.
Keeping the grown waits across a drop would add seconds to each transfer after its server has returned.

**Cost.** A new large transfer that stays undecided holds its window for four passes instead of two. Beyond 1,024 undecided coins, a transfer that needs a fifth pass
waits for the others of its size, which can take tens of seconds while tens of thousands stay undecidable.

**Measured** once each, with 25 servers and the daemon on three cores, and 16,000 undecidable coins:

| | Before | After |
|---|---|---|
| Peak resident size | 228 MiB | 125 MiB |
| A valid payment of 1,000 coins meanwhile | 11.8 s | 3.0 s |
| From the start of the absent server to the last outcome | 27 s | 22 s |

The simulator has no windows. Seeds 17,100,000 to 17,102,999 passed on a build that always drops the state, which it did 1,084 times, and the next 3,000 on the unchanged one.

**Tests.** `TestUndecidedTransfersKeepTheStateOfBoundedCoins`, `TestUndecidableTransfersYieldTheirWindow` and `TestRebuiltTransferReportsEachOutcomeOnce`.
