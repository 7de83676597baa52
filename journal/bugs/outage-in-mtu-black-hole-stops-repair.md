# outage-in-mtu-black-hole-stops-repair, paused-wallet-sends-expired-tickets

A tester, a model, refused a wallet's TCP connections for 45 s, on a path that drops large datagrams. Its coins were still fractured 120 s after TCP worked again. v0.5.0 healed them in 7 to 14 s: the backoff against the [congestion collapse](../congestion-collapse.md) caused this.

**Cause.** At the longest timeout, 10 s, a part's fourth request, the only one over TCP, left after 30 s. A part refuses a reply after 29 s, and only a fix's result resets the backoff.

**Fix.** A part without a reply makes a request its last, over TCP, if the next one would be too late.

**Cost.** A wallet at its longest timeout tries TCP every 30 s instead of 40. Its rate of requests is unchanged.

**Tests.** The case, and `TestRepairUsesTCPInTimeAfterAnOutageOfIt`.

**Open.** The same tester paused a wallet for 35 s while a relay pushed tickets. The wallet then read them from its socket, and sent a fix with them. The target refuses expired tickets, so it costs one datagram, but the manual says that none is sent.
A push has no request that bounds its age: its poll can be ten keepalives old. No fix was tried. The second case is an expected failure.
