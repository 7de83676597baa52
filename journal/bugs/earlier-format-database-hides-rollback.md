# Gaps in the refusal of lost idempotency keys

Cases: `earlier-format-database-hides-rollback`, `backup-frees-lost-idempotency-key`, `zeroed-branch-loses-intact-keys`, `destroyed-operation-frees-key`. Independent testers, models, found the first three
by attacking salvage and [the detection of an older database](older-wallet-database-hides-coins.md); the last was a known limit of `recover`.

**Symptom.** A key paid twice: after `wallet.db.v2` was put back; after a wallet that refused the key was backed up and restored; after `recover` dropped the send's row, which was destroyed or under a zeroed branch.

**Cause.** Each conversion drew a new file ID, so the commit log looked foreign and was truncated. The refused keys were only in `wallet.rollback`. Salvage ignored the commit log.

**Fix.** Every conversion, also of `wallet.log` and `tokens.db`, has file ID 0, like those of earlier releases, and commit count 1, so all logged commits count as lost.
A tag now derives from its wallet's seed and starts with 4 bytes that identify the wallet. Backups, host backups and exports carry the lost tags in a new record, an export only its own.
A salvage of a damaged history adds the wallet's logged tags that no remaining operation has. The release of a key is logged too, so that a released key stays free.

**Rejected.** A file ID derived from the source misses the files that earlier releases converted, and a source from another day.

**Not fixed.** A directory that `init` or `restore` created has a random file ID, so a database from another directory goes unnoticed in it.
The commit log knew only the keys used in this directory since the upgrade ([fixed later](restored-key-is-freed-by-damage.md)).
The intact history under a zeroed branch was still lost, since an unlinked leaf may be a stale copy ([fixed later](zeroed-branch-loses-history.md)).

**Cost.** Earlier releases refuse a backup that has lost keys; any other backup is unchanged. Two key derivations for each keyed send or mint. A salvage reads the whole commit log.
The tags in the golden commit log and `wallet.rollback` changed; no release wrote the former ones.

**Tests.** `TestDatabaseOfAnEarlierFormatIsARollback`, `TestVersion1TokenStoreRevivesNoReplacedToken`, `TestBackupsAndExportsKeepLostKeys`, `TestDestroyedSendKeepsItsKeyUnlessItWasReleased`.
