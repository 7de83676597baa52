# A copied data directory brought its fleet along

Cases: `foreign-data-enacts-succession`, `copy-ignores-own-fleet-file`. A tester, a model, found both in the fix that keeps successions in `data/adopted-fleet.toml`.

**Symptom.** One server on a rehearsal's data spread the rehearsal's succession, which retired a production server. A drill copy dropped its test addresses and joined production.

**Cause.** A start preferred the file in the data directory, before peers could tell whether that directory was foreign.

**Fix.** The file's first line names the inode and birth time of its directory, and a copy never uses it. At first a copy ignored it, which [revived retired keys](copied-data-revives-mint-key.md); now it refuses to start. Wallets teach no server, so their copies keep the file.
Refusing to start with an outdated fleet file was the alternative; after each succession it would stop every server with a read-only `--dir` at its next start.

**Limit.** A block-level clone or a rename keeps both values. A rehearsal's signatures are valid wherever they go, so the runbook forbids signing in one.
The open case `renamed-data-enacts-succession` shows it with `mv`: all 25 fleet files were rewritten, and server 24 was retired. A block-level clone was not run.
Binding the file to its path too was considered, and not tried. It misses a clone or a container's volume at the same path, and would refuse a directory that is reached through a second mount.

**Test.** `TestRestartKeepsAdoptedSuccessions`, and both scripts.
