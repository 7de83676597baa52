# move-after-succession, move-misses-ipv6-address

**Found by** two testers, both models, at 23ae138.

**Symptom.** A server that had once been replaced followed "Move a server to a new address", and then refused its fleet file. So did wallets.

**Cause.** The procedure's `sed` also rewrote the addresses in `[[successions]]`, which are signed. It took the host for a regular expression, so it missed
an IPv6 literal, and `a.example` matched `a-example`. The runbook's test moved a server only before its successions.

**Fix.** The edit ends at the first succession, and escapes the host. It costs nothing.

**Tests.** `testMoveOfSuccessor` of `TestRunbook`, and `TestMoveEditsOnlyTheAddressesOfItsHost`, in `deploy`.
