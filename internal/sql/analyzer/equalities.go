package analyzer

// This file proves that a scan finds only rows with the value that an insert gives to the same column.
// It is an allowlist: without a proof, the overwrite rule protects every row that the scan can find.

import (
	"fmt"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/base/sliceset"
	"github.com/pgland/pgland/internal/sql/syntax"
)

// maxIdentityBytes limits [column.identity], whose length can double with each subquery.
const maxIdentityBytes = 512

// The identity of a call of lower or upper is that of its argument, after one of these prefixes.
const (
	lowerPrefix = "lower:"
	upperPrefix = "upper:"
)

// equality says that a column has the value with this [column.identity].
type equality struct {
	columnName string
	identity   string
	// isInexact is true if a unique index may not see that equality: it is of lower() or upper() of the column, or it holds for NULL.
	isInexact bool
}

func (a *access) addEquality(columnName, identity string) {
	a.equalities = append(a.equalities, equality{columnName: columnName, identity: identity})
}

// addNullEquality is addEquality for a column of a table, and a comparison under which two NULLs are equal.
func (c *column) addNullEquality(identity string) {
	c.access.equalities = append(c.access.equalities, equality{c.attribute.Name, identity, !c.attribute.IsNotNull})
}

func trimCasePrefix(identity string) string {
	return strings.TrimPrefix(strings.TrimPrefix(identity, lowerPrefix), upperPrefix)
}

// listEquatedColumns returns the sorted columns that the scan equates with the values of each of inserts that it has
// an equality with. inexactColumns has those that can be NULL, or differ in case.
func (a *access) listEquatedColumns(inserts []*write) (columns, inexactColumns []string) {
	isFirst := true
	for _, insert := range inserts {
		var names []string
		for _, current := range a.equalities {
			inserted := insert.insertedValues[current.columnName]
			if inserted == nil || current.identity == "" || trimCasePrefix(inserted.identity) != trimCasePrefix(current.identity) {
				continue
			}
			names = sliceset.Add(names, current.columnName)
			if current.isInexact || inserted.identity != current.identity {
				inexactColumns = sliceset.Add(inexactColumns, current.columnName)
			}
		}
		if len(names) > 0 && isFirst {
			columns = names
			isFirst = false
		} else if len(names) > 0 {
			columns = sliceset.Intersect(columns, names)
		}
	}
	slices.Sort(columns)
	return columns, inexactColumns
}

// recordEqualities takes a conjunct, or nil. restricted has the columns whose rows it can reject.
func (a *analyzer) recordEqualities(comparison *pg.A_Expr, restricted []*column, env environment) {
	if comparison.GetKind() != pg.A_Expr_Kind_AEXPR_OP || !slices.Equal(syntax.GetNames(comparison.Name), []string{"="}) {
		return
	}
	left := listRowFields(comparison.Lexpr)
	right := listRowFields(comparison.Rexpr)
	for index := 0; len(left) == len(right) && index < len(left); index++ {
		for _, pair := range [][2]*pg.Node{{left[index], right[index]}, {right[index], left[index]}} {
			prefix, argument := a.cutCaseConversion(pair[0])
			reference := argument.GetColumnRef()
			if reference == nil {
				continue
			}
			tested := env.scope.resolve(reference)
			if tested.isPushable && slices.Contains(restricted, tested) {
				tested.access.equalities = append(tested.access.equalities, equality{tested.attribute.Name, a.identifyValue(pair[1], env), prefix != ""})
			}
		}
	}
}

// recordMembershipTest handles IN and NOT IN. output is that of the subquery of link.
func (a *analyzer) recordMembershipTest(link *pg.SubLink, output *relation, env environment) {
	tested := listRowFields(link.Testexpr)
	if link.SubLinkType != pg.SubLinkType_ANY_SUBLINK || len(link.OperName) > 0 || output.hasUnknownWidth || len(tested) != len(output.columns) {
		return
	}
	for index, found := range output.columns {
		if found.isPushable {
			found.access.addEquality(found.attribute.Name, a.identifyValue(tested[index], env))
		}
	}
}

// recordSubtraction handles "left EXCEPT right", whose result is output.
func (a *analyzer) recordSubtraction(left, right, output *relation) {
	if left.hasUnknownWidth || right.hasUnknownWidth || len(left.columns) != len(right.columns) {
		return
	}
	for index, found := range right.columns {
		output.columns[index].identity = a.identifyColumn(left.columns[index])
		if found.isPushable {
			found.addNullEquality(output.columns[index].identity)
		}
	}
}

// listRowFields returns the fields of a row constructor without a star, or else node itself.
func listRowFields(node *pg.Node) []*pg.Node {
	fields := node.GetRowExpr().GetArgs()
	if len(fields) == 0 || slices.ContainsFunc(fields, isStar) {
		return []*pg.Node{node}
	}
	return fields
}

// cutCaseConversion returns the prefix of the identity and the argument of a call of lower or upper, or else "" and node.
func (a *analyzer) cutCaseConversion(node *pg.Node) (prefix string, argument *pg.Node) {
	call := node.GetFuncCall()
	_, name := syntax.SplitName(call.GetFuncname())
	if (name == "lower" || name == "upper") && len(call.Args) == 1 && a.isBuiltinCall(call) {
		return name + ":", call.Args[0]
	}
	return "", node
}

// identifyValue returns [column.identity] for an expression of columns, constants, casts and operators.
func (a *analyzer) identifyValue(node *pg.Node, env environment) string {
	var name string
	var operands []*pg.Node
	switch expression := syntax.Unwrap(node).(type) {
	case *pg.ColumnRef:
		return a.identifyReference(expression, env)
	case *pg.A_Const:
		name = fmt.Sprintf("%.*q", maxIdentityBytes, fmt.Sprint(expression.GetIval(), expression.GetSval(), expression.GetFval(), expression.GetBoolval(), expression.GetBsval()))
	case *pg.TypeCast:
		name = fmt.Sprintf("::%q%d", syntax.GetNames(expression.TypeName.GetNames()), len(expression.TypeName.GetTypmods()))
		operands = []*pg.Node{expression.Arg}
	case *pg.A_Expr:
		name = fmt.Sprintf("%d%q", expression.Kind, syntax.GetNames(expression.Name))
		operands = []*pg.Node{expression.Lexpr, expression.Rexpr}
	case *pg.FuncCall:
		if prefix, argument := a.cutCaseConversion(node); prefix != "" {
			identity := a.identifyValue(argument, env)
			if identity == "" {
				return ""
			}
			return prefix + trimCasePrefix(identity)
		}
		if a.canCall(expression, func(function *functionDefinition) bool {
			return !function.IsBuiltin || function.Volatility == "v" || function.IsAggregate
		}) || expression.Over != nil {
			return ""
		}
		name = fmt.Sprintf("%q", syntax.GetNames(expression.Funcname))
		operands = expression.Args
	default:
		return ""
	}
	parts := []string{name}
	for _, operand := range operands {
		identity := a.identifyValue(operand, env)
		if identity == "" {
			return ""
		}
		parts = append(parts, identity)
	}
	identity := "(" + strings.Join(parts, " ") + ")"
	if len(identity) > maxIdentityBytes {
		return ""
	}
	return identity
}

// identifyReference is identifyValue for a column, a variable with one assignment, or a field of such a variable.
func (a *analyzer) identifyReference(reference *pg.ColumnRef, env environment) string {
	names := syntax.GetNames(reference.Fields)
	name := names[len(names)-1]
	resolved := env.scope.resolve(reference)
	variable := env.scope.findVariable(names[0])
	switch {
	case name == "*" || len(names) > 2 || variable != nil && variable.assignmentCount > 1:
		return ""
	case resolved.identity != "" || resolved.access != nil:
	case variable != nil && len(names) == 2:
		return a.identifyColumn(variable) + "." + name
	case variable == nil:
		if source := env.scope.findOpenSource(names); source != nil {
			if source.identity == "" {
				source.identity = a.createIdentity()
			}
			return source.identity + "." + name
		}
	}
	return a.identifyColumn(resolved)
}

// findOpenSource returns the relation with unknown columns that alone can have the column with these names, or nil.
func (s *scope) findOpenSource(names []string) *relation {
	name := names[len(names)-1]
	var candidates []*relation
	for level := s; level != nil; level = level.parent {
		for _, item := range level.relations {
			if (len(names) == 1 || item.name == names[0]) && (item.isOpen() || item.findColumn(name) != nil) {
				candidates = append(candidates, item)
			}
		}
	}
	if len(candidates) != 1 || candidates[0].findColumn(name) != nil {
		return nil
	}
	return candidates[0]
}

func (a *analyzer) identifyColumn(current *column) string {
	if current.identity == "" {
		current.identity = a.createIdentity()
	}
	return current.identity
}

func (a *analyzer) createIdentity() string {
	a.identityCount++
	return fmt.Sprint("#", a.identityCount)
}
