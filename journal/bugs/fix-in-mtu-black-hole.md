# A path that dropped only large datagrams stopped small repairs

Case: `fix-in-mtu-black-hole`, found by an independent tester, a model.

**How it showed.** With datagrams above 900 bytes dropped, `repair` of 8 coins exited with 5, and `serve` repaired nothing. Dropping all datagrams did no harm.

**Cause.** The transport falls back to TCP only for a silent server. The relay answered the small request and repeated its tickets, so the wallet sent the same 990-byte fix forever.
The transport cannot tell which datagram a reply answers, so the fix belongs to the callers.

**Fix.**

- A part moves to TCP once the relay still lacks its fix after three transmissions and a second.
- Its last request before it leaves a relay goes by TCP too, since the tickets may be what is lost.
- Every third transmission of an exchange sends by TCP those requests that, or whose replies, may exceed 548 bytes. That covers ballots, checks and proofs.

**Cost.** Nothing is remembered, so on such a path each repair and each payment of many coins takes a second or two longer. Heavy loss or an overload opens some more TCP connections.
Polls are unchanged. For relayed exchanges, see [claim-unnoticed-in-mtu-black-hole](claim-unnoticed-in-mtu-black-hole.md).

**Tests.** `TestRepairUsesTCPOnAPathThatDropsLargeDatagrams` and `TestTransferAndCheckUseTCPOnAPathThatDropsLargeDatagrams` failed before.
