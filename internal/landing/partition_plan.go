package landing

import (
	"cmp"
	"slices"
	"time"

	"github.com/pgland/pgland/internal/catalog"
	"github.com/pgland/pgland/internal/decompose"
	"github.com/pgland/pgland/internal/execution"
)

const (
	// maxPartitionedStatements bounds the queries that a fence runs to validate them.
	maxPartitionedStatements = 8
	// partitionedAttemptCount attempts with partitioned statements alternate with one without.
	partitionedAttemptCount = 5
	// fencedRowDuration is the estimated time to find, lock and write one row in the fence.
	fencedRowDuration = 100 * time.Microsecond
)

// partitionPlan describes a slow step that is evaluated in full once, and after
// that only for the partitions in which a row changes.
type partitionPlan struct {
	step execution.Step
	// candidates has the best first. units follows their sources.
	candidates []*decompose.Partitioning
	units      []*decompose.Unit
	// isSplit means that the statement comes again as the first fenced step, for
	// about fencedRowCount rows and for the partitions that gain rows meanwhile.
	isSplit        bool
	fencedRowCount int
}

// partitionHistory is what failed attempts have shown.
type partitionHistory struct {
	// lostAttemptCount counts the attempts that customers' writes ended, from the first whose early steps they undid.
	lostAttemptCount int
	// busyTables names the tables of conflicts.
	busyTables []string
	// hasSlowPartitions means that the changed partitions were once too slow for a fence.
	hasSlowPartitions   bool
	summaryOverrunCount int
	// rejectedSteps are not partitioned again.
	rejectedSteps []execution.Step
	records       map[partitionRecordKey]*partitionRecord
}

type partitionRecordKey struct {
	step         execution.Step
	partitioning string
}

type partitionRecord struct {
	// changeCounts counts the rows that customers have changed.
	changeCounts map[decompose.Partition]int
	// required has the partitions that an early part must include, although they
	// have no rows before the change.
	required partitionSet
}

func (h *partitionHistory) recordFailure(contention *ContentionError, failed *attempt) {
	// The rows that a split deferred can be too slow for the fence, without any conflict.
	hasSlowSplit := contention.Kind == ContentionTimeout && failed.isFenced && len(failed.plan.deferredRows) > 0
	h.hasSlowPartitions = h.hasSlowPartitions || hasSlowSplit
	if h.lostAttemptCount > 0 || hasSlowSplit || contention.Kind == ContentionConflict || (contention.Kind == ContentionTimeout && !failed.isFenced) {
		h.lostAttemptCount++
	}
	if failed.plan.hasSummary() && failed.isFenced && contention.Kind == ContentionTimeout {
		h.summaryOverrunCount++
	}
	for _, conflict := range contention.Conflicts {
		if conflict.Table != "" && !slices.Contains(h.busyTables, conflict.Table) {
			h.busyTables = append(h.busyTables, conflict.Table)
		}
	}
}

// rejectRewrites keeps later attempts from the partitions and the summary of used, and
// reports whether it has any. They evaluate expressions on rows that the SQL may skip.
func (h *partitionHistory) rejectRewrites(used plan) bool {
	previousCount := len(h.rejectedSteps)
	for _, planned := range used.partitioned {
		h.rejectedSteps = append(h.rejectedSteps, planned.step)
	}
	for _, repair := range used.repaired {
		if repair.partitioned != nil {
			h.rejectedSteps = append(h.rejectedSteps, repair.step)
		}
	}
	if used.hasSummary() {
		h.summaryOverrunCount = maxSummaryOverruns
	}
	return used.hasSummary() || len(h.rejectedSteps) > previousCount
}

func (h *partitionHistory) allowsRewrites() bool {
	return h.lostAttemptCount%(partitionedAttemptCount+1) != 0
}

func (h *partitionHistory) getRecord(step execution.Step, partitioning *decompose.Partitioning) *partitionRecord {
	key := partitionRecordKey{step, partitioning.Name}
	if h.records == nil {
		h.records = map[partitionRecordKey]*partitionRecord{}
	}
	if h.records[key] == nil {
		h.records[key] = &partitionRecord{changeCounts: map[decompose.Partition]int{}, required: partitionSet{}}
	}
	return h.records[key]
}

// canPartition reports whether a statement means the same before and after the others.
func (l *Landing) canPartition() bool {
	return !l.request.Evidence.Footprint.ChangesSettings && l.program.Dependencies != nil
}

// planPartitions returns the slow statements before firstFenced that read a busy
// table and can be partitioned. That costs a second scan, so it follows a failed attempt.
func (r *rewriter) planPartitions(p planner, firstFenced int) (plans []*partitionPlan) {
	if r == nil || !r.partitions.allowsRewrites() {
		return nil
	}
	for index, step := range r.program.ListSteps()[:firstFenced] {
		if p.durations[index] <= p.budget/2 && index < firstFenced-1 {
			continue
		}
		planned := r.planPartitioning(step, r.program.File.Statements[index].SQL)
		if planned != nil && len(plans) < maxPartitionedStatements && (len(r.partitions.busyTables) == 0 ||
			slices.ContainsFunc(planned.units, func(unit *decompose.Unit) bool { return r.isBusy(unit.Table) })) {
			plans = append(plans, planned)
		}
	}
	return plans
}

func (r *rewriter) isBusy(table *catalog.Table) bool {
	return slices.ContainsFunc(append(r.program.Catalog.ListLeaves(table.OID), table), func(part *catalog.Table) bool {
		return slices.Contains(r.partitions.busyTables, part.QualifiedName)
	})
}

// planPartitioning returns nil unless a partitioning of sql links every busy table.
func (r *rewriter) planPartitioning(step execution.Step, sql string) *partitionPlan {
	if slices.Contains(r.partitions.rejectedSteps, step) {
		return nil
	}
	candidates := slices.DeleteFunc(r.schema.ListPartitionings(sql), func(candidate *decompose.Partitioning) bool {
		return candidate.IsQuery != (step.Kind == execution.StepCheck) || slices.ContainsFunc(candidate.Sources, func(source decompose.Source) bool {
			return source.Value == "" && source.Route == nil && len(source.Filters) == 0 && r.isBusy(source.Table)
		})
	})
	if len(candidates) == 0 {
		return nil
	}
	slices.SortStableFunc(candidates, func(a, b *decompose.Partitioning) int {
		return cmp.Compare(r.rankPartitioning(a), r.rankPartitioning(b))
	})
	var tables []*catalog.Table
	for _, source := range candidates[0].Sources {
		tables = append(tables, source.Table)
	}
	planned := &partitionPlan{step: step, units: r.listTableUnits(tables)}
	for _, candidate := range candidates {
		if r.rankPartitioning(candidate) == r.rankPartitioning(candidates[0]) {
			planned.candidates = append(planned.candidates, candidate)
		}
	}
	if planned.units == nil {
		return nil
	}
	return planned
}

// rankPartitioning is lower for a candidate that customers' and the change's own writes disturb less.
func (r *rewriter) rankPartitioning(candidate *decompose.Partitioning) (rank int) {
	for _, source := range candidate.Sources {
		switch isBusy := r.isBusy(source.Table); {
		case source.Value != "":
		case source.Route == nil && isBusy, r.isWritten(source.Table):
			rank += len(candidate.Sources)
		case isBusy:
			rank++
		}
	}
	return rank
}

// chooseSplit prefers a summary, and then a split by partition to one by key, unless that covers more statements.
func (r *rewriter) chooseSplit(p planner, plans []*partitionPlan, firstFenced int, budget time.Duration) *statementSplit {
	if summarized := r.planSummarySplit(p, plans, firstFenced, budget); summarized != nil {
		return summarized
	}
	byKey := r.planSplit(p, firstFenced, budget)
	if byKey == nil {
		return r.planPartitionSplit(p, plans, firstFenced, budget)
	}
	byKey.partitioned = slices.DeleteFunc(slices.Clone(plans), func(planned *partitionPlan) bool { return planned.step.Index >= byKey.first })
	if byKey.first < firstFenced-1 {
		return byKey
	}
	return cmp.Or(r.planPartitionSplit(p, plans, firstFenced, budget), byKey)
}

// planPartitionSplit lets the last early statement continue inside the fence, or returns nil.
func (r *rewriter) planPartitionSplit(p planner, plans []*partitionPlan, firstFenced int, budget time.Duration) *statementSplit {
	if len(plans) == 0 || r.keepsOrder || plans[len(plans)-1].step.Index != firstFenced-1 {
		return nil
	}
	last := *plans[len(plans)-1]
	shape := last.candidates[0]
	if !shape.IsDivisible || r.startsReferentialAction(shape.Target, shape.Writes) ||
		slices.ContainsFunc(shape.Target.Key, func(column string) bool { return slices.Contains(shape.Writes.AssignedColumns, column) }) {
		return nil
	} else if _, ok := r.listInsertTargets(shape.Target, shape.Writes, nil); !ok {
		return nil
	}
	sql := r.program.File.Statements[last.step.Index].SQL
	program, err := divideStatements(r.program, firstFenced, []division{{last.step.Index, sql, sql}})
	if err != nil {
		return nil
	}
	last.isSplit, last.fencedRowCount = true, max(int(budget/2/fencedRowDuration), 1)
	return &statementSplit{
		program: program, first: last.step.Index, count: 1, duration: budget / 2, partitioned: append(slices.Clone(plans[:len(plans)-1]), &last),
		writtenTables: selectSteps(p.footprint, []execution.Step{last.step}).ListWrittenTables(),
	}
}
