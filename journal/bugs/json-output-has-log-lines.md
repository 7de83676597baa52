# json-output-has-log-lines

An independent tester, a model, ran a command with `--json` on an older `wallet.db`. Standard error had a plain log line.

**Cause.** The storage packages warn through the default logger, which only `serve` replaced.

**Fix.** With `--json`, every wallet command collects that logger's warnings. It prints each as `{"warning":...}`, or adds it to its error, so that a failure is still one object.

**Cost.** With `--json`, such a warning appears when the command ends, and so not at all after a kill.

**Test.** `unfinished_restore.txtar`.
