# slow-sync-alert-below-threshold

**Found by** a tester, a model, of public bug reports and dependencies, at 23ae138.

**Symptom.** `LodestoneSlowSync`, for commits over 100 ms, fired when all took 70 ms.

**Cause.** `histogram_quantile` interpolates within a bucket, and that one went from 64 to 128 ms.

**Fix.** `sync_duration_seconds` has one more bucket, which ends at 0.1. That costs one series.

**Test.** `TestSlowSyncThresholdEndsABucket` in `internal/monitor`.
