# A panic exited with the code for "nothing was changed"

A model that listed the project's promises noticed that the unit file expects a panic to exit with 2, for which the manual promises that nothing was changed. A script would drop a `send` that a panic had interrupted after its commit.

**Fix.** `lodestone` sets the runtime's traceback mode `crash`, so a panic or fatal error in any goroutine raises SIGABRT. `recover` in `main` would cover one goroutine only.
It first limits core dumps, which would hold seeds, unless `GOTRACEBACK=crash` asks for them.

**Piped dumps.** Linux ignores a core limit of 0 if `core_pattern` is a pipe, so the program first set the limit to 1, which means no dump there. A model then read that
the unit's `LimitCORE=0` also sets the hard limit, which forbids 1; containers often do the same. The program now clears its dumpable flag instead, which no limit affects, and
again after a change of user, which resets it. The unit has `LimitCORE=1` for a crash before `main`. No piped dump was run, because `core_pattern` belongs to the machine:
`TestProcessIsNotDumpableUnderAHardCoreLimitOf0` reads the flag. Its check after the change of user can fail only where `fs.suid_dumpable` is not 0.

**Process 1** (`crash-of-process-1-exits-2`). The kernel discards its own signal, and the runtime then exits with 2. SIGHUP, a second SIGINT or SIGTERM, and a closed output ended the same way.
It now handles those signals with three instructions that exit with 128 plus the number, and ignores SIGPIPE. The arm64 handler ran only under an emulator.
A built-in init process was rejected without a trial: every container would get a second process, and a terminal's SIGINT would arrive twice, which ends the command at once.

**Not fixed.** On Windows the runtime gives a panic code 2 in that mode too, by its source. So does process 1 on other processors than amd64 and arm64.

**Cost.** A crash prints the stacks of all goroutines. A SIGABRT that is sent to process 1 prints none; SIGQUIT does.

**Tests.** `TestCrashEndsWithSIGABRTAndNoCoreDump`, `TestFatalSignalOfProcess1GivesItsUsualExitCode`, `TestClosedOutputOfProcess1IsAFailedWrite`. `testRestartAfterPanic` of the runbook now expects status 134 instead of 2.
