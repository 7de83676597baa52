# A fault of one daemon's machine stopped a host on PostgreSQL

A tester, which is a model, found both cases.

| Case | Cause | Fix | Test |
|---|---|---|---|
| `hung-disk-blocks-host-takeover`: no payment succeeded, and the standby never took over. | A commit waited without limit for the write of `database.position`, while the lease was renewed. | A timer fails the store after a lease, or after 35 s for the first, synced write. That ends the renewals and the readiness. | `TestStandbyTakesOverWhileAPositionWriteHangs` |
| `standby-exits-at-first-takeover`: a standby without a free descriptor exited. | Before the first term, every error counted as one of the configuration. | A shortage of descriptors, memory or buffers is retried. | The case |

**Cost.** One timer for each commit, beside those of its round trip.

**What remains.** `hung-checkpoint-connection-stalls-host`: a checkpoint's connection may hang for 35 s. The client cannot tell that from a slow server or upload, and a repeat beside a running first attempt ends the term, on a slow link at every checkpoint.
`unreadable-host-stays-ready`: failing reads leave `/readyz` at 200. Cached accounts still pay, and a standby would meet the same fault. Both have tests in `internal/pgstore/known_issue_test.go`.
