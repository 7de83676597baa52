# recovered-host-refuses-backup-after-restart

An independent tester, a model, broke one link in the last branch of a host. After `recover` and a restart, one damaged wallet had no ID, and backups failed for good.

**Cause.** That wallet's ID was readable only in the catalog, under the same branch. The first new wallet starts a branch after the damaged one, which removes the rows above its key, and so the catalog.

**Fix.** The commit of the first new wallet writes the catalog rows of all wallets that loaded as damaged again.

**Cost.** One row for each such wallet, once after each start.

**Test.** `TestNewWalletKeepsTheNameOfOneUnderABrokenLink`.
