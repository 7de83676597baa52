# A chunked repeat got 413 above a lowered memory limit

Case: `lowered-limit-refuses-chunked-repeat`. A tester, which is a model, found it.

**Symptom.** [The repeat of a stored request](lowered-limit-refuses-repeat.md) still got `too_large` without a `Content-Length`, and the message called the memory limit that of the route.

**Cause.** `readBody` lowered the route's limit to its reservation, and refused by that limit before it looked up the key.

**Fix.** The reservation bounds only the read. The body is then judged like one with a length.

**Cost.** If the memory limit rises during an upload that exceeds its reservation, the answer is `busy`. No test covers that.

**Test.** `TestChunkedRepeatAboveALoweredMemoryLimitIsBusy`, and the script.
