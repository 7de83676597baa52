# status-healthy-while-snapshots-fail

**Found by** a tester, a model, in a fault run.

**Symptom.** `fleet status` and the page listed no problem for a server whose snapshots had all failed. Only the alert fired.

**Cause.** The warning needed the age of a snapshot, which is absent before the first one on a disk.

**Fix.** A server's status has `is_snapshot_failing` from a failed or stalled snapshot until the next that succeeds, and the fleet's status warns of it.

**Limits.** A restart clears it until the next failure. Only the alert reports a server that is never asked for a snapshot, since a local fleet takes none.

**Tests.** The case, and `TestEachFaultIsAProblem`.
