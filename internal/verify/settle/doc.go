// Package settle tests the general settle target in virtual time. It runs the network and the faults of
// generated workloads on 25 Nodes and a few hundred Clients that need no CPU time, so a miss is caused by a timer
// or a lost signal, and repeats exactly.
//
//	go test ./internal/verify/settle -first-seed 1 -seed-count 200
package settle
