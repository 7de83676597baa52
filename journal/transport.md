# Transport: batching, readers, linger and idle cost

Packets were expected to be the bottleneck, so the transport was measured alone before it carried the protocol.

All figures are from loopback on one 32-core AMD EPYC VM with Go 1.26, shared with other jobs (load average 7 to 36),
so only large ratios mean anything. Ranges cover three runs of

    GOMAXPROCS=6 go test -run '^$' -bench . -count 3 ./internal/transport

The variants ran one after another, not alternately. CPU time covers both ends.

## Datagrams

An echo of 100 bytes with 1,024 in flight. "Work" hashes 16 KiB per request, about 12 µs, in place of a handler.

| Variant | Wall µs per exchange | CPU µs per exchange |
|---|---|---|
| 1 reader, batches of 1 | 9.7–14.4 | 17.6–24.7 |
| 1 reader, batches of 64 | 8.7–9.0 | 22.0–22.6 |
| 4 readers, batches of 1 | 3.4–4.1 | 18.6–19.2 |
| **4 readers, batches of 64** | 3.4–3.7 | 16.8–17.1 |
| The same with `Syscall6` in place of `RawSyscall6` | 4.3–6.4 | 16.1–17.0 |
| With work: 1 reader | 20.9–22.3 | 37.6–39.3 |
| With work: 2 readers | 9.6–10.7 | 33.3–34.2 |
| With work: 4 readers | 4.6–4.9 | 25.8–27.1 |
| 4 readers, `MergePackets` (up to 11 envelopes a datagram) | 2.1–2.6 | 3.3–3.8 |

- **Wrong guess: that `recvmmsg` and `sendmmsg` would be the big gain.** They save about a tenth of the CPU time. The
  cost is the kernel's path for each datagram, not the system call. They stay, because a batch also takes the Node's
  lock once.
- **Readers scale.** Replies are sent on the reader's goroutine, so readers parallelize the kernel's send path too.
  One reader waits for the socket, and the others join only while batches are full. Four that always wait would hand
  the socket's lock to a sleeping thread at every datagram; that is reasoned, not measured.
- **Only fewer datagrams change the picture:** merging costs a fifth of the CPU time. Independent wallets cannot merge,
  which is the case for relaying their background traffic over the peer links.
- Raw system calls skip the runtime's bookkeeping. Their gain in wall time is near the noise, and there is none in CPU time.
- Receiving and sending allocate nothing per datagram (0 allocs/op).
- Not tried: UDP segmentation offload, because wallets that are meant to be separate phones would share one kernel
  buffer; and a socket per reader with `SO_REUSEPORT`, because a few busy source ports would load them unevenly.

## Linger on peer links

One server sends 100-byte messages to 24 peers, 2,000 a second to each.

| Linger | Messages per write | CPU µs per message |
|---|---|---|
| none (urgent) | 1.8–2.0 | 25–31 |
| 1 ms | 3.2–3.5 | 18–21 |
| 4 ms | 9.8–10.5 | 9.8–10.1 |
| 16 ms | 33–36 | 3.4–4.8 |

A write costs 50 to 160 µs with the wake-ups that it causes, so the count of writes decides the cost. 4 ms cuts it to a
third, and is small beside a ticket's 30 s; messages that a payment waits for are urgent. 16 ms would halve it again, at
up to 32 ms more for each relayed round trip. The default was 4 ms at first and is now 15 ms. All links share
one timer, so one wake-up serves 24 writes.

These rows were measured with raw `read` and `write` calls under TLS (commit 266be41). Ordinary calls gave 19–24 µs
without linger and 9.7–10.0 µs at 4 ms, which is no worse, so the raw calls were removed.

## Cheaper sends and large peer messages

In `storm-tenth`, `sendmmsg` was 15% of a relay's profile and peer-link writes 10%. All rows below are three alternating
runs with `GOMAXPROCS=4`, at load averages of 40 to 180.

`perf` showed that 42% of a send went to waking threads. Go registers every socket for writability, and the kernel
signals that after each datagram. The socket now sits in an epoll instance of its own, for input only, and Go polls that.

| Variant | Sends in batches of 16 (`BenchmarkDatagramSend`), CPU µs each | Echo of 24,000 Poisson arrivals a second with 12 KiB hashed for each, server CPU µs each |
|---|---|---|
| Go's poller | 8.8–9.3 | 20.9–21.8 |
| **Own epoll instance** | 4.7–4.9 | 21.2–21.9 |
| + no events while the handler runs | | 21.2–21.9 |
| + a 200 µs sleep after each batch of two or more | | 20.0–21.3; at 2,000 a second, 63–75 against 42–44 |

The gain exists only when another goroutine than the socket's reader sends, as for relayed replies: in the echo no thread
is asleep in the poller during the send. **It was not visible in a whole fleet** at 2,000 payments a second (server CPU 40
against 40 s and 64 against 62 s; a third pair was disturbed), where replies are too sparse to share a call. The last two
variants were ten-line experiments and were not committed. Batches of 12 in place of 2 saved nearly nothing, which repeats the first finding above.

| Peer link (`BenchmarkPeerThroughput`), CPU µs per KiB at both ends | 32 KiB messages | 300 KiB messages |
|---|---|---|
| A writer drops its large buffer after any small batch | 2.8–3.5 | 3.0–3.1 |
| It keeps it for a second | 1.9–2.4 | 2.2–2.4 |
| **+ system calls of up to 256 KiB, not 64** | 1.6–2.0 | 2.1 |

The first row allocated about as many bytes as it sent. AES-GCM is a third of what remains.

## Reconnection

Either end of a link dials, so a restarted server does not wait for its peers' backoff, and a server that has moved
rejoins before they know its address. The lower index decides which of two simultaneous connections stays. A restarted
server had all 24 links after 32 to 41 ms (means of 10 restarts, both ends of every handshake on 6 cores).

## Idle cost

25 idle server processes, in cores, from their own CPU time over 5 s; one run each, two for the last row but one.

| Variant | On 32 cores | Pinned to 2 cores |
|---|---|---|
| Tick every 10 ms | 1.76 | 0.81 |
| + raw system calls on peer links | 1.66 | 0.75 |
| + tick every 100 ms while idle, on each process's own phase | 0.69 and 1.11 (two builds) | 0.35 and 0.62 |
| + ticks aligned to the boot clock | 0.39–0.40 | 0.23–0.24 |
| **The same without the raw calls** | 0.55 | 0.22 |

The first guess was the 3,000 heartbeats a second. It was the 2,500 timer wake-ups, at about 400 µs each. A serving
server that only exchanges heartbeats now ticks every 100 ms, and returns to 10 ms at the first other traffic. Aligned
ticks make the servers of one machine wake together; they also stretched the mean heartbeat interval from 200 to about
260 ms, which is part of their gain.

## The runtime directory

The default is unique per server and data directory. That alone is unsafe: run on directory A, then on a copy B, then on
A again, and A's old witness still matches A's stale disk, so it serves until a peer's heartbeat reveals the later
incarnation. A start therefore removes the same server's other default runtime directories. `TestWitnessDecidesRecovery`
runs that sequence. Its first version passed without the removal, because that heartbeat also causes a recovery; it now
checks the witness itself.
