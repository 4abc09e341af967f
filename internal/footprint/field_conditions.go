package footprint

// This file finds the conditions that test only a part of a document, an array or a row. The write
// of a whole column also replaces its other parts, so such a test proves no read.

import (
	"cmp"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgtype"
	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/proposal/syntax"
)

var (
	// fieldOperators test a part of their left operand, if that is a JSON document.
	fieldOperators = []string{"?", "?|", "?&", "@>", "@?", "@@"}
	// fieldFunctionPrefixes begin the names of the functions that read a part of their first argument.
	fieldFunctionPrefixes = []string{"json_extract_path", "jsonb_extract_path", "jsonb_path_", "jsonb_exists"}
)

// findFieldRead returns the column of which node reads only a part, or nil, and the expressions that select the part.
func findFieldRead(node any, level *scope) (container *column, selectors []*pg.Node) {
	var operand *pg.Node
	isContainer := func(*column) bool { return true }
	switch node := node.(type) {
	case *pg.A_Expr:
		_, operator := syntax.SplitName(node.Name)
		operand, selectors = node.Lexpr, []*pg.Node{node.Rexpr}
		isDocumentOrArray := func(candidate *column) bool {
			return candidate.isJSON() || candidate.isStoredArray() || hasJSONCast(operand)
		}
		switch {
		case node.Kind == pg.A_Expr_Kind_AEXPR_OP_ANY || node.Kind == pg.A_Expr_Kind_AEXPR_OP_ALL || operator == "&&":
			if reference := unwrapContainer(node.Rexpr).GetColumnRef(); reference != nil && level.resolve(reference).isStoredArray() {
				return level.resolve(reference), []*pg.Node{node.Lexpr}
			}
			if operator != "&&" && !slices.Contains(fieldOperators, operator) {
				return nil, nil
			}
			isContainer = isDocumentOrArray
		case operator == "<@":
			operand, selectors, isContainer = node.Rexpr, []*pg.Node{node.Lexpr}, isDocumentOrArray
		case slices.Contains(fieldOperators, operator):
			isContainer = isDocumentOrArray
		case !slices.Contains(lookupOperators, operator):
			return nil, nil
		}
	case *pg.A_Indirection: // An element of a variable can be the whole value of a column.
		operand, selectors, isContainer = node.Arg, node.Indirection, func(candidate *column) bool { return candidate.getTypeAttribute() != nil || candidate.isJSON() }
	case *pg.JsonFuncExpr:
		operand, selectors = node.GetContextItem().GetRawExpr(), append([]*pg.Node{node.Pathspec}, node.Passing...)
	case *pg.FuncCall:
		_, name := syntax.SplitName(node.Funcname)
		if len(node.Args) > 1 && slices.ContainsFunc(fieldFunctionPrefixes, func(prefix string) bool { return strings.HasPrefix(name, prefix) }) {
			operand, selectors = node.Args[0], node.Args[1:]
		}
	}
	if operand == nil {
		return nil, nil
	}
	unwrapped := unwrapContainer(operand)
	if reference := unwrapped.GetColumnRef(); reference != nil && isContainer(level.resolve(reference)) {
		return level.resolve(reference), selectors
	}
	container, innerSelectors := findFieldRead(syntax.Unwrap(unwrapped), level)
	return container, slices.Concat(innerSelectors, selectors)
}

// unwrapContainer returns operand without its casts and the fallbacks of COALESCE.
func unwrapContainer(operand *pg.Node) *pg.Node {
	switch node := syntax.Unwrap(operand).(type) {
	case *pg.TypeCast:
		return unwrapContainer(node.Arg)
	case *pg.CoalesceExpr:
		return unwrapContainer(node.Args[0])
	}
	return operand
}

// hasJSONCast reports whether unwrapContainer removes a cast to jsonb from operand.
func hasJSONCast(operand *pg.Node) bool {
	switch node := syntax.Unwrap(operand).(type) {
	case *pg.TypeCast:
		_, name := syntax.SplitName(node.TypeName.GetNames())
		return name == "jsonb"
	case *pg.CoalesceExpr:
		return hasJSONCast(node.Args[0])
	}
	return false
}

// getTypeAttribute returns a table's column that has the type of c, or nil.
func (c *column) getTypeAttribute() *attribute { return cmp.Or(c.attribute, c.typeAttribute) }

// isStoredArray reports whether c has the type of a table's array column. An element of another array can be the whole value of a column.
func (c *column) isStoredArray() bool {
	return c.getTypeAttribute() != nil && strings.HasSuffix(c.getTypeAttribute().BaseTypeName, "[]")
}

// isJSON reports whether c is known to be a column or a variable of the type jsonb.
func (c *column) isJSON() bool {
	return c.getTypeAttribute() != nil && c.getTypeAttribute().BaseTypeOID == pgtype.JSONBOID || strings.EqualFold(strings.TrimSpace(c.typeText), "jsonb")
}

// getFieldProof names the assumption that no SET clause assigns a part of c or, if c is not from a table, of any column.
func (c *column) getFieldProof() loopProof {
	if c.access == nil {
		return loopProof{isAssignedWhole: true}
	}
	return loopProof{column: tableColumn{c.access.table.RootOID, c.attribute.Name}, isAssignedWhole: true}
}

// recordFieldAssignment makes the next pass accept the test of a field of assigned, because a SET clause keeps its other fields.
func (a *analyzer) recordFieldAssignment(assigned *column) {
	a.refutedProofs[assigned.getFieldProof()] = true
	a.refutedProofs[(&column{}).getFieldProof()] = true
}

// getReplacementProof names the assumption that no SET clause replaces all of c or, if c is not from a table, of any column with an assigned part.
func (c *column) getReplacementProof() loopProof {
	return loopProof{column: c.getFieldProof().column, isNeverReplaced: true}
}

// recordWholeAssignment cancels recordFieldAssignment in the next pass, unless value uses the old value of assigned.
func (a *analyzer) recordWholeAssignment(assigned *column, value *pg.Node, env environment) {
	search := columnSearch{level: env.scope, findFieldTest: func(node any) ([]*pg.Node, bool) {
		container, selectors := findFieldRead(node, env.scope)
		return selectors, container != nil
	}}
	if isEditedCopy(value, env) {
		a.recordFieldAssignment(assigned)
	} else if a.refutedProofs[assigned.getFieldProof()] && !slices.Contains(search.listColumns(value), assigned) {
		a.refutedProofs[assigned.getReplacementProof()] = true
		a.refutedProofs[(&column{}).getReplacementProof()] = true
	}
}

// isEditedCopy reports whether value is a variable that has the old value of env.assignedColumn, changed by assignments to subscripts.
func isEditedCopy(value *pg.Node, env environment) bool {
	if value.GetColumnRef() == nil {
		return false
	}
	variable := env.scope.resolve(value.GetColumnRef())
	original := *variable
	original.storedValues = slices.DeleteFunc(slices.Clone(variable.storedValues), func(stored storedValue) bool {
		return stored.fragment.Target != "" && len(stored.fragment.Node.GetSelectStmt().GetTargetList()) == 2 // The target has a subscript.
	})
	return len(original.storedValues) < len(variable.storedValues) && original.hasStoredOldValue(env)
}

// findFieldTest reports whether node, in a condition, reads only a part of a column. It also returns the expressions that select the part.
func (a *analyzer) findFieldTest(node any, env environment) (selectors []*pg.Node, isFound bool) {
	if !env.isInCondition {
		return nil, false
	}
	container, selectors := findFieldRead(node, env.scope)
	return selectors, container != nil && (!a.refutedProofs[container.getFieldProof()] || a.refutedProofs[container.getReplacementProof()])
}
