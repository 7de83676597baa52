# An ignored fleet file ended both daemons at the next term

A tester, a model, gave both daemons a truncated `fleet.toml`. They ignored it until the database restarted, and then exited with code 7.

**Cause.** Each term opened the host, and read the file, anew. A standby did not read it at all.

**Fix.** `OpenHost` checks the file before it waits, and follows it meanwhile. The process keeps the last valid fleet from term to term. After its first term, a daemon also repeats every other failure to open the host, unless the data is damaged or is another host's. No cost.

**Test.** The case `invalid-fleet-file-ends-host-at-next-term`, and `TestStandbyChecksTheFleetFileAndKeepsTheLastValidOne`.

A standby's directory that was served without `--database` reported damage. That is now a usage error which names the flag; `TestMoveToDatabaseIsSafeToKill` checks it.
