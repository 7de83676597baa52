# A new wallet repaired intact coins

Case: `new-wallet-repairs-intact-coins`, found by an independent tester, a model. A regression of the fix for `subscribed-to-minority`.

**How it showed.** After `receive`, the first `serve` sent a fix for each coin to each server that had ever recovered.

**Cause.** The incarnation number in a server's vote was tentative, and only in memory. The command exited before any poll, so the next process applied every past horizon.

**Fix.** That number is stored with the epoch of its reply, and stays tentative. A second server's notice in the same epoch verifies it; in another epoch its horizon applies.

**Wrong guess.** Storing incarnation 1 as well was to spare the coins after reboots in any epoch. A reboot's horizon is below every later stamp, so it spared none.

**Cost.** An entry of kind 7 uses its stamp and reference fields, which earlier programs read and ignore.

**A later gap.** If any server recovered between the wallet's first payment and its first poll, the wallet still repaired those coins once.
It cannot tell a true number from one that a faulty server stated before its replacement took it. It now checks those coins first, and repairs only those that fail.
That costs one check on all servers. A wallet that is killed before the check ends repairs them as before.

**Tests.** `TestCoinsUnderAnUnverifiedIncarnationAreCheckedBeforeTheirRepair`, `TestServersOwnIncarnationNumberSurvivesARestart` and `TestReplayKeepsAServersOwnNumberUntilItIsRefuted` fail without the fix.
