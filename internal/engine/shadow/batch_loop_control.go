package shadow

// This file evaluates the integer variables of a batch loop symbolically. batch_loop.go has the rules.

import (
	"encoding/json"
	"maps"
	"math"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/sql/syntax"
)

// The terms of a linearValue.
const (
	termConstant = iota
	// termCounter is the value of the loop's counter at the start of the iteration.
	termCounter
	// termMin and termMax are the extremes of the key before the loop.
	termMin
	termMax
	// termRowCount is the number of rows that the iteration has written.
	termRowCount
	termCount
)

// linearValue has the coefficient of each term.
type linearValue [termCount]int64

func newTerm(term int) (value linearValue) {
	value[term] = 1
	return value
}

// addMultiple returns v + factor * other.
func (v linearValue) addMultiple(factor int64, other linearValue) linearValue {
	for term := range v {
		v[term] += factor * other[term]
	}
	return v
}

func (v linearValue) addConstant(constant int64) linearValue {
	v[termConstant] += constant
	return v
}

// hasOnlyTerms reports whether v has no other terms than those, and a constant.
func (v linearValue) hasOnlyTerms(terms ...int) bool {
	for term, coefficient := range v {
		if coefficient != 0 && term != termConstant && !slices.Contains(terms, term) {
			return false
		}
	}
	return true
}

// linearScope has the integer variables whose values are known. It has "found" while that is termRowCount > 0.
type linearScope map[string]linearValue

// evaluate returns false for any expression but literals and variables under +, - and *, or if a coefficient exceeds an integer.
func (s linearScope) evaluate(expression *pg.Node) (value linearValue, isKnown bool) {
	if literal := expression.GetAConst().GetIval(); literal != nil {
		return value.addConstant(int64(literal.Ival)), true
	}
	if names := syntax.GetNames(expression.GetColumnRef().GetFields()); len(names) == 1 && names[0] != "found" {
		value, isKnown = s[names[0]]
		return value, isKnown
	}
	operator, left, right, isKnown := s.evaluateOperands(expression)
	switch {
	case operator == "+":
		value = left.addMultiple(1, right)
	case operator == "-":
		value = left.addMultiple(-1, right)
	case operator == "*" && left.hasOnlyTerms():
		value = value.addMultiple(left[termConstant], right)
	case operator == "*" && right.hasOnlyTerms():
		value = value.addMultiple(right[termConstant], left)
	default:
		return value, false
	}
	return value, isKnown && slices.Max(value[:]) <= math.MaxInt32 && slices.Min(value[:]) >= math.MinInt32
}

// getOperator returns the name of the binary operator of expression, or "" if it has none or a schema.
func getOperator(expression *pg.Node) string {
	operation := expression.GetAExpr()
	if operation.GetKind() != pg.A_Expr_Kind_AEXPR_OP || len(operation.Name) != 1 || operation.Lexpr == nil {
		return ""
	}
	return syntax.GetNames(operation.Name)[0]
}

func (s linearScope) evaluateOperands(expression *pg.Node) (operator string, left, right linearValue, isKnown bool) {
	operator = getOperator(expression)
	if operator == "" {
		return "", left, right, false
	}
	left, isLeftKnown := s.evaluate(expression.GetAExpr().Lexpr)
	right, isRightKnown := s.evaluate(expression.GetAExpr().Rexpr)
	return operator, left, right, isLeftKnown && isRightKnown
}

// evaluateCondition returns a value that is at least 0 if, and only if, condition is true.
func (s linearScope) evaluateCondition(condition *pg.Node) (value linearValue, isKnown bool) {
	if condition.GetBoolExpr().GetBoolop() == pg.BoolExprType_NOT_EXPR {
		value, isKnown = s.evaluateCondition(condition.GetBoolExpr().Args[0])
		return negateCondition(value), isKnown
	}
	if slices.Equal(syntax.GetNames(condition.GetColumnRef().GetFields()), []string{"found"}) {
		value, isKnown = s["found"]
		return value.addConstant(-1), isKnown
	}
	operator, left, right, isKnown := s.evaluateOperands(condition)
	difference := left.addMultiple(-1, right)
	isRowCountTest := difference == newTerm(termRowCount)
	switch {
	case operator == ">=":
		return difference, isKnown
	case operator == ">" || operator == "<>" && isRowCountTest:
		return difference.addConstant(-1), isKnown
	case operator == "<":
		return negateCondition(difference), isKnown
	case operator == "<=" || operator == "=" && isRowCountTest:
		return negateCondition(difference.addConstant(-1)), isKnown
	}
	return value, false
}

func negateCondition(condition linearValue) linearValue {
	return linearValue{}.addMultiple(-1, condition).addConstant(-1)
}

// assign takes the fields of an assignment to one of integerNames, and returns false for any other.
func (s linearScope) assign(fields blockFields, integerNames []string) bool {
	names, sql, err := splitAssignment(fields.Expression.getSQL())
	if err != nil || len(names) != 1 || !slices.Contains(integerNames, names[0]) {
		return false
	}
	expression := syntax.ParseExpression(sql)
	value, isKnown := s.evaluate(expression)
	if isKnown {
		s[names[0]] = value
		return true
	}
	delete(s, names[0])
	return isSumOfVariables(expression, integerNames)
}

// isSumOfVariables reports whether expression, which may be nil, only adds or subtracts literals and integerNames, as a progress counter does.
func isSumOfVariables(expression *pg.Node, integerNames []string) bool {
	operator := getOperator(expression)
	if operator == "+" || operator == "-" {
		return isSumOfVariables(expression.GetAExpr().Lexpr, integerNames) && isSumOfVariables(expression.GetAExpr().Rexpr, integerNames)
	}
	names := syntax.GetNames(expression.GetColumnRef().GetFields())
	return expression.GetAConst().GetIval() != nil || len(names) == 1 && slices.Contains(integerNames, names[0])
}

// isInfallibleNotice reports whether a statement is a RAISE that can change nothing.
func isInfallibleNotice(kind string, fields blockFields, integerNames []string) bool {
	return kind == "raise" && fields.Level < errorLevel && len(fields.Options) == 0 && !slices.ContainsFunc(fields.Parameters, func(parameter blockNode) bool {
		return !isInfallible(parameter.getSQL()) && !isSumOfVariables(syntax.ParseExpression(parameter.getSQL()), integerNames)
	})
}

// iteration is the result of one symbolic execution of a loop's body.
type iteration struct {
	scope linearScope
	// writeSQL is the only statement on a table, and writeScope has the variables before it.
	writeSQL   string
	writeScope linearScope
	// exit is the condition of the only EXIT, if hasExit.
	exit              linearValue
	hasExit           bool
	isExitBeforeWrite bool
}

// runIteration returns false if body has a statement that is not part of a batch loop.
func (b *batchBlock) runIteration(scope linearScope, body []blockNode) (result iteration, isBatch bool) {
	result.scope = scope
	var rowCount *linearValue
	for _, statement := range body {
		kind, fields := statement.split()
		condition := findExitCondition(kind, fields)
		isBatch = true
		switch {
		case condition != nil && !result.hasExit:
			result.exit, isBatch = scope.evaluateCondition(condition)
			result.hasExit = true
			result.isExitBeforeWrite = result.writeSQL == ""
		case kind == "execsql" && fields.Target == nil && result.writeSQL == "":
			result.writeSQL = fields.Statement.getSQL()
			result.writeScope = maps.Clone(scope)
			rowCount = new(newTerm(termRowCount))
			scope["found"] = *rowCount
		case kind == "execsql" && result.writeSQL == "":
			var countName string
			result.writeSQL, countName = findCountedWrite(fields)
			result.writeScope = maps.Clone(scope)
			scope[countName] = newTerm(termRowCount)
			isBatch = slices.Contains(b.integerNames, countName)
		case kind == "getdiag" && rowCount != nil && slices.Contains(b.integerNames, b.findCountVariable(statement)):
			scope[b.findCountVariable(statement)] = *rowCount
		case kind == "assign":
			isBatch = scope.assign(fields, b.integerNames)
		case kind == "perform" && isOmittedSleep(fields.Expression.getSQL()):
			rowCount = nil
			delete(scope, "found")
		default:
			isBatch = isInfallibleNotice(kind, fields, b.integerNames)
		}
		if !isBatch {
			return result, false
		}
	}
	return result, result.writeSQL != ""
}

// isOmittedSleep reports whether query is what the parser leaves of PERFORM pg_sleep.
func isOmittedSleep(query string) bool {
	var parts printer
	return parts.formatStatement(parts.parse("%s", query)) == "SELECT 1"
}

// findExitCondition returns that of EXIT WHEN, or of an IF that has only an EXIT. It is nil for any other statement.
func findExitCondition(kind string, fields blockFields) *pg.Node {
	exit := fields
	if kind == "if" && len(fields.Then) == 1 && len(fields.ElseIfs)+len(fields.Else) == 0 && fields.Then[0].getFields().Condition == nil {
		exit = fields.Then[0].getFields()
	}
	if !exit.IsExit || exit.Label != "" || fields.Condition == nil {
		return nil
	}
	return syntax.ParseExpression(fields.Condition.getSQL())
}

// assignExtremes takes SELECT min(key), max(key) INTO ... FROM table, also with one of them and with COALESCE. It returns false for any other statement.
func (b *batchBlock) assignExtremes(fields blockFields) bool {
	var target blockNode
	var parts printer
	query := parts.parse("%s", fields.Statement.getSQL()).GetSelectStmt()
	if query == nil || json.Unmarshal(fields.Target, &target) != nil {
		return false
	}
	return b.assignExtremesOfQuery(target.getFields().listFieldNames(), query)
}

func (b *batchBlock) assignExtremesOfQuery(names []string, query *pg.SelectStmt) bool {
	var parts printer
	if len(names) != len(query.GetTargetList()) || len(query.GetFromClause()) != 1 || query.FromClause[0].GetRangeVar() == nil ||
		parts.formatQuery(query) != parts.formatQuery(&pg.SelectStmt{TargetList: query.TargetList, FromClause: query.FromClause}) {
		return false
	}
	for index, name := range names {
		value := query.TargetList[index].GetResTarget().Val
		// The alternative applies to an empty table, which no range changes.
		if alternatives := value.GetCoalesceExpr().GetArgs(); len(alternatives) == 2 && alternatives[1].GetAConst().GetIval() != nil {
			value = alternatives[0]
		}
		call := value.GetFuncCall()
		if len(call.GetArgs()) != 1 || len(call.Funcname) != 1 || call.AggFilter != nil || call.Over != nil || !slices.Contains(b.integerNames, name) {
			return false
		}
		term, isExtreme := map[string]int{"min": termMin, "max": termMax}[syntax.GetNames(call.Funcname)[0]]
		relation := query.FromClause[0].GetRangeVar()
		column := findColumnName(call.Args[0], relation)
		if !isExtreme || column == "" {
			return false
		}
		b.scope[name] = newTerm(term)
		b.extremes = append(b.extremes, tableColumn{relation, column})
	}
	return true
}

// findColumnName returns the name of the column of relation that expression can denote, or "".
func findColumnName(expression *pg.Node, relation *pg.RangeVar) string {
	names := syntax.GetNames(expression.GetColumnRef().GetFields())
	if len(names) == 1 || len(names) == 2 && names[0] == getAlias(relation) {
		return names[len(names)-1]
	}
	return ""
}
