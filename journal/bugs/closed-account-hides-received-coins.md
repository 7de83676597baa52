# closed-account-hides-received-coins

An independent tester, a model, closed a hosted account with `allow_coins` while its `receive` waited for the servers. The call answered 410 without a result, as did its repeat, although it had taken the coins.
The restored export called them `already_received`, so nothing ever reported the payment.

**Cause.** The closure ended running calls after their ballots were sent, and then refused every request, also the repeat of a stored one.

**Fix.** The closure refuses new changes with `ErrBusy`, drives the pending transfers to their outcomes, and closes only when there is none. A call that it ends all the same answers from its stored operation.
A closed account answers the repeat of a stored transfer. It never repeats a `send`, whose result is a secret.

Answering 410 with a pending result would have passed the script, but the export draws new memos, so still no call would have said `saved`.

**Cost.** Without a quorum, an account with a pending transfer cannot be closed; replacing its token locks its user out meanwhile. A closure that is applied again after a restore does not wait.

**Test.** `TestClosureFinishesTransfersAndKeepsTheirResults`.
