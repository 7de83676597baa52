# failed-restore-renames-its-fleet-file

An independent tester, a model, ran `restore --fleet DIR/fleet.toml --dir DIR` on a disk that filled. The rerun exited 1, because the file had become `fleet.toml.old-*`. 23ae138 has the bug too.

**Cause.** `init` and `restore` renamed an existing fleet file, and wrote the new one several steps later.

**Fix.** They preserve the file by a hard link, and then rename the new one over it. Writing to the name itself would have overwritten the target of a symbolic link.

**What failed.** The first version copied the file, and a second tester broke it twice. Root followed a user's link, and gave that user a copy of the mint key (`root-copies-linked-fleet-file`).
An unreadable file failed the restore after it had renamed another wallet's database (`unreadable-fleet-file-renames-database`).

**Limit.** Without hard links, or if the kernel refuses a link to another user's file, the file is renamed, and a kill between the two renames still leaves none.

**Cost.** None.

**Tests.** `TestInterruptedCreateLeavesAFleetFile`, and the scripts.
