# receive-outlasts-timeout-on-slow-link

An independent tester, a model, ran `receive --timeout 5s` of 1,000 coins at 1 Mbit/s. It took up to 11.9 s, as with 23ae138.

**Cause.** The final `WaitIdle` was an ordinary operation, so a slow link extended its 270 ms up to 25 times.

**Fix.** Its timeout is fixed, as its documentation says.

**Cost.** On a slow link the last servers get less time for a saved transfer, and the wallet repairs those coins later. In two runs each with the default timeout, 768 and 1,000 of 1,000 coins were fractured before, and all after.

**Test.** `TestSlowLinkDoesNotExtendWaitIdle`, and the case.
