// Package pgstore keeps the rows of one host in PostgreSQL, as a rowstore.Store, and lets one process at a time use
// them. Start with [Stage] and [Activate], and then [Acquire]. It stores keys and values as it gets them.
//
// # Tables
//
// They are in the first schema of the connection's search_path.
//
//   - lodestone_rows: The keys and values, as of the last checkpoint.
//   - lodestone_log: One row for each later commit, with its keys and their new values. A null deletes.
//   - lodestone_checkpoint: One row, with the commit count of lodestone_rows and the ID of the current term.
//   - lodestone_terms: One row for each time that a process has acquired the store. It has a random ID, the server's
//     timeline at its start, and the sequence and commit count of the last commit in it. While a term runs, and after its
//     holder has failed, only the log has that count.
//   - lodestone_host: One row, with the format version, a value that identifies the host's key, the current term,
//     its lease, and the latest term that has lost commits.
//
// The format version is 2 while the count of the current term may be outdated, and otherwise 1, which v0.5.0 opens.
//
// A commit adds only its row of the log, so the callers wait for little more than the server's sync. The Store keeps
// the logged changes in memory. Every few MiB, a checkpoint in the background moves the newest change of each key.
//
// # Fencing
//
// A commit is one statement, which locks its term's row, and changes nothing unless that term has not ended and the
// previous commit is the last. So it can be repeated on another connection. A takeover ends the term in the same row, so safety of writes depends on no clock. A checkpoint is fenced
// in the same way by its own row.
//
// Reads come from a cache, and need the lease. The holder counts it from the moment at which it sent its last
// successful renewal. A standby counts a tenth longer, from the moment at which it first saw that renewal. They
// compare no clocks. A Store whose lease has expired, or one of whose commits has failed, is unusable for good.
//
// # Connections
//
// A term uses one server, with a pool each for its lease, commits, checkpoints and reads. It ends if one of them
// has no session and gets none. A timeout covers a stall, and never a whole exchange.
//
// # Lost commits
//
// Each process keeps its position, the highest commit that it has made or seen, in a file of its own. A holder
// overwrites it before it acknowledges a commit, and syncs it each second. A process whose
// position the database lacks records a loss, which also ends the lease. After a change of the timeline, only the
// holder of the last term knows that no commit is missing. A holder knows that its term was the last only if it has not
// been restarted and each takeover awaited a replica, or from Config.IsMoved. Any other process waits for such a
// holder, and then records a loss.
//
// The position file is a JSON object of version 1: term, term_id and commit_count, is_final if this process held
// that term and has made its last commit in it, and that process's random verifier_id if replication was synchronous.
// server_time tells whether a gap is later than the position. Spaces pad it to 256 bytes.
package pgstore
