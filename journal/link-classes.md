# Link classes

**Problem.** A peer link was one TCP connection with one queue and one reader. A catch-up, a batch of fixes or the replies to
large queries stood ahead of heartbeats and certificates. At 30 Mbit/s, a payment of 20,000 coins on 18 servers left 15 MB
in a server's queues, and another wallet's payment failed 10 s after it had exited (`large-payment-floods-30-mbit-peer-links`).

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Priority queues before one socket | The kernel's send buffer holds megabytes behind them, and a message has up to 8 MiB. |
| The same with fragments and `TCP_NOTSENT_LOWAT` | It needs reassembly, and credits for the receiver's buffer and reader. A certificate still waits a round trip for a bulk segment that was lost, or for a window in slow start. |
| Three independent connections | Two processes with one identity could each hold some, and a heartbeat could announce a peer whose other classes still dropped their messages. |
| **Three connections, of which the control connection owns the others** | Chosen. |

The control connection decides reachability and the process, as the single one did. Its dialer opens the other two at once, and starts
their TLS handshakes when it is accepted. They are thus ready one round trip later, which the set read takes anyway, and a simultaneous dial wastes no further handshake.

The class follows from a message's kind, so no caller chooses one, and a new kind is bulk. A reply to a query is bulk above 8 KiB.

## Order

- Each connection starts with the successions, and repeats them before its next message after a change. A retired key's three connections close before new ticket keys are drawn.
- A heartbeat's echo shows that a set reply has arrived, so both are control. A certificate precedes the proposal of its locks, so both are payment.
- A message can overtake the heartbeat with its key or epoch, and the reverse. Heartbeats already waited for a sync while other messages did not, each reply carries its own epoch and state, and the simulator reorders all messages.
- A bulk ping's status is ignored if a later ping has overtaken it.

## The restored server's cost

A profile of `storm-tenth` on 14 shared cores gave the target 4.0 core-seconds in 10 s: 15% for writes to peers, 10% for reads, 8% for the scheduler, and 3.5% for the clock.
Copies in the transport and the relay were under 1%, and neither got any work. The number of writes is the cost.

| Change | By itself |
|---|---|
| The classes | `storm-tenth` healed in 8.3 s against 7.5 s, with 4% more server CPU time, in one run each. |
| The boot clock comes from the vDSO and an offset | 73 ns a reading in place of 340. |
| Replies and status share the write of a ticket check; fixes wait for their link's flush | In virtual time, with 40,000 wallets, the target wrote 1,200 times a second in place of 2,000, and was woken 2,500 times in place of 3,100. |
| The fleet's limit of queueing applies to the payment class | See below. |

A storm of 124,500 coins among 100,000 wallets, with all processes on 14 cores that share a machine with other work:

| Build | Healed, s | Storm p99, ms |
|---|---|---|
| The classes and the clock | 4.3, 5.3 | 51, 168 |
| And shared writes | 3.9 | 84 |
| And the limit on the payment class | 2.9 | 74 |

The series was cut short, so the last two rows are single runs. The ping of the single connection had included the time that a
peer spent issuing tickets, which no payment waits for. The higher of two classes' samples, which the first row used, overstates it further.

**Not built,** because the profile bounds each at about 3%: one writer goroutine for all links, and reads that skip the call which returns `EAGAIN`.

## Cost

A server has 72 peer connections, and as many handshakes at its start. An idle link has 11 writes a second in place of 5.
