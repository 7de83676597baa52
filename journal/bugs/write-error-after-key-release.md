# write-error-after-key-release

An independent tester, a model, made a write to `wallet.db` fail after a command had printed its result. The command exited 1, and its repeat made a second payment or said `already_received`.

**Cause.** The commit that ends the operation was durable, and returned the error of the erasure that follows it. An error of `Close`, which comes later still, was also the command's error.

**Fix.** A durable commit succeeds; a failed erasure fails the next one. A failed commit reverts its meta pages, so after its error the repeat reports the first operation.
A command that has stored its report prints a failure of `Close` as a warning and keeps its exit code.

**Cost.** A failed erasure is noticed one commit later.

**Tests.** `TestFailedErasureFailsOnlyLaterCommits`, `TestFailedCloseDoesNotFailAReportedChange`.
