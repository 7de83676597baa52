# upgrade-calls-own-receive-taken-back

An independent tester, a model, let 3ef1663 receive its own payment, upgraded, and ran `cancel`. It "took back" the coins, and the history showed them as both saved and taken back.

**Cause.** Version 2 of the data marks such a coin as saved in the send too, which now means that a cancel got it.

**Fix.** Every import, of a directory or of a backup, marks a coin of a send as claimed if a later receive has saved the same version. Current data never has both, so the rule needs no version check.
Correcting only `cancel` was rejected, since the history would have stayed wrong.

**Cost.** An import keeps one map entry for each coin that a wallet has taken back. A wallet that 23ae138 had already converted stayed wrong, until [the correction moved to `Open`](stepwise-upgrade-calls-own-receive-taken-back.md).

**Test.** `TestImportShowsAnOwnReceiveOfVersion2AsAClaim`.
