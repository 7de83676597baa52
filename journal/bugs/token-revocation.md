# A token could not always be revoked

Cases: `tenant-blocks-token-replacement`, `replaced-token-still-sends`, `token-store-failure-is-permanent`. Found by a tester, a model, at 23ae138.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| 256 event streams of a wallet made its `token` and `close` routes answer `busy`. | Requests were counted by the wallet in the path. | They are counted by wallet, token and kind of route. The token alone is not enough: a backend may hold the streams with the administrator's. | `TestOpenRequestsDoNotBlockTheReplacementOfTheirToken` |
| A send whose body came 15 s after the replacement returned a payment. | The token was checked once, before the body. | Each running call is registered before its first check. A replacement checks them again and cancels their contexts before it answers. A payment is written only if its call was not cancelled. | `TestReplacedTokenCannotFinishARequest` |
| After one failed write of `tokens.db` the daemon ran on, and every replacement failed. | The tree file refuses all writes after a failed commit, and nothing watched this one. | The failure is `storage_failed` and ends the daemon, as for `wallet.db`. | `TestFailedTokenWriteStopsTheDaemon` |

My first plan was a second check after the body. A call can also wait for memory, for its idempotency key and for a restore's check, so the context had to end.
An ended call answers 503 `token_replaced`, not 401: its transfer may be stored, and clients repeat a request only after a 5xx status.

**Cost.** Replacing a token interrupts its legitimate running requests too. The error code is new.
