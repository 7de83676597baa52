# paused-checkpoint-delays-discard

**Found by** a tester, a model, at 23ae138.

**Symptom.** A server that started on an abandoned disk with a due checkpoint served up to a minute after its peers.

**Cause.** The checkpoint paused for the recovery, and the recovery waited for the checkpoint, whose lock the archive of the discarded data needs.

**Fix.** A checkpoint neither pauses nor limits its rate while an archive is requested. That costs nothing: the server serves no payment then.

**Test.** `TestCheckpointPausesWhileBusyWithinBounds` in `internal/store`.
