# A fix for a separate relay had no fallback to TCP

Case: `relay-fix-in-mtu-black-hole`. Found by a tester, a model.

**Symptom.** On a path that drops datagrams above 900 bytes, a wallet repaired 20 coins in 31 s with separate relays, and in 1 s without.

**Cause.** A part moves to TCP after three lost copies of its fix. A separate relay takes only datagrams, so the wallet sent more of them until the tickets expired.

**Fix.** The wallet then leaves the separate relay, and repeats the request at its server over TCP.

**Cost.** That server collects the tickets again, and has the wallet's subscription for 5 minutes.

**Not changed.** A part's last request also stays a datagram at a separate relay. Its timeout already moves the part to another server, and leaving on silence would move the subscribers of an overloaded relay to its server.

**Test.** `TestWalletLeavesASeparateRelayThatItsFixDoesNotReach`.
