package landing

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/internal/engine/plan"
	"github.com/pgland/pgland/internal/engine/rehearsal"
	"github.com/pgland/pgland/internal/sql/footprint"
	"github.com/pgland/pgland/model"
)

// minReportedHazard is that of a risk that fails about two tries in five.
const minReportedHazard = 0.5

// PredictPlan returns the plan for the traffic at the branch point, and a refusal if no
// plan could succeed on an idle database either. branch has none of the rehearsal's writes.
func (f Forecast) PredictPlan(ctx context.Context, branch *pgx.Conn, rehearsed *rehearsal.Rehearsal) (*model.Plan, *model.Refusal, error) {
	p := newPlanner(rehearsed.Program.File, &rehearsed.Evidence, f.Shadow, f.Limits)
	p.setProgram(rehearsed.Program)
	err := f.measureLoad(ctx, branch, p, rehearsed)
	if err != nil {
		return nil, nil, err
	}
	p.load.VerificationDuration = estimateVerification(p.evidence)
	p.plan = plan.Choose(p.getPlanEvidence(), p.load)
	report := &model.Plan{Strategy: p.plan.Strategy, Chance: p.plan.Chance, ExpectedMilliseconds: model.ToMilliseconds(p.plan.ExpectedDuration)}
	if rehearsed.Queued != nil {
		f.Shadow = nil
		queued, refusal, err := f.PredictPlan(ctx, branch, rehearsed.Queued)
		if err != nil || queued.ExpectedMilliseconds < report.ExpectedMilliseconds {
			return queued, refusal, err
		}
	}
	if p.plan.Strategy == model.StrategyShadow {
		return report, nil, nil
	}
	report.Steps = p.describeSteps()
	report.Risk = p.DescribeRisk()
	if p.plan.Risk.Kind == plan.RiskDuration {
		return report, report.Risk, nil
	}
	return report, nil, nil
}

// measureLoad gives p the traffic that the rows on branch show. It reads them once for each rehearsal.
func (f Forecast) measureLoad(ctx context.Context, branch *pgx.Conn, p *planner, rehearsed *rehearsal.Rehearsal) error {
	if !plan.NeedsRowAges(p.getPlanEvidence(), p.load) {
		return nil
	}
	ages, isMeasured := rehearsed.MeasuredRowAges.(*rowAgeMap)
	if !isMeasured {
		ages = newRowAgeMap(p.steps, p.program.Catalog, p.evidence.UpdatedKeys, nil)
	}
	p.ages = ages
	rehearsed.MeasuredRowAges = ages
	samples, err := f.Clock.listSamples(ctx, f.Primary)
	if err == nil && !isMeasured {
		err = p.ages.measureLevels(ctx, branch, samples)
	}
	p.ages.fillLoads(p.steps, p.load.Steps)
	p.addInsertConflicts(&f.Clock.tables)
	p.load.CommitRate = samples.getCommitRate()
	p.load.IsUncontended = p.evidence.Footprint.IsKeyed &&
		!slices.ContainsFunc(p.load.Steps, func(load plan.StepLoad) bool { return load.Anchor.RowCounts[0]+load.Other.RowCounts[0] > 0 })
	return err
}

func (p *planner) describeStep(index int) (description string, line int) {
	description, line = p.program.Describe(p.steps[index].id)
	if !p.steps[index].IsQuery {
		description = "the statement"
	}
	if p.steps[index].isReplay {
		description = "the queue of updates of " + p.steps[index].anchor.QualifiedName
	}
	return description, line
}

// maxDescribedSteps keeps the report of a long file short.
const maxDescribedSteps = 20

// describeSteps lists the steps that do not simply run in the fence.
func (p *planner) describeSteps() (described []model.PlanStep) {
	for index, placement := range p.plan.Steps {
		var method string
		switch {
		case p.steps[index].rewrite.IsInert:
			method = "is omitted, because it only displays rows"
		case placement.First == plan.PhaseFence && placement.UsesView:
			method = "is searched ahead, and runs in the fence for the keys that match then"
		case placement.First == plan.PhaseFence:
			continue
		case p.program.Queue.IsFilledBy(index) && !placement.IsDivided():
			method = "runs before the fence, and queues the updates of its loops, functions and triggers"
		case placement.IsDivided() && p.steps[index].IsQuery:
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
		description, line := p.describeStep(index)
		described = append(described, model.PlanStep{Line: line, Description: description, Method: method})
	}
	return described[:min(len(described), maxDescribedSteps)]
}

// DescribeRisk explains the greatest risk of the current plan in place, with a remedy.
// It returns nil if every risk is small.
func (p *planner) DescribeRisk() *model.Refusal {
	risk := p.plan.Risk
	if risk.Hazard < minReportedHazard || p.program == nil {
		return nil
	}
	description, line := p.describeStep(risk.StepIndex)
	refusal := &model.Refusal{Reason: model.ReasonContention, Line: line}
	window := risk.Window.Round(time.Millisecond)
	switch risk.Kind {
	case plan.RiskWaiter:
		refusal.Table, refusal.Keys = p.findBusiestRows(risk.StepIndex)
		refusal.Message = fmt.Sprintf("%s locks rows of %s that customers write about %.0f times a second, and holds them for up to %s, but a customer may wait only %s",
			description, refusal.Table, math.Ceil(risk.Rate), window, p.load.WaitLimit)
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
			window, p.load.TransactionTimeout, description)
		refusal.Hint = "Add an index for it, or split the change into several proposals."
	}
	p.explainRestrictions(refusal, risk)
	return refusal
}

// explainRestrictions adds to refusal why no other plan avoids risk. The first restriction completes the
// message's first line and gives the hint. Each other one is a further line.
func (p *planner) explainRestrictions(refusal *model.Refusal, risk plan.Risk) {
	for index, restriction := range p.listRestrictions(risk) {
		if index == 0 {
			refusal.Message = restriction.Message + ", so " + refusal.Message
			refusal.Hint = cmp.Or(restriction.Hint, refusal.Hint)
		} else {
			refusal.Message += strings.TrimSuffix("\nAlso, "+restriction.Message+". "+restriction.Hint, " ")
		}
	}
}

// plainStatementsHint is the remedy for procedural code that no plan can divide.
const plainStatementsHint = "Replace the loop, function or trigger by statements for all rows at once, such as " +
	"WITH updated AS (UPDATE ... RETURNING ...) INSERT ... SELECT ... FROM updated."

// listRestrictions returns a Message and a Hint for each thing that rules out a plan without risk, the most specific first.
func (p *planner) listRestrictions(risk plan.Risk) (restrictions []model.Refusal) {
	current := p.steps[risk.StepIndex]
	if !current.IsQuery {
		index := risk.StepIndex
		if current.isReplay {
			index = p.program.Queue.LastIndex
		}
		statement := p.program.File.Statements[index]
		suggestion := suggestUnbatchedStatement(statement.SQL)
		if suggestion != "" {
			restrictions = append(restrictions, model.Refusal{
				Message: "all batches of a loop run in one transaction",
				Hint:    fmt.Sprintf("Replace the DO block at line %d by this statement:\n%s", statement.Line, suggestion),
			})
		}
	}
	if p.evidence.QueueRestriction != "" {
		cause, hint, _ := strings.Cut(p.evidence.QueueRestriction, "\n")
		restrictions = append(restrictions, model.Refusal{Message: cause, Hint: cmp.Or(hint, plainStatementsHint)})
	} else if p.evidence.Queued != nil || p.evidence.Queue != nil {
		restrictions = append(restrictions, model.Refusal{Message: "procedural code updates too many busy rows, or uses their changing values", Hint: plainStatementsHint})
	}
	restrictions = append(restrictions, p.listLockOrderRestrictions(risk)...)
	if current.rewrite.Restriction != "" && !current.CanRepair {
		restrictions = append(restrictions, model.Refusal{Message: "it cannot run key by key (" + current.rewrite.Restriction + ")"})
	}
	if p.shadowRefusal != nil {
		restrictions = append(restrictions, *p.shadowRefusal)
	}
	// A restriction without a remedy explains the least.
	slices.SortStableFunc(restrictions, func(left, right model.Refusal) int { return min(len(right.Hint), 1) - min(len(left.Hint), 1) })
	return restrictions
}

// findBusiestRows returns the table of the step's most recently written row, and its most
// recently written keys if the role may read them.
func (p *planner) findBusiestRows(stepIndex int) (tableName string, keys []string) {
	leastLevel := plan.LevelCold + 1
	for table, rows := range p.ages.stepRows[stepIndex] {
		sorted := slices.SortedFunc(slices.Values(rows), func(left, right *rowAge) int { return cmp.Compare(left.level, right.level) })
		sorted = slices.Compact(sorted)
		if sorted[0].level >= leastLevel {
			continue
		}
		leastLevel = sorted[0].level
		tableName = table.QualifiedName
		keys = nil
		for _, row := range sorted[:min(len(sorted), maxReportedKeys)] {
			if row.level < plan.LevelCold && slices.Contains(p.evidence.ReadableTables, tableName) {
				keys = append(keys, formatKey(table.Key, row.key))
			}
		}
	}
	return tableName, keys
}

// SelectLongLocks returns the part of the rehearsal's footprint whose rows the plan locks
// before its fence. It leaves out whole tables, which mostly stand for a few rows that
// only the execution finds.
func (p *planner) SelectLongLocks() *footprint.Footprint {
	locked := p.evidence.Footprint.Select(func(origin footprint.Origin) bool {
		return origin.Part == footprint.PartChange && p.plan.Steps[origin.Index].IsEarly()
	})
	locked.Reads = slices.DeleteFunc(locked.Reads, func(read footprint.Read) bool { return !read.IsLocked || read.Filter.IsAll() })
	locked.Writes = slices.DeleteFunc(locked.Writes, func(write footprint.Write) bool { return write.Filter.IsAll() })
	return locked
}
