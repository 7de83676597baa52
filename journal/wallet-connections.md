# Wallet connections: limits, addresses and the TCP fallback

## Connections that never read

Each connection could queue 4 MiB twice over, and all shared a limit of 128 MiB at which every reply was dropped. Sixty
connections that never read thus silenced the server for all TCP wallets.

- A smaller queue alone only raises the number of connections needed. At the shared limit something has to be evicted.
- Evicting the largest queue fails against many small ones: an honest 256 KiB reply is then the largest. The table
  evicts from the source address that holds the most, oldest data first. An honest queue drains in milliseconds, so
  it is the newest even where all share one address, as in the test.
- Incomplete requests had no shared limit at all: 256 KiB for each connection. They are now in the same account.
- The server stops reading a connection with 256 KiB unsent, so it does no further work for it, and `TCP_NOTSENT_LOWAT`
  keeps that backlog out of the kernel memory that the peer links share.
- Callers at first skipped the limit while another was evicting. On two cores the test once saw 131.5 MiB held, so they now wait.

## The connection limit

5% of 2 million wallets with two subscriptions each are 8,000 connections a server, against a limit of 4,096. A connection
had two goroutines and kept its largest buffers, up to 64 KiB each. It now has one goroutine and 1,280 bytes; writers start on demand, and
large buffers are pooled. `TestIdleStreamsAreCheap` measures 7.5 KB for both ends, without the kernel's share. A real server with 8,000 subscribed connections grew from 26 to
145 MB of resident memory, and answered all of them after 65 idle seconds. The limit is 32,768, and leaves 1,024
descriptors to the store, which would otherwise fail first.

A full table samples 32 connections instead of keeping them ordered. A source with a fifth of the table escapes the
sample once in 1,300 evictions (calculated).

## Addresses

An IPv6-only wallet failed for two reasons: `net.ResolveUDPAddr` prefers IPv4, and so does `net.Listen`, so the server
did not even bind its IPv6 address. Binding the wildcard for a host name would have exposed `localhost`.

Sending a retransmission to all addresses was nearly removed, because a mutation that disabled it passed the test: the TCP
fallback found the right family too. It stays, since a phone that changes networks would otherwise need four
transmissions, and the test now blocks TCP.

Lookups of one name in a simulated day of constant use (`TestLookupsInADay`):

| State | Before (from the constants) | Now |
|---|---|---|
| The server answers | 1,440 | 4 |
| The server is down | 1,440 | under 400 |
| SERVFAIL from the start | 86,400 | under 2,000 |

## The fallback

It was decided twice, by the exchange for its last retransmission and by the transport for all servers at once. The probe that returns a wallet to UDP was a copy of a
request. Where only inbound UDP is blocked, a copied poll would move the subscription to an address that receives nothing,
so the probe is now a ping, padded to the request's size to find MTU black holes too.

Trying TCP at every first retransmission would, at 2% loss, open about 130 connections a second on each server (calculated),
so only a wallet that has never had a datagram does that.

## A large payment at 1 Mbit/s

1,000 ballots for 25 servers are about 3 MB, so 25 s is the floor. The runs are `TestLargePaymentOverASlowLink`: a router in its own network
namespace with a token bucket and a 64 KiB drop-tail queue, on a machine at a load average of 150 to 400.

| Variant | Result |
|---|---|
| No repeat of an unacknowledged packet | Pending at the default timeout of 11 s |
| + timeouts wait for a slow transfer | Once pending after 31 s, not traced; twice saved in 52 s, with 5.3 and 5.8 MB |
| **+ two transfers at once instead of eight** | 26.8, 27.0, 27.4, 28.9 and 32.3 s, with 3.2 MB |

**Wrong guess: that retransmissions were the whole problem.** A trace of the second row showed none. The 25 connections share the link
unevenly, so some servers had all four transfers while others were still in the first. Votes stayed below 13 for over 10 s,
the servers ended those rounds as abandoned, and the wallet sent the ballots again. A longer time before abstention would only
move the limit to a larger payment. On loopback the smaller first window was lost in the noise: 97 to 156 ms against 107 to 154 ms in the one
undisturbed pair of three.

### Over the limit of 3.5 MB

A run on a loaded machine sent 3.58 MB. The floor is 3.11 MB of requests and up to 0.28 MB of TCP headers. Runs with a trace of each write, reply and
connection, four at a time on six cores, showed four separate faults.

| Seen | Cause | Fix |
|---|---|---|
| Up to 11 requests of 47 or 52 KB instead of 29 or 32 KB, in each run that was inspected | A server that had not yet answered the first transfer had no key coin. It counted as wiped, and got token paths (84846bc). | A transfer by TCP guesses no token paths. |
| 4.85 MB in one run | The first two transfers started together. The second's votes 1 and 13 were 11.8 s apart, the servers abstained, and the ballots were sent twice more. | A transfer starts when a quorum has answered the one before. On a fast link that costs a payment of 257 to 512 coins one round trip. |
| The link idle for 3.6 s, in which the operation's timeout is not extended | Two connections had retransmission timeouts of 9 and 10 s. | They are replaced 1 s after the last slow progress, instead of 3 s. |
| 17 s in which two connections trickled on an idle link | BBR, this machine's default, probably its estimate of a policer's rate. | Wallet connections ask for CUBIC. |

| Variant | Runs | Sent, MB | Time, s | Requests, MB | Dropped packets |
|---|---|---|---|---|---|
| Before | 8 | 3.26 to 3.42, and 4.85 | 26.8 to 47.3 | 3.19 to 3.30, and 4.88 | 1,407 to 2,003 |
| First two fixes | 8 | 3.17 to 3.31 | 26.0 to 36.2 | 3.11 to 3.20 | 1,401 to 1,730 |
| The same with three transfers at once | 8 | 2.98 to 3.40 | 25.2 to 36.7 | 3.03 to 3.15 | 1,069 to 1,645 |
| First three fixes | 20 | 3.13 to 3.39 | 26.6 to 49.0 | 3.11 to 3.20 | 1,220 to 1,750 |
| **All four** | 16 | 3.23 to 3.40 | 26.1 to 30.6 | 3.11 to 3.17 | 747 to 1,022 |
| The same beside six busy loops, with later changes | 16 | 3.29 to 3.38 | 26.4 to 29.1 | 3.11 to 3.17 | 742 to 966 |

With three at once the slowest servers fell further behind: 14 to 34 replies showed the record without the AN, against 6 to 25. Such coins need a repair.
The failed run had no trace; token paths for 20 requests would explain it. Wrong guesses: spurious TCP retransmissions (at most 13 segments a run) and reconnections (none before the fixes).

Progress comes from the server's receipts, not from the kernel's count of unacknowledged bytes, which a proxy that terminates
TCP would hide and which each operating system reports differently.

Not solved, and only calculated: a repair grant of 16,384 coins needs about 30 s of ticket requests at this rate, so its tickets expire and the wallet starts
again from a small grant.

## Misbehaving wallets

Median repair in milliseconds, without and with the misbehavior (`BenchmarkSlowdownBesideMisbehavior`, busy machine):

| Misbehavior | First run | Five fleets at once, twice | At 1e623cb |
|---|---|---|---|
| Unused grants | 14, 164 | 109, 120; 71, 193 | 12, 20 |
| Datagram flood | 14, 12 | 52, 94; 47, 122 | 16, 33 |

The first run preceded 1a01106: a bare bundle header was charged for all the coins that it announced. The fleets of the middle
column disturbed each other, since their phases coincided.

The first test of unread connections checked unminted coins. Those replies are so small that no queue filled, and the test was a CPU flood
instead. On two cores it failed 4 of 5 times: 60 connection goroutines competed with the one that reads datagrams, and an honest check
timed out. Connections now share a semaphore. The test also changed, to large replies and to repeating a repair that reports a late
server, so the semaphore's gain by itself was not measured. The repetition was later removed
([real-process-tests.md](real-process-tests.md#failures-under-load)).
