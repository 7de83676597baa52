# `cancel -` locked the wallet before it read its input

A tester, which is a model, noted it as a lead, and `cancel_input.txtar` reproduced it.

**Symptom.** While `cancel` waited for its payment, every other command exited with 8, also the one that was to write that payment.

**Fix.** It reads the payment first, as `receive` does.

**Cost.** An error of the input or the flags now precedes one of opening the wallet.
