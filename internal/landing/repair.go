package landing

import (
	"cmp"
	"context"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/internal/catalog"
	"github.com/pgland/pgland/internal/decompose"
	"github.com/pgland/pgland/internal/execution"
	"github.com/pgland/pgland/internal/seal"
)

// repairPlan describes a slow check that is evaluated in full before the fence,
// and after that only for the keys that anyone changes. It needs no validation,
// so it passes on tables that never stop changing.
type repairPlan struct {
	step execution.Step
	// units is the check itself, the terms of aggregation, or the tables of grouping or partitioned.
	units       []*decompose.Unit
	aggregation *decompose.Aggregation
	grouping    *decompose.Grouping
	partitioned *partitionPlan
	// summary is set instead if step is the first fenced statement.
	summary *decompose.Summary
}

// isNeverWritten is for checks whose repair treats the change's own writes like
// customers' writes.
func isNeverWritten(*catalog.Table) bool { return false }

// groupRepairPolicy says when a check is repaired by group. That can be slower
// than validating a check whose tables are quiet, so it follows a failed attempt.
type groupRepairPolicy struct {
	isAllowed bool
	// isPreferred alternates while repairs fail.
	isPreferred bool
}

// planRepair returns nil unless step is a check that can be repaired.
func (r *rewriter) planRepair(step execution.Step) *repairPlan {
	if r == nil || r.keepsOrder || step.Kind != execution.StepCheck {
		return nil
	} else if r.groupRepair.isPreferred {
		return cmp.Or(r.planGroupRepair(step), r.planPartitionRepair(step), r.planKeyRepair(step))
	}
	return cmp.Or(r.planKeyRepair(step), r.planGroupRepair(step), r.planPartitionRepair(step))
}

func (r *rewriter) planKeyRepair(step execution.Step) *repairPlan {
	result, sql := &repairPlan{step: step}, r.program.GetQuery(step).SQL
	if unit, err := r.schema.Analyze(sql, isNeverWritten); err == nil {
		result.units = append(result.units, unit)
	} else if result.aggregation, err = r.schema.AnalyzeAggregation(sql, isNeverWritten); err == nil {
		for _, term := range result.aggregation.Terms {
			result.units = append(result.units, term.Unit)
		}
	}
	if len(result.units) == 0 || slices.ContainsFunc(result.units, func(unit *decompose.Unit) bool {
		return !r.canRepair(unit) || (result.aggregation != nil && !hasComparableKeys(unit))
	}) {
		return nil
	}
	return result
}

func (r *rewriter) planGroupRepair(step execution.Step) *repairPlan {
	if !r.groupRepair.isAllowed {
		return nil
	}
	grouping, err := r.schema.AnalyzeGrouping(r.program.GetQuery(step).SQL)
	if err != nil {
		return nil
	}
	if units := r.listTableUnits(grouping.Tables); units != nil {
		return &repairPlan{step: step, grouping: grouping, units: units}
	}
	return nil
}

func (r *rewriter) planPartitionRepair(step execution.Step) *repairPlan {
	if !r.groupRepair.isAllowed {
		return nil
	} else if partitioned := r.planPartitioning(step, r.program.GetQuery(step).SQL); partitioned != nil {
		return &repairPlan{step: step, partitioned: partitioned, units: partitioned.units}
	}
	return nil
}

// listTableUnits returns a unit for the keys of each table, or nil unless all can be tracked.
func (r *rewriter) listTableUnits(tables []*catalog.Table) (units []*decompose.Unit) {
	for _, table := range tables {
		unit, err := r.schema.Analyze("SELECT FROM "+table.QualifiedName, isNeverWritten)
		if err != nil || !r.canRepair(unit) {
			return nil
		}
		units = append(units, unit)
	}
	return units
}

func (r *rewriter) canRepair(unit *decompose.Unit) bool {
	if unit.GeneratesValues || slices.ContainsFunc(unit.Images, func(image decompose.Image) bool { return image != decompose.ImageCurrent }) {
		return false
	}
	for _, source := range listKeySources(unit) {
		if !slices.Contains(r.readableTables, source.table.QualifiedName) {
			return false
		}
		for _, leaf := range r.program.Catalog.ListLeaves(source.table.OID) {
			if leaf.Coverage == catalog.CoverageNone || leaf.RootOID != source.table.OID {
				return false
			}
		}
	}
	return true
}

// checkRepair maintains the result of one slow check.
type checkRepair interface {
	// scan evaluates the whole check. The trackers' logs are already open.
	scan(ctx context.Context) error
	// evaluatePending evaluates the pending keys and clears them.
	evaluatePending(ctx context.Context) error
	// finish returns the query whose rows are those of the check now. It is
	// called inside the fence, when pending has every key that changed. argument is
	// nil if the query has no parameter.
	finish(ctx context.Context) (sql string, argument columns, err error)
}

// activeRepair is a repairPlan in one attempt.
type activeRepair struct {
	checkRepair
	step     execution.Step
	trackers []*changeTracker
}

// openRepairs starts to log the keys that change, before any repaired check reads.
func (a *attempt) openRepairs(ctx context.Context) error {
	for _, planned := range a.plan.repaired {
		repair := &activeRepair{step: planned.step}
		for _, unit := range planned.units {
			repair.trackers = append(repair.trackers, a.newChangeTracker(unit))
		}
		switch {
		case planned.grouping != nil:
			repair.checkRepair = &groupRepair{attempt: a, grouping: planned.grouping, trackers: repair.trackers}
		case planned.summary != nil:
			repair.checkRepair = &summaryRepair{&groupRepair{attempt: a, grouping: planned.summary.Totals, trackers: repair.trackers, needsTotals: true}, planned.summary}
		case planned.partitioned != nil:
			repair.checkRepair = &partitionRepair{partitionTracker: &partitionTracker{attempt: a, partitionPlan: planned.partitioned, trackers: repair.trackers}}
		case planned.aggregation != nil:
			repair.checkRepair = &totalRepair{attempt: a, repairPlan: planned, trackers: repair.trackers}
		default:
			repair.checkRepair = &rowRepair{attempt: a, tracker: repair.trackers[0]}
		}
		a.repairs = append(a.repairs, repair)
	}
	for _, planned := range a.plan.partitioned {
		statement := &partitionedStatement{partitionTracker: &partitionTracker{attempt: a, partitionPlan: planned}}
		for _, unit := range planned.units {
			statement.trackers = append(statement.trackers, a.newChangeTracker(unit))
		}
		a.statements = append(a.statements, statement)
	}
	if len(a.repairs)+len(a.statements) == 0 {
		return nil
	}
	return seal.WaitForCommitsInProgress(ctx, a.session.GetConnection())
}

func (a *attempt) closeRepairs() {
	for _, repair := range a.repairs {
		for _, tracker := range repair.trackers {
			tracker.log.Close()
		}
	}
	for _, statement := range a.statements {
		for _, tracker := range statement.trackers {
			tracker.log.Close()
		}
	}
}

// catchUpRepairs evaluates the keys that have changed so far.
func (a *attempt) catchUpRepairs(ctx context.Context) error {
	for _, statement := range a.statements {
		if err := statement.catchUp(ctx); err != nil {
			return a.program.TranslateError(statement.step, err)
		}
	}
	if len(a.repairs) == 0 {
		return nil
	}
	// A delivered commit can still be invisible. Its keys stay in the log.
	present, err := a.lander.Index.GetPresent(ctx, a.session.GetConnection())
	if err != nil {
		return err
	}
	for _, repair := range a.repairs {
		for _, tracker := range repair.trackers {
			if err := tracker.drain(present.Snapshot); err != nil {
				return err
			}
		}
		if err := repair.evaluatePending(ctx); err != nil {
			return a.plan.program.TranslateError(repair.step, err)
		}
	}
	return nil
}

// finishRepairs runs the repaired checks for the last time. The gate is closed
// and the feed is current.
func (a *attempt) finishRepairs(ctx context.Context) error {
	steps, err := a.replaceRepairedSteps(ctx, execution.StepCheck, execution.WrapCheck)
	if err != nil || len(steps) == 0 {
		return err
	}
	batch := &pgx.Batch{}
	a.transaction.QueueSteps(batch, steps)
	return a.transaction.Send(ctx, batch)
}

// replaceRepairedSteps gives the repaired steps of one kind their final SQL, and returns them.
func (a *attempt) replaceRepairedSteps(ctx context.Context, kind execution.StepKind, wrap func(sql string) string) (steps []execution.Step, err error) {
	for _, repair := range a.repairs {
		if repair.step.Kind != kind {
			continue
		}
		a.guard.SetActivity("repairing a " + string(kind) + " inside the fence")
		for _, tracker := range repair.trackers {
			if err := tracker.drain(nil); err != nil {
				return nil, err
			}
		}
		sql, argument, err := repair.finish(ctx)
		if err != nil {
			return nil, a.plan.program.TranslateError(repair.step, err)
		}
		if argument == nil {
			a.transaction.ReplaceQuery(repair.step, wrap(sql))
		} else {
			a.transaction.ReplaceQuery(repair.step, wrap(sql), argument.formatJSON())
		}
		steps = append(steps, repair.step)
	}
	return steps, nil
}
