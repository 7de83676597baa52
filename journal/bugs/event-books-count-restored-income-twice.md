# event-books-count-restored-income-twice, events-call-finished-send-unfinished

A tester, a model, kept books by the manual's rule across a restore, and got 20 for a wallet of 10. Another saw `wallet events` call every finished `send` without a key unfinished.

**Cause.** A `restore` operation carries the net effect of the forgotten operations, and no page said to drop those. An event holds its operation as of the commit, which precedes the mark of delivery.

**Fix.** The manual and the example shop drop the operations that the history lacks. An event's operation never has `IsUndelivered`.

**Rejected.** The last surviving ID in `gap.opened` is not enough: `backup --skip-damaged` also loses operations below it, and a reader that has missed the event needs the history anyway.

**Cost.** None.

**Tests.** Both cases, `TestBooksCountARestoredOrderOnce` and `events.txtar`. The first case passed on any sentence about dropping operations; it now applies the rule to the real events.
