package landing

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/internal/catalog"
	"github.com/pgland/pgland/internal/fence"
	"github.com/pgland/pgland/internal/footprint"
	"github.com/pgland/pgland/internal/plan"
	"github.com/pgland/pgland/internal/rehearsal"
	"github.com/pgland/pgland/model"
)

// minReportedHazard is that of a risk that fails about two tries in five.
const minReportedHazard = 0.5

func newLoad(limits fence.Limits, stepCount int) plan.Load {
	return plan.Load{
		Steps: make([]plan.StepLoad, stepCount), WaitLimit: limits.FenceTimeout * 5 / 6,
		FenceTimeout: limits.FenceTimeout, TransactionTimeout: limits.TransactionTimeout,
	}
}

func getShadowObstacle(evidence *rehearsal.Evidence) *model.Refusal {
	if evidence.Shadow == nil {
		return nil
	}
	return evidence.Shadow.Obstacle
}

// Forecast has what [Forecast.PredictPlan] needs besides the rehearsal.
type Forecast struct {
	Limits fence.Limits
	Clock  *TransactionClock
	// Primary is sampled for the Clock.
	Primary catalog.Querier
	// Shadow is as in Request.
	Shadow *plan.Shadow
}

// PredictPlan returns the plan for the traffic at the branch point, and a refusal if no
// plan could succeed on an idle database either. branch is outside a transaction.
func (f Forecast) PredictPlan(ctx context.Context, branch *pgx.Conn, rehearsed *rehearsal.Rehearsal) (*model.Plan, *model.Refusal, error) {
	l := &Landing{
		request: Request{Evidence: &rehearsed.Evidence}, program: rehearsed.Program, steps: listSteps(rehearsed.Program, &rehearsed.Evidence),
		shadowObstacle: getShadowObstacle(&rehearsed.Evidence), heat: &heatMap{},
	}
	l.load = newLoad(f.Limits, len(l.steps))
	evidence := plan.Evidence{Steps: listPlanSteps(l.steps), Shadow: f.Shadow}
	if plan.NeedsHeat(evidence, l.load) {
		l.heat = newHeatMap(l.steps, l.program.Catalog, rehearsed.Evidence.UpdatedKeys, nil)
		samples, err := f.Clock.listSamples(ctx, f.Primary)
		if err == nil {
			err = l.heat.measureLevels(ctx, branch, samples)
		}
		if err != nil {
			return nil, nil, err
		}
		l.heat.fillLoads(l.steps, l.load.Steps)
		l.load.CommitRate = samples.getCommitRate()
		l.load.IsUncontended = rehearsed.Evidence.Footprint.IsKeyed &&
			!slices.ContainsFunc(l.load.Steps, func(load plan.StepLoad) bool { return load.Anchor.RowCounts[0]+load.Other.RowCounts[0] > 0 })
	}
	l.plan = plan.Choose(evidence, l.load)
	report := &model.Plan{Strategy: l.plan.Strategy, Chance: l.plan.Chance, ExpectedMilliseconds: model.ToMilliseconds(l.plan.ExpectedDuration)}
	if l.plan.Strategy == model.StrategyShadow {
		return report, nil, nil
	}
	report.Steps = l.describeSteps()
	report.Risk = l.DescribeRisk()
	if l.plan.Risk.Kind == plan.RiskDuration {
		return report, report.Risk, nil
	}
	return report, nil, nil
}

func (l *Landing) describeStep(index int) (description string, line int) {
	description, line = l.program.Describe(l.steps[index].id)
	if !l.steps[index].IsQuery {
		description = "the statement"
	}
	return description, line
}

// maxDescribedSteps keeps the report of a long file short.
const maxDescribedSteps = 20

// describeSteps lists the steps that do not simply run in the fence.
func (l *Landing) describeSteps() (described []model.PlanStep) {
	for index, placement := range l.plan.Steps {
		var method string
		switch {
		case l.steps[index].rewrite.IsInert:
			method = "is omitted, because it only displays rows"
		case placement.First == plan.PhaseFence && placement.UsesView:
			method = "is searched ahead, and runs in the fence for the keys that match then"
		case placement.First == plan.PhaseFence:
			continue
		case placement.IsDivided() && l.steps[index].IsQuery:
			method = "runs before the fence, and again for the rows that the fence writes"
		case placement.IsDivided() && placement.UsesView:
			method = "is searched ahead, and runs from the least to the most written row"
		case placement.IsDivided():
			method = "runs from the least to the most written row"
		case placement.UsesView:
			method = "is searched ahead, runs before the fence, and must keep its result"
		default:
			method = "runs as written before the fence, and what it reads must not change"
		}
		description, line := l.describeStep(index)
		described = append(described, model.PlanStep{Line: line, Description: description, Method: method})
	}
	return described[:min(len(described), maxDescribedSteps)]
}

// DescribeRisk explains the greatest risk of the current plan in place, with a remedy.
// It returns nil if every risk is small.
func (l *Landing) DescribeRisk() *model.Refusal {
	risk := l.plan.Risk
	if risk.Hazard < minReportedHazard || l.program == nil {
		return nil
	}
	current := l.steps[risk.StepIndex]
	description, line := l.describeStep(risk.StepIndex)
	refusal := &model.Refusal{Reason: model.ReasonContention, Line: line}
	window := risk.Window.Round(time.Millisecond)
	switch risk.Kind {
	case plan.RiskWaiter:
		refusal.Table, refusal.Keys = l.findBusiestRows(risk.StepIndex)
		refusal.Message = fmt.Sprintf("%s locks rows of %s that customers write about %.0f times a second, for %s longer than a customer may wait",
			description, refusal.Table, math.Ceil(risk.Rate), window)
		refusal.Hint = "Split the change into proposals with fewer rows, or write the busiest rows in a last, fast statement."
	case plan.RiskConflict:
		refusal.Message = fmt.Sprintf("what %s reads changes about %.0f times a second, and must stay unchanged for %s", description, math.Ceil(risk.Rate), window)
		refusal.Hint = "Make it fast with an index or a list of keys, or add a condition that excludes the rows that customers write."
	case plan.RiskRepair:
		refusal.Message = description + " cannot be evaluated for the changed rows as fast as customers change them"
		refusal.Hint = "Add indexes on the columns by which it joins and groups rows, and a primary key to each table that it reads."
	case plan.RiskFence:
		refusal.Message = fmt.Sprintf("the fence would take %s, and its slowest part is %s", window, description)
		refusal.Hint = "Make it faster with an index, or split the change into proposals with fewer rows."
	case plan.RiskDuration:
		refusal.Reason = model.ReasonUnsupported
		refusal.Message = fmt.Sprintf("the proposal needs a transaction of %s, and a landing's transaction is limited to %s; its slowest part is %s",
			window, l.load.TransactionTimeout, description)
		refusal.Hint = "Add an index for it, or split the change into several proposals."
	}
	if current.rewrite.Obstacle != "" && !current.CanRepair {
		refusal.Message += ". It cannot run key by key: " + current.rewrite.Obstacle
	}
	if l.shadowObstacle != nil {
		refusal.Message += ". Shadow tables do not help: " + l.shadowObstacle.Message
		refusal.Hint += " For shadow tables instead: " + l.shadowObstacle.Hint
	}
	return refusal
}

// findBusiestRows returns the table of the step's most recently written row, and its most
// recently written keys if the role may read them.
func (l *Landing) findBusiestRows(stepIndex int) (tableName string, keys []string) {
	leastLevel := plan.LevelCold + 1
	for table, rows := range l.heat.stepRows[stepIndex] {
		sorted := slices.SortedFunc(slices.Values(rows), func(left, right *rowHeat) int { return cmp.Compare(left.level, right.level) })
		sorted = slices.Compact(sorted)
		if sorted[0].level >= leastLevel {
			continue
		}
		leastLevel = sorted[0].level
		tableName = table.QualifiedName
		keys = nil
		for _, row := range sorted[:min(len(sorted), maxReportedKeys)] {
			if row.level < plan.LevelCold && slices.Contains(l.request.Evidence.ReadableTables, tableName) {
				keys = append(keys, formatKey(table.Key, row.key))
			}
		}
	}
	return tableName, keys
}

// SelectLongLocks returns the part of the rehearsal's footprint whose rows the plan locks
// before its fence. It leaves out whole tables, which mostly stand for a few rows that
// only the execution finds.
func (l *Landing) SelectLongLocks() *footprint.Footprint {
	locked := l.request.Evidence.Footprint.Select(func(origin footprint.Origin) bool {
		return origin.Part == footprint.PartChange && l.plan.Steps[origin.Index].First != plan.PhaseFence
	})
	locked.Reads = slices.DeleteFunc(locked.Reads, func(read footprint.Read) bool { return !read.IsLocked || read.Filter.IsAll() })
	locked.Writes = slices.DeleteFunc(locked.Writes, func(write footprint.Write) bool { return write.Filter.IsAll() })
	return locked
}
