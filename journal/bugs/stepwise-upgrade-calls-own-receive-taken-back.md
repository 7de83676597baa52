# After an upgrade through v0.3.0, `cancel` took back a received payment

A tester, which is a model, let v0.2.0 receive its own payment, and opened that wallet with v0.3.0 and then with v0.5.0. `cancel` reported the coins as taken back, so a caller credited them twice.

**Cause.** v0.2.0 shows such a coin as saved in the send too. [The correction](upgrade-calls-own-receive-taken-back.md) ran only in the import of an earlier format, and v0.3.0 had converted the file without it.

**Fix.** The correction has moved from the import to `Open`, where it meets the rows of every path: a stepwise upgrade, a direct one, and a restored backup. It runs whenever the commit log needs all keys of the history, which is once after each of those. It commits nothing unless it finds such a coin.

**Cost.** That first start reads the history a second time.

**Options that failed.** The hook of the file's version misses the files and backups that v0.5.0 has written. A correction in each read would make a page of the history read whole cancels.

**What remains.** A host that v0.5.0 moved to PostgreSQL keeps such rows until it is backed up and restored.

**Tests.** `TestOpenCorrectsAnOwnReceiveThatALaterReleaseKept`, and the case, which now names its releases by version.
