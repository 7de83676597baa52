# A panic exited with the code for "nothing was changed"

A model that listed the project's promises noticed that the unit file expects a panic to exit with 2, for which the manual promises that nothing was changed. A script would drop a `send` that a panic had interrupted after its commit.

**Fix.** `lodestone` sets the runtime's traceback mode `crash`, so a panic or fatal error in any goroutine raises SIGABRT. `recover` in `main` would cover one goroutine only.
It first limits core dumps, which would hold seeds, unless `GOTRACEBACK=crash` asks for them.

**Not fixed.** On Windows the runtime gives a panic code 2 in that mode too, by its source. So does a process with ID 1, which ignores its own signal (`crash-of-process-1-exits-2`).

**Cost.** A crash prints the stacks of all goroutines.

**Tests.** `TestCrashEndsWithSIGABRTAndNoCoreDump`. `testRestartAfterPanic` of the runbook now expects status 134 instead of 2.
