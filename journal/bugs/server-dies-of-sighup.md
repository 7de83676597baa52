# server-dies-of-sighup

**Found by** a tester, a model, of public bug reports and dependencies, at 23ae138.

**Symptom.** SIGHUP ended `server run`. systemd counts that as a clean exit, so the unit would not restart it.

**Cause.** Only `wallet serve` ignored the signal, and only after it had opened the wallet.

**Fix.** `cli.StartServiceLog` ignores it, and both services call that before they read their files.

**Cost.** A server in the foreground outlives its terminal.

**Test.** `TestServicesDoNotDependOnTheReaderOfTheirOutput` in `deploy` sends SIGHUP before SIGTERM.
