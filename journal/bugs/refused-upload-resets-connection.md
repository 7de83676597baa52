# refused-upload-resets-connection

An independent tester, a model, posted a payment of 20,000 coins with the manual's Python client and a replaced token. It got a connection reset instead of 401, and the retry rule then repeats for ever. Behind nginx a 400 became a 502.

**Cause.** The daemon [discarded an unread body](unreserved-request-memory.md) only for `busy`. Every other refusal closed the connection with unread data.

**Fix.** Any error for a body above 64 KiB, or of unknown length, is sent at once with its length and `Connection: close`. The daemon then discards up to 256 MiB of the body, within the limits of an upload.

A second tester showed that smaller bodies were reset too, in 52 of 200 posts over TLS (`refused-small-upload-resets-connection`). The wrong guess was that net/http discards them:
it does so only to keep a connection. They are now discarded too if the request closes it (`TestRefusalOfAClosingRequestAwaitsItsSmallBody`).

A third found the reset again for a client that sends `Expect: 100-continue` and does not wait (`refused-upload-with-expect-resets-connection`). That exemption is gone: the response now comes first,
so the read sends no `100 Continue`. `TestBusyResponseFollowsTheWholeBody` required such a body to stay unread; the test below requires the refusal before the body, and nothing after it.

**Rejected.** Discarding first, as `busy` did: a body past a limit would no longer be refused quickly.

**Cost.** A client without a token can make the daemon read that much. Its connection counts as idle meanwhile, and so is closed first.

**Test.** `TestRefusalPrecedesALargeBodyAndDoesNotResetIt`, and the case.
