# A closed account denied a stored send

A tester, which is a model, repeated a `send` under its key after the account's closure. It got `account_closed`, like a `send` that never ran, although its payee could claim the payment.

**Cause.** A `send` checked for the closure before it looked its key up.

**Fix.** The repeat answers `outcome_unknown`, and names the payment's ID. A new `send` still gets `account_closed`. It costs nothing in an open account.

**Rejected.** Returning the payment: a closure ends the token's access to the account's coins. A new code: programs already know not to pay again after `outcome_unknown`.

**Test.** `TestClosedAccountDoesNotDenyAStoredSend`.
