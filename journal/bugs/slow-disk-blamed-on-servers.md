# A slow wallet disk was reported as unreachable servers

**Found** by a model, from one failure of `TestErrorNamesExhaustedFileDescriptors` on an overloaded machine.

**How it showed.** With each `fdatasync` delayed by 1.5 s, `receive --timeout 1s` said "fewer than 13 servers were reachable (0 of 25 answered)". All 25 were serving.

**Cause.** The intent is synced before the first packet. If that sync outlasts the timeout, no server is asked, and the diagnosis counted their silence.
A timeout above 2 s was not affected, because its probe needs no sync.

**Fix.** The host notes when it last sent a request, and a call during which none was sent says so. It costs one atomic store for each request.
A request that leaves in the timeout's last moments is still counted as unanswered.

**Tests.** `TestSlowWalletDiskIsNotReportedAsUnreachableServers` fails without the fix. The test that failed allowed 500 ms for that sync, which its subject does not need.
It now repeats its call until a request was attempted, and asserts the same cause. The log of its failure is lost, so that this was its cause is an inference.
