package shadow

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"time"

	"github.com/pgland/pgland/internal/execution"
	"github.com/pgland/pgland/internal/footprint"
	"github.com/pgland/pgland/internal/proposal"
	"github.com/pgland/pgland/internal/relational"
	"github.com/pgland/pgland/internal/shadow/keyed"
	"github.com/pgland/pgland/internal/shadow/obstacle"
	"github.com/pgland/pgland/internal/shadow/routine"
	"github.com/pgland/pgland/model"
)

// maxFencedDuration is the rehearsed time of the steps that are not staged.
const maxFencedDuration = 5 * time.Millisecond

// stagedStep is a step, one term of an aggregation, or what a foreign key adds to a statement.
type stagedStep struct {
	execution.Step
	*keyed.Unit
	boundSQL string
	traits   routine.Traits
	// term numbers the terms of a plan from 1. It is 0 for a whole step.
	term int
	// dependency, if set, is the foreign key that the step applies. Step is then the deleting statement.
	dependency *dependency
	// violation, if set, marks a check of pgland's own, and is its refusal.
	violation *model.Refusal
}

func (s stagedStep) isStatement() bool {
	return s.Kind == execution.StepStatement && s.violation == nil
}

// isCheck is true for a query that must return no rows.
func (s stagedStep) isCheck() bool {
	return (s.Kind == execution.StepCheck && s.term == 0) || s.violation != nil
}

// selectStagedSteps returns every statement, because a snapshot from before the swap
// sees only what was staged. It adds the queries that read a written table or are
// too slow for the fence. The others go into p.fenced.
func (p *plan) selectStagedSteps() (staged []execution.Step) {
	steps := p.program.ListSteps()
	durations := p.expected.Durations
	writtenOIDs := p.expected.Footprint.ListWrittenTables()
	var candidates []int
	var total time.Duration
	for index, step := range steps {
		part := map[execution.StepKind]footprint.Part{execution.StepCheck: footprint.PartCheck, execution.StepEffect: footprint.PartEffect}[step.Kind]
		own := p.expected.Footprint.Select(func(origin footprint.Origin) bool { return origin.Part == part && origin.Index == step.Index })
		readsWrittenTable := slices.ContainsFunc(own.ListReadTables(), func(oid uint32) bool { return slices.Contains(writtenOIDs, oid) })
		if step.Kind != execution.StepStatement && !readsWrittenTable && !p.readsImages(step) {
			candidates = append(candidates, index)
			total += durations[index]
		}
	}
	slices.SortStableFunc(candidates, func(a, b int) int { return cmp.Compare(durations[b], durations[a]) })
	for ; total > maxFencedDuration; candidates = candidates[1:] {
		total -= durations[candidates[0]]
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

func (p *plan) readsImages(step execution.Step) bool {
	sql, err := p.formatBindableSQL(step)
	return err != nil || strings.Contains(sql, keyed.ImageMarker)
}

func (p *plan) formatBindableSQL(step execution.Step) (string, error) {
	var query proposal.Query
	if step.Kind == execution.StepStatement {
		query.SQL = p.program.File.Statements[step.Index].SQL
	} else {
		query = p.program.GetQuery(step)
	}
	if strings.Contains(strings.ToLower(query.SQL), keyed.ImageMarker) {
		return "", obstacle.New("Use another name.", "names that contain %s are reserved", keyed.ImageMarker)
	}
	return query.Rewrite(func(reference proposal.ImageReference) (string, error) {
		root, err := p.program.Catalog.ResolveImageTable(strings.TrimPrefix(reference.Schema+"."+reference.Table, "."))
		if err != nil {
			return "", err
		}
		if reference.IsOld {
			return keyed.FormatImage(root, keyed.ImageOld), nil
		}
		return keyed.FormatImage(root, keyed.ImageNew), nil
	})
}

// bindStep has PostgreSQL resolve the names in step, and inspects the functions that it calls.
func (p *plan) bindStep(ctx context.Context, step execution.Step) (*relational.Bound, routine.Traits, error) {
	sql, err := p.formatBindableSQL(step)
	if err != nil {
		return nil, routine.Traits{}, err
	}
	bound, err := relational.Bind(ctx, p.connection, sql)
	if err != nil {
		return nil, routine.Traits{}, err
	}
	p.boundOIDs = addDistinct(p.boundOIDs, bound.RelationOIDs...)
	traits, err := p.routines.InspectStatement(ctx, bound)
	return bound, traits, err
}

func (p *plan) addStep(ctx context.Context, step execution.Step) error {
	bound, traits, err := p.bindStep(ctx, step)
	if err != nil {
		return err
	}
	statement := p.newStatement(step, bound)
	staged := stagedStep{Step: step, boundSQL: bound.SQL, traits: traits}
	staged.Unit, err = keyed.Analyze(statement)
	if err == nil {
		return p.addUnit(staged)
	}
	if step.Kind == execution.StepStatement {
		return err
	}
	sums, aggregationError := keyed.AnalyzeAggregation(statement)
	if aggregationError != nil {
		return err
	}
	p.aggregations = append(p.aggregations, &aggregation{step, sums, p.termCount + 1})
	for _, term := range sums.Terms {
		p.termCount++
		staged.Unit = term.Unit
		staged.term = p.termCount
		err = p.addUnit(staged)
		if err != nil {
			return err
		}
	}
	return nil
}

func (p *plan) newStatement(step execution.Step, bound *relational.Bound) keyed.Statement {
	statement := keyed.Statement{
		SQL:       bound.SQL,
		Use:       map[execution.StepKind]keyed.Use{execution.StepCheck: keyed.UseExistence, execution.StepEffect: keyed.UseDistinctRows}[step.Kind],
		Tables:    p.program.Catalog,
		Functions: p.routines,
		HasUserOperators: slices.ContainsFunc(bound.Functions, func(called relational.Function) bool {
			return called.IsOperatorOrCast && called.Definition != ""
		}),
	}
	for _, t := range p.listSwappedTables() {
		statement.WrittenOIDs = append(statement.WrittenOIDs, t.OID)
	}
	for _, root := range p.program.Catalog.Tables {
		if step.Kind != execution.StepStatement && slices.Contains(p.expected.writtenTables, root.QualifiedName) {
			statement.WrittenOIDs = append(statement.WrittenOIDs, root.OID)
		}
	}
	return statement
}

func (p *plan) addUnit(step stagedStep) error {
	if step.isStatement() && !step.Updates && !step.Deletes && step.InsertTarget == nil {
		return obstacle.New("Remove it, or make it a check.", "it is a query")
	}
	anchor := p.getTable(cmp.Or(step.Table, constantSource))
	anchor.steps = append(anchor.steps, step)
	anchor.writes.Updates = anchor.writes.Updates || step.Updates
	anchor.writes.Deletes = anchor.writes.Deletes || step.Deletes
	anchor.writes.AssignedColumns = append(anchor.writes.AssignedColumns, step.AssignedColumns...)
	if step.Updates || step.Deletes {
		anchor.firstWriteIndex = min(anchor.firstWriteIndex, step.Index)
	}
	if step.isStatement() {
		anchor.traits.Add(step.traits)
	}
	p.addTraits(step.traits, step.isStatement() && !anchor.isConstant())
	if step.InsertTarget != nil {
		return p.addTarget(anchor, step.InsertTarget, step.Index)
	}
	return nil
}

// bindFencedSteps gives the fenced steps the time of the staged ones, if those use it.
// It also inspects them unless the rehearsal's footprint shows what they call.
func (p *plan) bindFencedSteps(ctx context.Context) error {
	const remedy = "Move that query into a separate proposal."
	// Staged steps run in other sessions, and before the fenced ones.
	if len(p.fenced) > 0 && p.expected.Footprint.UsesSessionState {
		return obstacle.New(remedy, "it uses SET, a temporary table, currval or code that is not visible")
	}
	if !p.UsesTime && !p.expected.isOutdated && !p.expected.Footprint.IsOpaque {
		return nil
	}
	for _, step := range p.fenced {
		bound, traits, err := p.bindStep(ctx, step)
		if err != nil {
			return p.explain(err, &step)
		}
		if slices.ContainsFunc(bound.RelationOIDs, func(oid uint32) bool {
			return p.program.Catalog.GetTable(oid) == nil || p.program.Catalog.GetTable(oid).HasRowSecurity
		}) {
			return p.explain(obstacle.New(remedy, "it reads a view or a policy, which may use another time than the staged rows"), &step)
		}
		if traits.UsesTime {
			p.fencedSQL[step] = wrapQuery(step, p.routines.Rewrite(bound.SQL, temporarySchema))
		}
	}
	return nil
}

// wrapQuery returns the SQL that executes sql as step, a whole check or effect query.
func wrapQuery(step execution.Step, sql string) string {
	if step.Kind == execution.StepCheck {
		return execution.WrapCheck(sql)
	}
	return `SELECT q.idempotency_key::pg_catalog.text, q.payload::pg_catalog.jsonb::pg_catalog.text, '' FROM (` + sql + `) q`
}
