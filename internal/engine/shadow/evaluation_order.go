package shadow

import (
	"cmp"
	"context"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/engine/shadow/routine"
	"github.com/pgland/pgland/internal/engine/shadow/unsupported"
	"github.com/pgland/pgland/internal/sql/relational"
	"github.com/pgland/pgland/internal/sql/syntax"
)

// Staging keeps no order among the rows of a table, and evaluates a subquery whether or not its value
// is used. This file finds the SQL for which that can matter.

// commutativeAggregates are the built-in aggregates whose result does not depend on the order of their input.
var commutativeAggregates = []string{"avg", "bit_and", "bit_or", "bit_xor", "bool_and", "bool_or", "count", "every", "max", "min", "sum"}

// inspectEvaluation takes the analysis of the current step's query analyzed, and the texts of that query and its views.
func (p *planner) inspectEvaluation(analyzed *analyzedSQL, analysis *relational.Analysis, texts []string) error {
	inspector := orderInspector{functions: analysis.Functions}
	readsOrderedTable := false
	for _, relation := range analysis.Relations {
		local := p.locals[relation.OID]
		isOrdered := local != nil && (local.isSorted || local.hasWindowOrder)
		readsOrderedTable = readsOrderedTable || isOrdered
		analyzed.hasSortedInput = analyzed.hasSortedInput || (local != nil && local.isSorted)
		analyzed.isConcatenated = analyzed.isConcatenated || (local != nil && local.isConcatenated)
		if isOrdered || relation.Definition != "" {
			inspector.orderedNames = append(inspector.orderedNames, relation.BoundName)
		}
	}
	analyzed.hasWindowOrder = readsOrderedTable
	for _, text := range texts {
		node, err := parseStatement(text)
		if err != nil {
			return err
		}
		if syntax.Contains(node, isConditionalSubquery) || syntax.Contains(node, isComputedExtremum) {
			p.eagerSteps = addDistinct(p.eagerSteps, p.step)
		}
		if len(texts) > 1 || countNodes[*pg.RangeVar](node) > 1 || syntax.Contains(node, groupsRows) {
			p.reorderedSteps = addDistinct(p.reorderedSteps, p.step)
		}
		analyzed.hasSortedInput = analyzed.hasSortedInput || hasSortedInput(node)
		analyzed.isConcatenated = analyzed.isConcatenated || concatenatesRows(node)
		syntax.Walk(node, func(part any) bool {
			switch part := part.(type) {
			case *pg.WindowDef:
				analyzed.hasWindowOrder = analyzed.hasWindowOrder || len(part.OrderClause)+len(part.PartitionClause) > 0
			case *pg.SelectStmt:
				analyzed.hasWindowOrder = analyzed.hasWindowOrder || part.All || len(part.ValuesLists) > 1
			case *pg.RangeFunction:
				analyzed.hasWindowOrder = true
			case *pg.CommonTableExpr:
				inspector.orderedNames = append(inspector.orderedNames, part.Ctename)
			}
			return true
		})
		if readsOrderedTable && syntax.Contains(node, inspector.dependsOnInputOrder) {
			return unsupported.New("Repeat ORDER BY in that query.", "its result can depend on the order of an earlier ORDER BY")
		}
	}
	return nil
}

// hasSortedInput ignores the subqueries that return one value.
func hasSortedInput(statement *pg.Node) (isFound bool) {
	syntax.Walk(statement, func(node any) bool {
		query, _ := node.(*pg.SelectStmt)
		isFound = isFound || len(query.GetSortClause()) > 0
		link, isLink := node.(*pg.SubLink)
		return !isLink || link.SubLinkType == pg.SubLinkType_ANY_SUBLINK
	})
	return isFound
}

// concatenatesRows is true if UNION ALL supplies rows of statement, and is neither grouped nor the right side of a LEFT JOIN.
func concatenatesRows(statement *pg.Node) (isFound bool) {
	commonTables := map[string][]*pg.Node{}
	var visit func(node any) bool
	syntax.Walk(statement, func(node any) bool {
		common, isCommonTable := node.(*pg.CommonTableExpr)
		if isCommonTable {
			commonTables[common.Ctename] = append(commonTables[common.Ctename], common.Ctequery)
		}
		return true
	})
	visit = func(node any) bool {
		switch node := node.(type) {
		case *pg.SubLink, *pg.WithClause:
			return false
		case *pg.JoinExpr:
			if node.Jointype == pg.JoinType_JOIN_LEFT {
				syntax.Walk(node.Larg, visit)
				return false
			}
		case *pg.RangeVar:
			queries := commonTables[node.Relname]
			delete(commonTables, node.Relname)
			syntax.Walk(&pg.List{Items: queries}, visit)
		case *pg.SelectStmt:
			isFound = isFound || node.All
			return !groupsRows(node)
		}
		return true
	}
	syntax.Walk(statement, visit)
	return isFound
}

var errSortedGeneration = unsupported.New("Remove ORDER BY if the order does not matter, and replace DISTINCT ON by a condition on row_number(). "+unsupported.UseRanges,
	"its triggers generate identifiers or clock readings in the order of ORDER BY")

// hasOrderedValues is true if one of generations shows the order of rows.
func hasOrderedValues(generations []generation) bool {
	return slices.ContainsFunc(generations, func(generated generation) bool { return !generated.isModificationTime })
}

// checkSortedConsequences follows the last consequence of a statement.
func (p *planner) checkSortedConsequences() error {
	generations := slices.DeleteFunc(slices.Clone(p.generations), func(generated generation) bool { return generated.position <= p.firstPosition })
	if p.hasSortedInput && hasOrderedValues(generations) {
		return errSortedGeneration
	}
	return nil
}

// recordRowOrder takes a write of the current statement.
func (p *planner) recordRowOrder(analyzed *analyzedSQL) {
	p.hasSortedInput = p.hasSortedInput || (analyzed.hasSortedInput && !p.isInConsequence)
}

// checkInsertedOrder takes the placements of an insert that generates identifiers or clock readings.
func (p *planner) checkInsertedOrder(analyzed *analyzedSQL, placements []*placement) error {
	readsLines := slices.ContainsFunc(analyzed.ListReads(), func(read *relational.Read) bool { return p.locals[read.OID] != nil && p.locals[read.OID].hasCopyData })
	isDivided := slices.ContainsFunc(placements, func(placed *placement) bool { return !placed.owner.hasOneKey() })
	switch {
	case analyzed.isIndivisible:
		return nil
	case p.readsSortedRows(analyzed):
		return unsupported.New("Remove ORDER BY if the order does not matter.", "it generates identifiers or clock readings in the order of an earlier ORDER BY")
	case analyzed.isConcatenated:
		return unsupported.New("Add ORDER BY, or join each row to its variants with CROSS JOIN LATERAL (VALUES ...).",
			"it generates identifiers or clock readings in the order of UNION ALL, or of the statements that fill a temporary table")
	case readsLines && isDivided && len(analyzed.ListReads()) > 1:
		return unsupported.New("Insert the rows that the UPDATE returns, through WITH, or add ORDER BY.",
			"it joins the lines of COPY, and generates identifiers or clock readings in their order")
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

// isComputedExtremum is true for min or max of an expression, which staging can evaluate before the query's conditions.
func isComputedExtremum(node any) bool {
	call, _ := node.(*pg.FuncCall)
	_, name := syntax.SplitName(call.GetFuncname())
	return (name == "min" || name == "max") && slices.ContainsFunc(call.Args, func(argument *pg.Node) bool { return argument.GetColumnRef() == nil })
}

// groupsRows is true for a query or a window that has groups of rows with equal values.
func groupsRows(node any) bool {
	query, _ := node.(*pg.SelectStmt)
	window, _ := node.(*pg.WindowDef)
	return len(query.GetGroupClause())+len(query.GetDistinctClause())+len(window.GetPartitionClause()) > 0
}

// orderInspector examines a statement that reads a temporary table whose rows have an order.
type orderInspector struct {
	functions []relational.Function
	// orderedNames are those of such tables, and of the views and WITH queries that may read one.
	orderedNames []string
}

func (i orderInspector) hasOrderedInput(query *pg.SelectStmt) bool {
	inputs := &pg.SelectStmt{FromClause: query.GetFromClause(), Larg: query.GetLarg(), Rarg: query.GetRarg()}
	return syntax.Contains(inputs, func(node any) bool {
		relation, isRelation := node.(*pg.RangeVar)
		return isRelation && slices.Contains(i.orderedNames, relation.Relname)
	})
}

// dependsOnInputOrder is true if node is a query on ordered rows that relies on their order, and does not repeat it.
func (i orderInspector) dependsOnInputOrder(node any) bool {
	link, _ := node.(*pg.SubLink)
	if link.GetSubLinkType() == pg.SubLinkType_ARRAY_SUBLINK {
		query := link.Subselect.GetSelectStmt()
		return len(query.GetSortClause()) == 0 && i.hasOrderedInput(query)
	}
	query, isQuery := node.(*pg.SelectStmt)
	if !isQuery || !i.hasOrderedInput(query) {
		return false
	}
	hasDistinctOn := len(query.DistinctClause) > 0 && query.DistinctClause[0].GetNode() != nil
	isDependent := len(query.SortClause) == 0 && (query.LimitCount != nil || query.LimitOffset != nil || hasDistinctOn)
	syntax.Walk(query, func(part any) bool {
		call, isCall := part.(*pg.FuncCall)
		isDependent = isDependent || (isCall && i.isOrderDependentCall(call, query.WindowClause))
		nested, isNested := part.(*pg.SelectStmt)
		return !isNested || nested == query
	})
	return isDependent
}

// isOrderDependentCall takes the named windows of the query that has call.
func (i orderInspector) isOrderDependentCall(call *pg.FuncCall, windows []*pg.Node) bool {
	hasOrder := len(call.AggOrder)+len(call.Over.GetOrderClause()) > 0
	hasFrame := call.Over.GetFrameOptions()&explicitFrameOption != 0
	// A window refers only to earlier ones.
	windowName := cmp.Or(call.Over.GetName(), call.Over.GetRefname())
	for _, node := range slices.Backward(windows) {
		window := node.GetWindowDef()
		if window.Name == windowName {
			hasOrder = hasOrder || len(window.OrderClause) > 0
			hasFrame = hasFrame || window.FrameOptions&explicitFrameOption != 0
			windowName = window.Refname
		}
	}
	_, name := syntax.SplitName(call.Funcname)
	return !hasOrder && slices.ContainsFunc(i.functions, func(called relational.Function) bool {
		isCommutative := called.IsBuiltIn && slices.Contains(commutativeAggregates, name) && !hasFrame
		return called.Name == name && called.Kind != "f" && !isCommutative
	})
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
