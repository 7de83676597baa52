# replaced-disk-signs-second-proposal

**Found by** a tester, a model, at 23ae138.

**Symptom.** A server signed a proposal, followed "Replace a disk", and signed another with the same sequence number.

**Cause.** `signed-N.toml` was only on the replaced disk. `server sign` also failed on a read-only `--dir`.

**Fix.** Snapshots include the records, and `server restore` adds those that are missing. A snapshot may predate the signature, so "Sign a proposal" also
copies the record to the backup disk, and "Replace a disk" brings it back. With a read-only `--dir`, the record goes to the data directory; `server sign` reads both.

**Limit.** A machine that loses both disks has no record. A snapshot is still written if the server cannot read a record, with a warning.

**Cost.** `server sign` has the flag `--data-dir`, and snapshots may hold more files, which earlier releases ignore.

**Tests.** `testSecondProposal` of `TestRunbook`, and `TestMountedVolumesAndSecrets`, in `deploy`.
