package shadow

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/internal/catalog"
	"github.com/pgland/pgland/internal/decompose"
	"github.com/pgland/pgland/internal/execution"
	"github.com/pgland/pgland/internal/footprint"
	"github.com/pgland/pgland/internal/rehearsal"
	"github.com/pgland/pgland/model"
)

const (
	// maxFencedDuration is the rehearsed time of the steps that are not staged.
	maxFencedDuration = 5 * time.Millisecond
	// maxSwappedLeaves bounds the locks and the catalog updates inside the fence.
	maxSwappedLeaves = 16

	rewriteRanges   = "Split the change into proposals over smaller key ranges."
	rewriteSeparate = "Change the two tables in separate proposals."
)

// plan divides a proposal into staged steps, grouped by table, and fenced queries.
type plan struct {
	program *execution.Program
	schema  *decompose.Schema
	// now is the value of now() in every staged step.
	now time.Time
	decompose.Traits
	// callsNextval is true if the mirror would have to.
	callsNextval bool

	fenced       []execution.Step
	tables       []*table
	aggregations []*aggregation
	termCount    int
	// estimatedWriteCount is the planner's.
	estimatedWriteCount int64
	// findings is nil unless the plan is for a SplitRehearsal.
	findings *findings
}

// table is a root table whose keys are tracked.
type table struct {
	*catalog.Table
	facts tableFacts
	// leaves are the leaf tables that the change can affect.
	leaves []*catalog.Table
	writes decompose.Writes
	// steps are anchored at this table. Statements come first, in order.
	steps    []stagedStep
	triggers []decompose.Trigger
	// lookups are those of steps, and of the steps of targets.
	lookups []decompose.Lookup
	// The steps and triggers of a source insert into its targets.
	source  *table
	targets []*table
	// isNamedByTrigger means that a trigger inserts into this target by name.
	isNamedByTrigger bool
	// generatedDefaults are a target's columns that differ in each execution.
	generatedDefaults []string
	// workspaceSchema is empty for a session's temporary tables.
	workspaceSchema string
}

// constantSource is the source of the rows of INSERT ... VALUES. It is staged once.
var constantSource = &catalog.Table{QualifiedName: "VALUES"}

func (t *table) isConstant() bool { return t.Table == constantSource }

// addTraits takes those of code that runs when a key is staged.
func (p *plan) addTraits(traits decompose.Traits, isMirrored bool) {
	p.Add(traits)
	p.callsNextval = p.callsNextval || (isMirrored && traits.UsesSequences)
}

func (t *table) isSwapped() bool { return t.writes.Inserts || t.writes.Updates || t.writes.Deletes }

// stagedStep is a step, or one term of an aggregation.
type stagedStep struct {
	execution.Step
	*decompose.Unit
	// term numbers the terms of a plan from 1. It is 0 for a whole step.
	term int
	// violation, if set, marks a check of pgland's own, and is its refusal. Step is
	// then the statement that needs it.
	violation *model.Refusal
}

func (s stagedStep) isStatement() bool {
	return s.Kind == execution.StepStatement && s.violation == nil
}

// isCheck is true for a query that must return no rows.
func (s stagedStep) isCheck() bool {
	return (s.Kind == execution.StepCheck && s.term == 0) || s.violation != nil
}

type aggregation struct {
	execution.Step
	*decompose.Aggregation
	firstTerm int
}

// newPlan returns a *model.Refusal if the strategy does not fit program.
// connection is a runner's, and is not in a transaction.
func newPlan(ctx context.Context, connection *pgx.Conn, program *execution.Program, evidence *rehearsal.Evidence, now time.Time, config Config) (*plan, error) {
	schema, err := decompose.LoadSchema(ctx, connection, program.Catalog)
	if err != nil {
		return nil, err
	}
	p := &plan{program: program, schema: schema, now: now}
	writtenOIDs := evidence.Footprint.ListWrittenTables()
	isWritten := func(root *catalog.Table) bool { return slices.Contains(writtenOIDs, root.OID) }
	for _, step := range p.selectStagedSteps(evidence) {
		if err := p.addStep(step, isWritten); err != nil {
			return nil, p.explain(err, &step)
		}
	}
	// Staged steps run in other sessions, and before the fenced ones.
	if len(p.fenced) > 0 && evidence.Footprint.UsesSessionState {
		return nil, p.explain(decompose.NewObstacle("Move those queries into a separate proposal.",
			"it uses SET, a temporary table, currval or code that is not visible"), nil)
	}
	for index := 0; index < len(p.tables); index++ { //nolint:intrange // The tables that triggers insert into are appended meanwhile.
		if err := p.inspectTable(ctx, connection, p.tables[index]); err != nil {
			return nil, p.explain(err, nil)
		}
	}
	return p, p.explain(p.checkWhole(config), nil)
}

// explain turns a *decompose.Obstacle into a refusal. step may be nil.
func (p *plan) explain(err error, step *execution.Step) error {
	obstacle, ok := errors.AsType[*decompose.Obstacle](err)
	if !ok {
		return err
	}
	description, line := "the change", 0
	if step != nil {
		description, line = p.program.Describe(*step)
	}
	return &model.Refusal{
		Reason: model.ReasonUnsupported, Line: line, Hint: obstacle.Rewrite,
		Message: fmt.Sprintf("%s cannot be staged key by key, because %s", description, obstacle.Construct),
	}
}

func (p *plan) getSQL(step execution.Step) string {
	switch file := p.program.File; step.Kind {
	case execution.StepStatement:
		return file.Statements[step.Index].SQL
	case execution.StepCheck:
		return file.Checks[step.Index].SQL
	default:
		return file.Effects[step.Index].SQL
	}
}

// selectStagedSteps returns every statement, because a snapshot from before the swap
// sees only what was staged. It adds the queries that read a written table or are
// too slow for the fence. The others go into p.fenced.
func (p *plan) selectStagedSteps(evidence *rehearsal.Evidence) (staged []execution.Step) {
	steps := p.program.ListSteps()
	writtenOIDs := evidence.Footprint.ListWrittenTables()
	var candidates []int
	var total time.Duration
	for index, step := range steps {
		part := map[execution.StepKind]footprint.Part{execution.StepCheck: footprint.PartCheck, execution.StepEffect: footprint.PartEffect}[step.Kind]
		own := evidence.Footprint.Select(func(origin footprint.Origin) bool { return origin.Part == part && origin.Index == step.Index })
		if step.Kind != execution.StepStatement && !slices.ContainsFunc(own.ListReadTables(), func(oid uint32) bool { return slices.Contains(writtenOIDs, oid) }) {
			candidates, total = append(candidates, index), total+evidence.Durations[index]
		}
	}
	slices.SortStableFunc(candidates, func(a, b int) int { return cmp.Compare(evidence.Durations[b], evidence.Durations[a]) })
	for ; total > maxFencedDuration; candidates = candidates[1:] {
		total -= evidence.Durations[candidates[0]]
	}
	for index, step := range steps {
		if slices.Contains(candidates, index) {
			p.fenced = append(p.fenced, step)
		} else {
			staged = append(staged, step)
		}
	}
	return staged
}

func (p *plan) addStep(step execution.Step, isWritten func(*catalog.Table) bool) error {
	unit, err := p.schema.AnalyzeWithConstants(p.getSQL(step), isWritten)
	if err == nil {
		return p.addUnit(stagedStep{Step: step, Unit: unit})
	} else if step.Kind != execution.StepCheck {
		return err
	}
	sums, aggregationError := p.schema.AnalyzeAggregation(p.getSQL(step), isWritten)
	if aggregationError != nil || len(sums.Terms) == 0 {
		return err
	}
	p.aggregations = append(p.aggregations, &aggregation{step, sums, p.termCount + 1})
	p.UsesTime = true // The rest of the query may use it.
	for _, term := range sums.Terms {
		p.termCount++
		if err := p.addUnit(stagedStep{Step: step, Unit: term.Unit, term: p.termCount}); err != nil {
			return err
		}
	}
	return nil
}

func (p *plan) addUnit(step stagedStep) error {
	if step.Kind == execution.StepStatement && !step.Updates && !step.Deletes && step.InsertTarget == nil {
		return decompose.NewObstacle("Remove it, or make it a check.", "it is a query")
	}
	anchor := p.getTable(cmp.Or(step.Table, constantSource))
	anchor.steps = append(anchor.steps, step)
	anchor.writes.Updates, anchor.writes.Deletes = anchor.writes.Updates || step.Updates, anchor.writes.Deletes || step.Deletes
	anchor.writes.AssignedColumns = append(anchor.writes.AssignedColumns, step.AssignedColumns...)
	p.addTraits(step.Traits, step.isStatement() && !anchor.isConstant())
	if step.InsertTarget != nil {
		return p.addTarget(anchor, step.InsertTarget)
	}
	return nil
}

func (p *plan) findTable(rootOID uint32) *table {
	if index := slices.IndexFunc(p.tables, func(candidate *table) bool { return candidate.OID == rootOID }); index >= 0 {
		return p.tables[index]
	}
	return nil
}

func (p *plan) getTable(root *catalog.Table) *table {
	if p.findTable(root.OID) == nil {
		p.tables = append(p.tables, &table{Table: root})
	}
	return p.findTable(root.OID)
}

func (p *plan) addTarget(source *table, root *catalog.Table) error {
	target := p.getTable(root)
	if target.source == nil {
		target.source, target.writes.Inserts, source.targets = source, true, append(source.targets, target)
	}
	if target.source != source {
		return decompose.NewObstacle(rewriteSeparate, "it inserts into %s from both %s and %s", root.QualifiedName, source.QualifiedName, target.source.QualifiedName)
	}
	return nil
}

// checkWhole applies the rules that concern several tables, and collects the lookups.
func (p *plan) checkWhole(config Config) error {
	var leafCount int
	var byteCount int64
	for _, current := range p.tables {
		if current.isSwapped() {
			leafCount += len(current.leaves)
			byteCount += current.sumLeaves(func(leaf leafFacts) int64 { return leaf.ByteCount })
		}
		for _, step := range current.steps {
			if current.source != nil && (step.Kind == execution.StepStatement || slices.Contains(step.Images, decompose.ImageCurrent)) {
				return decompose.NewObstacle("Read the inserted rows from pgland_new, and change the others in a separate proposal.",
					"it inserts into %s, and also reads or changes the rows that are already there", current.QualifiedName)
			}
			for _, lookup := range step.Lookups {
				if p.findTable(lookup.Table.OID) != nil {
					return decompose.NewObstacle(rewriteSeparate, "it joins %s with %s, which is also staged", current.QualifiedName, lookup.Table.QualifiedName)
				}
				current.addLookup(lookup)
			}
		}
	}
	for _, step := range p.fenced {
		if p.UsesTime && decompose.HasTimeKeyword(p.getSQL(step)) {
			return decompose.NewObstacle("Use now().", "a query that is not staged uses CURRENT_TIMESTAMP or a similar keyword, which would be another time")
		}
	}
	switch gigabytes := float64(byteCount) / 1e9; {
	case leafCount == 0:
		return decompose.NewObstacle("Add an index for its slow query.", "its slow part writes nothing")
	case leafCount > maxSwappedLeaves:
		return decompose.NewObstacle("Add a condition on the partition key.", "it can affect %d tables and partitions, and the limit is %d", leafCount, maxSwappedLeaves)
	case gigabytes > config.MaxCopyGigabytes:
		return decompose.NewObstacle("Free that much disk space on every node and raise shadow.max_copy_gigabytes.",
			"its shadow tables would take %.3g GB, and the limit is %g GB", gigabytes, config.MaxCopyGigabytes)
	}
	return nil
}

// addLookup keeps only links through which an index finds the affected keys.
func (t *table) addLookup(lookup decompose.Lookup) {
	owner := t
	if t.source != nil {
		owner = t.source
	}
	lookup.Links = slices.DeleteFunc(slices.Clone(lookup.Links), func(link decompose.Link) bool {
		return owner != t || t.mayAssign(link.AnchorColumn) || lookup.Table.Columns[lookup.Table.FindColumn(link.Column)].IsGenerated
	})
	if !slices.ContainsFunc(lookup.Links, func(link decompose.Link) bool { return slices.Contains(t.facts.IndexedColumns, link.AnchorColumn) }) {
		lookup.Links = nil
	}
	owner.lookups = append(owner.lookups, lookup)
}

// mayAssign is true unless the change certainly leaves column as it is.
func (t *table) mayAssign(column string) bool {
	return !slices.Contains(t.facts.ConstrainedColumns, column) &&
		(slices.Contains(t.writes.AssignedColumns, column) || len(t.triggers) > 0 || t.Columns[t.FindColumn(column)].IsGenerated)
}

// countCopiedRows estimates the rows that staging goes through.
func (p *plan) countCopiedRows() (rowCount int64) {
	for _, current := range p.tables {
		rowCount += current.sumLeaves(func(leaf leafFacts) int64 { return leaf.RowCount })
	}
	return rowCount
}
