# A host's restore reopened a closed account

Case: `host-restore-reopens-exported-account`. Found by a tester, a model, at 23ae138.

**Symptom.** After a restore from a backup that predated the closure, with the current `tokens.db`, the account's old token spent the coins of its exported wallet.

**Cause.** Only `wallet.db` recorded a closure.

**Fix.** The route, the export and `close-account` also write a row `closed/ID` to `tokens.db` before they answer. Before it serves, the daemon closes every account that has such a row,
creating it first if the backup lacks it, and adds rows for the accounts that an earlier release or a Go program closed. A damaged wallet cannot be closed then, so a token with such a row
is refused by itself, and `recover` closes the replacement. The token's own row stays, so it gets 410 and not 401. Release 23ae138 ignores the new rows.

**Not fixable.** If `tokens.db` is lost too, nothing records the closure. No old token works then.

**Also fixed.** An event stream outlived its account, and went silent after `recover` (`event-stream-outlives-account`, `event-stream-silent-after-recover`; shown by another tester). `Subscribe` now closes its channel in both cases (`TestEventStreamEndsWithItsAccount`).

**Cost.** The daemon reads all of `tokens.db` at its start.

**Tests.** `TestAccountStaysClosedInAHostFromAnEarlierBackup`, and `accounts.txtar` for the command.
