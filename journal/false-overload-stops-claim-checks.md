# false-overload-stops-claim-checks

A tester, a model, saw by reading that one server could postpone a payer's checks for claims. On the fake fleet, a polled server that answered last and set `NeedsAdmission` prevented every check.

**Cause.** The wallet takes the load from the latest reply, and postponed the check for as long as that showed an overload.

**Fix.** An overload postpones a check only until the wallet has waited 2 minutes, which keeps the documented 10 minutes between checks.

**Cost.** In a real overload, a wallet with unclaimed payments checks them at most once in 2 minutes instead of never.

**Test.** `TestOneServerPostponesClaimChecksOnlyBriefly`.
