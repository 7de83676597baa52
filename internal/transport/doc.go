// Package transport carries packets between wallets and servers over UDP and
// TCP ([Listener], [Client]), and messages between servers over mutual TLS
// ([Peers]) and from separate relays to servers ([ServerLinks]).
// No send blocks: each queue is bounded and drops what does not fit,
// because the protocol retransmits.
//
// # Framing
//
// On TCP each packet follows its length, 4 bytes in little-endian order. Control packets start with 0 in place of the
// version:
//
//   - 00 01, padding: Ping, by UDP.
//   - 00 02, version: The server's answer to a ping, or to another version.
//   - 00 03, uvarint: Receipt, by TCP: the number of packets above 1,232 bytes that the server has read from this
//     connection. It follows each such packet, and is repeated every 250 ms while bytes of the next one arrive.
//   - 00 04, sequence; 00 05, text: By TCP: the request for a succession; the answer, without text if there is none.
//
// # Limits of TCP connections
//
//   - Connections of one server: Of 32 random connections, the longest idle one of the source with the most
//     connections is closed. A source is an IPv4 address or an IPv6 /64.
//   - Unsent replies of one connection: The server stops reading the connection; it drops further replies.
//   - Unsent replies and incomplete requests of all connections: The sources that hold the most lose connections,
//     oldest data first, until a quarter is free.
//   - Connections being served at once: The others wait in order, and are served about 8 KiB at a time.
//   - Time without a received byte: The server closes the connection.
//   - Time in which no byte of a reply can be written: The server closes the connection.
//   - Time without a receipt or reply: The wallet closes the connection, after at least two round trips.
//   - Time for which a packet is incomplete: The wallet sends nothing more until it is complete, so a corrupt length times out.
//
// A wallet uses TCP keepalive only while a payment is overdue, and for at most 16 s afterwards.
// On Linux it sends an empty message when keepalives are answered again after an outage.
// A packet above 1,232 bytes is never repeated on its connection before its receipt.
//
// # Addresses
//
// A server binds every address of its host name. On Linux that includes those that the machine gets only later, and on
// a wildcard address it answers each datagram from the address that was asked. A wallet uses the address that answered
// last, and sends to up to two IPv4 and two IPv6 addresses when the server is silent.
//
// A wallet sends all datagrams from one socket. Once its send buffer overflows, as with servers on the local
// network that send no ARP reply, it opens one for each server.
//
// A name is looked up only while it is in use, and its last addresses are kept through any DNS failure. The first
// address family that is known is used at once. While no server answers, a wallet that sends looks up one name a
// second, and all of them once an answer has changed. No timeout of a dial includes a lookup.
package transport
