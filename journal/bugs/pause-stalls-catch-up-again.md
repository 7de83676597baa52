# A pause stalled a catch-up for as long again

Case: `pause-stalls-catch-up-again`. An independent tester, a model, found it in the [fix for slow links](catch-up-on-slow-link.md). No release has the bug.

**How it showed.** A server that was stopped with SIGSTOP for 30 s in mid-catch-up served only 31 s after SIGCONT.

**Cause.** A range waits for its missing peers as long as its quorum took. The quorum's replies were read after the pause, and the others were lost with their connections.

**Fix.** That wait is at most 8 s, like a retry's, unless only other servers hear a missing peer: its reply may then be filling the link.

**Cost.** A pause can still add 8 s. A peer that sends heartbeats is skipped 8 s after the quorum, even if the quorum took longer.

**Test.** `TestPauseDoesNotExtendTheWaitForALostReply` took 60 s of simulated time after a pause of 60 s without the fix.

## A slow catch-up after the pause

The case once took 36 s on shared cores. On one core it took 17 to 25 s, with steady progress, so the suspected retry timeout was not the cause.
The ranges that span the pause shrink the window, and a slow machine raises it by only one 16th of a range at a time. [The floor of ranges in flight](catch-up-on-slow-link.md#a-lossy-link) brings that to 7 to 9 s.
