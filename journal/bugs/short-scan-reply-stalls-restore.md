# short-scan-reply-stalls-restore

A tester, a model, saw by reading that one server could stretch a restore almost without end. On the fake fleet, a server whose replies covered one ID held a scan to one ID for each round trip.

**Cause.** A page ends with its shortest reply, and the next page asked the same servers.

**Fix.** The next page omits a server whose reply covered less than half of every other, and asks another instead. What a page needs to be covered is unchanged.

**Rejected.** Requiring a short reply to be full: a server can invent entries, and an honest one omits the records that the wallet knows.

**Cost.** The faulty server still shortens the pages for which it is drawn as the spare, and can halve each page, which makes about 23 pages of a range. If every quorum needs it, the scan stays slow.

**Test.** `TestOneServersShortRepliesDoNotStallAScan`.
