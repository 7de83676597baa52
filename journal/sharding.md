# Sharding by coin range

This is a design; it is not implemented.

Every rule concerns one coin, so a range of coin IDs can be a fleet of its own: each operator runs one
process per range, and the 25 processes of a range are peers. Ranges share nothing but the operators and the mint key. Each has its own
epoch, so a restore disturbs only the ranges on that machine, and they heal in parallel.

Each further 60 million coins, 4,000 changes a second and 2 million wallets would be one more range.

What it would take:

- The fleet file lists ranges, and a wallet runs one client per range in which it holds coins. A payment is
  already reported coin by coin, so it needs no transaction across ranges.
- Polls must not multiply by the ranges. Each operator would run front ends that hold the subscriptions and relay
  the repairs of all ranges. A server gets about 6,600 polls a second for every 2 million wallets.
- A wallet's coins scatter over the ranges, so payments and repairs batch less. Size for one coin per request.
- At 100 times, IDs exceed 32 bits. Making the range part of the fleet ID keeps each format as it is.
