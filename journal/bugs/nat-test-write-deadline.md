# TestWalletBehindNATIsToldOfARestore failed once under load

A model met the failure while it ran the tests beside other work.

**Cause.** The test's helper set a deadline for its first read with `SetDeadline`, which also expired the write that it makes at the end of a slow run.

**Fix.** It sets only the read deadline. No assertion changed, and the product was not at fault.
