# coin-lists-exceed-memory-limit

An independent tester, a model, posted 30 concurrent checks that each listed one coin a million times. A host with a limit of 256 MiB reached 379.

**Cause.** Two bytes of text became a pointer, its target and a copy. The call then gave up its body's reservation to wait for that of its work, and kept the list meanwhile.

**Fix.** The list is decoded without pointers and keeps its distinct IDs. A body above 64 KiB of a route with `coins` reserves the largest work at once, and a call that has its whole share no longer queues again.

**Rejected.** A limit on the count: the API states none for `check`, and distinct IDs would still accumulate in the queue.

**Cost.** Such a body, which lists about 7,000 coins or more, reserves 32 MiB or its wallet's whole share, so fewer run at once.

**Test.** `TestLargeCoinListKeepsItsReservationForTheWork`, and the case.
