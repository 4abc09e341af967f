// Package landing re-executes a rehearsed proposal on the primary and commits
// it together with its effects and its verdict.
//
// [Forecast.Assess] runs in the rehearsal, and verifies the likely schedules.
// [Landing.ChoosePlan] gives package plan its inputs. A landing then runs:
//
//	take the slow views that the rehearsal scanned          (view_maintainer.go)
//	scan the others, on a branch or in a short snapshot     (scan.go)
//	keep them current in two other sessions                 (observer.go)
//	BEGIN, and start the watchdog
//	  parts that lock no existing row                       (executor.go)
//	  SAVEPOINT  <---------------------------------------+  (tries.go)
//	    cold rows, then warm rows                        |  a customer waits
//	    catch up with the change feed  ------------------+
//	    check the lease, lock rows, close the gate          (fence.go)
//	    busy rows, new keys, fast steps and repaired steps
//	    validate the early parts                            (early_reads.go, forks.go)
//	    overwrite rule, checks, drift limit
//	    insert effects and verdict
//	COMMIT, asynchronously
//
// A direct plan has only the fence.
//
// Invariants:
//
//  1. Every step has the result that it would have in the file's order at the commit
//     point. For a fenced step this holds because the gate is closed, or because the step
//     provably reads only rows that are locked. For an early part, and behind the barrier (barrier.go), the change feed proves
//     that its reads are unchanged, or its view proves that its result is.
//  2. No part depends on a part that runs later but precedes it in the file. See steps.go and lock_order.go.
//  3. A transaction commits only a sequence of steps and forms that gave the file's result
//     on a branch, or the file's own. See verification.go.
//  4. Every lock on a customer's row is taken under a [fence.Guard].
//  5. The commit does not wait for standbys. The caller proves the verdict
//     durable afterwards, with no lock held.
//  6. A refusal comes only from an execution that satisfied invariant 1 as far as it got,
//     or from an error that the file's own SQL raised after several attempts had failed.
package landing
