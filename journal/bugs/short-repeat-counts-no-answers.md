# A short repeat said that 0 servers had answered

A tester, which is a model, noted it as a lead.

**Symptom.** While 12 servers ran, a running wallet's repeat of a pending transfer with a timeout of 500 ms said "0 of 25 answered", in 2 of 6 calls.

**Cause.** A call of up to 2 s sent its probe only if the host had sent no request meanwhile. A retransmission of the awaited transfer is such a request, but goes only to the servers that have not answered.

**Fix.** The call also probes if fewer than 13 servers have answered by half of its timeout.

**Cost.** One more check of one coin for such a call, as each longer call has. On a slow link, the message can now be "the timeout ended while 25 of 25 servers were answering", as for those calls.

**Limit.** A timeout below 200 ms has no probe. Its message names the timeout, and counts only the answers within it. In the first second of an outage, six of 100 `preview` runs of a pending payment counted 0 in 100 ms; runs of 400 ms counted 12.

**Test.** `TestShortRepeatCountsTheServersThatAnswer`.

## The probes of many calls added up

Case: `short-calls-blame-slow-network`. A tester, which is a model, found this regression of the fix above.

In an outage, each of 100 clients' calls of 400 ms sent its own probe, which lasts 2 s. Most replies then blamed a slow network, and the daemon's memory tripled.
A short call now sends none if the host has sent one since that call began, so a host sends at most about 10 a second. `TestOverlappingShortCallsShareOneProbe` checks that rule, and the script, which depends on load and is left out of CI, the effect.

Calls above 2 s kept their own probes. With 500 clients and 2.5 s, `long-calls-blame-slow-network` got that message in 3,000 and 2,999 of 3,000 errors.
They now share probes by the same rule, and the script passed both of its runs. `TestLongCallsShareAProbeOnlyIfTheyEndTogether` checks that in virtual time.
