# A snapshot of the wallet's volume left no trace

A tester, which is a model, found it: `traceless-rollback-pays-twice` writes a wallet's earlier content over its files, and repeats a keyed `send`. The payee got two payments.

**Cause.** Everything by which the wallet recognized a rollback was in its own directory, and a `send` asks no server.

**Fix.** A witness outside the directory holds the count of the last commit. `treefile` writes it after the commit's sync and before `Update` returns, so before any payment or mint is released. A witness that is ahead of the database begins an `older_copy` gap, as the commit log does. [Gaps](../../docs/gaps.md#snapshots) has its locations.

| Risk of a false gap | Rule |
|---|---|
| A crash between the write and the sync | The witness follows the sync, so it can only lag. |
| A reboot, a full `/dev/shm`, or damage | A missing or invalid witness shows nothing. |
| A clone that runs elsewhere on the machine, or a new wallet at the same path | The name derives from the seed, and from the path and inode of `wallet.db`. The checksum covers the database's random ID. |
| Another user plants a witness | The directory must belong to the wallet's owner, and be closed to others. |

The name does not depend on the restore ID. A snapshot from before a gap has the earlier ID, so it would meet a witness that stopped at that gap, and miss every later payment. The commit count rises across gaps anyway.

Each witness takes a page of `/dev/shm`. Once a user has 1,024, new ones remove those whose database is gone.

**Cost.** One unsynced write of 16 bytes for each commit. `BenchmarkKeyedReceive` on a tmpfs, with the new tags of keys too, showed no difference beyond the noise of a loaded machine: medians of 674 µs before and 610 µs after, of five alternating runs.

**What remains.** A snapshot of the whole machine, or a reboot without `LODESTONE_WITNESS_DIR`, loses the witness too. No fix keeps offline sends: a forgotten key and a new one then meet the same bytes. `rollback-with-lost-witness-pays-twice` is the expected failure. `tokens.db` has [its own witness](noticed-rollback-reopens-closed-account.md).

**Tests.** `internal/walletstore/witness_test.go`, and the case. Its `check` now may exit with 13, since a noticed rollback starts a restore. The tests of rollbacks that only the servers show now remove the witness.
