# Four silent relays delayed a repair by minutes

**Found** by a tester, a model, from one slow round of a load with partial partitions.

**How it showed.** A wiped server had 13 relays, and a host of 20 wallets could not reach the first 4. In three runs, 3 to 8 coins were fractured after 60 s, and one still was after 261 s.
On a scripted fleet, a wallet that reached one relay of 13 took up to 43 minutes to try it.

**Cause.** A run tried 4 relays in turn, and the next run took the same 4, or 4 at random. Each silent relay doubled the timeouts of all later runs, up to 40 s for one relay.
A run without a grant used the list of relays in a refusal only to shorten its own 4.

**Fix.** After two relays in a row have timed out, a run sends a check of one coin to all servers that it could use, at most twice. If any answers, there is no queue at the wallet:
the timeouts return to their first value, and servers that answered replace the silent relays. If none does, the doubling continues as before. A run whose grant names no relays, or that ignores its grant, prefers those that the previous run's refusal named.
With 12 of the 13 relays silent, the script's coins healed in 11 s.

**Not built.** Remembering silent relays across runs still costs 12 timeouts in turn, and the memory needs an expiry. A probe after the first timeout would make all wallets of a lost relay send to every server.

**Cost.** Up to 48 small requests, once in a run that has lost two relays. A wallet without a key coin sends them by TCP.

**Tests.** `TestWalletFindsItsOnlyReachableRelay` fails without the fix, and so does the script. `TestRelayTimeoutsStillDoubleBehindAQueue` guards the backoff.
`TestWipedServerGetsFewPublicKeyFrames` counted every check as a claim check while all relays were silent. It now also expects one probe for each probed server.
