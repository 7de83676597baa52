# Wallet formats only move forward

## The problem

Until 4fc1787 a wallet could return to an earlier release, because new rows were written so that 23ae138 still read most of them.
Testers, which are models, found seven bugs in that path, and two could not be fixed: after a return, a token that the earlier release
issued looks like one from an older copy ([details](bugs/second-upgrade-revokes-current-tokens.md)). The readers of old rows also ran on every
read, so each change of the report rules had to keep three generations of inference working.

## Options

| Option | Result |
|---|---|
| Rewrite the whole database at the first open, as for a bbolt file | Rejected. It needs as much space again, takes time in proportion to the history, and must either refuse a file with one damaged row or drop that row, which `backup --skip-damaged` can still name today. |
| Raise the version of the key file | Rejected. All releases would give a clear error, but a key file may be linked or read-only. |
| Raise the tree file's version in place, in one commit that rewrites only open and unreported operations | Chosen. 23ae138 and 4fc1787 already answer a higher version with "use the newer program that wrote it". |

The old readers are in `internal/migrate/walletformat`, with frozen types, so that the current store can change without changing what
old data means. The other direction, in which `migrate` imports the store, needed its decoder, tracker and transactions exported.

## What could go wrong

- The upgrade has to run before the commit log is opened, since that reads operations. As an ordinary commit it would raise the count of an
  older copy, and hide a rollback by one commit. It therefore keeps the count (`TestUpgradeHidesNoRollback`).
- With another wallet's key file no row is readable. Raising the version then would skip the conversion for good, so such a file is left as it is.
- A damaged row is skipped, and stays damaged.

## Cases

`revert-hides-older-*` became `upgrade-hides-older-*`, in which a file from before the upgrade is put back. `revert-calls-*` and `second-upgrade-revokes-current-tokens`
needed an earlier release to write an upgraded directory. `upgrade-keeps-transfers-and-tokens` checks that it refuses to.
A directory that went back from 4fc1787 can still reach this release, so `second-conversion-skips-backfill` and `upgrade-revokes-tokens-reissued-after-downgrade` now begin with 4fc1787.
