# resumed-restore-misses-later-coins

An independent tester, a model, repeated a failed `restore` after the old wallet had received 5 more coins. It exited 0 without them.

**Cause.** A continued scan skipped the IDs that the earlier attempt had covered, however long ago.

**Fix.** Every attempt reads the labels of all IDs. A coin saved since the earlier attempt has a label, so the stored progress still spares a seed of the first release the slow listing of unlabeled coins.

**Cost.** Each attempt repeats the scan by label, which servers admit at about 33 million IDs a second. A timeout shorter than that scan no longer finishes a restore by repetition.

**Tests.** `TestContinuedScanFindsCoinsSavedBelowItsProgress`. `TestInterruptedRestoreContinuesThroughANewFleetFile` required no scan at all below the progress, which was the bug; it now requires no scan for unlabeled coins there.
