package shadow

import (
	"context"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/proposal/syntax"
	"github.com/pgland/pgland/internal/relational"
	"github.com/pgland/pgland/internal/shadow/obstacle"
	"github.com/pgland/pgland/internal/shadow/routine"
)

// Staging keeps no order among the rows of a table, and evaluates a subquery whether or not its value
// is used. This file finds the SQL for which that can matter.

// commutativeAggregates are the built-in aggregates whose result does not depend on the order of their input.
var commutativeAggregates = []string{"avg", "bit_and", "bit_or", "bit_xor", "bool_and", "bool_or", "count", "every", "max", "min", "sum"}

// inspectEvaluation takes the texts of the current step's query analyzed and of its views, and the functions that they call.
func (p *planner) inspectEvaluation(analyzed *analyzedSQL, texts []string, functions []relational.Function) error {
	for _, text := range texts {
		node, err := parseStatement(text)
		if err != nil {
			return err
		}
		if syntax.Contains(node, isConditionalSubquery) {
			p.eagerSteps = addDistinct(p.eagerSteps, p.step)
		}
		if p.readsSortedRows(analyzed) && syntax.Contains(node, func(part any) bool { return dependsOnInputOrder(part, functions) }) {
			return obstacle.New("Repeat ORDER BY in that query.", "its result can depend on the order of an earlier ORDER BY")
		}
	}
	return nil
}

func (p *planner) readsSortedRows(analyzed *analyzedSQL) bool {
	return slices.ContainsFunc(analyzed.ListReads(), func(read *relational.Read) bool { return p.locals[read.OID] != nil && p.locals[read.OID].isSorted })
}

// isConditionalSubquery is true for an expression with a subquery that PostgreSQL may leave unevaluated.
func isConditionalSubquery(node any) bool {
	switch expression := node.(type) {
	case *pg.CaseExpr, *pg.CoalesceExpr, *pg.BoolExpr:
		return countNodes[*pg.SubLink](expression) > 0
	case *pg.FuncCall:
		return expression.AggFilter != nil && countNodes[*pg.SubLink](expression) > 0
	}
	return false
}

// dependsOnInputOrder is true if node has no ORDER BY of its own, and its result can depend on the order of its input.
func dependsOnInputOrder(node any, functions []relational.Function) bool {
	switch part := node.(type) {
	case *pg.SelectStmt:
		hasDistinctOn := len(part.DistinctClause) > 0 && part.DistinctClause[0].GetNode() != nil
		return len(part.SortClause) == 0 && (part.LimitCount != nil || part.LimitOffset != nil || hasDistinctOn)
	case *pg.SubLink:
		return part.SubLinkType == pg.SubLinkType_ARRAY_SUBLINK && len(part.Subselect.GetSelectStmt().GetSortClause()) == 0
	case *pg.FuncCall:
		_, name := syntax.SplitName(part.Funcname)
		hasFrame := part.Over != nil && (part.Over.FrameOptions&explicitFrameOption != 0 || part.Over.Name != "" || part.Over.Refname != "")
		return len(part.AggOrder)+len(part.Over.GetOrderClause()) == 0 && slices.ContainsFunc(functions, func(called relational.Function) bool {
			isCommutative := called.IsBuiltIn && slices.Contains(commutativeAggregates, name) && !hasFrame
			return called.Name == name && called.Kind != "f" && !isCommutative
		})
	}
	return false
}

// explicitFrameOption is PostgreSQL's FRAMEOPTION_NONDEFAULT.
const explicitFrameOption = 1

// hasGeneratingTrigger is true if an insert into t fires a trigger that generates values, or inserts rows whose defaults may.
func (p *planner) hasGeneratingTrigger(ctx context.Context, t *table) (bool, error) {
	if t.isLocal {
		return false, nil
	}
	triggers, err := p.inspectTriggers(ctx, t, p.program.Catalog.ListLeaves(t.OID), routine.Writes{Inserts: true})
	return slices.ContainsFunc(triggers, func(trigger *routine.Trigger) bool { return trigger.GeneratesValues || len(trigger.Inserts) > 0 }), err
}
