# An aborted backup looked complete over HTTP/1.0

Case: `truncated-backup-looks-complete`. Found by a tester, a model, at 23ae138.

**Symptom.** Through nginx with its defaults, a backup that failed after its first line was a status 200 with a cleanly ended body. `restore` refused the file.

**Cause.** The daemon signalled the failure by omitting the last chunk. nginx speaks HTTP/1.0 to its upstream, where the end of the connection is the end of the body.

**Fix.** For an HTTP/1.0 request the daemon finishes the backup in an unlinked file of the wallet directory, and then sends it with `Content-Length`.
A failure is an ordinary error response, and a kill during the download leaves a body shorter than announced.

**Rejected.** A TCP reset needs no file, but a TCP forwarder between nginx and the daemon may turn it into an orderly close. Refusing HTTP/1.0 breaks the documented nginx settings.

**Cost.** For HTTP/1.0 only: disk space for one backup, and no byte is sent until the backup is whole.

**Test.** `TestBackupWithoutChunksHasItsLengthOrFails`.
