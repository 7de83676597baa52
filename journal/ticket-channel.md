# A fix's key comes from its tickets

## Problem

A fix carries the wallet's ANs for the target, so it must be sealed. A wiped target has no AN of the wallet, and so no key coin.
The wallet then used HPKE, which costs the target about 90 µs a frame and is limited to 4,000 frames a second: over 8 minutes for 2 million wallets.

## Options

Only the first and the last were built. The others were rejected by reasoning.

| Option | Cost at the target | Why not |
|---|---|---|
| HPKE for each fix | One X25519 operation | The rate above. It remains for votes without a key coin, and as the fallback of a fix. |
| Peers keep each AN, sealed for the target | None | No server may hold another server's AN. |
| One issuer hands out the key | One PRF | That issuer could open the fix and learn a second server's ANs. |
| Shares that also depend on a nonce of the wallet | As below | The nonce travels in clear, so whoever can get the shares can ask with it. |
| **A share from each of 13 issuers** | 13 SipHash and 3 SHA-256 calls | Chosen. |

    share key = HMAC-SHA256(the issuer's secret for the target, 3), first 16 bytes
    share     = SipHash-2-4-128(share key, epoch | coin | generation)
    secret    = SHA-256("Lodestone ticket key v2" | target | issuers | their shares, by issuer)
    key       = SHA-256(secret | direction)

The frame's header names the coin, the generation and the issuers, and is its associated data.

## Review

This is a review by a model that did not write the design, of commit 76b3039, by reading and with tests. It is not a proof or an expert's audit.
It found no way to break the promise that a fix needs 13 unexpired tickets of the current owner, and none to learn a fix's key within the trust model.

### Who can learn the key

| Party | Has | Lacks |
|---|---|---|
| The owner and the target | All shares | |
| An observer | The header | Every share: each travels in a reply under a key coin's AN or HPKE. |
| The relay, or any 12 issuers | Their own shares and ANs | A 13th share. An AN passes only on its own server, since its Merkle leaf names the server. |
| A payee with spend tokens | The hash of each AN | The ANs. Its vote's AN opens a frame, but a server with a vote issues nothing. |
| An earlier owner | The shares of its own generation, until the epoch ends | Those of a later generation. |

A share authorizes nothing. It opens a channel that serves only fixes, and a fix under it still needs its tickets.
There is no forward secrecy: 13 issuers' secrets, or the ANs that sealed 13 recorded ticket replies, open a recorded fix with all its coins.

### Separation, nonces and replay

- Tickets, shares and endorsements use different labels under one secret, which is drawn for each process and target.
- The share does not cover the tag. A generation can get another tag only through a recovery, which changes the epoch.
- The key repeats for one coin, epoch and set of issuers. Each frame has a random 96-bit nonce, each direction its own key, and a reply is bound to its request's nonce.
- Without the wallet's nonce, a leaked set of shares opens every fix under that coin in the epoch, instead of one. Only the wallet and the target ever hold that set, and both hold the ANs too.
- A replayed fix is checked with its issuers again, and installs the same AN or nothing.

### A check without the ticket's MAC

The issuer is asked only about coins and generations. That loses nothing, because the target has verified the tag under the key of one process and
epoch, counts a verdict only from that process and epoch, and a record keeps its tag within both. The expiry is under the MAC too, and
is compared with the uptime in the verdict. The counting of verdicts was rewritten in 0be057d and read again, with the same result.

### Paths without the writer's lock

| Race | Why it is safe |
|---|---|
| A recovery begins while a ticket is issued | The ticket has the old epoch, in which its issuer never serves again. |
| A recovery begins during a check | The view is published before the store changes, and read again after the coins. |
| The epoch changes between verification and installation | The fix keeps its view, and is compared with the epoch under the lock. |
| A ticket shows an unsynced record | Its reply waits for the log position that is read after the record. |
| A verdict shows an unsynced change | A new vote or record only refuses. A dropped vote was of a dead round, and a fence is set only in a recovery. |

### Defects

None affects ownership. Each has a test that failed before its fix.

| Defect | Effect |
|---|---|
| An answer to a grant proved the subscription's current address, even if the grant had gone to an earlier one | 168 pushes to a forged address for one poll, against a limit of 6. |
| The other replies of a packet could spend the bytes that a poll keeps for pushes | By calculation, up to 6 times the request instead of 3. |
| A duplicate of a poll was charged to the pushes | A few duplicates stopped all pushes until the next poll. |
| Every retry asked the same 13 issuers | With one link of the target down, 99 of 200 coins stayed fractured. A random choice of 15 still left 187 with two links down, since the wallet stopped at 13 tickets. |
| A peer that handled nothing kept echoing its last ping | The limit on unacknowledged bytes never applied. |
| A batch of replies could exceed the largest peer message | The link dropped all of it. |
| Expired subscriptions stayed in a silent target's queue | Memory grew while a server was down. |
| A relayed check under the public key was refused | The audit missed 7 of 10 coins on a server where no key coin passed. |
| An unanswered audit counted as done | The next one came 6 to 9 hours later. |
| Retransmitted fixes filled a slow target's queue | See [slow-target.md](slow-target.md). |

### What remains

- The unknown-key hint and a bundle's header are not authenticated. Whoever sees the traffic can end an attempt or return its grant, which delays a repair.
- Two recorded polls of earlier runs of a wallet displace its subscription until its next poll.
- Grants are advice. A relay forwards a fix without one, and only its queue limits apply.
- One lying issuer can give a wrong share, and so fail each ticket-keyed fix that uses it.
- A wallet whose two subscriptions are both at peers that cannot reach the target gets no grant until one can. With one such peer its repair took up to 90 s.
