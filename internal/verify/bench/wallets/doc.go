// Package wallets runs one shard of a benchmark's simulated wallets. Each wallet
// is a client.Client, the engine of the wallet library; the wallets of a shard
// share their UDP sockets and one group-committed log.
//
// A shard has separate sockets for votes, so that no payment queues behind other wallets' repairs. Other datagrams
// wait up to 1 ms to share a system call, and timers of 100 ms or more fire up to 5 ms late. While a shard's cores
// cannot keep up with its repairs, started repairs go first, and other wallets' notices and those timers wait; that
// counts in the heal and notice times. A wallet that reaches 256 coins gets goroutines of its own. The checks run on
// another goroutine, from a queue of timestamped events.
//
// A simulated wallet dials its own TCP connection to a server for the packets that need one. A shard holds as many
// as its descriptor limit allows, less 1,000, and then closes the least recently used. The transport's fallback from
// UDP to TCP for a silent server is still one per shard.
//
// A suspended wallet has no Client. Its state is in a file, and it takes about 200 bytes beside what the checks keep
// for its coins.
//
// With hosts, the shard's wallets are accounts on all of them, and the shard only makes HTTP requests. It repeats
// one after a 5xx status or a lost connection, with the same idempotency key. A late rival's copy is still simulated.
//
// Wallets are split into shards, one process each, and a payment stays inside its shard. A shard's arrival rate is its
// share of the global payee weight, so each payee is as busy as without shards. Payees are dealt so that these shares
// are even, and a merchant's shard gets enough wallets to pay it. Arrivals that still find no payer are counted in
// skipped_payments.
package wallets
