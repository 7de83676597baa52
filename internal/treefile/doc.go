// Package treefile is an ordered key-value store in one file: a copy-on-write B+tree in which
// each link holds the checksum of its child. A transaction verifies every page that it reads, so
// it sees the last commit or fails with [ErrDamaged], and opening a file reads only three pages.
//
// The keys that share their first partitionSize bytes are a partition. A leaf holds rows of one
// partition, so a damaged leaf affects no other. Start with [Create] and [Open].
//
// # Format
//
// Pages have 4,096 bytes, integers are little-endian, and checksums are CRC-32C. Each field below has its size in bytes.
//
//   - Page header: page number 8, kind 2 (1 branch, 2 leaf, 4 meta), entry count 2, further pages 4
//   - Meta, pages 0 and 1: magic 0x4C6F6465 4, version (2) 4, page size 4, partition size 4, root page 8, sequence 8,
//     file ID 8, page count 8, commit count 8, root checksum 4, branch levels 4, checksum of the page so far 4
//   - Log extent, next in each meta page from version 2 on: first page of the ring 8, slot count 4, log ID 8, position
//     of the first record that the tree lacks 8, remainder page 8, page count 4 and checksum 4, checksum of the meta's
//     fields and of these 4. A file without a write-ahead log has zeros and the checksum.
//   - Page map, the rest of each meta page: version (1) 4, overflow page 8, overflow page count 4, overflow checksum 4,
//     runs 3,936 (3,988 in version 1), checksum of the meta's fields from magic to branch levels and of these 4.
//     The runs are varints, padded with zeros: from page 0, the numbers of pages alternately without and with nodes.
//     If they do not fit, they are in the overflow pages. Zeros mean no map. Only [Transaction.Salvage] relies on it.
//   - Branch: For each link: offset of its key from this slot 4, key size 4, page 8. Then for each: the child's first
//     key, page count 4, checksum 4.
//   - Leaf: For each row: zero 4, offset 4, key size 4, value size 4. Then each key and value.
//
// A commit syncs its nodes, writes and syncs both meta pages, and then erases the old root. A power loss must leave
// one meta page intact. Opening takes the newest intact one and rewrites the other. Any other page that no branch
// links is free, except for the map's overflow, the ring and the remainder. The file never shrinks; a backup and
// restore makes a compact one.
//
// # Write-ahead log
//
// After [File.UseWriteAheadLog], a commit of a large file appends one record to a ring of pages and syncs it. Readers
// see the records as memtables above the tree. When the ring is half full, and at Close, a checkpoint commits them to
// the tree as above. Changes whose pages it cannot read become the remainder, which each later checkpoint tries again.
//
//   - Slot: two copies of a page. Position p is in slot p modulo the slot count.
//   - Page: checksum of the rest 4, log ID 8, position of its record 8, checksum of that record 4, index in it 4,
//     its page count 4, a part of the record. The slot after the last record has a page count of 0 in its second copy.
//   - Record: commit count 8, sequence 8, changes.
//   - Changes, also of the remainder: count varint; for each: kind 1 (0 put, 1 delete, 2 start of a partition),
//     key size 1, size of key and value varint, key, value.
//
// Opening repairs a lost copy. It ignores an incomplete last record, and refuses a file with a page of a later one.
//
// # Commit log
//
// A second file, with .commits appended to the name, reveals an older copy of the whole database. Its records have a
// commit count 8, a tag 12, and a checksum 4 of the file ID and those fields. The first has the last commit's count. Its
// tag is "c3", the record count 4 and the Unix time in ms 6. With any other, the log may lack tags. The others, by
// ascending count, have the tags of [Transaction.AddTag] and [File.BackfillTags]. The log is written after a commit and
// never synced, so it can only lag. A record that fails its checksum is ignored.
//
// # Witness
//
// A snapshot of a volume reverts the commit log with the database. The file of [File.UseWitness], on another volume,
// starts with the last commit's count 8, its version (1) 4, and a checksum 4 of the file ID and those fields.
// It is written after the commit's sync and before Update returns, and is never synced.
package treefile
