# An interrupted `close-account` closed the account

Case: `close-account-ignores-sigint`. A tester, which is a model, found it.

**Symptom.** `close-account --allow-coins` got SIGTERM while it waited for a pending transfer. It ran on, closed the account when the servers returned, and exited with 0.

**Cause.** `Host.CloseAccount` takes no context.

**Fix.** `Host.CloseAccountContext` waits under its context, and tests it for cancellation under the lock that closes the account. The command, `POST /v1/wallets/ID/close` and the export with a passphrase use it.
`Host.CloseAccount` keeps its signature. The replay of closures from `tokens.db` still uses that, since it waits for nothing and must not be skipped.

**Cost.** One more exported method. An HTTP client that disconnects during the wait must repeat its request.

**Test.** `TestCancelledClosureLeavesTheAccountOpen`, and the script.
