package landing

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/pgland/pgland/internal/catalog"
	"github.com/pgland/pgland/internal/decompose"
	"github.com/pgland/pgland/internal/execution"
)

// maxSummaryOverruns is the number of fences that may show that a statement is slow even with its summary.
const maxSummaryOverruns = 4

// summaryRepair maintains the totals of a [decompose.Summary], so that a statement
// that recomputes counters from a busy table can run inside the fence.
type summaryRepair struct {
	*groupRepair
	summary *decompose.Summary
}

// planSummarySplit moves the last early statement into the fence, or returns nil.
// It is for a statement whose partitions, if it has any, are too large to evaluate there.
func (r *rewriter) planSummarySplit(p planner, plans []*partitionPlan, firstFenced int, budget time.Duration) *statementSplit {
	if r == nil || r.keepsOrder || firstFenced == 0 || !r.partitions.allowsRewrites() || r.partitions.summaryOverrunCount >= maxSummaryOverruns {
		return nil
	}
	step := execution.Step{Kind: execution.StepStatement, Index: firstFenced - 1}
	otherPlans := slices.DeleteFunc(slices.Clone(plans), func(planned *partitionPlan) bool { return planned.step == step })
	rowLocks, sql := selectRowLocks(p.rowLocks, []execution.Step{step}), r.program.File.Statements[step.Index].SQL
	if (len(otherPlans) < len(plans) && !r.partitions.hasSlowPartitions) || time.Duration(len(rowLocks))*fencedRowDuration > budget {
		return nil
	}
	summary := r.schema.FindSummary(sql, r.isBusy)
	if summary == nil && r.partitions.hasSlowPartitions {
		summary = r.schema.FindSummary(sql, func(*catalog.Table) bool { return true })
	}
	if summary == nil {
		return nil
	}
	units := r.listTableUnits(summary.Totals.Tables)
	program, err := divideStatements(r.program, firstFenced, []division{{step.Index, emptyStatement, sql}})
	if err != nil || units == nil {
		return nil
	}
	return &statementSplit{
		program: program, first: step.Index, count: 1, duration: budget / 2, rowLocks: rowLocks, partitioned: otherPlans,
		writtenTables: selectSteps(p.footprint, []execution.Step{step}).ListWrittenTables(),
		repaired:      []*repairPlan{{step: execution.Step{Kind: execution.StepStatement, Index: firstFenced}, units: units, summary: summary}},
	}
}

func (r *summaryRepair) scan(ctx context.Context) error {
	err := r.groupRepair.scan(ctx)
	if err == nil && !r.hasTotals {
		r.partitions.summaryOverrunCount = maxSummaryOverruns
		return fmt.Errorf("%w: a sum is inexact, or has more than %d groups", errRewriteFailed, maxTotalledGroups)
	}
	return err
}

func (r *summaryRepair) finish(ctx context.Context) (string, columns, error) {
	totalsSQL, argument, err := r.groupRepair.finish(ctx)
	return r.summary.Format(totalsSQL, r.totalTypes), argument, err
}
