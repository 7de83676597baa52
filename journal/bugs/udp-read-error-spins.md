# A permanent read error made the UDP receiver spin

**Found** by a model that read the receiver for other systems than Linux. The one for Linux had the same loop. Neither was seen in a real process.

**Cause.** Both repeated a failed read at once, without end, as when a system has reclaimed the socket of a suspended application.

**Fix.** After 16 failures in a row, each further one is followed by a sleep of 20 ms. Both receivers share that code. Windows reports an oversized datagram as an error, which does not count, or any sender could slow the receiver.

**Cost.** Closing such a socket takes up to 20 ms longer.

**Test.** `TestPermanentReadErrorDoesNotSpin` fails without the fix. It runs the Linux receiver; the other was only compiled.
