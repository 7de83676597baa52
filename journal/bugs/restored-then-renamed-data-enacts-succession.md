# restored-then-renamed-data-enacts-succession

A tester, a model, found this regression of [the restore's copy of the fleet](restored-data-lacks-successions.md).

**Symptom.** A rehearsal signed a succession and restored a snapshot into an empty data directory, which was renamed into production before its first start. Production retired its server 24.

**Cause.** `server restore` wrote `adopted-fleet.toml` without the directory's path, and a start accepts a file without one anywhere.

**Fix.** The restore writes the path, as a start does.

**Cost.** A server that sees the restored directory under another path, as in a container, is refused at its first start if its fleet file has become outdated since the restore.

**Test.** `TestRestoredDirectoryIsRefusedAfterARename`, and the script.
