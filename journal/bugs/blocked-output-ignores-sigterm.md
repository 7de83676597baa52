# A command that waited on a pipe ignored SIGTERM

Case: `blocked-output-ignores-sigterm`. A tester, which is a model, found it.

**Symptom.** `send` into a pipe with a stalled reader ran on after SIGTERM, and kept the wallet locked. So did `receive` of a named pipe without a writer.

**Cause.** The first signal only cancels a context, which these writes and opens did not follow.

**Fix.** After a signal, a write to standard output or error that blocks for 1 s fails with the context's error, as do all later ones to that stream. The payment then stays unreported, and the rerun delivers it.
Failing at once would lose the result of a command that finished just as the signal came. Opening an input, a passphrase file or `--fleet` also ends with the context.

**Cost.** One goroutine and one copy for each write. A service whose log reader stalls for 1 s during its shutdown loses the remaining lines.

**The mint key.** A named pipe as `--key` also outlasted the first signal. `Mint` now reads the key until its context ends, and a deadline gives `ErrNoQuorum` with that cause (`TestContextEndsTheWaitForAPipeAsMintKey`).

**Limit.** By reading, a pipe that stalls in the middle of a large backup that `restore` reads still needs a second signal.

**Tests.** `TestSignalEndsABlockedOutputWithoutDeliveringThePayment`, `TestSignalEndsTheWaitForANamedPipe`, and the script.
