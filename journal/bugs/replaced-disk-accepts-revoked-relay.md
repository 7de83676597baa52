# A new disk undid the revocation of a relay

Case: `replaced-disk-accepts-revoked-relay`. Found by a tester, a model, in v0.5.0.

**Symptom.** After "Replace a disk", a server linked to a relay whose leaked key it had revoked, and referred wallets to it. `server certify` would have signed that key again.

**Cause.** `revoked-relay-KEY.toml` existed only on the data disk.

**Fix.** A revocation is now a record like that of a signature. Snapshots include it, and a restore brings it back, also with a read-only `--dir`.
The runbook copies it to the backup disk when it revokes, moves or rekeys. "Replace a disk" takes it from there and from every snapshot, so an empty disk gets it too.

**Cost.** Deleting the file undoes a revocation only until a restore. A server that loses both disks still forgets it.

**Tests.** `testRevocationOutlastsTheDisk` in `TestRunbook`, and `TestRevocationInTheDataDirectoryCounts`.
