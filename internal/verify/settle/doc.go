// Package settle runs the network and the faults of workloads on 25 Nodes and their Clients in virtual time, so every
// run repeats exactly.
//
// The tests of the settle target have a few hundred Clients and need no CPU time, so a miss is caused by a timer or a
// lost signal.
//
//	go test ./internal/verify/settle -run GeneratedWorkloads -first-seed 1 -seed-count 200
//
// The tests of overload give each server one slow core, a sync time and bounded input queues, and offer up to twice
// the payments that it can serve. A miss is then caused by work that sustains itself, such as retransmissions.
// -log-progress prints each second's backlog, requests and uses of the cores.
//
//	go test ./internal/verify/settle -run GeneratedOverloads -first-seed 1 -overload-seeds 10 -v
//
// The storms restore one such server beside a machine that stalls.
//
//	go test ./internal/verify/settle -run Storm -storm-wallets 40000 -storm-slowdown 6 -v -log-progress
package settle
