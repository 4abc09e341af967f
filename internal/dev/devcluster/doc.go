// Package devcluster runs a whole pgland installation on one machine: database
// nodes, servers, branch hosts and receivers, as separate processes on loopback
// ports. It implements `pgland dev`, and it is the library with which tests and
// benchmarks inject faults.
//
//	cluster, err := devcluster.Up(ctx, directory, devcluster.DefaultOptions("bin/pgland"))
//	...
//	defer cluster.Down(ctx)
//	primary, err := cluster.FindPrimary(ctx)
//	err = primary.Kill(ctx)
//	_, err = cluster.Failover(ctx)
//
// There is no supervisor. The directory holds all state, so any program can
// [Open] a cluster that another started, and nothing restarts a killed process
// until the caller does.
//
//	cluster.json    options, ports and secrets
//	effects.jsonl   every delivery that the receiver accepted
//	NAME/           one directory for each process: node1, server1,
//	                branch-host1, receiver, etcd1, ...
//	NAME/output.log its standard output and standard error
//
// A signal goes only to a process whose id, start time and boot id were
// recorded in this directory, to its descendants, or to a PostgreSQL process
// whose data directory is inside this directory.
package devcluster
