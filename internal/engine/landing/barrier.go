package landing

// The commit barrier replaces the gate while the gate's holders are slow. Both stop further commits.
// The gate also waits until the commits in progress are visible. The barrier proves instead that they
// change nothing that the landing reads. journal/commit-barrier.md has the measurements.
//
// Invariants:
//
//  1. When pgland.close_barrier returns, each customer transaction that can precede the landing in the
//     WAL has its commit record there, is prepared, or is an unarmed writer (gate_arming.go). The feed's marker is written afterwards.
//  2. Every step is validated by its footprint, against each commit that was invisible before the first
//     step. No prepared transaction or open unarmed writer has written an object of that footprint.
//  3. The footprint assumes that a statement reads its target rows under their locks. A view reads them
//     earlier, so the fence writes only those of a view's keys that it has locked in advance.
//  4. A refusal that precedes the validation counts as an error of an early step. See reviewError.

import (
	"context"
	"errors"
	"slices"

	"github.com/pgland/pgland/internal/base/failpoint"
	"github.com/pgland/pgland/internal/cluster/changefeed"
	"github.com/pgland/pgland/internal/engine/plan"
	"github.com/pgland/pgland/internal/engine/rehearsal"
	"github.com/pgland/pgland/internal/engine/seal"
	"github.com/pgland/pgland/internal/sql/analyzer"
	"github.com/pgland/pgland/internal/sql/footprint"
	"github.com/pgland/pgland/model"
)

// maxBarrierWriteCount limits the rows from which the fence completes the footprint.
const maxBarrierWriteCount = 2000

// barrierPolicy chooses between the barrier and the gate for the attempts of one proposal. Only the gate
// can land a proposal whose reads keep changing, so each failure of the barrier gives the gate more attempts.
type barrierPolicy struct {
	failureCount          int
	remainingGateAttempts int
}

func (p *barrierPolicy) recordFailure(usedBarrier bool) {
	if usedBarrier {
		p.remainingGateAttempts = p.failureCount / 2
		p.failureCount++
	} else if p.remainingGateAttempts > 0 {
		p.remainingGateAttempts--
	}
}

// barrierReads is the validation of an attempt that closes the barrier.
type barrierReads struct {
	analysis         *analyzer.Analysis
	since            seal.Since
	preliminaryWatch *seal.Watch
	// lockedKeys is the result of listViewTargets before the fence.
	lockedKeys map[stepKey]bool
}

// choosesBarrier reports whether the attempt is to close the barrier instead of the gate.
func (a *attempt) choosesBarrier() bool {
	isPreferred := a.lander.gate.prefersBarrier.Load() || a.forcedPlan != nil && a.forcedPlan.PrefersBarrier
	return isPreferred && a.barrierPolicy.remainingGateAttempts == 0 && a.fitsBarrier()
}

// fitsBarrier reports whether the plan in place needs the gate, and could close the barrier instead.
func (l *Landing) fitsBarrier() bool {
	_, closesGate := l.planLocks(nil, l.getStrategy() != model.StrategyDirect)
	reads := l.request.Evidence.Footprint
	isComplete := !reads.IsOpaque && len(reads.UntrackedReads) == 0 && (!reads.IsTraced || !l.needsTrace) && !l.keepsOrder && l.evidence.Queue == nil
	steps := &executor{steps: l.steps, schedule: &l.plan}
	return closesGate && isComplete && len(l.request.File.TableLocks) == 0 &&
		l.request.AuthorResult.CountWrites() <= maxBarrierWriteCount && !steps.hasStep(locksUnknownRows)
}

// locksUnknownRows selects the steps that cannot satisfy invariant 3.
func locksUnknownRows(current *step, placement plan.Placement) bool {
	return placement.UsesView && (current.uses.TakesOwnLock || slices.ContainsFunc(current.uses.Tables, func(use footprint.TableUse) bool {
		return use.IsOwn && isLockingUse(use) && (!current.LocksAnchor || use.RootOID != current.anchor.OID)
	}))
}

// watchBarrierReads precedes the transaction's first step. It sets a.barrier, unless the change feed is not running.
func (a *attempt) watchBarrierReads(ctx context.Context) error {
	connection := a.session.GetConnection()
	since, err := a.lander.Index.GetPresent(ctx, connection)
	if errors.Is(err, changefeed.ErrNotStreaming) {
		return nil
	} else if err != nil {
		return err
	}
	analysis, err := rehearsal.Analyze(ctx, connection, a.program, func(analysis *analyzer.Analysis) {
		analysis.IsLivePart = func(footprint.Origin) bool { return true }
	})
	if err != nil {
		return err
	}
	a.barrier = &barrierReads{analysis: analysis, since: since, preliminaryWatch: a.lander.Index.Watch(analysis.Complete(nil, nil).WithoutLockedReads(), since)}
	// The fence then waits only for the last milliseconds of the feed.
	return a.limitFeedWait(ctx, func(ctx context.Context) error { return a.lander.Index.WaitForFeed(ctx, since) })
}

func (a *attempt) closeBarrierWatch() {
	if a.barrier != nil {
		a.barrier.preliminaryWatch.Close()
	}
}

// recordBarrierInputs precedes the fenced steps.
func (a *attempt) recordBarrierInputs() {
	if a.barrier == nil {
		return
	}
	a.transaction.SetRecording(true)
	a.barrier.lockedKeys = a.executor.listViewTargets()
}

// listViewTargets returns the current keys of each statement that updates or deletes through a view.
func (e *executor) listViewTargets() map[stepKey]bool {
	targets := map[stepKey]bool{}
	for index, current := range e.forks {
		if !e.steps[index].LocksAnchor {
			continue
		}
		for _, key := range current.view.ListKeys() {
			targets[stepKey{index, key.Encode()}] = true
		}
	}
	return targets
}

// sealBarrierReads follows the last step, and returns a *ContentionError unless invariants 2 and 3 hold.
func (a *attempt) sealBarrierReads(ctx context.Context) error {
	if a.barrier == nil || failpoint.IsEnabled("defect_unvalidated_barrier") {
		return nil
	}
	for key := range a.executor.listViewTargets() {
		if !a.barrier.lockedKeys[key] {
			return &ContentionError{Kind: ContentionConflict, Detail: "a row began to match inside the fence"}
		}
	}
	reads, err := a.transaction.FinishFootprint(context.WithoutCancel(ctx), a.barrier.analysis)
	if err != nil {
		return err
	}
	if slices.ContainsFunc(a.ungatedWrites, reads.DependsOnObject) {
		return &ContentionError{Kind: ContentionConflict, Detail: "a prepared transaction, or one from before the gate was armed, has written a table that the proposal uses"}
	}
	watch := a.lander.Index.ContinueWatch(a.barrier.preliminaryWatch, reads.WithoutLockedReads(), a.barrier.since)
	defer watch.Close()
	result, err := watch.SealInSession(ctx, uninterruptedQuerier{a.session.GetConnection()})
	if err != nil || len(result.Conflicts) == 0 {
		return err
	}
	return &ContentionError{Kind: ContentionConflict, Detail: "a concurrent commit changed data that the proposal read", Conflicts: result.Conflicts}
}
