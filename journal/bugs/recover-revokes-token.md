# `recover` replaced a valid token

Cases: `recover-revokes-token`, `concurrent-recover-returns-dead-token`. Found by a tester, a model, at 23ae138.

**Symptom.** After `"recover": true` for a damaged wallet its user's token got 401. Two concurrent calls both returned a token, one of them invalid.

**Cause.** The route kept a token only if the wallet had opened before the search, and it tested for a token and issued one in two transactions.

**Fix.** One transaction issues a token unless the ID has one. That also keeps the token of a wallet that a restored host lacks, once `tokens.db` is copied.
`test_host_is_restored_from_a_backup_of_the_running_daemon` expected a new token there, against `openapi.yaml`. It now requires that the copied one works, and that an unknown ID gets one.

**Tests.** That one, and `TestOneOfConcurrentRecoveriesIssuesTheToken`.
