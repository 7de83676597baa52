# undecidable-payment-delays-other-tenant

An independent tester, a model, gave one hosted wallet 64,000 undecidable coins. Another's valid payment, which a partition had left undecided, was still pending 175 s after it, in one run.

**Cause.** A regression of [the windows for undecided transfers](undecided-payment-exceeds-memory-limit.md): a host had one queue, and the payment waited behind 250 transfers.

**Fix.** Wallets take turns in each coin window.

**Rejected, by reasoning.** Serving the transfers with the fewest runs first helps only until the valid one has as many as the others.

**Cost that remains.** A wallet's own undecided payment still waits behind its undecidable ones, for minutes with that many coins. It ends when the absent server returns.

**Test.** `TestWalletsTakeTurnsInACoinWindow`, and the case.
