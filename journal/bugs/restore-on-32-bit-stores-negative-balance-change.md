# Amounts wrapped in a 32-bit program

A tester, which is a model, restored a wallet of 3,000,000,000 smallest units with a 32-bit build. The history stored the balance change −1,294,967,296, and `rotate --restored` reported that as saved. Reading found three more wraps:

- `send` of named coins wrote a payment above the program's limit.
- Concurrent receives and mints each passed the balance limit's check before any was stored.
- `mobile.SendCoins` and `ReceivePayment` took an `int`, to which gomobile truncates Java's `long`. A count of 2^32 + 1 would pay 1.

**Cause.** An operation's sums were of type `int`, and only the balance was capped. The limit was checked outside the wallet's lock.

**Fix.** The stored sums and prices are `int64`, with the same encoding. The public ones saturate and have `IsCapped`. The limit is checked in the step that stores the intents. A `send` of named coins above it is refused, and the counts of `mobile` are `int64`.

**Cost.** Go code that passes an `int` variable to those two methods must convert it. The Java signatures are unchanged.

**What remains.** A balance change that v0.5.0 has stored wrapped stays in the history. No coin or balance depends on it.

**Tests.** `TestAmountsDoNotWrapOn32Bits` and `TestMobileCountsDoNotWrap`, which CI runs with `GOARCH=386`.
