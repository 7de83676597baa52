# lowered-limit-refuses-repeat

A tester, a model, saw by reading that the repeat of a stored `receive` could get 413 with "nothing was changed" after the daemon's memory limit was lowered. A repeated `send` did so too. A client takes that as final, and could pay again.

**Cause.** The size is checked before the wallet looks up the idempotency key.

**Fix.** If an operation holds the key, the answer is 503 `busy`, which names the operation and the limit.

**Cost.** The body is not read, so a different request that is too large and reuses a key gets `busy` too, until the limit is raised.

**Test.** `TestRepeatAboveALoweredMemoryLimitIsNotRefusedForGood`.
