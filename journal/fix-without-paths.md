# A fix without Merkle paths

## The problem

The restored server's four cores limit the full storm. [Cryptography was 60% of a fix](fix-cpu-time.md), so no tuning could reach the goal of 3 µs.
A fix carried an 80-byte Merkle path for each coin, from which the target computed the root with 7 hashes. The wallet derived the whole tree for that path, with 101.
On real machines the bytes cost CPU time too, in TLS, the kernel and the VMs' packet tunnel.

## The design

- **A fix carries each coin's tag.** The tickets cover the tags, and only the owner can open their boxes, so they authenticate the fix.
- **One issuer sends the roots with its boxes.** The key of a box covers the tags and the issuer's ANs. So if 13 boxes that all cover a coin open under that root,
  a correct server holds the wallet's AN under it. The wallet then derives only 14 ANs. It derives the tree of a coin that any ticket omits, and all trees if any box fails.
- **A payee sends its token's path to every server that has answered without taking its ballot.** Before, it did so only if the server reported no AN.
- The key of a fix hashes the XOR of the 13 shares, in one block, in place of their concatenation.

## What a wrong AN can do

The target no longer knows that an AN belongs to the root. Only a holder of 13 tickets can set one, and that takes 13 ANs, which already suffice to spend the coin.

| Who could be harmed | Why not |
|---|---|
| A payee, whose bound token no longer matches | Its next ballot has the path, which authorizes a vote whatever AN is stored. The payer has gained one round trip of delay, which it could also get by voting for itself. |
| A payee who is told `invalid` | That verdict counts the records' roots, never refusals. |
| A payee whose altered payment gets votes | The payer would need an AN whose token equals a given value. With one AN on all servers that is a collision of 128 bits, as it was before. |
| The other tenants of a host | They are delayed, which this table first missed. A wrong AN keeps the boxes of a whole part closed, [until the host has split it](fix-and-relay-check.md). |
| The next owner | A vote's AN is still verified by its path, and a new record drops the old AN. |
| The owner, by a stranger | The stranger must guess a 64-bit MAC online, on each of 13 servers. Before, a guessed MAC was useless without the AN. |
| The owner, by a fault of its own memory | That server then has a wrong AN, as after a fault of its own disk. The coin still passes on the others, and its next transfer ends the damage. |

The first design also wanted a bit for unverified ANs in the store, so that a server reports them as absent. The payee's rule makes that unnecessary, and no format changed.

## Options and gains

`go test ./internal/server -run NONE -bench PulledFix`, on one core of a busy AMD EPYC machine, alternating. The figures include about 0.3 µs for the test's in-memory disk.

| Change | Gain by itself | Decision |
|---|---|---|
| Tags in place of paths, and the XOR of the shares | 5.6, 5.8, 5.4, 4.8, 5.5 µs before, and 3.8, 3.7, 3.2, 3.2, 3.5 after. By the profile, the paths were 1.3 µs of that, and the XOR 0.2. A coin takes 45 bytes in place of 109. | Built. |
| The roots from an issuer | 14 hashes for each coin in a wallet, in place of 101, for 16 more bytes in the tickets. | Built. |
| The roots stored in the wallet's ledger | The same, without those bytes. It needs a new format, and 16 bytes for each coin in a host's index. | Rejected on paper. |
| Key shares from one AES block in place of SipHash | 0.1 µs by the profile, and nothing that the timing showed: 3.2, 3.7, 3.4 against 3.2, 3.2, 3.5. AES is not constant-time on every processor. | Rejected. |
| A reply's associated data in the frame's allocation | One allocation less for every request. | Built. |
| The tickets' MACs as the key of the fix, without shares | About 0.5 µs. The coins of a fix would travel in clear. | Rejected on paper. |
| One MAC for each result, under a header that a batch shares | About 0.4 µs and 45 bytes, with a second kind of reply. | [Built later](fix-bytes-and-replies.md). |

Wrong guess: that the test of an uncovered coin's root could use any coin. With 24 tickets only the first five roots fit the datagram, so the safeguard's removal went unnoticed until the test used the first coin.
