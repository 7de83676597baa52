# An extensible wire

**Problem.** Version 2 refused any trailing byte or unknown flag, so each addition needed a joint upgrade of all wallets. It dropped
other versions silently, so a mismatch looked like an outage.

| Option | Bytes a message | Result |
|---|---|---|
| Tagged fields | 1 for each field | Too large for a fix. |
| A list of extensions with a length | 1 | Not needed: every message already has a length, from its frame. |
| **Ignore trailing bytes and unknown flags** | 0 | Chosen. Fields can only be appended, and zero must mean absent, because polls and checks are padded. |

A mismatch is announced in the pong, which version 2 already sends for a ping. A wallet thus recognizes a server of version 2 by
its two-byte pong. The reverse is impossible: nothing that a server sends makes a wallet of version 2 name the cause, so the server logs it.

Failing at once on such hints was rejected, since anyone on the path can forge them. A `check` against 25 servers of version 2 therefore
takes its full 10 s before it names them.

Between servers the version is in the ALPN name. The first attempt accepted the peer's name in order to finish the handshake, and
then closed the link; a test showed that the dialing side counted that link as connected. The listener now negotiates no name.
