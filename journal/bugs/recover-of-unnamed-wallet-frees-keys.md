# recover-of-unnamed-wallet-frees-keys

An independent tester, a model, zeroed a hosted wallet's leaf and the leaf of names, and ran `recover`. A key in the intact commit log paid again.

**Cause.** Without either copy of its ID the wallet was created empty instead of replaced, and only a replacement read the log.

**Fix.** A host that loads a wallet without an ID durably refuses the logged keys that [no named wallet has](unnamed-replacement-revives-older-wallet.md). That covers a plain creation and a backup with `skip_damaged` too.
Reading the log at each creation was rejected: it would hold the host's lock, and miss the backup.

**Limits.** That wallet's intact history rows are still not recovered.

**Cost.** Each open of such a host reads the whole log, and fails if it cannot.

**Test.** `TestKeysOfAWalletWithoutANameStayRefused`.
