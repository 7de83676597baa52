# failed-restore-renames-its-fleet-file

An independent tester, a model, ran `restore --fleet DIR/fleet.toml --dir DIR` on a disk that filled. The rerun exited 1, because the file had become `fleet.toml.old-*`. 23ae138 has the bug too.

**Cause.** `init` and `restore` renamed an existing fleet file, and wrote the new one several steps later.

**Fix.** They copy a different fleet file, and then rename the new one over it. Writing to the name itself would have overwritten the target of a link.

**Cost.** A linked fleet file is preserved as a copy, not as a link. An unreadable one is now an error.

**Tests.** `TestInterruptedCreateLeavesAFleetFile`, and the script.
