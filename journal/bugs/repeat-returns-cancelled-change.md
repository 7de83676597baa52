# A repeated receive handed over cancelled change

A tester, which is a model, saw it once. `resume` stored the change of a pending `receive`, and printed "Saved 0.00 of 0.00". `cancel --all` took that change back, and the repeated `receive` then printed its void text.

**Cause.** A repeat rebuilt the payment from the stored send, whatever had become of it. `resume` leaves such a receive's report to its repeat, and said nothing about it.

**Fix.** A repeat has `cancelled_repayment`, without a text, once any coin of the change or refund is taken back; see [the later correction](respent-change-is-reported-as-cancelled.md). `resume` names the receives that it has finished.

**Rejected.** An error: the sale is good, and a shop may cancel unclaimed change on purpose. `change` without its text: programs expect one there. Skipping change in `cancel --all`: the wallet does not know whether a keyed result was read.

**Tests.** `TestRepeatReturnsNoCancelledChange`, and the script `repeat-returns-cancelled-change`.
