# Separate relays

`docs/relays.md` is the operator's page, and `docs/protocol.md` has the rules.

## The problem

With many wallets on many machines, a storm's cost is its number of datagrams, and each passes through the machine of a server that also votes.
A model that sent only the packets answered 145,000 fixes a second through 25 four-core servers, and 298,000 to 584,000 through 48 separate two-core machines.
`server/gateway` holds no coin, so it can run elsewhere. Those are the model's figures; [the real ones](#on-separate-machines) are below.

## The design

A relay is its operator's gateway on another machine. To a wallet it is still "server 7", so every set of servers stays 25 bits wide.

| Part | Where |
|---|---|
| The server's identity key signs the relay's key, addresses and expiry. | `fleet/relay.go`, `daemon/relay_links.go` |
| The relay dials each server under an ALPN name of its own, and presents the certificate. | `transport/server_links.go`, `transport/relay_connection.go` |
| A server takes four kinds of messages from it, and divides each operator's allowance. | `server/relaytable` |
| The relay runs a `gateway.Gateway` on a copy of its own server's view. | `server/relaynode` |
| A poll is answered with an address and a session. | `server/frontend/separate_relay.go`, `client/subscription/referral.go` |
| Polls, requests for tickets, fixes and declines for that server follow the session. `client/repair` knows nothing of it. | `client/rpc/separate_relay.go` |

## Departures from the first design

| First design | Built | Why |
|---|---|---|
| Both subscriptions may be at relays. | Only the primary is. | Two lying relays could hide a recovery until the next referral. The backup also has to notice a lost relay, which a server's own link shows. The cost is that half of the idle polls stay on the servers. A storm's datagrams are the primary's, and move. |
| The server wraps a session key for the relay. | Both derive it: HMAC-SHA256 under the relay's key, of fleet sequence, key coin, expiry and a random salt. | It binds the same values, with 20 bytes in each request instead of 52. The relay stores no session. |
| The answer to the first poll refers. | Any primary poll that asks for an answer does, unless the wallet has a repair. | Running wallets then move to a new relay within ten polls. A repair's state is at its gateway, and a waking wallet with a known loss saves a round trip. |
| Relays serve every wallet. | They serve datagrams of wallets with up to 64 coins. | Hosts and large wallets use TCP, and put up to 1,024 coins in a fix, so their packets are not the cost. |
| A wallet's relays are near it. | Not built. | A wallet still draws its primary at random, and the server chooses among its relays by the subscriber's ID. |
| A poll lists recent coins after each payment. | So it does again, for a referred wallet. | A ballot extends only a subscription at the server that gets it. Forwarding that to the relay would need an acknowledgement before the vote's reply. The wallet instead sends two polls for each received payment. |

## Options that were rejected on paper

| Option | Problem |
|---|---|
| Relays as further peers, with indexes above 24 | Every `quorum.Set` and every array by server would need a second meaning, and one missed check would give a relay a vote. |
| A relay builds its view from all servers' status | It would need the membership's rules for vouching. A copy of one server's view makes the two one reporter by construction. |
| Treating a relay's loss as its server's restart | The backup forgets a restart at the wallet's next poll, and a dead relay answers no keepalive. The wallet would be unwatched for up to four minutes. A backup's poll names the relay instead. |
| A keepalive answer from the relay every time | It would add 130 packets an hour. |
| An allowance for each relay | An operator with eight relays would get nine minimum shares. |

## Safety

A relay may do anything with what it has. It has its link key, its session key, the sessions' secrets, boxes, sealed fixes and their sealed results, and a view.

1. **It learns no AN and no ticket key.** A link's role is fixed by the handshake, and a relay's link is not in the table of peers, so no heartbeat can be addressed to it.
   A session's secret is independent of the AN, and the poll that was sealed under the AN goes only to the server. The simulator searches every message to a relay for both secrets.
2. **It cannot install or read an AN.** A box opens only with the ANs that it covers, and a fix is sealed for the target, which checks the tickets with their issuers on peer links.
   A replayed fix is the same idempotent request, within the tickets' 30 s.
3. **It counts toward no quorum.** A server parses only a ping, a status, a request for boxes and pulled fixes from it. None reaches the membership, the votes or a ticket check.
4. **It cannot make a wallet believe that a coin is repaired, paid or lost.** Its keys open only replies to polls and to requests for tickets. A result is sealed by the target.
   The wallet takes neither the server's own incarnation number nor the fleet's load from such a reply.
5. **A false or withheld notice verifies nothing.** A wallet stores a recovery as handled only on the word of two servers: the backup, and the primary's server in its next referral.
   The wallet asks without a notice after three timeouts. The stamp in each referral is the server's, so a relay cannot postpone an audit beyond its session.
6. **Its load on others is bounded.** Each link has a rate limit. A false count of held coins leaves every other operator, and each sibling, half of an equal share.
   A relay that keeps changing its ID starts at most one sweep at a time, and never restarts a recovery's.

A wallet whose relay withholds a recovery, and whose backup is the faulty server, learns of it at its next referral, within 55 minutes. The coin stays spendable meanwhile.
A relay also sees its subscribers' IP addresses, key coins and recent coins, as their primary server did.

A session lasts an hour, although its key coin may be spent at once. An owner who rotates one coin can so hold more subscriptions at a relay than at a server. A full relay subscribes nobody, and its wallets ask without a notice.

A referral lets a server aim a wallet's polls at any address: at most a few datagrams in five minutes unless that address answers under the session.
A wallet sends none to a loopback or private address, unless the server itself has one.

## What a failure costs

| Failure | Who notices | Delay |
|---|---|---|
| The relay is killed or stopped | Each backup, when the link closes. It pushes for the relay's wallets, and tells them at their next poll. | None for a later recovery. |
| It is paused or cut off | The same, after 1.25 s without a status. | Up to 1.25 s. |
| It restarts, or a succession voids its sessions | The wallet, by the hint that answers its next poll. After a restart the backups too, by its ID. | None. |
| It is lost, and the wallet's backup is the restored server | That server, whose subscription journal names the relay. | Up to 2 s from its start. |
| It pings the servers, but serves no wallet or lies | The backup reports the recovery at the next keepalive, and the wallet's polls time out. | Up to 25 s, plus the timeouts. |

A wallet that has left a relay accepts no referral for five minutes, so a bad relay cannot keep it in a loop.

## What was run

| Run | Result |
|---|---|
| 2,019 simulated schedules with relays, from seeds 0 to 29,999 | No violation. 1,005 had a fix through a relay, 853 a reported loss, and 854 a lying relay. Relays stay faulty while the fleet must converge. |
| Two simulated hours of an idle wallet | It renewed its session twice, and the relays refused no request. This run is not among the tests. |
| A restore in virtual time, with 1,500 wallets and 50 relays | 3,368 datagrams passed through relays, and 168 through servers. |
| The same, with every relay falling silent while they held fixes | Every wallet with a backup had repaired within 1.9 s of the loss. |
| 25 idle servers and 25 relays on two cores | A relay took 1.5% of a core and 25 MB. The servers' CPU time rose by 7%. |
| `smoke` with 4,000 wallets and 40 changes a second, on two cores, one run each | It healed in 1.7 s without relays, and in 5.3 s with one for each server, both without a violation. The harness found the second run overloaded: 50 processes had two cores. **That shows no gain, and cannot.** |
| `relay-faults` on 14 cores, one run: 24 kills and pauses among 25 relays during a restore, with delay and NATs | Every check passed, and no payment failed. 24,000 coins healed in 2.5 s, of which a paused relay costs 1.25. |

**Wrong guess: that a relay's link would be up when a peer's is.** A restarted server dials its peers, and no relay. Each relay thus heard of the recovery while it could not reach the target,
and sent its wallets to the servers that could: 5,807 datagrams through servers and 2,888 through relays, in the run above. A relay now dials as soon as its view shows a new process,
and holds its notices for up to 2 s. For the same reason a new process calls no relay lost in its first 2 s.

**Found by reading:** each change of a relay's ID restarted the sweep of the subscriptions. One lying relay could have kept every server's sweep from reaching most wallets.

## What a second model's review found

It read every line against the pitfalls: no AN, ticket key or reply key at a relay, no part in a quorum, and only time lost to a bad one. The first two held. Each fix has a test that fails without it.

| Finding | Fix |
|---|---|
| **Two lying relays could hide a later loss, without any faulty server.** The first states a future incarnation number, which no honest backup refutes, and sends the wallet to another server. The second confirms it, and the wallet stores it. One relay and a faulty backup could do the same. The first design took this for a race with the backup's answer. | A relay's number has a slot of its own in the ledger. It marks coins at once, and counts as no reporter. |
| A referral listed no recovery, so a wallet never heard its primary's server again. | It lists them. A wallet whose relay has stated a recovery asks for a new referral once it is idle, which stores the number. |
| A session outlasts the ownership of its key coin. A payer could keep one at each relay, and evict its payee's subscription with two subscriber IDs. | The subscription with the older session is evicted first. |
| A restored backup did not know its wallets' relays, so a lost one cost them 25 s. | A journal record of version 2 holds the relay's ID in place of the other server's process. |
| A link's rate limit counted bytes, so half a million short frames a second passed it. | Each fix counts too. |
| A stolen key was valid until its expiry. | `server revoke`. |
| The simulator's log printed the address of falsified tickets, so a seed did not replay exactly. | It prints their values. |

| Rejected | Why |
|---|---|
| Counting a relay's word as the backup's | One faulty operator would then be two reporters: its relay and its server. |
| A revocation that the servers pass on | Each operator already has to admit a relay's address, so each may refuse it. A local file needs no message, and also lets an operator shut out another's relay. |
| Moving the backups' polls to relays too | A profile of the restored server in a full storm gave all its datagrams, votes included, 12% of one core in the server's process. Its primary subscribers leave it anyway. |
| Choosing a wallet's servers by distance | Not built or measured. With most wallets in one region, 7 of 25 servers would carry the whole storm, to save about one round trip of 200 ms. |

## On separate machines

**The question.** Does `storm-full` heal faster with 1 or 2 relays for each server than with none, when its wallets are on 180 one-core machines, and what limits it then?
The targets are 10 s without relays and 6 s with them. On one machine relays only add processes to the same cores.
The smallest fleet that answers it has 25 four-core servers, those 180 machines and 50 two-core relays, with an MTU of 1,500.
The prediction is a small gain at best, since the restored server's cores are the limit, and each relay adds a link to it.

**The answer: no gain, and longer tails.** [Another entry](earlier-full-size-figures.md#separate-relays) has the table. Commit cf78631c ran six times on the same VMs, in the order 1, 0 and 2 relays
with server 7 restored, and then 2, 0 and 1 with server 6. The target changed because server 7's host withheld much of its time. Each run had 55 s of load, a restore at 20 s, and no final audit.

| With server 6 restored | No relay | 1 | 2 |
|---|---|---|---|
| 99% healed, s | 13.3 | 14.4 | 14.2 |
| The target serves, s | 5.3 | 5.0 | 5.3 |
| Its busy cores in the bulk, of which user time | 3.1, 1.4 | 3.1, 1.5 | 3.1, 1.5 |
| The coins in its queue, median | 107,000 | 111,000 | 117,000 |
| Its polls a second, quiet and in the bulk | 6,700, 3,200 | 3,400, 1,700 | 3,400, 1,200 |
| Its busy cores before the fault | 1.7 | 1.7 | 1.9 |
| The median other server's busy cores in the storm | 2.2 | 1.9 | 1.9 |

**The bottleneck is the target.** It had a median of over 100,000 coins queued, and was about 14% idle. With two relays the wallets sealed 439,000 fixes a second, and the relays held 1.95 million coins after 5 s.
They then waited for a target that installed 200,000 to 310,000 a second. The polls that it no longer gets saved nothing visible; the further links probably cost as much.
In the one run with a complete breakdown, the storm took 18.5 core-seconds of the target, which had 1.9 spare cores. That is 9.6 s, so no number of relays reaches 6 s on these VMs.

| Why the last coins were late | What the samples show |
|---|---|
| 45.3 s and 37.2 s | One wallet machine in each run had no idle time, with a quarter to a half of it withheld, and lagged by 41 and 12 s. The other 179 had finished by 16.1 and 15.0 s. A referred wallet sends more polls, and two relays push faster, so relays may have contributed. |
| 20.9 s | Not traced. The relays still had 6,000 waiting wallets at 18 s, and no late wallet machine lagged. |
| 74.0 s | The target's host withheld over half of its time. Its queueing stayed above the limit with almost no fixes, so its allowance fell to the floor and it installed under 2,000 coins a second for seconds on end. The tickets of 1.2 million held coins then expired. That regulator is the same without relays, but they had collected those tickets early. |

Runs with relays also had 10,000 to 18,000 other fractures, against 4 and 2,602 without. That was not traced.

**Wrong guess: the packet model's fourfold gain.** The model had no computation, and so no target. Relays raise the rate at which fixes are collected, which would matter with a faster target or several at once. Neither was measured.
