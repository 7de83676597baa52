# Leads in the runbook's upgrade, move and signatures

Testers and reviewers, which are models, named these. A tester later showed three with the scripts `interrupted-install-blocks-revert`,
`move-edits-outdated-fleet-file` and `moved-server-signs-second-proposal`.

## An interrupted upgrade left a partial binary

"Upgrade all servers together" wrote the installed binary in place. A revert runs that binary, and the data's copy is named by its digest.
It now renames a complete file, like the other two procedures. `TestInterruptedInstallKeepsTheInstalledBinary` fails the write with a file size limit.

## A move edited an outdated fleet file

A running server ignores an outdated `fleet.toml`. The move edited that file, and the next start discarded the edit and bound the old address.
A stop now replaces the outdated file, as a start does. Replacing it while the server runs was rejected: a half-copied file can parse as an outdated one.
`testMoveWithOutdatedFleetFile` in `TestRunbook` shows it. The move after a kill was [fixed later](bugs/move-after-kill-loses-edit.md).
`outdated-fleet-file-revives-mint-key` now kills its servers, so that they still start on the outdated file.

## A move dropped the second copy of `signed-N.toml`

The new machine's backup disk had no record until its first snapshot, so a server that lost its data disk before then signed a second proposal.
The move now copies and syncs the records there. `testSecondProposal` in `TestRunbook` shows it.

## A rehearsal's snapshot brings its `signed-N.toml`

Kept, by reading the code: the record is true, since production's key made that signature, and it can only make `server sign` refuse.
The refusal used to say "finish that one first", which would enact the rehearsal's proposal. It now also names the deletion.

## A rolling upgrade with `--runtime-dir` recovers every server

It does, but on intact disks, as after a reboot, so it does not count toward the 6 rollbacks. In one run, 25 such servers went from 23ae138 to this release in turn while a wallet rotated 200 coins.
Each recovered once, and had no fenced coin when first seen serving. No rotation failed, and all coins passed on all 25. The runbook no longer says that a restart never recovers.

## Signing again after a split

`Fleet.Sign` forbade a second signature for one sequence number, and the runbook prescribed it after a split. Without it, two groups of 7 would block successions for good.
A fork needs 13 servers that sign both, and honest operators who switch count among them: with groups of 9 and 7 undecided, 4 dishonest ones sufficed.
The undecided now sign the leading proposal first. It then has 13 signatures, or 12 with one server lost, and a fork needs 7 or 6 of those signers. With the real commands, a second model found that 12 and 6 more signatures are refused, and 12 and 7 make a fork.

## Tests that could not fail

`TestRevertWithinAWireVersionKeepsEveryPayment` passed with a snapshot before the stop, because it saved its payment before that. It now saves it just before the stop.
