# A short timeout discarded the replies of a check

Case: `short-timeout-discards-check-replies`. A tester, which is a model, found it.

**Symptom.** With one server down, `check`, `preview` and `repair` with a timeout of 500 ms reported `no_quorum` and 25 `?`, although 24 servers had answered.

**Cause.** A batch was classified only at the end of its grace period for silent servers. The operation's timeout reported the statuses without ending the active batches.

**Fix.** The timeout ends them first, so they are classified and stored by the usual quorum rules. A missing reply stays `?`, and fewer than 13 replies stay `no_quorum`.
A repair whose second check is interrupted without a quorum keeps the coin's earlier status.

**Rejected, by reading.** A grace period capped at a share of the timeout: it would call healthy coins `fractured` while time remains, above all on a slow link, which extends the timeout.

**Cost.** Such a call still takes its whole timeout, and a `repair` that short only reports. A timeout between the 13th and the 25th reply gives `fractured` instead of `no_quorum`.
By reading, a `mint` whose check of the IDs has a quorum at the timeout is now pending instead of refused.

**Test.** `TestTimeoutKeepsTheRepliesOfAnActiveBatch`, and the script.
