# unnamed-replacement-revives-older-wallet

An independent tester, a model, destroyed both copies of the ID of a wallet that had replaced a damaged one. After `recover`, a logged key paid again.

**Cause.** The replaced wallet then is the newest of that ID. [The earlier fix](recover-of-unnamed-wallet-frees-keys.md) took a named wallet with a key's prefix as proof that the key is stored.

**Fix.** Such a host refuses every logged key that it does not find in a named wallet's history, with the comparison that a restore uses.

**Limit.** The replaced wallet still returns, with its older history. If its damage does not show at the open, its coins are outdated until `recover`.

**Cost.** Each open of a host with an unnamed wallet reads the whole history, and fails if a read does.

**Test.** `TestKeysOfAReplacementWithoutANameStayRefused`.
