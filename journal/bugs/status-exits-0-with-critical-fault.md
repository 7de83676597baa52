# The status said healthy during a fault

Testers, which are models, found these. `fleet status` exited with 0 beside a critical problem, and listed no damaged store or failing checkpoint.
The page said "Healthy" after a relay was killed or revoked, was not ready, or was about to expire. It called coins spendable without a quorum.

**Cause.** The exit code had its own list of faults. The storage faults were only metrics. A server knew only the relays that were linked at the moment.

**Fix.** Any critical problem gives exit code 5. Storage faults, foreign data and conflicting records are critical, as their alerts page.
A server remembers each own relay until it announces an orderly stop, is replaced, or is revoked and silent. A relay's problems are warnings, since repairs continue without it.

**Options.** Forgetting a relay after a timeout would say "Healthy" again during the fault. Without the announcement, each removal would need a revocation.
The list is in memory, so a server's restart forgets a dead relay.

**Tests.** The case, `TestEachFaultIsAProblem`, `TestNoCoinIsSpendableWithoutAQuorum`, `TestServerReportsARelayUntilItsOrderlyStop`, `TestPageInBrowser`.
The test of a foreign disk expected exit code 0, and now expects 5.
