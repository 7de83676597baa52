# Splitting Node and Client into components

`Node` had 105 methods and `Client` 102. They now have 8 and 20, and the server's `writer` has 17. The result is in
[ARCHITECTURE.md](../ARCHITECTURE.md).

| Question | Chosen | Alternative, not built |
|---|---|---|
| A lock for each server component that changes the store | One writer lock. Membership, recovery and transfer own their state, and run under it. | A lock for each coin range: a request's coins span ranges, and rollback detection needs one log position. |
| Hashing blocks outside that lock | Recovery passes functions to a `step.Runner`. | Handing it the mutex, which hides who holds it. |
| Phase changes | A component returns an outcome, and the writer resets the others. | Callbacks, which re-enter a component in mid-change. |
| A wallet's components | Stored by value in `Client`, under one lock. | An allocation for each, in 2 million wallets. |
| The driver of an intent | A map in `client/transfer`, nil while idle. | A field of the ledger's intent, which would make the ledger import its driver. |
| `Client`'s types | Aliases in `client`. | Every caller importing six packages. |

**Behaviour.** `lodestone-sim replay` printed the same bytes for seeds 1 to 200 before and after each of the two splits.

**Cost.** The machine had 32 cores and a load average of up to 350, so only the counts are exact.

| Measure | Before | After |
|---|---|---|
| `BenchmarkRepair`, target µs per repair, three runs side by side | 8.7, 14.5, 9.8 | 9.4, 9.3, 11.4 |
| `BenchmarkRepair`, allocations per 1,000 repairs | 325,100 | 325,300 |
| `BenchmarkCatchUp/Restored`, allocations of 25 servers | 25,200 | 29,400 |
| Allocations of one payment, with 25 scripted servers | 754 | 757 |
| Size of `Client`, bytes | 904 | 1,000 |
| Heap of a started wallet with one coin, bytes | 1,504 | 1,504 |

Both sizes of `Client` are in the allocator's 1,024-byte class. `TestClientFitsItsSizeClass` keeps it there.

Tests that need a fleet of Nodes, or a whole Client, stayed in `server` and `client`. The components export the constants that those name.
