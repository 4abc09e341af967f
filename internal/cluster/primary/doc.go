// Package primary follows the primary of a replicated PostgreSQL cluster and
// proves that commits on it are durable.
//
// [Connect] takes a multi-host connection string and probes every host several
// times a second. The [Pool] sends statements to the writable node on the
// highest timeline. The period in which one node is selected is an epoch. When
// an epoch ends, every socket to that node is closed, including those of
// sessions opened from [Pool.GetConnConfig], so no caller stays blocked on a
// paused or partitioned node. A statement that fails in this way has an unknown
// outcome, and the Pool never retries it.
//
// Selection only provides liveness: for a moment, the selected node can be a
// former primary. Safety comes from [Pool.Confirm], which cannot succeed on a
// node that a majority has left.
package primary
