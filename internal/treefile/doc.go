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
//   - Page map, the rest of each meta page: version (1) 4, overflow page 8, overflow page count 4, overflow checksum 4,
//     runs 3,988, checksum of the meta's fields from magic to branch levels and of these 4. The runs are varints, padded
//     with zeros: from page 0, the numbers of pages alternately without and with nodes. If they do not fit, they are in
//     the overflow pages. Zeros mean no map. Only [Transaction.Salvage] relies on it.
//   - Branch: For each link: offset of its key from this slot 4, key size 4, page 8. Then for each: the child's first
//     key, page count 4, checksum 4.
//   - Leaf: For each row: zero 4, offset 4, key size 4, value size 4. Then each key and value.
//
// A commit syncs its nodes, writes and syncs both meta pages, and then erases the old root. A power loss must leave
// one meta page intact. Opening takes the newest intact one and rewrites the other. Any other page that no branch
// links is free, except for the map's overflow. The file never shrinks; a backup and restore makes a compact one.
//
// # Commit log
//
// A second file, with .commits appended to the name, reveals an older copy of the whole database. Its records have a
// commit count 8, a tag 12, and a checksum 4 of the file ID and those fields. The first has the last commit's count. Its
// tag is "c2", the record count 4 and the Unix time in ms 6, or "lodestone c1" if the log may lack tags. The others, by
// ascending count, have the tags of [Transaction.AddTag] and [File.BackfillTags]. The log is written after a commit and
// never synced, so it can only lag. A record that fails its checksum is ignored.
package treefile
