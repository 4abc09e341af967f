// Package landing re-executes a rehearsed proposal on the primary and commits
// it together with its effects and its verdict.
//
// An attempt is one transaction:
//
//	begin, arm the watchdog
//	early steps          (strategy optimistic only)
//	check the lease
//	start the deadline, lock rows, close the gate       -+
//	fenced steps                                         |
//	validate the early steps against the change feed     | the fence
//	overwrite rule, checks, drift limit                  |
//	insert effects and verdict, commit asynchronously   -+
//
// Invariants:
//
//  1. No customer commits a change to anything that the proposal read between
//     that read and the landing's commit. For a fenced step this holds because
//     the gate is closed, or because the step provably reads only rows that are
//     locked. For an early step the change feed proves it once the gate is closed.
//     A repaired check is instead evaluated again for whatever has changed, and
//     so is the list of partitions for which a restricted statement has rows.
//  2. No step depends on a step that runs later but precedes it in the file.
//  3. The watchdog is confirmed running before the first lock. It and
//     transaction_timeout act inside the database, and both end the session, so
//     neither a paused server nor the proposal's code can prolong a customer's wait.
//  4. The commit does not wait for standbys. The caller proves the verdict
//     durable afterwards, with no lock held.
//  5. A refusal comes only from an execution that satisfied invariant 1 as far
//     as it got, or from an error that the proposal's SQL raised in several attempts.
package landing
