# second-upgrade-revokes-current-tokens

A tester, a model, upgraded a host of 3ef1663, replaced a token, went back with a new `tokens.db`, issued a token there, and upgraded again. That token got 401. **Open.**

**Cause.** [Every conversion counts as older than the commit log](earlier-format-database-hides-rollback.md), which names the wallets that got a token. Their tokens are deleted, with a warning.

**Tried.** Log the digest of the replaced token instead of the wallet's ID, and delete only rows with such a digest. The script then passes, but this history revives X:

1. 3ef1663 issues X, `tokens.db` is copied, and X is replaced by Y.
2. After the upgrade, Y is replaced by Z.
3. The copy is put back.

In the script's history, X is issued last instead, into a new file. Both end with a bbolt file that holds X and a log that knows only Y and Z, so no content of the log separates them.
The file holds no time, and its inode and times are equally new after `rm` and `cp`. A revoked token can be issued again, while a revived one can spend, so the change was dropped.

**With 23ae138** (`upgrade-revokes-tokens-reissued-after-downgrade`). A second tester removed a damaged `tokens.db` under that release, with the same result.
That is a regression of [the fix for a revived token](revert-hides-older-wallet-database.md), before which the log was discarded. The fix stays, for the reason above.

**Way out.** Issue those tokens again, or remove `tokens.db.commits` together with `tokens.db`, with which the script passes.

**Tests.** The second script is an expected failure, for a host that went back from 4fc1787. Later releases have no way back. `TestVersion1TokenStoreRevivesNoTokenThatWasReplacedBeforeAndAfterTheUpgrade` fails with the tried change.
