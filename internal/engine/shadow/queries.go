package shadow

import (
	"cmp"
	"context"
	"slices"
	"time"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/engine/execution"
	"github.com/pgland/pgland/internal/engine/shadow/unsupported"
	"github.com/pgland/pgland/internal/sql/analyzer"
	"github.com/pgland/pgland/internal/sql/footprint"
	"github.com/pgland/pgland/internal/sql/proposal"
	"github.com/pgland/pgland/internal/sql/relational"
	"github.com/pgland/pgland/internal/sql/syntax"
	"github.com/pgland/pgland/model"
)

// maxFencedDuration is the rehearsed time of the steps that are not staged.
const maxFencedDuration = 5 * time.Millisecond

// guard is a query of pgland's own that must return no rows.
type guard struct {
	sql       string
	violation *model.Refusal
}

// selectStagedQueries returns the checks and effect queries that depend on the statements or are too
// slow for the fence. The others go into p.fenced.
func (p *planner) selectStagedQueries() (staged []execution.Step) {
	p.statementIndexes = append(p.statementIndexes, analyzer.InTrigger)
	steps := p.program.ListSteps()
	durations := p.expected.Durations
	writtenOIDs := p.expected.Footprint.ListWrittenTables()
	var candidates []int
	var total time.Duration
	for index, step := range steps {
		part := map[execution.StepKind]footprint.Part{execution.StepCheck: footprint.PartCheck, execution.StepEffect: footprint.PartEffect}[step.Kind]
		own := p.expected.Footprint.Select(func(origin footprint.Origin) bool { return origin.Part == part && origin.Index == step.Index })
		readsWrittenTable := slices.ContainsFunc(own.ListReadTables(), func(oid uint32) bool { return slices.Contains(writtenOIDs, oid) })
		// Staged steps run in other sessions than the fenced ones.
		needsSession := p.expected.Footprint.UsesSessionState || len(p.settings) > 0
		if step.Kind != execution.StepStatement && !readsWrittenTable && !needsSession && !readsImages(p.program.GetQuery(step)) {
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
		} else if step.Kind != execution.StepStatement {
			staged = append(staged, step)
		}
	}
	return staged
}

func readsImages(query proposal.Query) bool {
	rewritten, err := query.Rewrite(func(proposal.ImageReference) (string, error) { return "(SELECT)", nil })
	return err != nil || rewritten != query.SQL
}

// addQuery adds p.step, a check or an effect query.
func (p *planner) addQuery(ctx context.Context) error {
	placements, err := p.placeSet(ctx, p.program.GetQuery(p.step).SQL, p.step.Kind == execution.StepCheck)
	for _, placed := range placements {
		if err == nil && p.step.Kind == execution.StepCheck {
			p.addCheck(placed)
		} else if err == nil {
			err = p.addEffect(placed)
		}
	}
	return cmp.Or(err, p.checkFunctionTables())
}

// placeSet places a query whose duplicate rows do not matter.
func (p *planner) placeSet(ctx context.Context, sql string, isCheck bool) ([]*placement, error) {
	analyzed, err := p.analyze(ctx, sql, isCheck)
	if err != nil {
		return nil, err
	}
	p.hasFormattingEffect = p.hasFormattingEffect || (p.step.Kind == execution.StepEffect && analyzed.traits.LimitsWidth)
	var placements []*placement
	for _, part := range analyzed.SplitSet() {
		placed, err := p.place(ctx, &analyzedSQL{Division: part, traits: analyzed.traits})
		if err != nil {
			return nil, err
		}
		placements = append(placements, placed...)
	}
	return placements, nil
}

func (p *planner) addCheck(placed *placement) {
	query := placed.FormatStatement(p.now)
	p.addStep(placed.owner, stagedStep{
		kind: kindCheck, formatOrigins: placed.formatOrigins,
		format: func(w workspace) string { return execution.WrapCheck(placed.formatWith(w) + query) },
	})
}

func (p *planner) addEffect(placed *placement) error {
	query, err := formatWithOrigin(placed.FormatStatement(p.now))
	p.addDerived(kindEffect, &derivedTable{owner: placed.owner, columns: []string{"idempotency_key", "payload"}, formatRows: func(w workspace) string {
		return `SELECT idempotency_key::text, payload::jsonb::text, ` + originColumn + ` FROM (` + placed.formatWith(w) + query + `) q`
	}})
	return err
}

func (p *planner) addGuard(ctx context.Context, added guard) error {
	placements, err := p.placeSet(ctx, added.sql, true)
	for _, placed := range placements {
		p.addGuardStep(placed.owner, placed.formatOrigins, added.violation)
	}
	return err
}

// addDiscardedQuery adds a SELECT whose rows are discarded, but whose errors are not. An aggregate consumes
// every value. A condition that rejects every row would let PostgreSQL skip the query's own conditions.
func (p *planner) addDiscardedQuery(ctx context.Context, node *pg.Node) error {
	query := node.GetSelectStmt()
	// A division omits a sort that no LIMIT needs.
	for _, item := range query.SortClause {
		key := item.GetSortBy().GetNode()
		if len(query.TargetList) > 0 && key.GetColumnRef() == nil && key.GetAConst() == nil {
			query.TargetList = append(query.TargetList, pg.MakeResTargetNodeWithVal(key, 0))
		}
	}
	var parts printer
	sql := `SELECT ROW(q.*)::pg_catalog.text AS row_text FROM (` + parts.formatStatement(node) + `) q`
	if parts.err != nil {
		return parts.err
	}
	placements, err := p.placeSet(ctx, sql, false)
	for _, placed := range placements {
		statement := placed.FormatStatement(p.now)
		p.addStep(placed.owner, stagedStep{kind: kindGuard, violation: newDeclination("it has a query"), format: func(w workspace) string {
			return `SELECT 1 FROM (` + placed.formatWith(w) + statement + `) q HAVING pg_catalog.count(row_text) OPERATOR(pg_catalog.<) 0`
		}})
	}
	return err
}

func (p *planner) addGuardStep(owner *unit, formatOrigins formatter, violation *model.Refusal) {
	p.addStep(owner, stagedStep{kind: kindGuard, format: formatOrigins, formatOrigins: formatOrigins, violation: violation})
}

// formatWithOrigin adds originColumn to the output of a division's query.
func formatWithOrigin(sql string) (string, error) {
	statement, err := parseStatement(sql)
	if err != nil {
		return "", err
	}
	addOriginTarget(&statement.GetSelectStmt().TargetList, originColumn)
	return relational.DeparseStatement(statement)
}

// addOriginTarget appends the expression value to a SELECT or RETURNING list.
func addOriginTarget(targets *[]*pg.Node, value string) {
	*targets = append(*targets, pg.MakeResTargetNodeWithNameAndVal(originColumn, syntax.ParseExpression(value), 0))
}

// bindFencedSteps gives the fenced steps the time of the staged ones, if those use it.
// It also inspects them unless the rehearsal's footprint shows what they call.
func (p *planner) bindFencedSteps(ctx context.Context) error {
	if !p.UsesTime && !p.expected.isOutdated && !p.expected.Footprint.IsOpaque {
		return nil
	}
	for _, step := range p.fenced {
		err := p.bindFencedStep(ctx, step)
		if err != nil {
			return p.explain(err, &step)
		}
	}
	return nil
}

func (p *planner) bindFencedStep(ctx context.Context, step execution.Step) error {
	bound, err := relational.Bind(ctx, p.connection, p.program.GetQuery(step).SQL)
	if err != nil {
		return err
	}
	p.boundOIDs = addDistinct(p.boundOIDs, bound.RelationOIDs...)
	if slices.ContainsFunc(bound.RelationOIDs, func(oid uint32) bool {
		return p.program.Catalog.GetTable(oid) == nil || p.program.Catalog.GetTable(oid).HasRowSecurity
	}) {
		return unsupported.New("Move that query into a separate proposal.", "it reads a view or a policy, which may use another time than the staged rows")
	}
	traits, err := p.routines.InspectStatement(ctx, bound)
	if traits.UsesTime {
		p.fencedSQL[step] = wrapQuery(step, p.routines.Rewrite(bound.SQL, temporarySchema))
	}
	return err
}

// wrapQuery returns the SQL that executes sql as step, a whole check or effect query.
func wrapQuery(step execution.Step, sql string) string {
	if step.Kind == execution.StepCheck {
		return execution.WrapCheck(sql)
	}
	return `SELECT q.idempotency_key::pg_catalog.text, q.payload::pg_catalog.jsonb::pg_catalog.text, '' FROM (` + sql + `) q`
}
