// Package operation decides what a wallet has paid and reported. It has no goroutines, files or clock: a [Storage]
// keeps its records, a client.Client talks to the servers, and the caller of [Machine.Start] steps each [Call].
// Package wallet and the simulator are its two hosts.
//
// # Keys
//
// Every operation has a key. One call at a time holds it, and it is stored atomically with the operation's first
// entries, so a request that finds its key continues the stored operation instead of making another.
//
//   - A caller's key is permanent. Each repeat returns the same outcome, so the caller credits once for each key.
//     The memos of the operation's coins derive from it, so every copy of the wallet recognizes its transfer.
//   - Any other request has an automatic key: its kind and digest. The operation holds that key until its final
//     outcome is reported, once, and the same request is new afterwards. A rotate holds it while it is pending,
//     and a send that is not deferred has its result as soon as it is stored, and holds none.
//
// # Steps
//
// A request acquires its key, looks it up, and if it is new, waits for its driver's approval. It then stores its
// operation, awaits the servers, and reads its result from the stored records, never from the replies.
//
// # Repayments
//
// An all-or-nothing receive is stored with reservations for its own coins and for those of its change. Once every coin
// is decided, one write settles it: that stores the send of its change or refund, and ends the reservations.
// The receive's call does that, or a repeat, a resume or [Machine.StartSettlement].
// The memos of a receive that can pay back have a random salt, so only the copy of the wallet whose memos won pays.
// Record.decideRepayment has the whole rule.
//
// # Transfers between accounts
//
// A send with a [Peer] is stored atomically with its key, and is the promise that its host receives it in that account,
// or else cancels it. Both use one key that derives from the send's ID, so a repeat continues them. No caller's
// cancel takes its coins. The receive is all or nothing, and its change or refund is such a send in turn.
//
// A [Tracker] derives the records from the client's entries. The Storage writes each [Batch] that it returns.
package operation
