# keyed-mint-repeat-refused-after-key-replacement

An independent tester, a model, repeated a saved `mint` with its idempotency key after a succession of the mint key. It exited with 7 and no result, as if nothing had been minted.

**Cause.** `Mint` loaded and checked the key also for a repeat, which signs nothing.

**Fix.** Only a new mint reads the key. That also covers the rerun of a killed mint, and a deleted key file.

**Cost.** None.

**Test.** `TestRepeatedMintNeedsNoKey`.
