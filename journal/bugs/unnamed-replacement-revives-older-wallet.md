# unnamed-replacement-revives-older-wallet

An independent tester, a model, destroyed both copies of the ID of a wallet that had replaced a damaged one. After `recover`, a logged key paid again.

**Cause.** The replaced wallet then is the newest of that ID. [The earlier fix](recover-of-unnamed-wallet-frees-keys.md) took a named wallet with a key's prefix as proof that the key is stored.

**Fix.** Such a host refuses every logged key that it does not find in a named wallet's history, with the comparison that a restore uses.

At first the replaced wallet returned with outdated coins, if its damage did not show at the open. The commit that creates a replacement now also gives the replaced wallet an unfinished restore.

**Limit.** It still returns with its older history, and without that restore if 23ae138 replaced it.

**Cost.** Each open of a host with an unnamed wallet reads the whole history, and fails if a read does.

**Tests.** `TestKeysOfAReplacementWithoutANameStayRefused`, `TestReplacedWalletWithADamagedUnreportedOperationGetsARestore`.
