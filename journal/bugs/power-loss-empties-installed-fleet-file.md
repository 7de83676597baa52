# power-loss-empties-installed-fleet-file

An independent tester, a model, followed "Enact a proposal" on ext4 and cut the power before the kernel's writeback. `fleet.toml` was empty, and the server exited with 7.

**Cause.** `install` removes the old file and does not sync the new one.

**Fix.** The runbook syncs every fleet file, identity, unit and binary that it installs or edits. A second model read that the move's edit of `adopted-fleet.toml` was missed; `TestMoveEditsOnlyTheAddressesOfItsHost` now requires its sync.
A third showed that the copy of the mint counter was missed too, and that a repeat kept the empty file (`power-loss-empties-copied-mint-counter`).
A fourth lost the rename of a new binary; the repeated upgrade then replaced the copy for the way back (`power-loss-reverts-installed-binary`).
The removal of a leaked key's snapshots was found by reading. `TestRunbookSyncsKeyReplacements`, like the test below, checks only the runbook's text.

**Limit.** A power loss between the two commands still leaves an empty file, which must be installed again. Starting from `adopted-fleet.toml` instead was not tried: it exists only after a succession.

**Cost.** None.

**Test.** `TestRunbookSyncsEveryInstalledFile`. The script needs a loop device, so CI leaves it out.
`upgrade-from-v0.1.0-stops` installs no binary or unit, so it now has a stand-in for `sync` too.
