# Ticket signature

## Problem

The full storm has about 1.4 million wallets with fractured coins. Each needs at least 13 tickets,
so 18.2 million are signed by 24 issuers and verified by one target. To heal in 30 s, that target
must verify 607,000 tickets a second on 4 cores while it serves payments.

## Options

    go test ./internal/ticket -run '^$' -bench . -count 3 -cpu 1

One core of a shared AMD EPYC machine with a load average near 9, Go 1.26. An operation is all
signature work for one two-coin ticket, issuer and target together. The last three columns are
computed, not measured.

| Option | µs per ticket, three runs | Core-seconds per storm | Bytes per ticket | 13 tickets fit a 1,232-byte datagram |
|---|---|---|---|---|
| Ed25519 per ticket | 72.4, 76.8, 76.0 | 1,380 | 69 | with about two coins |
| Ed25519 per Merkle batch of 16 | 4.95, 4.96, 4.93 | 90 | 134 | no |
| Ed25519 per Merkle batch of 64 | 1.97, 2.15, 2.62 | 39 | 166 | no |
| Ed25519 per Merkle batch of 256 | 1.66, 1.69, 1.72 | 31 | 198 | no |
| Pairwise HMAC-SHA256, 8 bytes | 0.96, 0.95, 0.93 | 17 | 13 | with about nine coins |

The HMAC row includes the issuer's second verification, which the signature rows do not need. The
batch rows assume full batches and a target that caches each verified root. Only the pairwise option was
built into the server (its row is from 31ffa28); the others exist as benchmarks in `internal/ticket/signature_benchmark_test.go`.

## Decision

Pairwise HMAC. Ed25519 per ticket misses the target on CPU alone, since most of its cost is
verification on one server. Batching brings the CPU time within a factor of two, so CPU does not decide
between those two. Size does: with 13 signatures and paths, every fix would need TCP. A batch also delays each
ticket until it fills.

## SipHash in place of HMAC

HMAC-SHA256 (31ffa28) was a tenth of the restored server's profile, 5 µs a fix on a VM: two compressions and a state copy for each
of 14 tickets. SipHash-2-4 is a MAC made for short inputs, with the same 64-bit tag. It covers the SHA-256 digest of the claims, under a key
derived from the pairwise secret. Alone (971aaa3), it cut the target's time per repair from 10.2–11.6 µs to 7.8–8.5 µs and a peer's from
2.3–2.7 µs to 2.0–2.3 µs (`go test ./internal/server -run '^$' -bench Repair`, three runs each, side by side).

One AES block as the MAC would be faster still, and was not built: expiry and claims would have to fit 128 bits, which leaves
a collision in reach of a wallet. Endorsements keep HMAC, so that servers of both releases confirm payments together.

## What is lost

A third party cannot verify a ticket. None needs to, because a ticket has one target,
and the target asks the issuer anyway. A target could forge a ticket addressed to itself, but it can
already write its own state. The 8-byte MAC can be guessed only online, at one fix request per 25
guesses of 2^-64 each, and a fix needs 13 of them.
