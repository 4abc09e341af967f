package footprint

// This file proves the reads of dynamic SQL in which only the names of tables and quoted values are computed.

import (
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgtype"
	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/proposal/syntax"
)

// computedName stands for a quoted identifier whose value is unknown.
const computedName = "pgland_computed_name"

// hiddenUpdates describes the hidden writes of a site.
type hiddenUpdates struct {
	// isComplete is true if they are all such updates. guardedColumns then has, for each, the columns that it assigns and reads.
	isComplete     bool
	guardedColumns [][]string
}

// addHiddenUpdates adds to updates the statements in the value of expression, which analyzeDynamicSQL cannot analyze.
func (a *analyzer) addHiddenUpdates(updates *hiddenUpdates, expression *pg.Node, env environment) {
	env.allowsComputedNames = true
	sql, statements, isKnown := a.parseDynamicSQL(expression, env)
	updates.isComplete = updates.isComplete && isKnown && !a.schema.getImplicitCode().HasUpdateRule
	nameCount := strings.Count(sql, computedName)
	for _, statement := range statements {
		update := statement.Node.GetUpdateStmt()
		syntax.Walk(statement.Node, func(node any) bool {
			if name, isName := node.(*pg.RangeVar); isName {
				nameCount -= strings.Count(name.Schemaname+" "+name.Relname, computedName)
			}
			updates.isComplete = updates.isComplete && !a.isUserCall(node) && !isNodeOf[*pg.WithClause](node)
			return true
		})
		if updates.isComplete = updates.isComplete && (update != nil || statement.Node.GetSelectStmt() != nil); update != nil {
			updates.guardedColumns = append(updates.guardedColumns, listGuardedColumns(update))
		}
	}
	updates.isComplete = updates.isComplete && nameCount == 0
}

// listGuardedColumns returns the columns that update assigns, and certainly reads in its condition or in their own value.
func listGuardedColumns(update *pg.UpdateStmt) (names []string) {
	assignsField := slices.ContainsFunc(update.TargetList, func(target *pg.Node) bool { return len(target.GetResTarget().Indirection) > 0 })
	for _, assignment := range syntax.ListAssignments(update) {
		// The column can be NOT NULL, so that a test for NULL reads nothing unless it is true. It can also be a JSON document.
		assigned := &column{name: assignment.Column, attribute: &attribute{BaseTypeOID: pgtype.JSONBOID}}
		assigned.attribute.IsNotNull = true
		search := columnSearch{level: newItemScope(&relation{name: assignment.Qualifier, columns: []*column{assigned}})}
		search.findFieldTest = func(node any) ([]*pg.Node, bool) {
			container, selectors := findFieldRead(node, search.level)
			return selectors, container != nil && !assignsField
		}
		if search.isTestedBy(assigned, assignment.Condition) || search.isReadBy(assigned, assignment.Value) {
			names = append(names, assignment.Column)
		}
	}
	return names
}

// isTestedBy reports whether condition, which may be nil, is true only where it has read tested or found it NULL.
func (s columnSearch) isTestedBy(tested *column, condition *pg.Node) bool {
	s.isInCondition = true
	isTested := func(operand *pg.Node) bool { return s.isTestedBy(tested, operand) }
	switch expression, test := condition.GetBoolExpr(), condition.GetNullTest(); {
	case expression.GetBoolop() == pg.BoolExprType_AND_EXPR:
		return slices.ContainsFunc(expression.Args, isTested)
	case expression.GetBoolop() == pg.BoolExprType_OR_EXPR:
		return !slices.ContainsFunc(expression.Args, func(operand *pg.Node) bool { return !isTested(operand) })
	case test.GetNulltesttype() == pg.NullTestType_IS_NULL && test.Arg.GetColumnRef() != nil:
		return s.level.resolve(test.Arg.GetColumnRef()) == tested
	}
	return slices.Contains(s.listTestedColumns(condition, true), tested)
}

// isReadBy reports whether each result of value has read tested, or is that of a branch of CASE that has found it NULL.
func (s columnSearch) isReadBy(tested *column, value *pg.Node) bool {
	expression := value.GetCaseExpr()
	return slices.Contains(s.listColumns(value), tested) || expression != nil && expression.Arg == nil && s.isReadBy(tested, expression.Defresult) &&
		!slices.ContainsFunc(expression.Args, func(branch *pg.Node) bool {
			return !s.isTestedBy(tested, branch.GetCaseWhen().Expr) && !s.isReadBy(tested, branch.GetCaseWhen().Result)
		})
}

// addGuardedColumns sets GuardedColumns in the writes to any table, outside triggers.
func (a *analyzer) addGuardedColumns(writes []BlindWrite) {
	updates := map[int][][]string{}
	for _, current := range a.sites {
		for _, statementIndex := range current.listStatementIndexes() {
			if current.hiddenUpdates.isComplete {
				updates[statementIndex] = append(updates[statementIndex], current.hiddenUpdates.guardedColumns...)
			} else if current.hidesWrites {
				updates[statementIndex] = append(updates[statementIndex], nil)
			}
		}
	}
	for index, write := range writes {
		if lists := updates[write.StatementIndex]; write.Table == "" && write.StatementIndex != InTrigger && len(lists) > 0 {
			writes[index].GuardedColumns = lists[0]
			for _, names := range lists[1:] { // A BEFORE trigger can set a column that an update does not read.
				writes[index].GuardedColumns = intersectNames(writes[index].GuardedColumns, names)
			}
		}
	}
}
