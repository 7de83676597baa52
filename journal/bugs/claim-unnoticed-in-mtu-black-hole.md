# Claims went unnoticed on a path that drops large datagrams

Case: `claim-unnoticed-in-mtu-black-hole`, found by an independent tester, a model.

**How it showed.** With datagrams above 900 bytes dropped, `serve` still counted claimed coins as sent after 620 s.

**Cause.** A claim check goes through a relay, in bundles that fill a datagram. Only direct exchanges had a transmission by TCP.

**Fix.** The second and last transmission of any relayed exchange goes by TCP if its unanswered requests, or their replies, may together exceed 548 bytes.
Requests to servers that do not serve do not count, so an outage opens no connections. Neither does an overload in which payments need admission.

**Cost.** On such a path each relayed exchange waits for one timeout. Elsewhere, the loss of a bundle opens one TCP connection.

**Test.** `TestClaimCheckUsesTCPOnAPathThatDropsLargeDatagrams` failed before.
