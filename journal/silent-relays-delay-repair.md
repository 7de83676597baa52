# Four silent relays delay a repair by minutes

**Found** by a tester, a model, from one slow round of a load with partial partitions. It is open, and no fix has been tried.

**How it shows.** A wiped server has 13 relays, and a host of 20 wallets cannot reach the first 4. In two runs, 3 and 8 coins were fractured after 60 s, and one still was after 261 s.
If the last 4 are unreachable instead, all heal within 23 s. The coins stay spendable.

**Cause, by reading.** A run takes the first 4 of its grant's relays, and no later run remembers that they were silent. Each silent relay also doubles the timeouts of all later runs.

**Candidates.** Try the relays that have not timed out first, and do not double the timeouts while other servers answer promptly.

**Test.** The case with this file's name is an expected failure. It measures time, so CI leaves it out.
