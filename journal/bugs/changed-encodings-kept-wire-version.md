# Changed encodings kept the wire version

Cases: `v0.5.0-host-never-finishes-repair`, `revert-to-v0.5.0-loses-saved-payment`. Found before a release by a model that read the changes, and by a tester, a model.

**Symptom.** On real processes, a wallet of v0.5.0 repaired no coin on a newer server, and a newer wallet none on a server of v0.5.0. Both said "run repair when every server is reachable", with all 25 serving.
Payments worked, so the runbook's revert undid those that wallets of v0.5.0 had saved in between.

**Cause.** A fix's result became [signed](../fix-bytes-and-replies.md#the-signed-reply) and got another order of fields, and relayed batches got another header. The wire version stayed 4, which by then was released.

**Fix.** The wire version is 5. Wallets and servers already name another version. A relay did so only with `-v`, and its server not at all; both now log it.

**Cost.** Servers upgrade together, then relays and wallets. Serving both versions would keep two encodings on the storm's path.

**Tests.** `TestProgramsOfTheLatestReleaseNameTheWireVersion`, and `TestRevertedUpgradeKeepsEveryPayment/v0.5.0`.
