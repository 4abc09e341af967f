package landing

import (
	"cmp"
	"slices"
	"time"

	"github.com/pgland/pgland/internal/catalog"
	"github.com/pgland/pgland/internal/decompose"
	"github.com/pgland/pgland/internal/execution"
	"github.com/pgland/pgland/internal/footprint"
	"github.com/pgland/pgland/internal/rehearsal"
	"github.com/pgland/pgland/model"
)

// negligibleDuration is the time of a query below which running it before the
// fence would cost the fence more than it saves.
const negligibleDuration = time.Millisecond

// plan divides a program's steps between the time before the fence and the fence.
type plan struct {
	// program differs from the proposal's if statements were split by key.
	program *execution.Program
	// A query in appended is in both early and fenced, and a check in repaired in neither.
	early, fenced []execution.Step
	// appended has the queries that read only the old and new rows of one table.
	// Inside the fence they run again on the rows that the fence wrote.
	appended map[execution.Step]*catalog.Table
	repaired []*repairPlan
	// partitioned has the early statements that run for a list of partitions.
	partitioned []*partitionPlan
	// rowLocks are the locks that the fenced statements are expected to take.
	rowLocks []execution.RowLock
	// deferredRows are those of rowLocks that a split took out of early statements.
	deferredRows []execution.RowLock
	// isRewritten means that some SQL runs on a state that it would not see in
	// the file's order, so that its errors prove nothing.
	isRewritten bool
	isStaged    bool
}

func (p plan) getStrategy() model.Strategy {
	if p.isStaged {
		return model.StrategyShadow
	} else if len(p.early)+len(p.repaired) == 0 {
		return model.StrategyDirect
	}
	return model.StrategyOptimistic
}

func (p plan) hasSummary() bool { return len(p.repaired) > 0 && p.repaired[0].summary != nil }

func (p plan) hasEarlyStatement() bool {
	return len(p.early) > 0 && p.early[0].Kind == execution.StepStatement
}

// planner has what is known about a proposal before an attempt.
type planner struct {
	program *execution.Program
	// durations follows program.ListSteps.
	durations []time.Duration
	footprint *footprint.Footprint
	rowLocks  []execution.RowLock
	// budget is the time that the fenced steps may take.
	budget time.Duration
	// keepsOrder means that every step must run as it is written, after all
	// statements that precede it.
	keepsOrder bool
	// rewriter is nil if every step must run as it is written.
	rewriter *rewriter
}

// buildPlan puts as much in the fence as fits. A fenced step needs no validation
// and holds its rows for the shortest time.
func (p planner) buildPlan() plan {
	steps, statementCount := p.program.ListSteps(), len(p.program.File.Statements)
	// Statements keep their order, so only the last ones can be fenced.
	firstFenced := statementCount
	for remaining := p.budget; firstFenced > 0 && p.durations[firstFenced-1] <= remaining; firstFenced-- {
		remaining -= p.durations[firstFenced-1]
	}
	for ; ; firstFenced++ {
		result := plan{program: p.program, early: slices.Clone(steps[:firstFenced]), fenced: slices.Clone(steps[firstFenced:statementCount])}
		result.rowLocks = selectRowLocks(p.rowLocks, result.fenced)
		budget := p.budget - execution.SumDurations(p.durations[firstFenced:statementCount])
		written := selectSteps(p.footprint, result.fenced).ListWrittenTables()
		partitioned := p.rewriter.planPartitions(p, firstFenced)
		if split := p.rewriter.chooseSplit(p, partitioned, firstFenced, budget); split != nil {
			withSplit := split.apply(result)
			if p.addQueries(&withSplit, slices.Concat(written, split.writtenTables), budget-split.duration) {
				return withSplit
			}
		}
		result.partitioned, result.isRewritten = partitioned, len(partitioned) > 0
		if firstFenced == statementCount {
			written = nil
		}
		if p.addQueries(&result, written, budget) {
			return result
		}
	}
}

// addQueries places the checks and effect queries, the fastest first. It returns
// false if a slow one needs the result of the fenced statements, which write the
// root tables in written.
func (p planner) addQueries(result *plan, written []uint32, budget time.Duration) bool {
	statementCount := len(p.program.File.Statements)
	queries, durations := p.program.ListSteps()[statementCount:], p.durations[statementCount:]
	order := make([]int, len(queries))
	for index := range order {
		order[index] = index
	}
	slices.SortStableFunc(order, func(a, b int) int { return cmp.Compare(durations[a], durations[b]) })
	isEarly, isFenced := make([]bool, len(queries)), make([]bool, len(queries))
	result.appended = map[execution.Step]*catalog.Table{}
	for _, index := range order {
		step := queries[index]
		if durations[index] <= max(budget, min(negligibleDuration, p.budget/4)) {
			isFenced[index], budget = true, budget-durations[index]
		} else if repair := p.rewriter.planRepair(step); repair != nil {
			result.repaired, result.isRewritten = append(result.repaired, repair), true
		} else if p.keepsOrder && len(result.fenced) > 0 {
			return false
		} else if isEarly[index] = true; readsAnyTable(p.footprint, step, written, nil) {
			anchor := p.rewriter.findImageAnchor(step)
			if anchor == nil || readsAnyTable(p.footprint, step, written, anchor) {
				return false
			}
			isFenced[index], result.appended[step], result.isRewritten = true, anchor, true
		}
	}
	for index, step := range queries {
		if isEarly[index] {
			result.early = append(result.early, step)
		}
		if isFenced[index] {
			result.fenced = append(result.fenced, step)
		}
	}
	return true
}

// readsAnyTable reports whether step reads one of the root tables other than
// except, or its old or new rows.
func readsAnyTable(reads *footprint.Footprint, step execution.Step, rootOIDs []uint32, except *catalog.Table) bool {
	return slices.ContainsFunc(selectSteps(reads, []execution.Step{step}).ListReadTables(), func(oid uint32) bool {
		return slices.Contains(rootOIDs, oid) && (except == nil || oid != except.OID)
	})
}

var partsByKind = map[execution.StepKind]footprint.Part{
	execution.StepStatement: footprint.PartChange,
	execution.StepCheck:     footprint.PartCheck,
	execution.StepEffect:    footprint.PartEffect,
}

// selectSteps returns the part of whole that belongs to steps.
func selectSteps(whole *footprint.Footprint, steps []execution.Step) *footprint.Footprint {
	return whole.Select(selectOrigins(steps))
}

func selectOrigins(steps []execution.Step) func(footprint.Origin) bool {
	origins := map[footprint.Origin]bool{}
	for _, step := range steps {
		origins[footprint.Origin{Part: partsByKind[step.Kind], Index: step.Index}] = true
	}
	return func(origin footprint.Origin) bool { return origins[origin] }
}

// SelectLongLocks returns the part of a footprint whose rows an attempt locks
// before its fence, if fenced steps may take fenceTimeout. It leaves out whole
// tables, which mostly stand for a few rows that only the execution finds.
func SelectLongLocks(evidence *rehearsal.Evidence, statementCount int, fenceTimeout time.Duration) *footprint.Footprint {
	earlyCount := statementCount
	for earlyCount > 0 && execution.SumDurations(evidence.Durations[earlyCount-1:statementCount]) <= fenceTimeout {
		earlyCount--
	}
	locked := evidence.Footprint.Select(func(origin footprint.Origin) bool {
		return origin.Part == footprint.PartChange && origin.Index < earlyCount
	})
	locked.Reads = slices.DeleteFunc(locked.Reads, func(read footprint.Read) bool { return !read.IsLocked || read.Filter.IsAll() })
	locked.Writes = slices.DeleteFunc(locked.Writes, func(write footprint.Write) bool { return write.Filter.IsAll() })
	return locked
}

func selectRowLocks(locks []execution.RowLock, steps []execution.Step) []execution.RowLock {
	return slices.DeleteFunc(slices.Clone(locks), func(lock execution.RowLock) bool {
		return !slices.Contains(steps, execution.Step{Kind: execution.StepStatement, Index: lock.StatementIndex})
	})
}

// rewriter finds the steps that can run key by key. Its methods accept nil.
type rewriter struct {
	schema  *decompose.Schema
	program *execution.Program
	// writtenTables are the root tables that the change may write.
	writtenTables []uint32
	groupRepair   groupRepairPolicy
	partitions    *partitionHistory
	// keepsOrder allows only the rewrites that leave each step where it is.
	keepsOrder bool
	// readableTables names the tables whose old and new rows the role may read.
	readableTables []string
	// updatedKeys and getWriteRate are by root table.
	updatedKeys  map[uint32][][]string
	getWriteRate func(tableOID uint32, columns, values []string) float64
}

func (l *Landing) newRewriter() *rewriter {
	evidence := l.request.Evidence
	return &rewriter{
		schema: l.schema, program: l.program, groupRepair: l.groupRepair, partitions: &l.partitions, keepsOrder: l.mustKeepOrder(),
		writtenTables: evidence.Footprint.ListWrittenTables(), readableTables: evidence.ReadableTables,
		updatedKeys: execution.GroupKeysByTable(l.updatedKeys), getWriteRate: l.lander.Index.GetKeyWriteRate,
	}
}

func (r *rewriter) isWritten(table *catalog.Table) bool {
	return slices.Contains(r.writtenTables, table.OID)
}

// findImageAnchor returns the table if a query treats each of its old and new
// rows on its own, and does not read the table itself.
func (r *rewriter) findImageAnchor(step execution.Step) *catalog.Table {
	if r == nil || r.keepsOrder {
		return nil
	}
	unit, err := r.schema.Analyze(r.program.GetQuery(step).SQL, r.isWritten)
	if err != nil || len(unit.Images) == 0 || slices.Contains(unit.Images, decompose.ImageCurrent) ||
		!slices.Contains(r.readableTables, unit.Table.QualifiedName) {
		return nil
	}
	return unit.Table
}
