# zeroed-branch-loses-history

An independent tester, a model, zeroed one branch page of a host's database. `recover` dropped the intact history of the 112 wallets under it.

**Cause.** A salvage reached leaves only through their branch's links. It could not scan the other pages, because a free page holds authentic rows that are stale or were never committed.

**Fix.** Each commit stores a page map, the run lengths of the pages that hold its nodes, in the unused part of both meta pages. The pages that it lists and no intact branch links are
exactly the nodes under damaged branches, and a salvage reads those. Commits beside the damage carry the map forward. The allocator still derives its free pages from the branches.
A salvage with a map no longer follows a damaged branch's links, which after a lost write lead to free pages.

**Considered, not built.**

- Rebuilding the branch from candidate leaves, to match its parent's checksum: the search doubles with each stale leaf, and fails if one leaf is destroyed too.
- A commit count in each leaf: the stale copy wins if the current one is destroyed.
- Erasing free pages: a crash leaves some, and nothing records which.

**Limit.** A database gets its map at this release's first commit. If a branch is damaged before that, the salvage follows its remaining links as before. A destroyed root still makes the file unreadable.

**Cost.** The format version stays 1: earlier releases ignore the map and overwrite it with zeros. Each commit encodes the map, which `BenchmarkLongHistory/KeyedReceive` cannot tell from noise: 2.5 to 3.4 ms, and 2.8 to 3.7 ms before, in three alternating runs. Above about 2,000 runs of free pages it also writes the map to overflow pages.
The first salvage under a damaged branch reads all branches, and the pages under that one twice.

**Tests.** `TestSalvageUnderAZeroedBranchHasEveryIntactRowAndNoStaleOne`, `TestPageMapOfAFragmentedFileOverflows`, `TestSalvageWithoutAPageMapFollowsTheRemainingLinks`.
