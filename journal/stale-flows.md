# Stale NAT flows

**Problem.** A NAT that changes its public address can keep the old one for established flows, and one that restarts can drop them
silently. A running wallet kept its UDP port, whose retransmissions kept the dead mapping alive, and then fell back to TCP
connections that were just as dead and took 5 s to time out. A new process worked at once.

| Option | Result |
|---|---|
| A new UDP port whenever one server is silent | Not built. Each server's reboot would move two million wallets' ports, and with them the addresses of their subscriptions. |
| **A new port when no established flow answers for 0.5 s** | Chosen. The old socket keeps receiving, so a false alarm loses nothing. A socket without any answer is never replaced, so an outage costs one replacement. |
| A shorter TCP reply timeout, or a ping on the stream | Not built. An overloaded server is silent too, and would get a new connection and a second copy of each request. |
| `TCP_USER_TIMEOUT` | Not built. It cannot be suspended while the wallet's own transfers saturate a slow link. |
| **Redial after 1 s if the kernel is retransmitting** | Chosen. The kernel of a busy or paused server still acknowledges. Other systems than Linux redial on the silence alone; that has not been run. |

The transport itself resends the unanswered packets once. The caller's retransmission would not do: a relayed request moves to another
relay, whose connection is dead too.

Behind a router that drops all existing flows before each call (`TestEachCallSucceedsAfterTheNATLosesItsFlows`, one run on three cores):

| Call | Time |
|---|---|
| Receive 1 coin (UDP) | 0.61 s |
| Preview and receive of 100 coins, repair and check of 202 (TCP) | 1.01 to 1.09 s each |

A connection was checked only after its first reply, so one that lost its flow before that cost the full 5 s. The test met this once on two cores;
pausing one server reproduced it in 3 of 3 runs. Such a connection is now closed if another was found dead during its life. Closing it on its own
retransmissions was not tried, because new connections that share a slow link retransmit too.

On one core, the first call used no stale flow in 5 of 136 runs. The first guess was an expired mapping. A trace showed that confirmations, which get no reply,
had made the wallet change its port beforehand. The test now ends its setup with an answered request.

Not covered: while any established UDP flow works, the others recover only through the fallback to TCP.
