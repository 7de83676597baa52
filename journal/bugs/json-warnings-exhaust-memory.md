# json-warnings-exhaust-memory

An independent tester, a model, ran `wallet backup --json` on a host with thousands of damaged wallets. It ran out of 4 GiB of memory.

**Cause.** The fix that prints logged warnings as JSON wrapped the error once for each warning, and each wrapper kept a copy of the whole message.

**Fix.** The warnings are joined, and wrap the error once. The text is the same, so there is no cost.

**Test.** `TestWarningsWrapAnErrorOnce`.
