// Package flow holds the parts from which wallets and servers build their flow control.
//
// Three rules apply to every user:
//
//   - A late reply counts. A timeout starts a retransmission and closes no request; see [Requests].
//   - A timeout follows the round trip to its own peer, so each peer has an [Estimator].
//   - Queueing is the delay above a [Baseline], which follows a route change.
//
// A [Window] bounds the work in flight, a [TokenBucket] its rate, and a [Backoff] spaces its retries.
// Nothing here reads a clock or draws a random number, and nothing is safe for concurrent use.
package flow
