// Package explorer searches every history of one transfer under the voting rules. It calls the product's own
// functions in packages replica, tally and quorum, and supplies only the network, the faults and the invariants.
//
// Two wallets present one payment. The correct servers form groups whose members take the same steps, so a
// [Scenario] is either a small fleet of single servers, or 25 servers split where a count changes its result.
// In any state a group may
//
//   - take either wallet's ballot, or leave its round;
//   - receive a certificate of whatever the servers have attested at any time in this epoch;
//   - resolve the reports of any set of groups;
//   - restart fenced in a new epoch, with its disk or, within the rollback bound, an earlier one.
//
// One more server lies. It supports every certificate, and gives each query any well-formed report or none.
//
// The search fails with a [Violation] and a shortest trace. It leaves out later generations, stale query replies,
// timers and ANs, which the simulator covers.
package explorer
