# repair-polls-only-stopped-servers

A tester, a model, found it on real processes. 23ae138 has it too.

**Symptom.** 14 servers had lost a wallet's ANs, and the other 11 were stopped. After a `check`, each `repair` with the default timeout repaired nothing.

**Cause.** No repair starts before the primary has answered a poll. A subscription avoids the repair's targets, and prefers servers with a key coin.
Both rules left only the stopped servers, which each new process tried in turn, with doubling timeouts.

**Fix.** After two silent servers, a subscription chooses at random among all that it takes to be serving. The first answer then names the stopped ones.

**What failed.** Dropping only the preference for a key coin changed nothing, because the servers without one were the targets.

**Cost.** After two silent servers, a poll can go to a target, or use the public key. A server without a key coin pushes nothing, so that subscription is void until the next poll, at most 25 s later.

**Limit.** The choice is random, so one `repair` can still meet only stopped servers. Its repeat draws again.
The tester once saw a `repair` of 6,000 coins end without a fix and before its timeout; that was not rerun.

**Tests.** `TestWalletPollsAServerWithoutAKeyCoinIfTheOthersAreStopped` and the script fail without the fix.
