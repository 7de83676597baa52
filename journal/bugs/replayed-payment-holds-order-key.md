# replayed-payment-holds-order-key

An independent tester, a model, presented a payment that another copy of the wallet had credited, under a new order's key. It was refused as `already_received`, and the valid payment of that order then got `idempotency_key_reused`.

**Cause.** A receive held its key if it changed the balance, which the adoption of a copy's coin does. The manual says that only a saved or pending coin holds it.

**Fix.** The code follows the manual. The same request still repeats its first result. No cost.

**Test.** `TestReplayedPaymentOfACopyLeavesItsKeyFree`.
