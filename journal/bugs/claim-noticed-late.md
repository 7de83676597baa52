# Claim checks were up to 15 minutes apart

Case: `claim-noticed-late`. Found by a tester, a model, at 23ae138.

**Symptom.** Half of 20 payers had not noticed a claim after 620 s. The manual promises 10 minutes.

**Cause.** `ComputeBackoff` adds up to half of the delay as jitter after it has applied the maximum, which was 10 minutes.

**Fix.** The maximum is 6 minutes, so checks start 6 to 9 minutes after the last one ended. Of the other callers, only the poll has a documented interval, and `schedulePoll` never postpones a poll.

**Cost.** An old unclaimed payment is checked 1.7 times as often.

**Test.** `TestClaimChecksAreAtMostTenMinutesApart`, in virtual time. The script takes 22 minutes.
