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

## The connection limit

5% of 2 million wallets with two subscriptions each are 8,000 connections a server, against a limit of 4,096. A connection
had two goroutines and kept up to 128 KiB of buffers. It now has one goroutine and 1,280 bytes; writers start on demand, and
large buffers are pooled. `TestIdleStreamsAreCheap` measures 7.5 KB for both ends, without the kernel's share. The limit is 32,768, and leaves 1,024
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

It was decided twice, by the exchange for its last retransmission and by the transport for all servers at once, so one
server with a filtered UDP port moved a wallet back and forth. The probe that returns a wallet to UDP was a copy of a
request. Where only inbound UDP is blocked, a copied poll would move the subscription to an address that receives nothing,
so the probe is now a ping, padded to the request's size to find MTU black holes too.

Trying TCP at every first retransmission would, at 2% loss, open about 130 connections a second on each server (calculated),
so only a wallet that has never had a datagram does that.
