# refused-restore-revives-older-wallet

An independent tester, a model, retired a directory by deleting `wallet.key`, and restored a newer backup into it. The restore was refused, but the older wallet worked again and paid a key twice.

**Cause.** [Keeping the database of a lost key file](restore-sets-aside-intact-database.md) wrote that file before the backup was read and compared.

**Fix.** The restore opens such a database with the backup's key in memory. It writes the key file last: after the comparison, and after every wallet's unfinished restore is synced.

**Cost.** A refused restore can still convert that database, and add a missing `fleet.toml` or `host.restored`.

**Tests.** `TestRefusedRestoreCreatesNoKeyFile`, `TestRestoreEncryptsTheKeyFileOfAKeptDatabase`. `TestRestoreKeepsOnlyADatabaseOfItsSeed` now expects `ErrKeyFileMissing`.
