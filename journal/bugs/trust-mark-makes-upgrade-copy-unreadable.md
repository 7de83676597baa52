# An upgrade's copy of trusted data could not be reverted

Case: `trust-mark-makes-upgrade-copy-unreadable`. Found by a tester, a model, in v0.5.0.

**Symptom.** A server of v0.3.0 or v0.4.0 had a mark of `server trust`, and was upgraded before its next start. After the revert, its release refused the data: "unsupported store format version 3 of a batch".

**Cause.** `server restore` removed the mark by appending a batch of the current format, whatever the format of the source. Only a comment told its caller not to.

**Fix.** The store itself edits no snapshot of an earlier format.

**Cost.** Such a copy keeps its mark. In this release the mark overrides no incarnation, so an abandoned disk is still discarded. It does skip the test for a foreign disk, as the marked data would without the copy.

**Test.** `TestRestoreEditsNoEarlierFormat`.
