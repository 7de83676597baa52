# A token had more rights, or learned more, than the operator intended

Case: `readable-replacement-keeps-leaked-token`. Testers, which are models, found these three.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| After `api.token` was replaced by a file of mode 0644, the previous token still spent. | The reload kept the token after any error. | It revokes a token that its file no longer holds, also if the file is refused, missing or forbidden. Only `EMFILE`, `ENFILE`, `ENOMEM` and `EIO` keep it. | `TestTokenIsRevokedOnceItsFileHasOtherContent` |
| `{"scopes": null}` issued a token with all rights. | It decoded like an absent field. | It is refused. | `TestScopedTokenCannotWidenItselfAndEndsWithItsReplacement` |
| A tenant's 503 named the database's address and user. | Messages quote their causes. | The five codes that can quote a storage error have a fixed message, except for the daemon's own tokens and its control socket. The log has the cause. | `TestOnlyTheOperatorGetsTheTextOfAStorageError` |

**Cost.** An invalid token file locks its clients out until it is corrected. `TestReplacedCertificateAndTokenTakeEffect` had required the opposite, and now requires the revocation.
