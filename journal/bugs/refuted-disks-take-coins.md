# Seven cloned disks took coins although the fleet had refuted them

A known issue since [the first clones](cloned-rehearsal-disks-overwrite-coins.md). A model that read the code proposed to mark such disks.

**Symptom.** A rehearsal ran from memory images, so its disks are not foreign. Seven of them enter production, and recover beside 18 serving peers.
At the next power loss, all servers adopt the rehearsal's payments. The new test showed that one server's reboot suffices to begin that.

**Cause.** A fenced server adopts a record of 7 holders, because a saved record may have no more. Each clone had seen 13 peers refute its record, and forgot that.

**Fix.** A catch-up durably marks a stored record that 13 unfenced peers refute, and reports show the mark. A marked holder does not count toward the 7, but still keeps recovering peers fenced.
The operators then replace those disks, or order the adoption. A new record clears the mark, as does a catch-up that finds 13 holders.

The mark belongs to the coin, and not to the disk. It thus travels in every report, delays no other coin, and needs no search to clear it.

**Cost.** None within the bound: 13 attestations never refute a decided record, and the simulator now fails if a correct server sets the mark. Beyond the bound, 7 or more holders that recovered beside 13 reverted servers now need `server adopt`.
It takes a free bit of a report and of a log entry. Release v0.5.0 ignores that bit.

## Marking every restored or copied disk is not built

That would also cover 7 clones that are restored or copied during an outage. But it stops coins in this history, in which no server loses anything:

1. A payee saves a coin on 19 votes. Seven voters store the record, and then all servers lose power.
2. The operators move all disks to new volumes by the runbook, or revert an upgrade, which restores all 25.
3. Every disk is marked, and no mark can clear, since the record has only 7 holders.
4. No server may adopt the record, and its holders keep the other 18 fenced. The saved coin cannot move until the operators order the adoption.

That breaks the promise that a saved coin moves while 14 servers and 7 of its holders run, for the sake of disks that are outside the trust model.
The history is reasoned. The simulator shows step 4: without adoption, the trace `saved_record_frozen_by_two_outages` fails.

A mark only for restores that pass the check of the rollback bound adds little. That check refuses a seventh server until the others serve, and by then they carry this mark.

**Left.** Seven clones that start while fewer than 13 other servers attest the coin, which includes 13 or more clones. `TestKnownIssueManyMemoryClonesTakeACoinAfterAPowerLoss` shows the first.
Also, by reasoning, a server that recovers during the clones' own catch-up, before they are marked.

**Tests.** `TestRefutedClonesTakeNoCoinFromRecoveringServers` and `TestCatchUpMarksARefutedRecordUntilAMajorityHoldsIt`.
