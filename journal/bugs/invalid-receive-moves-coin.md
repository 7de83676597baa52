# invalid-receive-moves-coin, preview-calls-receivable-payment-invalid

An independent tester, a model, altered some of a payment's 25 spend tokens and recomputed its checksum.

**`receive` said `invalid`, and its ballots then won the coin.** The payee had dropped the intent, so neither wallet listed the coin.

**Cause.** `invalid` needed 13 servers whose record has another root than the payment's tokens. A server checks only its own token, so one that had not voted for another
reason, such as a ballot of an earlier round, still voted for the ballot that was on its way.

**Fix.** As for a mint, only a refusal counts: the server had no vote and was in the ballot's round, or it has neither the spent version nor a vote that may create it.

**Cost.** A worthless payment of a coin in mid-transfer stays pending until those votes are decided.

**Test.** `TestOnlyRefusedTokensMakeAPaymentInvalid`.

Both were later fixed by [binding each ballot to the spent root](../voting-with-locks.md#invalid-must-be-final). The rest describes the earlier state.

**`preview` says `invalid` for a payment that `receive` saves.** `preview` reveals no token, and the servers report only the root. That differs alike whether 1 token or 13 were altered,
and `receive` saves the first payment only. To refuse both, `receive` would need a round trip before its ballots, or a token path in each, which adds two thirds to their size. Neither was built.
An answer that is true in both histories, "perhaps receivable", would also replace the documented `invalid` and exit code 4 of a wholly forged payment, which looks the same. It was left.
The error needs a forged checksum, and makes a payee decline a payment.
