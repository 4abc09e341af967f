package landing

import (
	"context"
	"maps"
	"slices"

	"github.com/pgland/pgland/internal/engine/plan"
	"github.com/pgland/pgland/internal/sql/footprint"
)

// checkDeferredConstraints runs, after phase, the deferred checks that no later part can affect.
func (a *attempt) checkDeferredConstraints(ctx context.Context, phase plan.Phase) error {
	// The file itself may set the timing of constraints.
	if a.keepsOrder || a.transaction.GetCaptureNumber() == 0 ||
		slices.ContainsFunc(a.steps, func(current *step) bool { return current.uses.IsBarrier || current.uses.IsOpaque }) {
		return nil
	}
	tableOIDs := a.listSettledTables(phase)
	if len(tableOIDs) == a.settledTableCount {
		return nil
	}
	a.settledTableCount = len(tableOIDs)
	return a.transaction.CheckDeferredConstraints(ctx, tableOIDs)
}

// listSettledTables returns the root tables whose deferred triggers would do the same
// after phase as at the end of the change: the statements that write them have finished,
// and the code that those invoke writes nothing and reads nothing that later parts write,
// or that the deferred triggers of other statements, which COMMIT could fire first, can write.
func (a *attempt) listSettledTables(phase plan.Phase) []uint32 {
	uses := a.request.Evidence.Footprint.IndexUses()
	laterIndexes := a.executor.listStepIndexes(func(current *step, placement plan.Placement) bool { return !current.IsQuery && placement.Last > phase })
	precedesOnlyReplays := a.program.Queue != nil && a.program.Queue.HasIndependentDeferredCode &&
		!slices.ContainsFunc(laterIndexes, func(later int) bool { return !a.steps[later].isReplay })
	writerIndexes := a.executor.listStepIndexes(func(current *step, _ plan.Placement) bool { return !current.IsQuery && hasNestedWrite(current) })
	pendingIndexes := slices.Concat(laterIndexes, writerIndexes)
	isSettled := map[uint32]bool{}
	for index, current := range a.steps[:len(a.program.File.Statements)] {
		canRunTriggers := a.plan.Steps[index].Last <= phase && !hasNestedWrite(current) && !slices.ContainsFunc(pendingIndexes, func(pending int) bool {
			dependency := uses.GetDependency(current.origin, a.steps[pending].origin)
			return len(dependency.NestedTables) > 0 || dependency.SharesSessionState || dependency.SharesSequence
		})
		canRunTriggers = canRunTriggers || precedesOnlyReplays
		for _, use := range current.uses.Tables {
			if isWritingUse(use) {
				wasSettled, isKnown := isSettled[use.RootOID]
				isSettled[use.RootOID] = canRunTriggers && (wasSettled || !isKnown)
			}
		}
	}
	maps.DeleteFunc(isSettled, func(_ uint32, value bool) bool { return !value })
	return slices.AppendSeq([]uint32{}, maps.Keys(isSettled))
}

// hasNestedWrite reports whether the code that a step invokes can write a table.
func hasNestedWrite(current *step) bool {
	return len(current.uses.TemporaryWrites) > 0 ||
		slices.ContainsFunc(current.uses.Tables, func(use footprint.TableUse) bool { return isWritingUse(use) && !use.IsOwn })
}
