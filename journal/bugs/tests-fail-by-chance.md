# Tests that failed by chance

CI refused two submissions, and failed on a fresh clone, for tests that the change had not touched.

| Symptom | Cause | Fix | Test that fails without it |
|---|---|---|---|
| `TestRunWithRelays`: a nil pointer | A push from another package's fleet reached a reused port before the benchmark had given its wallets their shard. | The wallets are initialized before the sockets open. | `TestEnvelopeBeforeTheFirstPhaseIsQueued` |
| `TestFetcherPassesServersThatStallOrLie`: address in use | For port 0 the kernel chose a port that was free for TCP, and a UDP socket had it. | `transport.Listen` takes another. | `TestListenOnAnyPortSkipsPortsThatUDPUses` |
| `TestRunbook`: "WaitDelay expired" | The shell that starts a unit held the script's pipes until it got a core, and the test allowed 1 s. | Scripts write to files. | `TestScriptReturnsWhileItsChildHoldsTheOutput` |

Two causes lay behind all three, and behind an earlier fixture that met another test's fleet.

- **All packages shared one loopback.** `testenv.EnterPrivateNetwork` now gives each package that opens sockets a network namespace, also without root where user namespaces are allowed. It downloads the modules first, since tests build programs.
- **Each package sized its parallelism to the whole machine.** Four packages ran at once, with up to 8, 8, 3 and 32 fleets, beside five packages that compute on all cores. There is now one slot for every four cores, which each fleet of any package takes. The packages in virtual time run at the lowest priority.

**Rejected.** Pinning each package to eight cores wastes those of a package that waits, and slows a developer's single package.

**Cost.** `go test ./...` waits for slots. It took 7.5 minutes beside other work that kept the load average between 270 and 450, and no test failed.

## The unnamed failures of `./wallet`

That package had failed twice under heavy load, and nobody had kept the test's name. Four whole runs on four loaded cores passed.
`TestRepeatCountsTheServersThatAnsweredTheFirstCall` then failed once at a load average of several hundred, and `TestRepeatBetweenRetransmissionsNamesUnreachableServers` failed beside three busy loops on one core.
Each needed real processes to act within 125 or 250 ms. The product's message was true both times, so the tests were wrong. They are the likeliest cause of the earlier failures, which is not proved.

`TestShortRepeatCountsTheServersThatAnswer` replaces both, in virtual time. It fails if either of their two fixes is removed. It no longer passes through `Receive`; `TestErrorsNameUnreachableServers` does.

That test failed once too, at a load average of 700: its mint spent 306 of 500 ms before its first request, and the message for a timeout under 200 ms rightly differs. Its calls now have 2 s, the longest timeout that takes the same path.
