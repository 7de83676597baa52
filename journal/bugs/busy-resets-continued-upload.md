# A refused upload with `Expect: 100-continue` was left unread

A model noticed this by reading the daemon's [discard of a refused body](unreserved-request-memory.md).

**Cause.** The discard skipped every request with `Expect`, whose client waits for permission. But the daemon reads 4 KiB before it asks for memory, which gives that permission.
A client that then writes its whole body before it reads could see a reset instead of `busy`. Only the unread body was reproduced.

**Fix.** The daemon also discards a body that it has begun to read. It [later](refused-upload-resets-connection.md) came to discard every one.

**Cost.** Such a refusal follows the end of the upload.

**Test.** `TestBusyResponseFollowsTheBodyOfAContinuedRequest`.
