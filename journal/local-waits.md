# A local wait is no outage

Five cases showed a healthy fleet being blamed for the network of the machine that asked. Each failed before the change
and passes after it. The times are single runs of whole cases on a heavily loaded machine. Options without a number were
rejected by reasoning and not built.

| Case | Before | After |
|---|---|---|
| `round-trip-above-dial-timeout-blocks-payment` | 40 coins pending after 45 s | Saved; the case takes 17 s |
| `dead-name-server-fakes-outage` | "0 servers serve" while a payment succeeds | Passes |
| `captive-portal-addresses-outlast-login` | Receives 37 s after the login | The first `receive` succeeds |
| `tentative-ipv6-address-never-bound` | Never bound, no log line | Passes |
| `server-without-hairpin-nat-calls-itself-unreachable` | "24 servers serve" | 25 |

## A round trip above the dial timeout

A dial ended after 3.5 s, so that a returning server gets a SYN soon. No handshake of 3.8 s could then complete.

| Option | Verdict |
|---|---|
| Double the timeout after each failure | A long outage then ends with the kernel's backoff, which the short timeout exists to avoid. |
| Derive it from the round trip of datagrams | There is none where UDP is blocked. |
| Keep every attempt for 20 s | Six descriptors for each silent server and socket. |
| **Keep one overdue attempt beside the new ones** | Chosen, for wallets and peers. Two descriptors, and the caller still sees a failure at the old time. |

The reply timeout of 5 s was the next limit, and now exceeds two handshakes. A handshake that repeated its SYN overstates
the round trip, which only makes that connection wait longer.

Peer links had three more fixed limits, which allowed about 2.5 s: 5 s for TLS, 4 s of silence, and 0.5 s in which a
simultaneous dial cannot replace a connection. Each now grows with the handshake. The set read restarted its second pass
every 3 s, and the self-check called a server unreachable whose probe could not finish in 3 s; both now allow for the round trip.
So do the 3 s of a ticket check and of a collection, with which no repair ended at a round trip of 3.5 s.

## A slow name server

Every status request had one deadline for the lookup and the server. Pausing that deadline during a lookup would be the
smallest change, but one name whose DNS hangs would then delay every sample of the status page. So `transport.Dialer`
awaits only a name's first lookup, keeps its addresses or its error, and refreshes them in the background. A peer's probe
uses a new `Dialer`, because it tests the name too. A starting server made six lookups of its own name, and now makes one.

The system's lookup waits for both A and AAAA. Always asking for each alone would lose the system's order of preference,
so that happens only after 250 ms without an answer, and the first family is used at once. A server's own start still
waits for both, since it has to know every address to bind.

## A captive portal

A silent server's name is looked up at intervals that grow to 5 minutes. That suits one server that is down. When none
answers, the cause is more likely local, and common to all names. A shorter backoff would cost 25 lookups each time;
instead one name a second is looked up, only while the wallet sends, and a changed answer ends the backoff of the others.
Names with rotating answers would trigger each other without end, so a change that such an early lookup finds does not count.

## An address that arrives late

Retrying the bind would make the socket lists of three listeners dynamic, on the path of every send. `IP_FREEBIND` binds
the address at once, and the kernel delivers to it when it becomes usable. A plain bind comes first, so a machine with
none of its addresses still fails to start. The missing address is a warning in `fleet status` for as long as the machine lacks it. It
changes no exit code, because a name may rightly have another machine's record.

## Servers without an ARP reply

Linux charges a socket for the datagrams that await a neighbor's address, up to 208 KiB for each, so a few stopped machines
on the local network fill a default send buffer. The replacement of a stale port hid that as a stall of half a second. In
`stopped-neighbors-fill-send-buffer`, 184 of 640 payments took over 0.5 s before the change, and 7 after it.

| Option | Verdict |
|---|---|
| Limit the datagrams to silent servers | A burst fills the buffer before any server is known to be silent, and a distant one looks the same. |
| A second socket for silent servers | A server that is only slow then shares the full buffer, and never gets to answer. |
| Always one socket for each server | 50 descriptors and 25 readers for every wallet, and no batched sends. |
| **One for each server after the first overflow** | Chosen. The overflow loses one batch, which is retransmitted. |

## A firewall's table

An online wallet keeps a flow to 2 of 25 servers, so 65,536 entries last for 820,000 wallets. `deploy/notrack.nft` exempts
the wallet port's datagrams in both directions. With `nft` in a network namespace, 100 wallets left no entry with it, and 100 without.
TCP stays tracked, since a server bounds those connections. The rule is not installed by default: it breaks a forwarded port, and a firewall that admits replies only by their state.

## Fixed waits that remain

| Wait | Effect |
|---|---|
| The status page gives a server 1 s. | Above that round trip it shows the server as unreachable. `fleet status` has `--timeout`. |
| A command waits 2 s for a succession's download, and 2 s more at its exit. | Above a round trip of about 2 s only a long-running wallet learns a succession. A command needs the published fleet file. |

## No hairpinning

Taking a peer's word for a server that does not answer would hide a closed status port, and would let one server's word
permit a restore. The control socket now serves the status routes, and the server's own machine asks there first. Whether
others reach the published address remains the job of the [self-check](self-check.md). The first version found the socket
through the owner of the data directory; that `stat` would hang on a stalled volume, just when the status is needed.
