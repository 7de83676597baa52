# killed-init-cannot-be-repeated, assemble-omits-directory-sync

**Found by** two testers, both models, at 23ae138.

**Symptom.** After a kill between its two files, a rerun of "Generate an identity" did nothing, and no command could write `server.toml`.
`fleet assemble` reported a file whose directory it had not synced.

**Cause.** The runbook tested for the private file, which is written first. Package `fleet` wrote each file in place, so a kill could also leave an empty one, on which every rerun failed.

**Fix.** Each file is written under a temporary name, synced, and linked to its own; then the directory is synced. Without hard links, a check and a rename replace the link.
`server init` and `fleet mint-key` derive a missing public file from the existing private one, and the runbook tests for the public file.

**Cost.** Those commands exit with 0, not 1, if only the private file exists. A kill can leave a `*.lodestone-tmp` file, with the mode of its target.

**Tests.** `setup.txtar` in `internal/cli/fleetcmd`, and `TestSetUpFilesAreAtomicAndDurable` in `deploy`.
