# false-overload-stops-claim-checks

A tester, a model, saw by reading that one server could postpone a payer's checks for claims. On the fake fleet, a polled server that answered last and set `NeedsAdmission` prevented every check.

**Cause.** The wallet takes the load from the latest reply, and postponed the check for as long as that showed an overload.

**Fix.** An overload postpones a check only until the wallet has waited 2 minutes, which keeps the documented 10 minutes between checks.

**Cost.** In a real overload, a wallet with unclaimed payments checks them at most once in 2 minutes instead of never.

**Test.** `TestOneServerPostponesClaimChecksOnlyBriefly`.

## A send restarted the wait

A model saw by reading that a send replaces a timer of up to 9 minutes, whose elapsed part was not counted. An overload then added 2 minutes.
Each delay now counts in full when it starts. In an overload, a check can thus follow such a send after 5 s, and those of a wallet that keeps sending can be about 90 s apart.

`TestSendInAnOverloadKeepsClaimChecksTenMinutesApart` shows it in virtual time.
