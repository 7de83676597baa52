# `recover` answered 200 and left a damaged account damaged

A tester, which is a model, flipped a bit in the row of an old send, restarted the daemon, and recovered the account. The host's backup then still failed.

**Cause.** `recover` replaced a wallet only if a read had met its damage since the start. A load reads neither the closed operations nor the whole index.

**Fix.** `recover` first reads and authenticates every row of the wallet.

**Cost.** That read, for each `recover` of an existing account.

**Test.** `TestRecoverWalletReplacesDamageThatNoRequestHasMet`.
