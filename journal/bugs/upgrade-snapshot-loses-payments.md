# upgrade-snapshot-loses-payments, upgrade-from-v0.1.0-stops, v0.1.0-refuses-way-back

**Found by** two testers, both models, at 23ae138.

**Symptom.** After "Upgrade all servers together" and a restore of its snapshots, a payment saved just before the stop was gone, and a second wallet
saved it. On 5d13407 the procedure stopped at its snapshot, because that release cannot be asked for one by root.

**Cause.** The old binary took the snapshot while it served. A rerun kept a snapshot of any age, and no procedure said how to go back.
The runbook's test used the current binary as the old one.

**Fix.** The procedure stops the server first. The new binary's `server restore` then copies the data directory to the backup disk: it locks, verifies,
checks the space and syncs. It now copies the manifest unchanged; before, it raised the format version, which 5d13407 refuses.
The copy is replaced whenever the installed binary is not the new one, and is named by the old binary's checksum, so a second release cannot overwrite it.
The new "Revert an upgrade" restores only while the installed binary is not the old one, so a rerun undoes nothing.

**Rejected.** `cp -a` verifies nothing. The old binary's `server restore` has other flags in 5d13407, leaves root's files there, and refuses to replace a newer format.
Within one wire version, wallets save payments on the new servers at once, so that revert restores nothing.

**Limit.** A restore still undoes what the new release has saved. Wallets are now upgraded after all 25 serve, so there is nothing to undo until then.

**Cost.** The server is down during the verification and the copy.

**Tests.** `TestRevertedUpgradeKeepsEveryPayment` and `TestRevertWithinAWireVersionKeepsEveryPayment` in `deploy` build 5d13407, 3ef1663 and 23ae138
from the Git history, and skip without it. `TestVersion1SnapshotRestoresWhole` checks the manifest's version.
