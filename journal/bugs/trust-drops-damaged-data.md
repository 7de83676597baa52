# trust-drops-damaged-data

**Found by** a tester, a model, of the operator's tools, at 23ae138.

**Symptom.** With one flipped bit in the manifest, `server trust` deleted all data, trusted the empty store and exited 0. The next start raised no alert.
With a mistyped `--data-dir` it created a store.

**Cause.** `store.Open` drops damage durably, and the command never asked whether it had.

**Fix.** The command opens the store with `Options.RequiresIntact`, which returns `ErrDamaged` before anything is created or dropped. It exits with 7.

**Cost.** To trust the intact part of a damaged store, an operator starts the server once, which reports and drops the rest.

**Tests.** `TestOpenThatRequiresIntactDataChangesNoDamagedStore` in `internal/store`, and `TestDamagedDataIsNeitherCopiedNorTrusted` in `deploy`.
