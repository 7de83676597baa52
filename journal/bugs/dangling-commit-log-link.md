# dangling-commit-log-link

A lead from a tester, a model, reproduced in a Go test.

**Symptom.** `wallet.db.commits` was a symbolic link to a volume that was not mounted. A salvage of a damaged history, and a restore into that directory, succeeded without the logged keys, which could then pay again.

**Cause.** Both took "no such file" for a log that never existed.

**Fix.** A dangling link counts as [a log that cannot be opened](unreadable-commit-log.md). The error says to restore its target or remove it. An intact wallet still opens, with a warning.

**Cost.** Until then those two fail, as does the open of a host that has a wallet without a readable ID.

**Test.** `TestDanglingCommitLogLinkIsNotAnEmptyLog`.
