# Two cloned disks and a power loss took saved coins

Case: `cloned-rehearsal-disks-overwrite-coins`. An independent tester, a model, found it at 23ae138, and a second model reviewed the proposals.

## How it showed

A rehearsal ran on copies of the 25 data and runtime directories, and paid three coins. Two of its disks were restored into production, with no alert.
After a later power loss all 25 servers adopted the rehearsal's records.

## Cause

A disk is [foreign](../vouching.md#foreign-disks) only by the IDs that it holds. The copied witnesses passed, so the rehearsal never recovered and took none.
Once every server was fenced, the two disks looked like the last holders of a saved record.

## Fix

The witness now names the device and inode of the data directory and of the runtime directory. Every copy therefore recovers, and its disks are foreign.
The rule can only add a recovery, so it discards no last holder.

| Clone | What differs |
|---|---|
| Files | The inodes. |
| Block device, on the same machine | The device. With both directories on an ext4 image and a copy mounted at the same path, 23ae138 served at once, and the fix recovered. |
| Block device, on another machine or after a reboot | The boot ID, as before. |
| Block device in the original's place, with its witness | Nothing, but the original has then lost its witness. Its recovery makes the clone's disk abandoned. This row is reasoned, not run. |
| Memory image of the whole machine | Nothing. See below. |

The first patch used the data directory's inode and birth time, which a block-level clone keeps, and made every server recover at the upgrade.
A witness without directories is now converted if it is in the default runtime directory, whose name covers the data directory's path, and its change time equals its modification time.

## Clones of memory images have no complete fix

Take two copies X and Y of a running fleet, and put two disks of Y into X. If X is production, their records must go. If Y is production, and X was resumed from
images of it, they are the last holders of saved records. Every disk, witness and memory is the same in both cases, so a rule that discards them in the first loses coins in the second.

| Attempt, by reasoning unless noted | Objection |
|---|---|
| Discard a disk whose record 13 serving peers refute, if it knows their IDs | The review ran the state after 7 rollbacks: last holders merge their peers' new IDs while they serve, and so meet the condition. |
| Only if peers saw a later log position of that server | Discards a last holder that was restored from its own snapshot, and misses a rehearsal that wrote more than production. |
| Only if the disk is ahead of the machine's witness | Sound, but a busy production is always ahead of a rehearsal. |
| Servers keep a history of random markers, and check those that a disk has seen | Shows a fork, but not which side is production. It needs a new message and format. |

New messages and formats do not change this, since a memory image copies them too. Nor do [operator keys](../operator-keys.md), which sign nothing between two payments.
What is left is to wait instead of choosing:

- **With 7 or more cloned disks that arrive during an outage, waiting breaks a promise.** If production was idle, they look like the 7 holders that a record keeps within the rollback bound, and that record must be adopted.
- **With 2 to 6, the servers wait.** Only the rule for more than 6 rollbacks adopted their records, and it now needs `server adopt`. The coin stays fenced in both histories, which the operators can tell apart.
  The cost is that a rollback which leaves 2 to 6 holders no longer heals by itself. 
- **With 7 to 12 that recover beside a serving fleet, the servers wait too,** by [a stored mark](refuted-disks-take-coins.md).

Operators can break the symmetry: rebooting the clone's servers before the rehearsal gives them incarnations that production lacks, so its disks are foreign.

Such disks raise the conflict alert while the fleet serves, and wiping them keeps the coins (`TestDisksOfAMemoryCloneAreReportedAndCanBeWiped`).
`TestDisksOfAMemoryCloneTakeNoCoinAfterAPowerLoss` shows the wait, and `TestKnownIssueManyMemoryClonesTakeACoinAfterAPowerLoss` the loss.

## Cost

- A server recovers once after its data directory is mounted under another device number, or moved to another file system.
- One recovery at the upgrade for a server with `--runtime-dir`, and one when a server returns to an earlier release.
- A plain copy of a 23ae138 witness into the default runtime directory of the same path and boot still passes.

## Tests

`TestWitnessFailsInACopyOfEitherDirectory`, `TestWitnessWithoutDirectoriesFailsInACopy` and the trace `cloned_disks_take_coin` fail without the fix.
