# move-after-kill-loses-edit

A known limit of the fix for `move-edits-outdated-fleet-file`, reproduced by that script with SIGKILL.

**Symptom.** A server with an outdated `fleet.toml` was killed, and then moved. It bound its old address and overwrote the edit.

**Cause.** Only an orderly stop replaces the outdated file. A start cannot tell whether that file's addresses are older or newer than the adopted ones.

**Fix.** The runbook's command edits `adopted-fleet.toml` too.

**Limit.** An edit of an outdated `fleet.toml` alone is still discarded, with a warning.

**Test.** `TestMoveEditsOnlyTheAddressesOfItsHost`.
