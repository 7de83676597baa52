# Changes of a relay's certificate went unnoticed

Testers, which are models, found all three.

| Case | Cause | Fix | Test besides the case |
|---|---|---|---|
| `status-shows-expiry-of-replaced-certificate` | Only a connection's first message was a certificate. | Each open link carries a renewal before its next write. A server verifies at most two a second for each link. | `TestServerDropsARelayAtItsExpiryAndAcceptsTheRenewal` |
| `certify-replaces-linked-certificate` | `Save` renamed over the link. | It replaces the target, and refuses a mounted or hard-linked file. | `TestRelayCertificateKeepsLinks` |
| `relay-misses-replacement-of-its-server` | A relay learned successions only over accepted links. | It polls its unlinked servers, with the servers' own code. | None. |

**Cost.** A relay compares about 400 bytes before each write, and opens one connection a second while it lacks a link.
Reconnecting after a renewal would have dropped fixes in flight.

The runbook's `install` and `sed -i` still replace a link. They run as root, so following a link of the server's user would let that user overwrite any file.
