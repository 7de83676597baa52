# Scopes of tokens, and minting on a running host

## Problem

A checkout needed the token that can also spend, and a dashboard did too. Minting in a hosted wallet needed a separate wallet and a payment.

## Scopes

| Option | Verdict |
|---|---|
| Any number of tokens, each with an ID and its scopes | Reasoned only. It needs routes to list and revoke, and a second row format in a store that must also detect its own rollback. |
| Signed tokens that state their scopes | Reasoned only. Revocation needs a row all the same. |
| One token for each wallet and set of scopes | Chosen. |

A scoped token is one more row of today's format, so replacement, the revocation after a rollback and the move to PostgreSQL needed no change, and the tokens of earlier releases are the set of all scopes.
The token starts with its scopes' names. That selects its row with one read, and shows a person what has leaked. The digest covers the names.

A table lists the routes that each scope opens, and a route that it lacks needs a token without scopes. So a forgotten entry fails closed. `payments/{id}` is a read in HTTP's terms, but needs `send`.
`check` and `repair` write to the wallet, but change no owner, and do only what the daemon does by itself, so `read` has them.

A single wallet has no token store, so its scoped tokens are files, like `metrics.token`. They exist only if a flag names them, so an upgrade creates no new secret.

## Minting

The mint key in a request's body would cross the network and reach proxies' logs, and a path in the body would let a token probe the daemon's files. So the route uses the key of `--mint-key`, and is refused without it.
That puts the key on the host for good. The command avoids this: it passes the key over the control socket, which only the daemon's user can open.
