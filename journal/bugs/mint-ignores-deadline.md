# `Mint` outlasted its deadline behind another `Mint`

Cases: `mint-ignores-deadline`, `mint-ignores-deadline-behind-mint`. Found by independent testers, which are models.

**Symptom.** A call with a deadline of 1 s returned after up to 19 s.

**Cause.** A `sync.Mutex`, held through the whole transfer, kept a second call from taking a running mint's reservation for an abandoned one.

**Fix.** The wallet remembers the reservations of running calls. Only the reservation itself is serialized, by a lock that ends with the
context or the default timeout; the error is then `ErrNoQuorum`, with nothing reserved. No cost.

**Tests.** `TestMintEndsAtItsDeadlineBehindAnotherMint`; `TestConcurrentMintsOfOneWalletGetDistinctIDs` for what the mutex protected.
