// Package subscription tells wallets when to repair. A wallet subscribes with a poll and then waits, holding
// no tickets and sending nothing, until this server pushes a grant to it. Start with [New].
//
// # Journal format
//
// A record has 110 bytes, in little-endian order. One that is damaged or has another version is skipped. Its fields,
// by offset and with sizes in bytes, are:
//
//   - 0: version (1), which is 1; the wallet's other server (1); the wallet's port (2)
//   - 4: key coin, subscriber, poll sequence, client (4 each); the other server's process (8)
//   - 28: the wallet's address and the server's local one, each as its length (1) and its IPv6 form (16)
//   - 62: request nonce (12), reply key (32)
//   - 106: CRC-32C of the record (4)
package subscription
