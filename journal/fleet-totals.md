# Counting distinct fractured coins

`fleet status` added up each server's count, so 2,000 coins on two servers showed as 4,000, and a coin with 14 ANs
looked like one with 24. The intersection needs coin IDs from several servers in one place.

| Option | Why not, or result |
|---|---|
| Keep a count per coin up to date over the peer links | Every fix and missed vote would become a message to all peers, in the payment path. Not built. |
| A HyperLogLog or a sample per server | It estimates the union, but cannot find the few coins that are missing on seven servers. Not built. |
| A plain bitmap per server | 7.5 MB at 60 million coins, however few are fractured. Not built. |
| Roaring bitmaps, scanned on demand over the status port | Chosen. 5 KB for 600 coins, 4.8 MB for 2.4 million, 13 KB after a wipe. |

A scan takes 15 to 130 ms at 60 million coins and holds one segment's lock for one block at a time. No list is fetched
while only one server has fractured coins, and an unchanged list costs an HTTP 304.

I expected the comparison to be negligible. For six lists of 2.4 million coins it takes 290 ms, and the first version ran
it at each of the page's samples, every 400 ms. The sampling interval now grows with that time, up to 4 s.

The totals are a separate route, `/metrics/fleet`. In `/metrics`, each of 25 scraped servers would download every list,
and one silent peer would delay every scrape.

## Coins with few ANs are in no danger

I had called coins under 19 ANs "at risk", and the message said that a repair needs 13. That dated from before issuers accepted an owner's proof in place of a stored AN.
A model wiped all 25 servers in turn under an offline wallet (`dormant-coins-called-unrepairable`): its coins, with no AN anywhere, were spendable, and one repair healed them.
The alert told operators to replace no disk until wallets came online, which some never do. It is deleted, not reworded, because it has no response. The counts keep their names for scripts.
