# Replacing an operator or a key

The fleet ID was a digest of all keys, so one new key made every server and wallet refuse its data. An operator who left could not be
replaced, and a coin that a power loss caught in mid-transfer stayed fenced, since a rejoin needs all 24 peers.

## Keeping the former operator out

A coin's tag commits to its 25 ANs, so the successor must get the ANs that its predecessor has. Those also key the channel.

| Option | Cost | Result |
|---|---|---|
| HPKE for every request to a successor, or until the wallet has a newer key coin | 58 to 66 µs a frame. A server allows 4,000 a second, which is the whole payment load. A subscription needs a key coin. | Rejected |
| The successor stores another secret, and checks spend tokens by their Merkle path | A second path in every ballot, and a new stored format | Not built |
| A handshake that returns a stateless session ticket | 8 bytes a frame, but a state machine in each wallet | Not built |
| One HPKE secret for each wallet process, mixed into the AN's keys and cached by the server | 32 bytes a frame to replaced servers only; 725 to 756 ns to open, against 736 to 742 ns without it; one X25519 for each process | Chosen |

The times are three runs of `go test ./internal/channel -bench Bound` on 3 cores of a shared AMD EPYC VM, with one cached secret. The cache
holds 1 to 2 million, and its cache misses were not measured. A restart empties it, and it refills within the public-key budget.

The channel was not the only way in. A target can derive the key of every fix from the ticket keys that its peers sent it, and those last as
long as the peers' processes. The simulator's former operator opens a fix unless the issuers draw new keys. Restarting each server would do
that too, but all 25 would reload at once. Ticket boxes needed no change: the former operator can open only its successor's, one share of 13.
Shares that were in flight during the succession still sealed a fix, in 1 of 4,000 schedules. A repair that began before the wallet learned of it now uses another key.

## Spreading it

Successions travel first on each peer link, and block it until they have taken effect. With a periodic download instead, a peer with the
old file could pass the successor's epoch to the old server, and both would then vote under one index in that epoch.

Wallets download single successions, not fleet files, because a file's addresses are unsigned. A flag in replies triggers that, so a current
wallet sends nothing more.

## Two proposals at once

One signature for each sequence number can deadlock: 7 signers of each of two proposals block both. An automatic rule, "switch to a proposal
that has 13 signatures", lets one operator who signs both turn a 12/12 split into two valid successors. The way out is therefore manual, and
limited to 12 operators, one fewer than two successors need.

## Under load

25 plain servers and 4,000 wallets with 120,000 coins shared those 3 cores, at 200 changes a second, in one run each. The CPU was saturated.

| Fault | Failed payments | Lost or unhealed coins | Longest heal of a tracked coin |
|---|---|---|---|
| New operator | 0 of 3,587 | 0 | 66.6 s |
| Wipe, same keys | 0 of 3,587 | 0 | 63.0 s |

The other 23 servers adopted the succession within 154 ms of the first.

A test that alters each field of a fleet file found that the retired keys of a server's second replacement were not verified; they now are.
