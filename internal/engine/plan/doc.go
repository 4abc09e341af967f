// Package plan chooses how a proposal lands. It does no I/O.
//
// [Choose] takes what the rehearsal measured ([Evidence]) and what customers are
// doing ([Load]). It builds a few dozen schedules, each of which assigns every step to
// one or more phases, estimates each schedule's chance and time, and returns the
// cheapest. A try in place succeeds with probability
//
//	exp(-Σ rate(row) × max(0, hold(row) - WaitLimit) - Σ ConflictRate(step) × try duration - fence hazard)
//
// A failed try changes only the numbers in Load. The caller then calls Choose again.
//
// Every schedule satisfies these invariants, whatever the estimates are:
//
//  1. A step starts in a phase no earlier than the last phase of each step in its
//     Predecessors. Plan.Order has each step after those on which it depends.
//  2. The same holds for AlignedPredecessors, unless both steps are divided. Then
//     neither the first nor the last phase of the step precedes that of the other. A
//     divided query needs only the latter.
//  3. A step is divided only if it has CanDivide, and uses a view only if it has
//     CanRepair. A view serves a phase before the fence only with CanRestrictEarly.
//  4. A query that depends on any step starts no earlier than PhaseWarm, and a step with
//     NeedsFence no earlier than PhaseFence.
//  5. Plan.IsVerified is true unless Load.CanVerify is. The caller verifies any other
//     schedule, adds it to Evidence.Verified, and calls Choose again.
package plan
