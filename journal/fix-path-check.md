# A check of the fix path, the memtable and the limits in an overload

The tester is a model that wrote none of these changes:

- the fix path's reused buffers, sorting and installation (24b6db5d, 3bba62ec, 6e44c60e, 91e16e29, dda31684), and the benchmark's install reports (400fb494);
- the [limits on work without admission](work-without-admission.md) (0d80939f, 9ca9af86);
- the memtable's trie (fa84c297), and the removed methods of `Wallet` (7fe4279d).

It found no wrong answer, lost data, data race or endless wait.

## Findings

| Finding | How | Outcome |
|---|---|---|
| The fixed wait of 4 s also applied after an outage. A payment of 40 coins resumed up to 4.1 s late instead of 1.2, and generated workload 8206 settled in 7.8 s instead of 4.8. | Reading, then virtual time | Its author replaced the wait meanwhile (72d162e0): now 1.2 and 4.8 s. A test was added. |
| The manual said that a wallet runs two large transfers at once in an overload. A payment of over 256 coins has its own window, which ignores the overload. One such payment ran 8 at once, and four ran 16. | Reading, then a fake fleet | The manual is corrected. The window is unchanged, since the effect on real processes was not measured. |
| The test of refusals gave each coin all issuers of its fix, and no fix was decided before a later verdict. Two mutations that mark the wrong coin passed it. | Mutations | A test now follows mixed fixes through the encoding to their approvals. |
| The changes' own tests missed five more: a reused request, `Statement` or reply encoder that keeps earlier contents; `ApplyFix` dropping a change of the AN alone; no limit on the proportional wait. | Mutations | Each fails a test now. |

The other 18 mutations failed the changes' own tests. The two counts that 0d80939f changed are still exact: they add the probes, and fail without them.

**Wrong guess: that the fixed wait slows generated overloads.** Of seeds 1 to 10, seven missed a limit with 0d80939f and five without it, and the three new misses passed without the wait.
But those seeds were chosen for having become worse. Of the fresh seeds 101 to 114, three missed a limit with the wait and five without it.

## What ran

All but the schedules of claim checks ran only before 72d162e0.

| Check | Result |
|---|---|
| The benchmark built with `-race`: two restores, 3,038 fractured coins, lossy links | No race, violation or refuted install. That slow build missed the settle target. |
| `go test -race` of `store`, `wire`, `treefile` and the packages under `server` | No race. Package `server` itself exceeded 10 minutes on shared cores, so only its tests of fixes and tickets ran to the end. |
| Fuzzing of requests, replies, peer messages and a reused parser, 15 to 30 s each | No failure. |
| Simulator, 8,000 seeds from 7,300,000 | No failure. |
| Generated workloads 8200 to 8239 | All but 8206 met the settle target. |
| 150 random schedules of 50 minutes with sends, overloads, one server that claims one, lost probes and late replies | Checks for claims were at most 9 minutes apart, and followed a send within 130 s. |
| The exported names of `wallet`, `mobile` and `fleet` against v0.4.0 | Each removed or changed one has an upgrade step. The three calls of 7fe4279d compile as the step says. |

The memtable was only read, mutated, and run under the race detector. The real-process figures of the limits were not repeated.
