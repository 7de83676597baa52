# damaged-wallet-blocks-key-restore

An independent tester, a model, damaged one hosted wallet, deleted `host.key` and restored the backup there. No key file was written, so the intact wallets were locked out.

**Cause.** [Writing the key file last](refused-restore-revives-older-wallet.md) made it depend on a comparison with the backup, which damage ended.

**Fix.** A wallet that cannot be compared is treated as older: the backup's keys for it are refused unless it has them. The restore writes the key file, and then reports the damage.

| The directory, without a key file | Restore |
|---|---|
| No database, another seed's, or one without a readable wallet header | Imports the backup, and refuses the logged keys that it lacks. |
| A readable wallet is older than the backup | Refused, no key file. |
| No wallet is older | Writes the key file. |
| No readable wallet is older, and one cannot be compared | Writes the key file, and exits 1. |
| A single wallet that has its header but does not open | Writes the key file, which `backup --skip-damaged` needs, and exits 1. |

The last row at first got no key file, for fear of overwriting that of a concurrent `init`. It is now written under the lock, and only if there is still none.

**Cost.** The unfinished restores are stored before the comparison, so a refused directory gets them too. A key of such a wallet stays refused after its release.

**Tests.** `TestRestoreCreatesTheKeyFileOfAHostWithADamagedWallet`, `TestRestoreCreatesTheKeyFileOfADamagedWallet`.
