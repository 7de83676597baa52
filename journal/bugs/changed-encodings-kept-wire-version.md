# Changed encodings kept the wire version

Found by a model that read the changes since v0.5.0, before a release.

**Symptom.** On real processes, a wallet of v0.5.0 repaired no coin on a newer server, and a newer wallet none on a server of v0.5.0. Both said "run repair when every server is reachable", with all 25 serving.

**Cause.** A fix's result became [signed](../fix-bytes-and-replies.md#the-signed-reply) and got another order of fields, and relayed batches got another header. The wire version stayed 4, which by then was released.

**Fix.** The wire version is 5. Wallets and servers already name another version. A relay did so only with `-v`, and its server not at all; both now log it.

**Cost.** Servers upgrade together, then relays and wallets. Serving both versions would keep two encodings on the storm's path.

**Tests.** `TestProgramsOfTheLatestReleaseNameTheWireVersion`, and `TestRevertedUpgradeKeepsEveryPayment/v0.5.0`.
