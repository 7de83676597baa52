# repair-leaves-slow-target

A tester, a model, delayed each sync of one server by 3.5 s. `wallet repair --timeout 60s` gave up after about 3 s and showed the server as unreachable, although the fix arrived.

**Cause.** The target answers no check while it syncs the fix, and the check does not wait for it. A coin that failed on no server that answered left the repair.

**Fix.** A server that was a target of an earlier round stays one while it is silent. The limit on rounds without progress ends the wait.

**Cost.** If a target stops during a repair, the command takes about 16 s instead of 4, or until its timeout.

**Limit.** A server that is already syncing at the first check looks like one that is down, and is reported as unreachable.

**Test.** `TestRepairWaitsForATargetThatBecomesSilent`.
