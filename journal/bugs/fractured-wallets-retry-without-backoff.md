# Wallets with a fractured coin did not back off in an outage

Case: `fractured-wallets-retry-without-backoff`, found by an independent tester, a model.

**How it showed.** With the target serving and 15 servers stopped, each wallet sent about 1.2 requests a second for as long as the outage lasted.

**Cause.** A wallet without a grant starts a run by itself. The run failed, the target's backoff ends at 2 s, and each new wait for a grant polled again. Exactly 13 serving servers had the same effect.

**Fix.** While its two servers hear at most 13, a wallet waits 50 s before each run without a grant, after three failures. A grant, or a notice of 14 servers, ends that wait.

**Rejected by reasoning.** A longer backoff of the target would decline the grant that follows the outage. No run at all would be wrong if another relay hears more servers.

**Cost.** A wallet that gets no grant notices the end of the outage at its next poll, within 25 s.

**Test.** `TestFracturedWalletBacksOffWithoutEnoughIssuers` counted 231 and 273 requests before, against a limit of 70.
