# Tests that missed their subject

A model collected these from the project's records.

| Record | Result |
|---|---|
| The stale-flow test passes with the UDP port change disabled. | True: the wallet falls back to TCP. `TestWalletChangesItsPortAfterTheNATLosesItsFlows` blocks TCP, and fails with the change disabled. |
| The wallet's sync test omits mint and directory syncs. | `TestWalletSyncsBeforeItSendsOrReports` now traces `mint` and `send --out`, and requires each new name to be synced before the next commit or output. It fails without the directory sync of `vfs.WriteFile`, and without that of a payment file. It does not check a mint's first ballot, which follows a query. |
| It omits compaction. | A ledger's compaction is part of an ordinary commit, with no sync of its own. |
| Six expected failures accepted any error of their last command. | Their FAIL lines now have the exit code, which the list of expected failures names. CI also runs its expected failures without their triggers. |
| `.ci/run` fails on two cores. | The failing test had found [a real hang](bugs/large-payment-on-slow-servers.md). The whole of `.ci/run` was not repeated on two cores. |
| Parallel fleets collide on ports. | c01bb74 and c724805 had fixed that: a block stays reserved, outside the ephemeral range. The tests that use `fleet up` keep some server running, which other callers' probes notice. A fleet that is wholly down and has no creating process can lose its block to a new fleet. |
| `TestHonestWalletsProgressBesideAMisbehavingOne` has little margin on one core. | It passes on one core, and that run was stopped too early. Four misbehaviors took 13 to 31 s. With 5,000 polls a second, two runs took 341 and 326 s: the servers use 96% of the core, and the two steps with over 100 sequential probes take two minutes each. No timeout expired, and the test is unchanged. |

Four scripts failed in their set-up in CI. Their assertions are unchanged.

| Script | Cause | Change |
|---|---|---|
| `upgrade-from-v0.1.0-stops` | It replaces the runbook's `install` by a stub, and the runbook now renames the installed file. | `mv` is a stub too. |
| `second-conversion-skips-backfill` | The fleet stopped before one server had the payee's ballots, so the set-up's `check` exited with 5. | The set-up runs `repair`. |
| `undecidable-transfers-exceed-memory-limit` | On a loaded machine, the set-up had minted 22,784 of 29,760 coins when its minute ended. | That mint has 10 minutes. |
| `payment-pending-with-13-servers` | In 4 of 32 trials, one of the 13 resumed servers had no vote. In the one trial that read its counters, it had refused its queued ballots as busy. | The set-up queues them again until the record exists. No second model has checked this change. |
