# slow-uploads-delay-other-tenant

A model let two hosted wallets announce 64 MiB each and send a byte every few seconds. A third wallet's preview of 1,000 coins [took 119 s](keyless-repairs-hold-all-slots.md#stalled-uploads-a-delay-and-only-from-two-tenants). It is open.

**Cause.** An upload reserves its announced size before it is read, so that two half-read bodies never wait for each other. The budget has room for two of the largest, and each may take 2 minutes.

**Considered, not built.**

- A minimum rate from the announced size ends only uploads that would miss their deadline anyway. A chunked body has no size, and the rate for 64 MiB would refuse honest slow ones.
- Spooling bodies to disk would store payments in clear beside an encrypted wallet.
- Ending the wait at `timeout_ms` would send a large request to the back of the queue at each repeat.

Requests of up to 64 KiB are not delayed. A proxy that buffers requests, as nginx does by default, sends each body at once.
