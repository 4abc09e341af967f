package footprint

// This file proves that the result of a user's function follows from current data.

import (
	"cmp"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/proposal/syntax"
)

// resultSource is the least source of the results of a function's analysis so far. That ends with isComplete.
type resultSource struct {
	source                dataSource
	hasResult, isComplete bool
}

// recordResultSource handles env's fragment, whose result is output.
func (a *analyzer) recordResultSource(output *relation, env environment) {
	body, fragment, result := env.location.Body, env.location.Fragment, a.resultSources[env.site]
	isLast := fragment.Node == body.Fragments[len(body.Fragments)-1].Node
	if fragment.IsReturn || isLast && !body.IsPLpgSQL {
		source := sourceUnknown
		if returned := fragment.Node.GetReturnStmt(); returned != nil {
			source = a.classifySource(returned.Returnval, env)
		} else if len(output.columns) == 1 && !output.hasUnknownWidth {
			source = output.getSource()
		}
		if result.hasResult {
			source = min(source, result.source)
		}
		result.source, result.hasResult = source, true
	}
	// The analysis skips such a RETURN.
	result.isComplete = isLast && !slices.ContainsFunc(body.Fragments, func(other syntax.Fragment) bool { return getReturnedName(other) != "" })
	a.resultSources[env.site] = result
}

// recordCallSource runs right after the analysis of the functions that call can invoke. A function can only convert or scale
// a constant argument, so each must be current.
func (a *analyzer) recordCallSource(call *pg.FuncCall, name string, env environment) {
	functions := a.schema.listFunctions(name)
	source := min(getDataSource(len(functions) > 0), sourceDataOrNull)
	for _, function := range functions {
		if result := a.resultSources[a.functionSites[function.OID]]; result.isComplete {
			source = min(source, result.source)
		} else {
			source = sourceUnknown
		}
	}
	if source == sourceUnknown || slices.ContainsFunc(call.Args, func(argument *pg.Node) bool {
		return a.classifyArgument(cmp.Or(argument.GetNamedArgExpr().GetArg(), argument), env) == sourceUnknown
	}) {
		delete(a.callSources, call)
	} else {
		a.callSources[call] = source
	}
}

// classifyArgument returns the source of argument, which may be nil, if its call is in a SET clause. A call can precede the analysis of its arguments.
func (a *analyzer) classifyArgument(argument *pg.Node, env environment) dataSource {
	if env.assignedColumn == nil || syntax.Contains(argument, func(node any) bool { return isNodeOf[*pg.SubLink](node) || a.isUserCall(node) }) {
		return sourceUnknown
	}
	return a.classifySource(argument, env)
}
