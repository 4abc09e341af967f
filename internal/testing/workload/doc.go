// Package workload produces the data and the traffic against which pgland is
// measured. It knows nothing about how pgland works, and judges nothing.
//
// It has three parts, all seeded:
//
//   - [CreateDataset] creates a payments database. Its [Layout] says which
//     accounts customers write, and [Invariants] lists what holds in every
//     snapshot of it.
//   - [Load] is the customers' traffic: an open loop, in which latency counts
//     from the time at which a transaction was due. It follows a failover and
//     reports the [Outcome] of every transaction.
//   - [Generator] writes proposal files, each labelled with its size class and
//     its expected verdict.
package workload
