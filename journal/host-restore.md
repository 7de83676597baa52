# Restoring a whole host, and moving one wallet out

## Problem

Each hosted wallet scanned alone. Servers admit 33.5 million coin IDs a second, so 100,000 scans of 60 million IDs would take more than a day. The target is 10 minutes.

## Options

| Option | Result |
|---|---|
| Many find keys in one request | Not built. A label is an AES keystream of its wallet, so 14 servers would each compute 6 × 10^12 labels. |
| One find key for the host, and a wallet number in the memo | Not built. One ordinary scan would do, but it finds no existing coin, an exported seed must still find its coins alone, and the number would take 17 of the 40 bits that tell copies apart. |
| Download every label once, and match on the host | Chosen. It needs one flag on the wire and changes no stored data. The host's work still grows with wallets × coins. |

One server lists a page, and the others compare a digest. That digest covered only versions; here it also covers the labels, or one server with a damaged memo would hide a coin.
From 16 restoring wallets on, the download costs the servers' rate limit about as much as their own scans.

## Measurements

One run each, on three cores of a shared AMD EPYC machine that also ran all 25 servers. The backup predates every coin, which is the worst case.

    go test ./wallet -run '^$' -bench HostRestore -benchtime 1x -timeout 30m -host-wallets 100000 -host-coins 30 -fleet-coins 6000000
    go test ./internal/client/restore -run '^$' -bench FindMatches

| 100,000 wallets of 30 coins among 6 million | Wall clock | Host CPU |
|---|---|---|
| Import and open | 7 s | |
| Download and match | 239 s | 474 s for the match |
| Check and store the 3 million coins, partly beside other tests | 776 s | About 750 s with all else, of which 306 s are HPKE, since a wallet without coins has no key coin |

Every wallet ended with its 30 coins, and the peak resident size was 2.2 GB. Matching one wallet against 60 million labels took 58 ms on a busy core.

**60 million coins were not run**: 25 such servers did not fit the machine. Only the download and the match grow with the fleet, which gives about
5,500 core-seconds. Ten minutes therefore need at least 10 cores, and three need half an hour. AES is 57% of the match, so only a change of the memo would gain much.
The checks would be cheaper with one channel for all wallets of a host.

## The export

A token that spends must not reveal a seed, because replacing it would revoke nothing. An export under a passphrase that the caller chooses does reveal one.

| Option | Verdict |
|---|---|
| Require the backup token | On an encrypted host that token reads only ciphertext, and would gain every tenant's coins. |
| Transfer the coins to a new seed | Not built. It needs a quorum, and a stored second seed to survive a crash. |
| Close the account first | Chosen. The token then gets only coins that it could have spent. The ID is never reused, since it determines the seed. |

Only the same passphrase can repeat the export, or a token that leaks later would read the seeds of users who have left.
