package footprint

// This file proves that a query's condition alone decides which rows of a table are
// read, and that an equal condition in a later write still selects those rows.

import (
	"fmt"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/proposal/syntax"
)

// selection describes the WHERE clause of an access that is the only table of its query level.
type selection struct {
	// text is the normalized clause with the versions of its variables. It is empty
	// if an equal text can select other rows although nothing was written.
	text string
	// columns lists the table's columns that the clause tests.
	columns []string
	// readsOtherData is true if any write can change the result of the clause.
	readsOtherData bool
	// isSingleRow is true if the clause equates each column of a unique key to one value.
	isSingleRow bool
	// writeCount is the number of writes that were analyzed before the clause.
	writeCount int
	// outermostScope keeps the addresses in text from being reused.
	outermostScope *scope
	// isConsumed is true if the statement certainly uses every selected row. If
	// enclosingScope is set, that holds only for a write at that query level.
	isConsumed     bool
	enclosingScope *scope
	// hasSeveralReferences is true for the scan of a temporary table that its statement uses more than once.
	hasSeveralReferences bool
}

// recordSelection sets and returns sole.selection. It returns nil if sole is nil, or if env proves no reads.
func (a *analyzer) recordSelection(sole *access, condition *pg.Node, env environment) *selection {
	if sole == nil || !env.provesReads {
		return nil
	}
	selected := &selection{writeCount: len(a.writes), outermostScope: env.scope}
	for selected.outermostScope.parent != nil {
		selected.outermostScope = selected.outermostScope.parent
	}
	sole.selection = selected
	if condition == nil {
		return selected
	}
	equated := listEquatedColumns(sole, condition, env.scope)
	selected.isSingleRow = len(sole.table.Key) > 0 && containsAll(equated, sole.table.Key) || slices.ContainsFunc(sole.table.UniqueIndexes, func(index uniqueIndex) bool {
		return len(index.ExpressionColumns) == 0 && containsAll(equated, index.Columns)
	})
	versions, isRepeatable, epoch := "", env.scope.relations[0].isTable, env.location.Fragment.AssignmentEpoch
	syntax.Walk(condition, func(node any) bool {
		switch node := node.(type) {
		case *pg.ColumnRef:
			if variable := env.scope.findVariable(syntax.GetNames(node.Fields)[0]); variable != nil {
				versions += fmt.Sprintf(" %p %d %d", variable, variable.version, epoch)
			}
			if tested := env.scope.resolve(node); tested.access == sole {
				selected.columns = addNames(selected.columns, tested.attribute.Name)
			} else {
				selected.readsOtherData = selected.readsOtherData || len(tested.inputs) > 0
			}
		case *pg.ParamRef:
			versions += fmt.Sprintf(" %p %d %d", selected.outermostScope, selected.outermostScope.countAssignments(), epoch)
		case *pg.FuncCall:
			_, name := syntax.SplitName(node.Funcname)
			isRepeatable = isRepeatable && !a.isVolatileCall(node) && !slices.Contains(unrepeatableFunctions, name)
			selected.readsOtherData = selected.readsOtherData || !a.isBuiltinCall(node)
		case *pg.SelectStmt:
			selected.readsOtherData = true
		}
		return true
	})
	if isRepeatable && (sole.hasInexactCondition || sole.hasQueries()) {
		if text := formatExpression(condition); text != "" {
			selected.text = text + versions
		}
	}
	return selected
}

func (s *scope) countAssignments() (count int) {
	for _, variable := range s.variables {
		count += variable.version
	}
	return count
}

// listEquatedColumns returns the columns of sole that a conjunct of condition equates to a value from outside its row.
func listEquatedColumns(sole *access, condition *pg.Node, level *scope) (columns []string) {
	if expression := condition.GetBoolExpr(); expression.GetBoolop() == pg.BoolExprType_AND_EXPR {
		for _, argument := range expression.Args {
			columns = append(columns, listEquatedColumns(sole, argument, level)...)
		}
	}
	comparison := condition.GetAExpr()
	if comparison.GetKind() != pg.A_Expr_Kind_AEXPR_OP || !slices.Equal(syntax.GetNames(comparison.Name), []string{"="}) {
		return columns
	}
	isOwnColumn := func(node any) bool {
		reference, isReference := node.(*pg.ColumnRef)
		return isReference && level.resolve(reference).access == sole
	}
	for _, pair := range [][2]*pg.Node{{comparison.Lexpr, comparison.Rexpr}, {comparison.Rexpr, comparison.Lexpr}} {
		if reference := pair[0].GetColumnRef(); reference != nil && isOwnColumn(reference) && (pair[1].GetSubLink() != nil || !syntax.Contains(pair[1], isOwnColumn)) {
			columns = append(columns, level.resolve(reference).attribute.Name)
		}
	}
	return columns
}

// findWholeSelection returns the selection whose rows all reach the output of query, or nil.
// sole is the query's only table, or nil.
func (a *analyzer) findWholeSelection(query *pg.SelectStmt, sole *access, env environment) *selection {
	isDistinctOn := len(query.DistinctClause) > 0 && query.DistinctClause[0].GetNode() != nil
	switch {
	case query.LimitCount != nil || query.LimitOffset != nil || query.HavingClause != nil || isDistinctOn || len(query.FromClause) != 1:
		return nil
	case query.WhereClause == nil && len(env.scope.relations) == 1 &&
		(query.FromClause[0].GetRangeSubselect() != nil || query.FromClause[0].GetRangeVar() != nil && env.scope.relations[0].temporaryName != ""):
		return env.scope.relations[0].wholeSelection
	case !query.FromClause[0].GetRangeVar().GetInh():
		return nil
	}
	return a.recordSelection(sole, query.WhereClause, env)
}

// consumeRows records that the statement uses all rows of r, or with usesFirstRow
// only the first. env is that of the statement or expression that uses them.
func (r *relation) consumeRows(usesFirstRow bool, env environment) {
	selected := r.wholeSelection
	if selected == nil || !env.provesReads || usesFirstRow && !selected.isSingleRow {
		return
	}
	selected.isConsumed = true
	for level := env.scope; level != nil; level = level.parent {
		if level.variables == nil && len(level.relations) > 0 { // A subquery does not run if its query level has no row.
			selected.enclosingScope = env.scope
		}
	}
}

// selectsSameRows reports whether no write since reader, besides those of target, can
// have made another row match its condition. The test of ignoredColumn does not count.
func (a *analyzer) selectsSameRows(reader, target *access, ignoredColumn string) bool {
	selected := reader.selection
	columns := subtractNames(selected.columns, []string{ignoredColumn})
	if a.hasHiddenWrites && (selected.readsOtherData || !containsAll(reader.table.Key, columns)) {
		return false
	}
	return !slices.ContainsFunc(a.writes[selected.writeCount:], func(later *write) bool {
		return later.target != target &&
			(selected.readsOtherData || later.target.table.RootOID == reader.table.RootOID && containsAny(later.columns, columns))
	})
}
