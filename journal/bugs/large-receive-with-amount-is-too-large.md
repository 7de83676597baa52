# A large `receive?amount` was refused under any memory limit

Case: `large-receive-with-amount-is-too-large`. A tester, which is a model, found it.

**Symptom.** A host answered `too_large` for 65,000 coins with `amount`, and advised a higher limit, which could not help.

**Cause.** The request had to fit its share together with a refund of every coin, and a host's share is at most one largest text.

**Fix.** Each of the two texts must fit the share. If their sum does not, the request reserves the whole share.

**Cost.** Such a request that refunds nearly all its coins may use more memory than it has reserved.

**Test.** `TestReceiveWithAnAmountAdmitsEveryPaymentThatFitsTheMemoryLimit`.
