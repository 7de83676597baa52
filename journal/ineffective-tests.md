# Tests that missed their subject

A model collected these from the project's records.

| Record | Result |
|---|---|
| The stale-flow test passes with the UDP port change disabled. | True: the wallet falls back to TCP. `TestWalletChangesItsPortAfterTheNATLosesItsFlows` blocks TCP, and fails with the change disabled. |
| The wallet's sync test omits mint and directory syncs. | `TestWalletSyncsBeforeItSendsOrReports` now traces `mint` and `send --out`, and requires each new name to be synced before the next commit or output. It fails without the directory sync of `vfs.WriteFile`, and without that of a payment file. It does not check a mint's first ballot, which follows a query. |
| It omits compaction. | A ledger's compaction is part of an ordinary commit, with no sync of its own. |
| Six expected failures accepted any error of their last command. | Their FAIL lines now have the exit code, which the list of expected failures names. CI also runs every expected failure without its trigger. |
