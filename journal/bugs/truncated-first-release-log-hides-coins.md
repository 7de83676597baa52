# A converted wallet of the first release could lack coins silently

Cases: `truncated-v0.1.0-log-hides-coins`, `upgrade-forgets-interrupted-restore`. Found by independent testers, which are models; the first was on record as inferred.

**Symptom.** `resume` exited 0 with coins missing, after the end of `wallet.log` read as zeros from a batch boundary, or after a restore of that release was interrupted.

**Cause.** The conversion began a restore only if the log ended within a batch. A log that lost whole batches, or that a failed restore left, looks complete.
Cutting or zeroing the 278-byte fixture at every offset lost operations silently at its three batch boundaries, and no flipped bit did.

**Fix.** Every conversion of a `wallet.log` begins a restore.

**Not fixed.** The keys in lost batches, and directories that an earlier release has already converted; `restore` of their `wallet.key` finds the coins.

**Cost.** After the upgrade from that release, `balance` and `check` exit 13, and `send` needs the servers, until `resume` or `serve` has scanned once.

**Test.** `TestVersion1LogNeedsARestoreWhereverItEnds`.
