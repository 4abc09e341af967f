package footprint

// This file proves that a value follows from current data. A subquery, an aggregate or an outer join can
// find no row. Its NULL or zero then follows from the data too, but a constant that is computed from it does not.

import (
	"cmp"
	"slices"
	"strconv"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/proposal/syntax"
)

// dataSource says how certainly a value follows from current data, the clock or a volatile
// built-in function. A value that is one of several has the least of their sources.
type dataSource int

const (
	sourceUnknown dataSource = iota
	// sourceDataOrEmpty is for a value that is NULL, 0, false or empty if a query finds no row, and sourceDataOrNull for one that is NULL.
	sourceDataOrEmpty
	sourceDataOrNull
	sourceData
)

// lookupOperators return a part of their left operand.
var lookupOperators = []string{"->", "->>", "#>", "#>>"}

// emptyPreservingOperators return an empty value for an empty operand, or a truth value.
var emptyPreservingOperators = []string{"*", "/", "%", "=", "<>", "<", "<=", ">", ">="}

// emptyPreservingFunctions return an empty value if their first argument is one.
var emptyPreservingFunctions = []string{"round", "abs", "ceil", "ceiling", "floor", "trunc", "cardinality", "array_to_string", "to_json", "to_jsonb"}

// combiningFunctions are the built-in functions whose result follows from each argument.
// For any other, only the first argument counts: a later one can select among its constants.
var combiningFunctions = []string{
	"age", "concat", "concat_ws", "date_bin", "date_part", "date_trunc", "extract", "format",
	"make_date", "make_interval", "timezone", "to_tsvector", "json_to_tsvector", "jsonb_to_tsvector",
}

// changingFunctions are the built-in functions, besides those of the clock and generatorFunctions, that return a new value.
var changingFunctions = []string{"random", "random_normal", "array_sample", "array_shuffle", "currval", "lastval", "pg_current_xact_id", "txid_current"}

func getDataSource(isCurrent bool) dataSource {
	if isCurrent {
		return sourceData
	}
	return sourceUnknown
}

// replaceNull returns the source of a value that is empty where one of s is NULL.
func (s dataSource) replaceNull() dataSource {
	if s == sourceDataOrNull {
		return sourceDataOrEmpty
	}
	return s
}

func (c *column) isCurrent() bool { return c.source != sourceUnknown }

// getSource returns the least source of the columns of r.
func (r *relation) getSource() dataSource {
	source := getDataSource(len(r.columns) > 0)
	for _, current := range r.columns {
		source = min(source, current.source)
	}
	return source
}

// classifySource returns the source of node, which may be nil. Its subqueries must have been analyzed.
func (a *analyzer) classifySource(node *pg.Node, env environment) dataSource {
	switch node := syntax.Unwrap(node).(type) {
	case *pg.ColumnRef:
		return env.scope.resolve(node).source
	case *pg.ParamRef:
		return a.getParameter(node, env).source
	case *pg.SQLValueFunction:
		return getDataSource(isTimeNode(node) || env.isSessionCurrent)
	case *pg.TypeCast:
		return max(getDataSource(isClockCast(node)), a.classifySource(node.Arg, env))
	case *pg.SubLink:
		output := a.subLinkOutputs[node]
		if output == nil {
			return sourceUnknown
		}
		if node.SubLinkType == pg.SubLinkType_EXPR_SUBLINK {
			return min(output.getSource(), sourceDataOrNull)
		}
		return min(output.getSource(), sourceDataOrEmpty)
	case *pg.CaseExpr:
		source := a.classifySource(node.Defresult, env)
		for _, branch := range node.Args {
			source = min(source, a.classifySource(branch.GetCaseWhen().GetResult(), env))
		}
		return source
	case *pg.CoalesceExpr:
		return a.classifyCoalesce(node, env)
	case *pg.MinMaxExpr:
		weakest, _ := a.classifySources(node.Args, env)
		return weakest
	case *pg.A_Expr:
		return a.classifyOperator(node, env)
	case *pg.FuncCall:
		return a.classifyCall(node, env)
	case *pg.A_ArrayExpr:
		return a.classifyContainer(node.Elements, env)
	case *pg.RowExpr:
		return a.classifyContainer(node.Args, env)
	case *pg.BoolExpr:
		return a.classifyTest(node.Args, env)
	case *pg.List: // The operands of IN or BETWEEN.
		return a.classifyTest(node.Items, env)
	case *pg.NullTest:
		return a.classifyTest([]*pg.Node{node.Arg}, env)
	case *pg.BooleanTest:
		return a.classifyTest([]*pg.Node{node.Arg}, env)
	case *pg.A_Indirection:
		return a.classifySource(node.Arg, env)
	case *pg.CollateClause:
		return a.classifySource(node.Arg, env)
	case *pg.ResTarget:
		return a.classifySource(node.Val, env)
	case *pg.MultiAssignRef:
		return a.classifySource(node.Source, env)
	case *pg.SortBy:
		return a.classifySource(node.Node, env)
	}
	return sourceUnknown
}

// classifySources returns the least and the greatest source of nodes.
func (a *analyzer) classifySources(nodes []*pg.Node, env environment) (weakest, strongest dataSource) {
	weakest = getDataSource(len(nodes) > 0)
	for _, node := range nodes {
		source := a.classifySource(node, env)
		weakest, strongest = min(weakest, source), max(strongest, source)
	}
	return weakest, strongest
}

// combineSources returns the source of a value that follows from each of operands. With isStrict, it is NULL if one of them is.
func (a *analyzer) combineSources(operands []*pg.Node, isStrict bool, env environment) dataSource {
	weakest, strongest := a.classifySources(operands, env)
	if strongest == sourceData || isStrict && strongest == sourceDataOrNull {
		return strongest
	}
	return min(weakest, sourceDataOrEmpty)
}

// classifyContainer returns the source of an array, a row or a document. Each of elements is a value of its own, except in a trigger's stamp.
func (a *analyzer) classifyContainer(elements []*pg.Node, env environment) dataSource {
	weakest, strongest := a.classifySources(elements, env)
	if env.isSessionCurrent {
		return strongest.replaceNull()
	}
	return weakest.replaceNull()
}

// listObjectValues returns the arguments that are no keys.
func listObjectValues(arguments []*pg.Node) (values []*pg.Node) {
	for index := 1; index < len(arguments); index += 2 {
		values = append(values, arguments[index])
	}
	return values
}

// classifyTest returns the source of a truth value. It describes operands also if they have no row.
func (a *analyzer) classifyTest(operands []*pg.Node, env environment) dataSource {
	_, strongest := a.classifySources(operands, env)
	return strongest.replaceNull()
}

func (a *analyzer) classifyCoalesce(expression *pg.CoalesceExpr, env environment) dataSource {
	source := a.classifySource(expression.Args[0], env)
	switch {
	case source == sourceData && env.isSessionCurrent: // A trigger's stamp can have a default for a session without that setting.
		return source
	case source != sourceUnknown && a.hasNeutralFallback(expression):
		return source.replaceNull()
	case expression.Args[0].GetColumnRef() != nil && env.scope.resolve(expression.Args[0].GetColumnRef()).mayBeUnassigned:
		source = sourceDataOrNull
	}
	for _, argument := range expression.Args[1:] {
		if fallback := a.classifySource(argument, env); source == sourceDataOrNull || fallback == sourceUnknown {
			source = fallback
		}
	}
	return source
}

func (a *analyzer) classifyOperator(expression *pg.A_Expr, env environment) dataSource {
	_, operator := syntax.SplitName(expression.Name)
	operands := []*pg.Node{expression.Lexpr, expression.Rexpr}
	switch {
	case slices.Contains(lookupOperators, operator) || expression.Kind == pg.A_Expr_Kind_AEXPR_NULLIF:
		return a.classifySource(expression.Lexpr, env)
	case expression.Kind != pg.A_Expr_Kind_AEXPR_OP:
		return a.classifyTest(operands, env)
	case buildsContainer(expression, env.scope) && !env.isSessionCurrent:
		return a.classifyContainer(operands, env)
	case expression.Lexpr == nil || slices.Contains(emptyPreservingOperators, operator):
		_, strongest := a.classifySources(operands, env)
		return strongest
	}
	return a.combineSources(operands, operator != "||" || !slices.ContainsFunc(operands, mayBeArray), env)
}

// mayBeArray reports whether the text of node shows an array. The concatenation of arrays ignores NULL.
func mayBeArray(node *pg.Node) bool {
	literal, _ := syntax.GetLiteral(node)
	return node.GetAArrayExpr() != nil || len(node.GetTypeCast().GetTypeName().GetArrayBounds()) > 0 || node.GetAConst() != nil && strings.HasPrefix(literal.Text, "{")
}

func (a *analyzer) classifyCall(call *pg.FuncCall, env environment) dataSource {
	_, name := syntax.SplitName(call.Funcname)
	switch {
	case slices.Contains(generatorFunctions, name):
		return sourceData
	case !a.isBuiltinCall(call): // The assignments of a trigger are classified without an analysis of their calls.
		return min(a.callSources[call], getDataSource(!env.isSessionCurrent))
	case isTimeNode(call) && len(call.Args) < 2 || slices.Contains(changingFunctions, name) || env.isSessionCurrent && name == "current_setting":
		return sourceData
	case len(call.Args) == 0 && !call.AggStar:
		_, strongest := a.classifySources(call.Over.GetOrderClause(), env)
		return strongest
	case listCallElements(call) != nil:
		return a.classifyContainer(listCallElements(call), env)
	case getPrependTarget(call) != nil && !env.isSessionCurrent && a.isConstant(getPrependTarget(call), env):
		return sourceUnknown
	case a.isAggregateCall(call):
		return a.classifyAggregate(call, name, env)
	}
	isStrict := !a.canCall(call, func(function *functionDefinition) bool { return function.AcceptsNull })
	if slices.Contains(combiningFunctions, name) {
		return a.combineSources(call.Args, isStrict, env)
	}
	if len(call.Args) == 0 {
		return sourceUnknown
	}
	source := a.classifySource(call.Args[0], env)
	if call.Over != nil && len(call.Args) == 3 { // The default of lag or lead.
		return min(source, a.classifySource(call.Args[2], env))
	}
	if source == sourceData || source == sourceDataOrNull && isStrict || slices.Contains(emptyPreservingFunctions, name) {
		return source
	}
	return sourceUnknown
}

func (a *analyzer) classifyAggregate(call *pg.FuncCall, name string, env environment) dataSource {
	source := sourceUnknown
	switch {
	case strings.Contains(name, "_object_agg"):
		source = a.classifyContainer(listObjectValues(call.Args), env)
	case !call.AggStar:
		source = a.classifySource(call.Args[0], env)
	case !env.scope.output.hasUnknownWidth:
		source = env.scope.output.getSource()
	}
	switch {
	case source == sourceData && hasAggregatedValue(call, name, env.scope):
		return source
	case name == "count" || name == "regr_count":
		return min(source, sourceDataOrEmpty)
	}
	return min(source, sourceDataOrNull)
}

// totalAggregates have a result that follows from their input if that has one value other than NULL.
var totalAggregates = []string{"count", "sum", "min", "max", "avg"}

// hasAggregatedValue reports whether each result of the aggregate call, at level, follows from a row or from a value other than NULL.
func hasAggregatedValue(call *pg.FuncCall, name string, level *scope) bool {
	hasRow := level.isGrouped
	if window := call.Over; window != nil { // Another frame, which a named window can have, can be empty.
		const frameOptionNondefault = 1
		hasRow = window.Name == "" && window.FrameOptions&frameOptionNondefault == 0
	}
	if !hasRow || call.AggFilter != nil || !slices.Contains(totalAggregates, name) {
		return false
	}
	if call.AggStar {
		return true
	}
	reference := call.Args[0].GetColumnRef()
	return reference != nil && level.resolve(reference).attribute != nil && level.resolve(reference).attribute.IsNotNull
}

// listEmptyConcatenations returns the value of node if its operands find no row. That needs a call of
// concat, or of format with only %s, whose operands are literals or are then NULL. node can be a cast of the call.
func (a *analyzer) listEmptyConcatenations(node *pg.Node, env environment) []syntax.Literal {
	call := cmp.Or(node.GetTypeCast().GetArg(), node).GetFuncCall()
	_, name := syntax.SplitName(call.GetFuncname())
	if name != "concat" && name != "format" || len(call.Args) == 0 || call.FuncVariadic || !a.isBuiltinCall(call) {
		return nil
	}
	texts, hasData := make([]string, len(call.Args)), false
	for index, argument := range call.Args {
		switch constant := argument.GetAConst(); {
		case constant.GetSval() != nil || constant.GetIval() != nil:
			literal, _ := syntax.GetLiteral(argument)
			texts[index] = literal.Text
		case a.classifySource(argument, env) == sourceDataOrNull && (name == "concat" || index > 0):
			hasData = true
		default:
			return nil
		}
	}
	text := strings.Join(texts, "")
	if name == "format" {
		parts := strings.Split(texts[0], "%s")
		if text = parts[0]; len(parts) != len(texts) || strings.Count(texts[0], "%") != len(parts)-1 {
			return nil
		}
		for index, part := range parts[1:] {
			text += texts[index+1] + part
		}
	}
	if !hasData {
		return nil
	}
	return []syntax.Literal{{Text: text}}
}

// listEmptySums returns the values of a sum of a literal and of an operand that is 0 if a query finds no row, in that case.
func (a *analyzer) listEmptySums(expression *pg.A_Expr, env environment) []syntax.Literal {
	_, operator := syntax.SplitName(expression.GetName())
	if expression.GetKind() != pg.A_Expr_Kind_AEXPR_OP || expression.Lexpr == nil || operator != "+" && operator != "-" {
		return nil
	}
	constant, operand, sign := expression.Lexpr, expression.Rexpr, 1.0
	if constant.GetAConst() == nil {
		constant, operand, sign = operand, constant, map[string]float64{"+": 1, "-": -1}[operator]
	}
	literal, _ := syntax.GetLiteral(constant)
	number, err := strconv.ParseFloat(literal.Text, 64)
	if err != nil || constant.GetAConst() == nil || a.classifySource(operand, env) != sourceDataOrEmpty {
		return nil
	}
	return []syntax.Literal{{Text: strconv.FormatFloat(sign*number, 'g', -1, 64)}}
}
