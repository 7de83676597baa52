# payment-written-but-reported-unwritten

An independent tester, a model, ran `send --out` into a directory of mode 1733. The command said that the payment "was not written", and the payee received it from the file.

**Cause.** The sync of the directory, which opens it for reading, failed after the file was in place. `send` worded every later error, also one of standard output, as "not written".

**Fix.** A directory that may not be read, or whose file system has no such sync, is no error: no program could do more. Any other failure says that the file is written.
The error of `send` says that the coins are sent, and must not be sent again. Removing the file was rejected, since the payee may have read it.

**Cost.** In such a directory a power loss can remove a file that was reported as written.

**Tests.** `TestFailedDirectorySyncDoesNotDenyTheFile`, `TestOutputSucceedsInAnUnreadableDirectory`, and `payments.txtar`, which had asserted the false message.
