# A search adopted a coin that its wallet had just spent

Case: `recover-of-busy-account-begins-host-gap`. A tester, which is a model, found it.

**Symptom.** `"recover": true` of an intact, busy account, beside paused servers, opened a gap `unexplained_transfer` in the whole host.

**Cause.** The check of a candidate waits for the silent servers, and then acts on its early replies. Meanwhile the wallet had saved the coin and paid it on. The ledger remembers only 64 retired versions, so the search adopted the coin, which counts as the work of a copy.

**Fix.** Each check of candidates has a `ledger.RetirementWatch`, and drops those that the wallet retires before it ends. The shared scan of a host uses the same code.

**Rejected.** Dropping only a candidate with an intent misses a receive that begins during the check. A longer `IsCredited` would make the running ledger differ from its replay.

**Cost.** One map of the candidates for each running check, and one lookup in it for each retired coin.

**Test.** `TestSearchAdoptsNoCoinThatTheWalletSpendsDuringItsCheck`.
