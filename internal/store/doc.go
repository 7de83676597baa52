// Package store is a server's durable coin table: a flat table in memory, a log
// of its changes, and segment files that checkpoints rewrite. It also keeps the
// witness, which tells whether the disk lost anything. Start with [Open];
// docs/storage.md describes the files.
//
// Every method is safe for concurrent use. A read locks only the coin's segment, and
// no method holds that lock during I/O. The caller keeps other
// writers of a coin out between a Get and the Put that depends on it. A Flush may end
// its batch after any write, so a crash keeps a prefix of the writes.
//
// # Format version 3
//
// Integers are little-endian, and only little-endian machines are supported. Sizes are in bytes. A mark is position
// (8) and checksum (4). internal/store/testdata/version3.golden holds an example of each file.
//
// Manifest, segment, log end and witness are: magic (8), version (4), body, CRC-32C of all before it (4).
//
//   - LODE-MAN: fleet (16), server (1), mark, first log number (8), stamp (4), migration mark (1), metadata
//     length (4), metadata, segment count (4), index (4) and checksum (4) of each segment
//   - LODE-SEG: index (4), block count (4), blocks, mark
//   - LODE-END: the mark of the manifest, and the mark at which the log of a copy or a closed store ends
//   - LODE-WIT: incarnation (8), mark, boot ID
//
// A block of up to 4,096 coins is: coin count (4), has-AN bitmap (8 per 64 coins), generations (1 each; FF from 255
// on), those from 255 on again (4 each), tags (24 each), ANs (16 each, absent if the bitmap is zero), entry count (4),
// and a log entry for each coin that is not idle.
//
// A log file is LODE-WAL, the version of its framing (4), which is 1, CRC-32C (4), batches, and up to 256 KiB of
// zeros. A batch is: payload length (4), CRC-32C of the length seeded with the batch's file offset (4), payload,
// CRC-32C of the payload (4), and the byte A5. The payload is a sequence of records, each after its length as a
// varint. A server's batch has two records: the mark at which it starts with the format version (1), and its entries.
// An entry is flags (1), coin ID (4), and the fields that the flags, given in hexadecimal, select:
//
//   - 01 (Sets the record): generation (4), tag (24)
//   - 02 (Sets the AN): AN (16)
//   - 04 (Clears the AN)
//   - 08 (Round above 0): round (4)
//   - 10 (Has a vote, or a permit for one tag): tag (24), AN (16)
//   - 20 (Fenced)
//   - 40 (Has details): detail flags (1), round of the vote (4), round of the lock (4)
//
// The detail flags are 01 (has a vote), 02 (the vote has an AN), 04 (has a lock), 08 (rejoined), 10 (permits no tag)
// and 20 (permits one tag). Without details, the coin permits any tag, and flag 10 is a vote of its round with an AN.
//
// Three other entries have a value in place of the ID: 80 the stamp, 81 the length of the metadata, which follows, and
// 82 the migration mark. After a start, every write made before the stored stamp is present. The stamp is 0 in an
// empty directory, and once damaged data has been dropped.
//
// Package migrate/storeformat converts the files of earlier versions as they are read. The first start on such a
// directory rewrites its manifest, after which an earlier release refuses it.
package store
