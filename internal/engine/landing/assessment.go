package landing

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/pgland/pgland/internal/engine/execution"
	"github.com/pgland/pgland/internal/engine/fence"
	"github.com/pgland/pgland/internal/engine/plan"
	"github.com/pgland/pgland/internal/engine/rehearsal"
	"github.com/pgland/pgland/internal/sql/catalog"
)

const (
	// maxAnalyzedSteps is the number of a file's slowest steps that can be rewritten.
	maxAnalyzedSteps = 40
	// maxDividedWrites is the size up to which the rehearsal lists every written key.
	maxDividedWrites = 100_000
	// maxReplayedWrites bounds the memory of a comparison.
	maxReplayedWrites = 1_000_000
	// minAnalyzedDuration applies to the statements of a file with over maxAnalyzedSteps steps. An analysis takes about 25 ms.
	minAnalyzedDuration  = 500 * time.Microsecond
	minBulkWriteDuration = 500 * time.Millisecond
)

// busyConflictRate stands for reads that customers keep changing.
const busyConflictRate = 100

// Forecast has what the planning of a rehearsed proposal needs besides the rehearsal.
type Forecast struct {
	Limits fence.Limits
	Clock  *TransactionClock
	// Primary is sampled for the Clock.
	Primary catalog.Querier
	// Shadow is as in Request.
	Shadow *plan.Shadow

	// queuesColdTables is false except in tests.
	queuesColdTables bool
}

// Assess sets the Rewrites and Schedules of rehearsed.Evidence. replay must be at the end of
// an execution of the file as written. A branch shows which rows are busy, but not which
// reads keep changing, so Assess verifies the best schedule both if all reads of written
// tables do, and if only those do that must.
func (f Forecast) Assess(ctx context.Context, rehearsed *rehearsal.Rehearsal, replay *rehearsal.Replay) error {
	rehearsed.Evidence.HasFinalSchedules = rehearsed.Result.CountWrites() > maxReplayedWrites
	p := newPlanner(rehearsed.Program.File, &rehearsed.Evidence, f.Shadow, f.Limits)
	p.program = rehearsed.Program
	isFast := execution.SumDurations(p.evidence.Durations) <= f.Limits.GetStepBudget() && p.forcedPlan == nil
	if isFast || !p.load.CanVerify {
		return nil
	}
	err := (&assessor{planner: p, Replay: replay}).findRangedSequences(ctx)
	if err != nil {
		return err
	}
	// The strategy is chosen first, because newAssessor can read a million rows.
	candidates := listCandidates(rehearsed, f.Limits)
	if len(candidates) == 0 {
		p.setProgram(rehearsed.Program)
		p.updatePlan()
		if !p.needsVerification() {
			return nil
		}
	}
	a, err := newAssessor(ctx, p, replay)
	if err == nil {
		err = a.analyzeSteps(ctx, candidates)
	}
	if err != nil {
		return err
	}
	a.setProgram(rehearsed.Program)
	err = a.estimateViews(ctx)
	if err == nil {
		err = a.Rewind(ctx)
	}
	if err == nil {
		err = f.measureLoad(ctx, a.Session.GetConnection(), p, rehearsed)
	}
	measured := slices.Clone(a.load.Steps)
	for index, current := range a.steps {
		if current.CanRepair && current.readsWrittenValues(&f.Clock.tables) && !current.isBulkWriteOfOneTable() {
			a.load.Steps[index].ConflictRate += busyConflictRate
			a.load.Steps[index].PartConflictRate += busyConflictRate
		}
	}
	for _, loads := range [][]plan.StepLoad{a.load.Steps, measured} {
		a.load.Steps = loads
		if err == nil {
			err = a.verifyPlan(ctx)
		}
	}
	a.storeEvidence()
	if err != nil {
		return err
	}
	return f.assessQueue(ctx, a, rehearsed)
}

// isBulkWriteOfOneTable needs s.CanRepair. The ages of such a statement's rows predict its conflicts well,
// and a verification for other conflicts would take seconds. The landing verifies one if it meets them.
func (s *step) isBulkWriteOfOneTable() bool {
	return !s.IsQuery && s.KeyedDuration >= max(minBulkWriteDuration, s.ScanDuration) && len(s.tree.ListInputs()) == 1
}

func (a *assessor) storeEvidence() {
	a.evidence.Schedules = a.verified
	a.evidence.HasFinalSchedules = !a.load.CanVerify
	for index, current := range a.steps {
		rewrite := current.rewrite
		rewrite.ScanDuration = current.ScanDuration
		rewrite.KeyedDuration = current.KeyedDuration
		rewrite.FixedDuration = current.FixedDuration
		a.evidence.Rewrites[index] = rewrite
	}
}

// listCandidates returns the indexes of the steps that are worth rewriting.
func listCandidates(rehearsed *rehearsal.Rehearsal, limits fence.Limits) []int {
	durations := rehearsed.Evidence.Durations
	indexes := listIndexes(len(durations))
	if rehearsed.Result.CountWrites() > maxDividedWrites {
		fitsShadow := rehearsed.Evidence.Shadow != nil && rehearsed.Evidence.Shadow.Restriction == nil
		indexes = slices.DeleteFunc(indexes[len(rehearsed.Program.File.Statements):], func(index int) bool { return fitsShadow || durations[index] <= limits.GetStepBudget() })
	}
	if len(durations) > maxAnalyzedSteps {
		indexes = slices.DeleteFunc(indexes, func(index int) bool {
			return index < len(rehearsed.Program.File.Statements) && durations[index] < minAnalyzedDuration
		})
	}
	slices.SortStableFunc(indexes, func(left, right int) int { return cmp.Compare(durations[right], durations[left]) })
	return indexes[:min(len(indexes), maxAnalyzedSteps)]
}
