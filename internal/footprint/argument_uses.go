package footprint

// This file finds the arguments that some result of a user's function does not depend on. Such an
// argument proves no read, like a column in one branch of a CASE.

import (
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/proposal/syntax"
)

// parameterKey names an input parameter of a function by its index.
type parameterKey struct {
	function *functionDefinition
	index    int
}

// parameterFlow follows one parameter through a body in text order.
type parameterFlow struct {
	search    columnSearch
	parameter *column
	// controlledBranches has the branches whose remaining statements follow a test of the parameter, or a write that uses it.
	controlledBranches []string
	isDependentOutcome map[syntax.Outcome]bool
	assignments        map[*column][]parameterAssignment
	// untracedVariables are assigned without a fragment, as by FETCH. They are assumed to depend on the parameter.
	untracedVariables []*column
}

// parameterAssignment is an assignment in branch. With isControlled, the parameter decides whether it runs.
type parameterAssignment struct {
	branch                    string
	isDependent, isControlled bool
	value                     *pg.Node
}

// listIndependentResults returns the result expressions of function that need not depend on its parameter at index.
// It returns nil for a body whose assignments it cannot follow.
func (a *analyzer) listIndependentResults(function *functionDefinition, index int) (results []*pg.Node) {
	body := a.getBody(function)
	if body == nil || body.HasAlias {
		return nil
	}
	key := parameterKey{function, index}
	if known, isKnown := a.independentResults[key]; isKnown {
		return known
	}
	a.independentResults[key] = nil // This ends a recursion.
	referenceIndex := index
	if !body.IsPLpgSQL { // In SQL, $n counts only the input parameters.
		referenceIndex = len(listInputParameters(function.parameters[:index]))
	}
	flow := a.newParameterFlow(body, function.parameters[index].GetFunctionParameter().GetName(), referenceIndex)
	output := flow.declareOutput(function, body)
	for fragmentIndex, fragment := range body.Fragments {
		isResult := fragment.IsReturn || !body.IsPLpgSQL && fragmentIndex == len(body.Fragments)-1
		isDependent := flow.addFragment(fragmentIndex, fragment)
		if value := getResultValue(fragment.Node); isResult && !isDependent && value != nil {
			results = append(results, flow.listIndependentValues(value, fragment.Branch)...)
		}
	}
	if output != nil {
		results = append(results, flow.listIndependentOutputs(output, body)...)
	}
	a.independentResults[key] = results
	return results
}

// declareOutput returns the variable of the only output parameter of function, or nil. It records the initial NULL of an OUT parameter.
func (f *parameterFlow) declareOutput(function *functionDefinition, body *syntax.Procedure) *column {
	outputs := slices.DeleteFunc(slices.Clone(function.parameters), func(node *pg.Node) bool {
		mode := node.GetFunctionParameter().GetMode()
		return mode != pg.FunctionParameterMode_FUNC_PARAM_OUT && mode != pg.FunctionParameterMode_FUNC_PARAM_INOUT
	})
	if !body.IsPLpgSQL || len(outputs) != 1 {
		return nil
	}
	parameter := outputs[0].GetFunctionParameter()
	output := f.search.level.variables[parameter.Name]
	if output != nil && output != f.parameter {
		var initialValue *pg.Node
		if parameter.Mode == pg.FunctionParameterMode_FUNC_PARAM_OUT {
			initialValue = syntax.ParseExpression("NULL")
		}
		f.assignments[output] = []parameterAssignment{{value: initialValue}}
	}
	return output
}

// listIndependentOutputs returns the values, nil for an unknown one, that body can return in output without depending on the parameter.
func (f *parameterFlow) listIndependentOutputs(output *column, body *syntax.Procedure) (values []*pg.Node) {
	if slices.Contains(f.controlledBranches, "") {
		return nil
	}
	for _, assignment := range slices.Backward(f.assignments[output]) {
		switch {
		case assignment.isDependent || assignment.isControlled:
		case assignment.value == nil:
			values = append(values, nil)
		default:
			values = append(values, f.listIndependentValues(assignment.value, assignment.branch)...)
		}
		// A RETURN without an expression has no fragment, so it can precede any assignment.
		if !body.HasReturn && (assignment.isControlled || assignment.branch == "") {
			break
		}
	}
	return values
}

// getResultValue returns the only expression of a RETURN or a select list, or nil.
func getResultValue(statement *pg.Node) *pg.Node {
	if targets := statement.GetSelectStmt().GetTargetList(); len(targets) == 1 {
		return targets[0].GetResTarget().GetVal()
	}
	return statement.GetReturnStmt().GetReturnval()
}

func (a *analyzer) newParameterFlow(body *syntax.Procedure, name string, index int) *parameterFlow {
	level := &scope{variables: map[string]*column{name: {name: name}}}
	for _, variable := range body.Variables {
		level.variables[variable.Name] = &column{name: variable.Name}
	}
	flow := &parameterFlow{parameter: level.variables[name], isDependentOutcome: map[syntax.Outcome]bool{}}
	flow.assignments = map[*column][]parameterAssignment{flow.parameter: {{isDependent: true}}}
	for _, target := range slices.Concat(body.UntracedTargets, body.HiddenTargets) {
		flow.untracedVariables = slices.Concat(flow.untracedVariables, level.listAssignedVariables(target), level.listAssignedVariables(foundVariable))
	}
	flow.search = columnSearch{level: level, listUnusedArguments: func(call *pg.FuncCall) []*pg.Node { return a.listUnusedArguments(call, environment{}) }}
	listVariables := func(node any) (variables []*column) {
		if parameter, _ := node.(*pg.ParamRef); int(parameter.GetNumber()) == index+1 {
			return []*column{flow.parameter}
		}
		reference, _ := node.(*pg.ColumnRef)
		for _, part := range syntax.GetNames(reference.GetFields()) {
			variables = append(variables, level.listAssignedVariables(part)...)
		}
		return variables
	}
	flow.search.listOther = func(root any) (variables []*column) {
		if !isNodeOf[*pg.SelectStmt](root) {
			return listVariables(root)
		}
		syntax.Walk(root, func(node any) bool { // Any reference in a subquery can select its rows.
			variables = append(variables, listVariables(node)...)
			return true
		})
		return variables
	}
	return flow
}

// addFragment records the effects of fragment, which is at index, and reports whether its value or its execution depends on the parameter.
func (f *parameterFlow) addFragment(index int, fragment syntax.Fragment) bool {
	isControlled := slices.ContainsFunc(f.controlledBranches, func(branch string) bool { return strings.HasPrefix(fragment.Branch, branch) }) ||
		slices.ContainsFunc(fragment.Controls, func(outcome syntax.Outcome) bool { return f.isDependentOutcome[outcome] })
	if fragment.IsCondition {
		f.addCondition(index, fragment)
		return isControlled
	}
	columns := f.search.listColumns(fragment.Parameters)
	syntax.WalkChildren(syntax.Unwrap(fragment.Node), func(clause any) bool {
		columns = append(columns, f.search.listColumns(clause)...)
		condition, _ := clause.(*pg.BoolExpr)
		return condition.GetBoolop() == pg.BoolExprType_AND_EXPR || isNodeOf[*pg.JoinExpr](clause)
	})
	isDependent := f.hasDependentVariable(columns, fragment.Branch)
	if fragment.IsLoopHeader {
		f.isDependentOutcome[syntax.Outcome{FragmentIndex: index, IsTrue: true}] = isDependent
	}
	for _, target := range fragment.ListTargets() {
		for _, variable := range f.search.level.listAssignedVariables(target) {
			if isDependent || variable.name == target { // An assignment to a field keeps the others.
				assignment := parameterAssignment{fragment.Branch, isDependent, isControlled, getResultValue(fragment.Node)}
				f.assignments[variable] = append(f.assignments[variable], assignment)
			}
		}
	}
	if isDependent && fragment.Node.GetSelectStmt() == nil { // A write can transfer the value.
		f.controlledBranches = append(f.controlledBranches, fragment.Branch)
	}
	if found := f.search.level.variables[foundVariable]; found != nil && fragment.SetsFound {
		f.assignments[found] = append(f.assignments[found], parameterAssignment{branch: fragment.Branch, isDependent: isDependent})
	}
	return isDependent || isControlled
}

// addCondition records which outcomes of the condition fragment, which is at index, depend on the parameter.
func (f *parameterFlow) addCondition(index int, fragment syntax.Fragment) {
	for _, isTrue := range []bool{true, false} {
		isDependent := f.hasDependentVariable(f.search.listTestedColumns(getResultValue(fragment.Node), isTrue), fragment.Branch)
		f.isDependentOutcome[syntax.Outcome{FragmentIndex: index, IsTrue: isTrue}] = isDependent
		if exit := fragment.Exit; isDependent && exit != nil && exit.ContinuesIfTrue == isTrue {
			branch := fragment.Branch
			if exit.IsInClause {
				branch = getOuterBranch(branch)
			}
			if fragment.LoopBranch != "" && !exit.IsError { // The parameter can decide how often a loop runs, and so every later value in its branch.
				branch = strings.TrimSuffix(fragment.Branch, fragment.LoopBranch)
				loopNumber, _, _ := strings.Cut(fragment.LoopBranch, "/")
				f.markAssignmentsDependent(branch + loopNumber + "/")
			}
			f.controlledBranches = append(f.controlledBranches, branch)
		}
	}
}

// markAssignmentsDependent records that the earlier assignments in loopBranch depend on the parameter.
func (f *parameterFlow) markAssignmentsDependent(loopBranch string) {
	for _, assignments := range f.assignments {
		for index, assignment := range assignments {
			assignments[index].isDependent = assignment.isDependent || strings.HasPrefix(assignment.branch, loopBranch)
		}
	}
}

// hasDependentVariable reports whether one of variables certainly depends on the parameter in branch.
func (f *parameterFlow) hasDependentVariable(variables []*column, branch string) bool {
	return slices.ContainsFunc(variables, func(variable *column) bool {
		return slices.Contains(f.untracedVariables, variable) || len(f.assignments[variable]) > 0 && len(f.listIndependentAssignments(variable, branch)) == 0
	})
}

// listIndependentAssignments returns the values, nil for an unknown one, that variable can have in branch without depending on the parameter.
func (f *parameterFlow) listIndependentAssignments(variable *column, branch string) (values []*pg.Node) {
	for _, assignment := range slices.Backward(f.assignments[variable]) {
		if !assignment.isDependent && !assignment.isControlled {
			values = append(values, assignment.value)
		}
		if assignment.isControlled || strings.HasPrefix(branch, assignment.branch) {
			break
		}
	}
	return values
}

// listIndependentValues returns the branches of the independent expression value that do not use the parameter. It returns at least one.
func (f *parameterFlow) listIndependentValues(value *pg.Node, branch string) (values []*pg.Node) {
	for _, result := range syntax.ListResults(value) {
		var assigned []*pg.Node
		if reference := result.GetColumnRef(); reference != nil {
			assigned = f.listIndependentAssignments(f.search.level.resolve(reference), branch)
		}
		if len(assigned) > 0 {
			values = append(values, assigned...)
		} else if !f.hasDependentVariable(f.search.listColumns(result), branch) {
			values = append(values, result)
		}
	}
	if len(values) == 0 {
		return []*pg.Node{value}
	}
	return values
}

// listUnusedArguments returns the elements of call.Args on which a result need not depend. A truth value outside
// a SET clause is a test, whose other results can reject the row.
func (a *analyzer) listUnusedArguments(call *pg.FuncCall, env environment) (unused []*pg.Node) {
	for _, argument := range call.Args {
		if len(a.listResultsWithout(argument, call, env)) > 0 {
			unused = append(unused, argument)
		}
	}
	return unused
}

// listResultsWithout returns the result expressions, of all functions that call can invoke, that need not depend on argument.
func (a *analyzer) listResultsWithout(argument *pg.Node, call *pg.FuncCall, env environment) (results []*pg.Node) {
	_, name := syntax.SplitName(call.Funcname)
	if named := argument.GetNamedArgExpr(); named != nil {
		argument = named.Arg
	}
	for _, function := range a.schema.listFunctions(name) {
		if function.IsBuiltin || len(function.parameters) < len(call.Args) || function.resultTypeName == "void" ||
			function.resultTypeName == "bool" && env.assignedColumn == nil {
			continue
		}
		parameters := function.parameters
		if function.resultTypeName != "" { // Only a procedure takes arguments for OUT parameters.
			parameters = listInputParameters(parameters)
		}
		_, inputs := listInputArguments(&functionDefinition{parameters: parameters}, call.Args)
		if index := slices.Index(inputs, argument); index >= 0 {
			results = append(results, a.listIndependentResults(function, slices.Index(function.parameters, parameters[index]))...)
		}
	}
	return results
}

// listInputParameters returns parameters without those of the modes OUT and TABLE.
func listInputParameters(parameters []*pg.Node) []*pg.Node {
	return slices.DeleteFunc(slices.Clone(parameters), func(node *pg.Node) bool {
		mode := node.GetFunctionParameter().GetMode()
		return mode == pg.FunctionParameterMode_FUNC_PARAM_OUT || mode == pg.FunctionParameterMode_FUNC_PARAM_TABLE
	})
}

// describeConditionalCall returns value, which describes node in a SET clause. If each result of node is a
// literal or depends on the old value of the assigned column, it returns a copy that lists those literals.
func (a *analyzer) describeConditionalCall(node *pg.Node, value *column, env environment) *column {
	if value.isConstant || !syntax.Contains(node, a.isUserCall) {
		return value
	}
	usesOldValue := func(argument *pg.Node) bool {
		return slices.ContainsFunc(a.newColumnSearch(env).listColumns(argument), func(used *column) bool {
			return used == env.assignedColumn || used.hasStoredOldValue(env)
		})
	}
	var results []*pg.Node
	call := node.GetFuncCall()
	if index := slices.IndexFunc(call.GetArgs(), usesOldValue); index >= 0 {
		results = a.listResultsWithout(call.Args[index], call, env)
	} else if slices.ContainsFunc(a.listArgumentsUsedUnlessNull(node, env), usesOldValue) {
		results = []*pg.Node{syntax.ParseExpression("NULL")}
	}
	if len(results) == 0 || slices.ContainsFunc(results, func(result *pg.Node) bool { return result == nil || !isLiteral(result) }) {
		return value
	}
	described := *value
	described.constants, described.isOtherwiseCurrent, described.hasDataBranch = (&column{literals: results}).listConstants(), true, true
	return &described
}
