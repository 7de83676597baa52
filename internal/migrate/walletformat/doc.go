// Package walletformat reads the wallet databases, token stores and backups of earlier releases. Formats only move
// forward: nothing writes these layouts, and an earlier release refuses a directory that this one has opened.
// Package walletstore defines the current layouts, and the terms used here. Start with [Reader].
//
// Payments and key files have had one format in all releases.
//
// # Version 1, of v0.1.0
//
// The directory has wallet.log instead of wallet.db: the checksummed log of package wal, whose entries are a nonce
// and records, sealed under the key with the info "lodestone wallet log v1". The records are entries (type 1),
// operations (type 2, which ends after the coins) and key releases (type 3, an ID varint). An intent or sent entry
// adds its coin to the operation whose ID is its reference. The content of a backup is those records, uncompressed.
//
// Opening such a directory builds wallet.db, and keeps the log as wallet.log.v1; one with both files is refused.
// Operations keep their IDs and have no claim time. One more operation, without coins, accounts for those that a copy
// spent. A log that ends within its first entry is refused. The wallet gets an unfinished restore, which finds the
// coins that a truncated log or an interrupted restore has left out.
//
// # Version 2, of v0.2.0
//
// wallet.db is a bbolt file with tables 1 to 5 in the bucket wallets-2. Opening it builds a tree file and its index,
// and keeps the original as wallet.db.v2. If wallet.db is a symbolic link, its target is converted in place. So is
// tokens.db, a bbolt file with the bucket token-digests-1. A backup has a gzip stream of records.
//
// In versions 1 and 2, a receive without a key has no request digest, which is added. A send that its own wallet
// received looks like one that was taken back. Package walletstore corrects that, since version 3 kept such rows.
//
// # Version 3, of v0.3.0 and v0.4.0
//
// Both databases are tree files of version 1. Opening one raises that version in one commit, which also rewrites the
// operations that are open or unreported. The others are valid rows of the current format.
//
// Only v0.4.0 stored a result state, and not in every row. A row without one has state 2 if its key is one that
// commands gave themselves ("unfinished-", then "send-" and the request digest, "mint-" and the count, or
// "payment-sha256-" and a hash), but 3 for such a receive that is open; 1 for an open receive, mint or cancel without
// a key; and otherwise 0. The index may lack the terms that follow from that state.
//
// v0.4.0 may also have written a [RollbackRecord]. A restore that is due in it becomes a gap.
package walletformat
