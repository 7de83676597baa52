# The token of a damaged wallet could not be replaced

Case: `damaged-wallet-token-cannot-be-revoked`. Found by an independent tester, a model.

**Symptom.** The token route answered `data_damaged`, and after `recover` the leaked token spent the coins.

**Cause.** The route required a wallet that serves. That became a hole when `recover` began to keep the token.

**Fix.** A token that `tokens.db` has can be replaced while its wallet is damaged or missing. No cost.

**Test.** `TestDamagedHostedWalletIsRefusedWhileItsHostServes`.
