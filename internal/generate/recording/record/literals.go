package record

import (
	"strconv"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/sql/syntax"
)

// literal is a constant that is assigned to or compared with a known column.
type literal struct {
	text   string
	column *columnDefinition
}

// literalFinder lists the constants of one statement.
type literalFinder struct {
	schema    *Schema
	relations []*pg.RangeVar
	literals  []literal
}

func (s *Schema) listLiterals(root *pg.Node) []literal {
	finder := &literalFinder{schema: s}
	syntax.Walk(root, func(node any) bool {
		if relation, ok := node.(*pg.RangeVar); ok {
			finder.relations = append(finder.relations, relation)
		}
		return true
	})
	syntax.Walk(root, finder.visitNode)
	return finder.literals
}

func (f *literalFinder) visitNode(node any) bool {
	switch node := node.(type) {
	case *pg.InsertStmt:
		columns := f.schema.listInsertedColumns(node)
		for _, row := range listValuesRows(node) {
			values := row.GetList().GetItems()
			for index := range min(len(values), len(columns)) {
				f.addLiteral(values[index], columns[index])
			}
		}
		f.visitAssignments(node.Relation, node.OnConflictClause.GetTargetList())
	case *pg.UpdateStmt:
		f.visitAssignments(node.Relation, node.TargetList)
	case *pg.A_Expr:
		f.visitComparison(node)
	}
	return true
}

func (f *literalFinder) addLiteral(value *pg.Node, column *columnDefinition) {
	text := formatConstant(getConstant(value))
	if text != "" && column != nil {
		f.literals = append(f.literals, literal{text: text, column: column})
	}
}

func (f *literalFinder) visitAssignments(relation *pg.RangeVar, assignments []*pg.Node) {
	for _, node := range assignments {
		if assignment := node.GetResTarget(); len(assignment.GetIndirection()) == 0 {
			f.addLiteral(assignment.GetVal(), f.schema.findTable(relation).findColumn(assignment.GetName()))
		}
	}
}

func (f *literalFinder) visitComparison(comparison *pg.A_Expr) {
	_, operator := syntax.SplitName(comparison.Name)
	if (operator != "=" && operator != "<>") || (comparison.Kind != pg.A_Expr_Kind_AEXPR_OP && comparison.Kind != pg.A_Expr_Kind_AEXPR_IN) {
		return
	}
	reference, value := comparison.Lexpr, comparison.Rexpr
	if reference.GetColumnRef() == nil {
		reference, value = value, reference
	}
	if column := f.resolveColumn(reference.GetColumnRef()); column != nil {
		for _, item := range append([]*pg.Node{value}, value.GetList().GetItems()...) {
			f.addLiteral(item, column)
		}
	}
}

// resolveColumn ignores scopes, so it returns nil unless the name can mean only
// one column in the whole statement.
func (f *literalFinder) resolveColumn(reference *pg.ColumnRef) (found *columnDefinition) {
	qualifier, name := syntax.SplitName(reference.GetFields())
	for _, relation := range f.relations {
		if alias := relation.Alias.GetAliasname(); qualifier != "" && qualifier != alias && (alias != "" || qualifier != relation.Relname) {
			continue
		}
		table := f.schema.findTable(relation)
		column := table.findColumn(name)
		if table == nil || len(relation.Alias.GetColnames()) > 0 || (column != nil && found != nil && column != found) {
			return nil
		}
		if column != nil {
			found = column
		}
	}
	return found
}

// formatConstant returns the text of a string or a number, and "" for any other constant and for nil.
func formatConstant(constant *pg.A_Const) string {
	if integer := constant.GetIval(); integer != nil {
		return strconv.Itoa(int(integer.Ival))
	}
	return constant.GetSval().GetSval() + constant.GetFval().GetFval()
}

// getConstant returns the constant inside any casts, or nil.
func getConstant(node *pg.Node) *pg.A_Const {
	for node.GetTypeCast() != nil {
		node = node.GetTypeCast().Arg
	}
	return node.GetAConst()
}
