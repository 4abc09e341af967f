// Package nodeagent runs beside one PostgreSQL node, and prevents priority inversion:
// a backend releases its locks only when it runs, so the agent gives a real-time
// scheduling policy to each watchdog, and to a guarded backend that customers wait for.
// It also ends a customer's wait by a monotonic clock, and reports the node's pressure
// and free space.
//
// The agent listens on no socket. It logs in to its node as the role pgland, reads the
// guarded transactions from the lock table, and publishes its [Report] in pg_stat_activity.
//
// Invariants:
//
//  1. It acts only on children of the postmaster to which it is connected. It terminates
//     only backends of pgland's own logins that a session of the role pgland guards. Any other
//     child has a priority only briefly, while one of those may be waiting for it: see [inheritance].
//  2. A guarded backend has the priority for a bounded time, whatever its SQL does. If
//     the agent stops meanwhile, the leader terminates that backend.
//  3. A backend that polls for row locks has the priority only in every second interval,
//     so that it cannot starve the holder of those rows.
//  4. No promise except the limit of a customer's wait depends on the agent.
package nodeagent
