# empty-idempotency-key-pays-twice

An independent tester, a model, found that `send 3 --idempotency-key ""`, run twice, pays twice. An unset shell variable gives that command line.

**Cause.** Each of the five commands took the empty value for no key.

**Fix.** The flag's own parser refuses it with exit code 2, so no command can forget the check.

**Cost.** A script that passed an empty key on purpose must omit the flag. `test/walletmodel` did so.

**Test.** `repeats.txtar` of the commands.
