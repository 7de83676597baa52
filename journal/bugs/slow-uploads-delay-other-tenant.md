# slow-uploads-delay-other-tenant

A model let two hosted wallets announce 64 MiB each and send a byte every few seconds. A third wallet's preview of 1,000 coins [took 119 s](keyless-repairs-hold-all-slots.md#stalled-uploads-a-delay-and-only-from-two-tenants).

**Cause.** An upload reserves its announced size before it is read, so that two half-read bodies never wait for each other. The budget has room for two of the largest, and each may take 2 minutes.

**Fix.** An upload that has held its memory for 2 s, while another tenant waits, moves to an unlinked file and reserves again when it is complete.
The file is encrypted under a key that stays in memory, which removes the earlier objection that it would hold payments in clear.
The upload keeps its tenant's share, so a tenant has at most 64 MiB of such files. It notices a waiter at its next bytes, and ends after 10 s without any, which bounds the wait.

**Considered, not built.**

- A minimum rate from the announced size ends only uploads that would miss their deadline anyway. A chunked body has no size, and the rate for 64 MiB would refuse honest slow ones.
- Reserving as the bytes arrive lets two half-read bodies wait for each other, and a client can send 63 MiB at once and then slow down.
- Ending the wait at `timeout_ms` would send a large request to the back of the queue at each repeat.
