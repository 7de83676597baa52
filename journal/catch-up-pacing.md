# Pacing the catch-up

## The question

In `storm-tenth` the payments' p99 is 42 to 119 ms against a quiet 8, and [the first second decides it](gateway.md#what-the-pacer-holds). Does pacing the catch-up or the load bring it within twice the quiet one?
On 14 cores the quiet load already takes 8, so the answer needs one idle machine of 32 cores.
