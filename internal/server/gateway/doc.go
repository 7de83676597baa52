// Package gateway is the relay of repairs. It holds the wallets' subscriptions, and for each target one queue of
// repairs, which a pacer drains. For a repair that leaves the queue it collects the tickets, holds the sealed fix
// until the target pulls it, and repeats what the wallet has not answered. Start with [New].
//
// A repair is requested if a wallet has sent an OpCollect for it, and standing if it follows from a subscription.
// A standing repair pushes the tickets of the subscription's recent coins,
// or else a notice that the wallet should ask.
//
// The package has no coin state, no AN and no ticket key, can read neither tickets nor fixes, and may lose all of its
// state. It does no I/O: it takes opened requests, a [View] and link measurements, and returns an [Output].
//
// # Journal format
//
// A record has 110 bytes, in little-endian order. One that is damaged or has another version is skipped. Its fields,
// by offset and with sizes in bytes, are:
//
//   - 0: version (1), which is 1 or 2; the wallet's other server (1); the wallet's port (2)
//   - 4: key coin, subscriber, poll sequence, client (4 each); the other server's process, or in version 2
//     the ID of its separate relay that has the subscription (8)
//   - 28: the wallet's address and the server's local one, each as its length (1) and its IPv6 form (16)
//   - 62: request nonce (12), reply key (32)
//   - 106: CRC-32C of the record (4)
package gateway
