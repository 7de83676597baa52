// Package walletstore keeps the seeds, entries and histories of one wallet, or
// of the wallets of a host, in a directory. Start with [Create] and [Open].
// docs/formats.md lists the files, and defines varint, u32 and bytes.
//
// # Keys
//
// Keys derive from the seed of the key file by HKDF-SHA256, with these info strings. The passphrase thus protects the
// database through the seed, and changing it rewrites only the key file.
//
//   - "lodestone wallet rows v2": Seals the rows.
//   - "lodestone wallet index v2": Hashes the index terms.
//   - "lodestone wallet tag", "lodestone key tag KEY", "lodestone request tag KEY": From each wallet's own seed; see Rollback.
//   - "lodestone hosted wallet ID": The seed of the host's wallet with that ID.
//
// # Database
//
// wallet.db is a tree file whose sequence is the wallet count and whose partitions are the wallets. A key is the
// wallet's number as a u32, counted from 0, then a table byte and a suffix. A value is a 24-byte random nonce, then
// the row sealed with XChaCha20-Poly1305, with the key as additional data. Without the seed, the file shows the number
// and size of each wallet's rows, and its operation IDs, which are times. The tables, with their key suffixes and
// rows, are:
//
//   - 1 header (none): The fields of a wallet record, then varints: ledger row count, ledger bytes, bytes that the
//     last compaction left, last operation ID.
//   - 2 ledger (row number, 8 bytes): About 16 KiB of entries at most. Replaying them in order gives the coins and
//     pending transfers. The ledger is rewritten when it has doubled and grown by 2 KiB.
//   - 3 history (operation ID, 8 bytes): One operation.
//   - 4 index (8 bytes of HMAC-SHA256(wallet number, table byte, term), then the operation ID): Empty and not sealed.
//   - 5 summary (operation ID, 8 bytes): Only for an operation of over 100 coins: the operation with its first 100,
//     then the number of all its coins with each status, as varints. History pages read it instead.
//   - 6 catalog (wallet number, 8 bytes): Only under wallet number 2^32 − 1: a hosted wallet's ID as bytes, and a flags
//     byte: 1 its coins have labels, 2 its account is closed, 4 a summary follows, 8 its gap is open, 16 its restore is
//     unfinished, 32 that restore lacks its gap, 64 the values of the owned, sent, incoming, rotating, restored and
//     reserved coins end the row, as varints.
//     The summary is the seed, 32 bytes; varints of the owned, sent,
//     incoming, rotating, suspect and restored coins, the intents, the newest stamp, the last operation ID and the
//     restore ID; and the gap's cause byte. A row without a summary has only flag 2.
//   - 7 incarnations (none): This and the next two are under wallet number 2^32 − 2. A varint for each server; see
//     [Database.ReadInitialIncarnations].
//   - 8 repair state (none): The storedState of package group, which starts with its version.
//   - 9 coin index (row number, 8 bytes): Version byte 1; varints of the first row's number, the bytes of all changes,
//     the floor and the newest stamp; then changes. A change has a flags byte (1 the coin has left, 2 it is sent, 4 it
//     has a repair stamp); varints of the wallet number, coin ID, generation and vote stamp; with flag 4, varints of
//     the repair stamp and repaired server set; and without flag 1 the memo, 8 bytes.
//   - 16 progress (operation ID, 8 bytes): Only for an open operation of over 100 coins, whose own row is then older:
//     the operation without coins; then for each run of its coins a length varint and a coin status, as below.
//   - 20 events (sequence number of the last event, 8 bytes): This and the next are under wallet number 2^32 − 2, also
//     outside a host. Version byte 1; the cursors of the preceding and of the last event, each as varints of its
//     sequence number and its row's random nonce; Unix time in ms varint; then about 16 KiB of events at most.
//     An event has a kind byte and its wallet's ID as bytes. Kinds 1 (new send) and 2 (outcome) add a summary;
//     3 (wallet created) and 4 (closed) nothing; 5 (gap) the restore ID varint and the cause byte; and 6 (recovery)
//     the server byte, and varints of the incarnation, the horizon and its Unix time in ms.
//   - 21 event state (none): Version byte 1; the cursors of the last acknowledged event and of the end of the batch
//     in flight; the varint of the last logged restore ID; and the last logged recovery of each server that has one.
//     The row with ID 1 has the marks of expiry: version byte 1, the Unix time in ms of the last mark, and the varint
//     of the sequence number before each. A log without it starts to count at its next event.
//
// The index terms of an operation are "k" and its idempotency key; "t" if that key starts with "unfinished-"; "o"
// while it has an open coin or is unsettled; "a" while it is an open send with a peer;
// "u" while it has a result state byte; "r", the kind byte and the request digest while it
// has "u" or is an open transfer without a key; for a send, "c", the kind byte and the ID and generation varints
// of its first coin; and for each coin of a receive, cancel or restore, "v" and the varints of ID / 64 and the spent generation.
//
// An operation is in the same commit as its first entries, which makes an idempotency key atomic with its change.
//
// # Hosts
//
// The catalog's summaries and the coin index derive from the ledgers, and change in the same commits. They let a host
// start, and select coins by stamp, without reading a ledger. The index has the latest change of each held coin whose
// stamp is at or above its floor. [Database.LoadCatalog] replays each ledger that has no summary, as in the database of
// an earlier release, and raises the floor above its stamps. A selection below the floor, or one that meets damage,
// reads the ledgers. Both use only ordered keys and atomic commits.
//
// # PostgreSQL
//
// Package pgstore holds the same rows, and the wallet count as its sequence. It has no commit log, so a gap refuses
// no key permanently. Its key check is the key "lodestone database key check". These rows replace files, and all but
// the tokens are under wallet number 2^32 − 2, without a suffix:
//
//   - 30: The content of wallet.rollback, with loss_term and suspends_tokens.
//   - 31: Empty. It exists in place of host.restored.
//   - 32: The fleet file, once it has a succession.
//   - 33: Only in a wallet.db, which it disables: the 16-byte ID of its move.
//   - Tokens: Table 4 of wallet number 2^32 − 3 has the rows of tokens.db. The suffix is 8 bytes of the HMAC of the
//     term "g" and the key up to its first slash, then 16 of that of "n" and the key. The row is the key as bytes,
//     then the value.
//
// # Records
//
// A record starts with a type byte. A database row has the same fields without it.
//
//   - 1 (Entry): kind byte, flags varint, coin varint, generation varint, then the fields that the flags select
//
//   - 4 (Operation): kind byte; if 128 is added to it, a result state byte;
//     ID varint, Unix time in ms varint, idempotency key bytes, request digest bytes, server
//     set varint, coin count varint; for each coin: ID varint, generation varint, status byte; claim time in ms or 0,
//     varint; balance change as a varint of its 64-bit two's complement; if 64 is added to the kind byte, the value of
//     the uncertain coins as a varint; if 16 is added, the restore ID at the start of a mint as a varint; if 32 is
//     added, an extension: a flags varint, then with flag 1 a summary's value for each status, as varints; with flag 2
//     a repayment: state byte (0 due, 1 none, 2 change, 3 refund, 4 withheld), and varints of the price, the linked
//     operation's ID, the count of the change's coins, and the ID and generation of each; and with flag 4 a peer: its
//     account's ID as bytes, and varints of the amount that it keeps and of its restore ID
//
//   - 5 (Wallet): ID bytes, empty outside a host; seed, 32 bytes; flags byte: 1 its coins have labels, 2 its account
//     is closed
//
//   - 6 (Lost keys): their tags as bytes; only in a backup, and only if there are any
//
//   - 7 (Repair state): the row of table 8 as bytes; only in the backup of a host
//
//   - Entry kind: 1 intent, 2 saved, 3 rejected, 4 sent, 5 spent, 6 unconfirmed servers, 7 checked, 8 adopted from a
//     copy or a scan, 9 recreated from a backup, 10 restore progress, 11 restored, 12 server recovery with its horizon
//     as the stamp, 13 audit due at the stamp, 14 gap with its restore ID as the reference and its cause as the stamp,
//     15 gap state, whose stamp also has the flags 256 open, 512 open before, 1024 restoring before;
//     16 move confirmed, 17 a payment of a future generation was refused, 18 reserved, 19 released.
//     The causes are 1 restore, 2 older copy, 3 copy, 4 unexplained transfer, 5 move.
//     In kind 7, a stamp is an incarnation number that only the server itself
//     has stated, and the reference is the epoch of that reply.
//
//   - Entry flags: 1 unconfirmed server set varint; 2 reference varint; 4 token count byte and 16 bytes each; 8 mint
//     signature, 64 bytes; 16 server byte and incarnation count varint; 32 memo, 8 bytes; 64 stamp varint; 128 repair
//     stamp and repaired server set, varints; 2048 value varint.
//     These have no field: 4096 the coin is reserved; 256 the coin is restored; 512 it is restored until
//     a move is confirmed; 1024 the memo derives from an idempotency key
//
//   - Operation kind: 1 send, 2 receive, 3 mint, 4 cancel, 5 rotate, 6 repair, 7 restore, 8 spent by a copy
//
//   - Result state: 1 no call has returned the final outcome; 2 none has delivered it; 3 as 2, and a resume has taken
//     it up; 0 the original of a copied wallet may have delivered it, which v0.5.0 reads as reported.
//     Without that byte the operation is reported, or no report is due because of a key.
//
//   - Coin status: 0 open, 1 saved by this wallet, 2 gone to another, 3 saved by another operation or a copy of this
//     wallet, 4 invalid. If 128 is added to it, the 8-byte memo under which a copy saved the coin follows.
//     If 64 is added, another mint has won the coin's ID. If 32 is added, the receive may have got the coin.
//     If 16 is added, the coin's value follows as a varint, after any memo. Otherwise it is 1.
//
// A server set has bit *i* for server *i*. An operation ID is the Unix time of its commit in microseconds, or the next
// free number. If the clock is behind the history, IDs skip ahead by a random part of a second.
//
// # Rollback
//
// The commit log of wallet.db has a tag for the idempotency key of each send and mint: the first 4 bytes of the wallet
// tag, then the first 8 of the key tag. The tag of any other key holder has those 4 bytes, the first 5 of the request
// tag, and the first 3 of SHA-256(request tag, kind byte, request digest), whose last has its lowest bit cleared.
// With the lowest bit of its last byte inverted, a tag records the key's release.
// Opening adds the stored and the lost keys that the log lacks: it reads the whole history if the log is new or cut short, and
// otherwise, if the log missed commits, the operations since its last write.
// When the log shows wallet.db to be an older copy, the lost tags go into wallet.rollback, as lost_keys
// in base64. So do those of the
// operations that a replacement of a damaged wallet lacks, those in a restored backup, and those that it lacks of the log in its directory. A converted database has file
// ID 0 and commit count 1, so the return of its source is a rollback of every commit since the first.
//
// The witness of wallet.db is lodestone-wallets-UID/NAME in [Config.WitnessDirectory]. UID is the directory's owner, and
// NAME the first 16 bytes, in hexadecimal, of the key "lodestone witness INODE BIRTH PATH" of wallet.db,
// where BIRTH is the sum of its birth time and generation. The
// file has the fields of package treefile, then PATH, which is absolute and has no links.
// The witness of tokens.db has the same form, with a seed of zeros.
//
// wallet.rollback is a JSON object of version 2. gap is the latest one of the whole directory, and restore_due is true
// until every wallet has it. had_restored_file says whether host.restored is older than that gap. database_id is the
// inode of wallet.db, and its birth time or generation. Another identity, or a missing wallet.rollback, shows the database to be a copy.
// Version 1 has only restore_due and lost_keys.
//
// # Earlier formats
//
// Package walletformat reads them. [Open] converts a directory for good.
package walletstore
