# keepalive-looks-like-dead-path

A model found it by reading, as a regression of [the keepalives](power-cycled-server-delays-payment.md). Another reproduced it with the wallet's transport, an echo server and a TUN device with a round trip of 1.8 s.

**Symptom.** A request that followed a keepalive by 0.3 s closed its healthy connection. The reply came on a second connection after 4.6 s, and without the keepalive after 1.8 s.

**Cause.** A request without a reply is checked after 1 s. The kernel counts a probe from its departure, and `isRetransmitting` took any count for an expired timer.

**Fix.** Probes count only while no data is in flight, which is when the kernel probes a closed window. With data in flight, the retransmission timer decides. The same run then took 1.8 s, on one connection.

**Cost.** If a dead connection has an unanswered keepalive, a request finds that out at its first retransmission, as without keepalives, instead of after 1 s.

**Test.** `TestKeepaliveAheadOfARequestIsNoRetransmission` fails without the fix.
