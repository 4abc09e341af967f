package footprint

// This file follows constants through variables, arguments, results and rows, in a pass with tracesConstants.
//
// Two executions can select different constants, so another new value is no evidence that a write
// depends on the old one. In this pass, isConstant means that no data flows into a value.

import (
	"fmt"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/proposal/syntax"
)

const (
	// maxConstants limits column.constants.
	maxConstants = 1000
	// maxTriggerAnalyses limits the analyses of a trigger for the growing constants of its table.
	maxTriggerAnalyses = 16
)

// listConstants returns column.constants, also for a column that has only literals.
func (c *column) listConstants() (constants []syntax.Literal) {
	if c.constants != nil || len(c.literals) > maxConstants {
		return c.constants
	}
	for _, node := range c.literals {
		literal, _ := syntax.GetLiteral(node)
		if mayBeRoundedTwice(node, literal) {
			return nil
		}
		constants = append(constants, literal)
	}
	return constants
}

// isUnknownConstant reports whether the values of c are constants that the analysis cannot list.
func (c *column) isUnknownConstant() bool { return c.isConstant && c.listConstants() == nil }

// mergeConstants makes the constants of c those of a column that can also have the values of other.
func (c *column) mergeConstants(other *column) {
	isListed := !c.isUnknownConstant() && !other.isUnknownConstant()
	constants := addLiterals(c.listConstants(), other.listConstants())
	if c.isConstant, c.constants = c.isConstant && other.isConstant, nil; len(constants) <= maxConstants && (isListed || !c.isConstant) {
		c.constants = constants
	}
}

func addLiterals(literals, added []syntax.Literal) []syntax.Literal {
	const maxSearchedCount = 8
	if len(literals) == 0 {
		return slices.Clip(added)
	}
	literals = slices.Clip(literals)
	isListed := func(literal syntax.Literal) bool { return slices.Contains(literals, literal) }
	if len(added) > maxSearchedCount {
		listed := make(map[syntax.Literal]bool, len(literals))
		for _, literal := range literals {
			listed[literal] = true
		}
		isListed = func(literal syntax.Literal) bool { return listed[literal] }
	}
	for _, literal := range added {
		if !isListed(literal) {
			literals = append(literals, literal)
		}
	}
	return literals
}

func (c *column) copyConstants() *column {
	return &column{isConstant: c.isConstant, constants: c.listConstants()}
}

// describeTransformed returns what is known about the values of c after a trigger has changed them.
func (c *column) describeTransformed() *column {
	if c.isConstant {
		return &column{isConstant: true, hasDataBranch: c.hasDataBranch}
	}
	return &column{constants: c.constants}
}

// lacksData decides isConstant for node, and returns false for isDecided if its children decide.
func (a *analyzer) lacksData(node any, env environment) (isConstant, isDecided bool) {
	switch node := node.(type) {
	case *pg.ParamRef:
		return a.getParameter(node, env).isConstant, true
	case *pg.SubLink:
		output := a.subLinkOutputs[node]
		return output != nil && output.isConstant() && (node.SubLinkType == pg.SubLinkType_EXPR_SUBLINK || node.SubLinkType == pg.SubLinkType_ARRAY_SUBLINK), true
	case *pg.FuncCall:
		_, name := syntax.SplitName(node.Funcname)
		if len(node.Args) > 0 && name != "gen_random_bytes" && a.canCall(node, (*functionDefinition).isTableFree) { // A salt is no data.
			return a.isConstant(node.Args, env), true
		}
		if !a.isBuiltinCall(node) {
			return a.getCallResult(node).isConstant, true
		}
		return false, slices.Contains(changingFunctions, name) || a.isAggregateCall(node) && name != "min" && name != "max"
	}
	return false, false
}

// getCallResult describes the result of the latest analysis of call.
func (a *analyzer) getCallResult(call *pg.FuncCall) *column {
	_, name := syntax.SplitName(call.Funcname)
	var result *column
	for _, function := range a.schema.listFunctions(name) {
		if returned := getOrUnknown(a.siteResults[a.functionSites[function.OID]]); result == nil {
			result = returned.copyConstants()
		} else {
			result.mergeConstants(returned)
		}
	}
	return getOrUnknown(result)
}

// getParameter describes an argument of EXECUTE ... USING or of the function, or a quoted value in dynamic SQL.
func (a *analyzer) getParameter(parameter *pg.ParamRef, env environment) *column {
	values, index := env.parameters, int(parameter.Number)-1
	if parameter.Number >= firstQuotedNumber {
		values, index = a.quotedValues, int(parameter.Number-firstQuotedNumber)
	}
	if index < 0 || index >= len(values) {
		return &column{}
	}
	return values[index]
}

// describeArgument returns what a parameter can learn from its argument. Only the overwrite rule uses that.
func (a *analyzer) describeArgument(argument *pg.Node, env environment) *column {
	if argument == nil {
		return &column{}
	}
	value := a.describeValue(argument, env)
	return &column{source: value.source, isConstant: value.isConstant, constants: value.listConstants(), storedValues: a.listArgumentReads(argument, env)}
}

// describeArguments returns the value of each input parameter of function, and a key that differs if they do.
func (a *analyzer) describeArguments(function *functionDefinition, arguments []*pg.Node, env environment) (values []*column, key string) {
	if !a.tracesConstants || a.boundCallCount >= maxBoundCalls {
		return nil, ""
	}
	names, inputs := listInputArguments(function, arguments)
	for index, argument := range inputs {
		value := a.describeArgument(argument, env).copyConstants()
		a.recordTemplate(argument, nil, env)
		value.name = names[index]
		values, key = append(values, value), key+fmt.Sprint(" ", value.isConstant, value.constants)
	}
	return values, key
}

// listInputArguments returns the names of the leading input parameters of function, and the argument of each or nil.
func listInputArguments(function *functionDefinition, arguments []*pg.Node) (names []string, inputs []*pg.Node) {
	for position, node := range function.parameters {
		parameter := node.GetFunctionParameter()
		if parameter.Mode == pg.FunctionParameterMode_FUNC_PARAM_OUT || parameter.Mode == pg.FunctionParameterMode_FUNC_PARAM_TABLE {
			break // Whether it takes an argument depends on the kind of routine.
		}
		names, inputs = append(names, parameter.Name), append(inputs, nil)
		for index, argument := range arguments {
			if named := argument.GetNamedArgExpr(); named != nil && named.Name == parameter.Name {
				inputs[position] = named.Arg
			} else if named == nil && index == position {
				inputs[position] = argument
			}
		}
	}
	return names, inputs
}

// resetVariableConstants runs after the variables of a body are declared.
func (a *analyzer) resetVariableConstants(env environment) {
	for _, variable := range env.scope.variables {
		variable.isConstant, variable.literals = false, nil
	}
	for _, parameter := range env.parameters {
		if variable := env.scope.variables[parameter.name]; variable != nil {
			variable.isConstant, variable.constants, variable.hasValue = parameter.isConstant, parameter.constants, true
		}
	}
}

// assignConstants records that env's fragment has the result output.
func (a *analyzer) assignConstants(output *relation, env environment) {
	body, fragment := env.location.Body, env.location.Fragment
	targets := fragment.ListTargets()
	for position, target := range targets {
		name, field, _ := strings.Cut(target, ".")
		variable, source := env.scope.variables[name], &column{isConstant: output.isConstant()}
		if len(targets) == len(output.columns) && !output.hasUnknownWidth {
			source = output.columns[position].copyConstants()
		}
		if variable == nil {
			continue
		}
		// A counter, or an initial value that a hidden assignment or an earlier iteration replaces, is no constant.
		proof := loopProof{variable: body.Source + name}
		if a.refutedProofs[proof] || env.isInLoop && syntax.RefersTo(fragment.Node, name) || slices.Contains(body.UntracedTargets, name) ||
			len(source.constants) == 1 && a.hasHiddenAssignment(body, name) {
			source = &column{}
		}
		if env.isInLoop && variable.isConstant && !source.isConstant {
			a.refutedProofs[proof] = true
		}
		isParameter := slices.ContainsFunc(env.parameters, func(parameter *column) bool { return parameter.name == name })
		if isParameter && field == "" && fragment.Branch != "" && !source.isConstant { // It can keep its argument.
			source = &column{constants: addLiterals(source.constants, variable.constants)}
		}
		variable.assignConstants(field, source)
		a.recordSelectedConstants(variable, env)
	}
	if returned := fragment.Node.GetReturnStmt(); returned != nil {
		output = &relation{columns: []*column{a.describeValue(returned.Returnval, env)}}
	}
	if fragment.IsReturn || !body.IsPLpgSQL {
		a.recordResult(output, env)
	}
}

// hasHiddenAssignment reports whether body can assign the variable name through an alias, FOREACH, GET DIAGNOSTICS or an output parameter of CALL.
func (a *analyzer) hasHiddenAssignment(body *syntax.Procedure, name string) bool {
	assignmentCount := 0
	for _, target := range body.HiddenTargets {
		if target == name || target == "" {
			assignmentCount++
		}
	}
	for _, fragment := range body.Fragments {
		call := fragment.Node.GetCallStmt().GetFunccall()
		if assignmentCount == 0 || call == nil || fragment.IsExecuted || a.canCall(call, (*functionDefinition).hasOutputParameter) {
			continue
		}
		syntax.Walk(call, func(node any) bool { // HiddenTargets has each name in a CALL.
			if reference, _ := node.(*pg.ColumnRef); slices.Contains(syntax.GetNames(reference.GetFields()), name) {
				assignmentCount--
			}
			return true
		})
	}
	return body.HasAlias || assignmentCount > 0
}

func (f *functionDefinition) hasOutputParameter() bool {
	return slices.ContainsFunc(f.parameters, func(node *pg.Node) bool {
		mode := node.GetFunctionParameter().GetMode()
		return mode == pg.FunctionParameterMode_FUNC_PARAM_OUT || mode == pg.FunctionParameterMode_FUNC_PARAM_INOUT
	})
}

func (c *column) assignConstants(field string, source *column) {
	switch {
	case field != "":
		if c.fieldConstants == nil {
			c.fieldConstants = map[string][]syntax.Literal{}
		}
		c.isConstant, c.fieldConstants[field] = false, addLiterals(c.fieldConstants[field], source.constants)
	case !c.hasValue || !source.isConstant:
		c.isConstant, c.constants = source.isConstant, source.constants
	default:
		c.mergeConstants(source)
	}
	c.hasValue = true
}

// recordResult records that the function of env can return output. In SQL, only the last statement does.
func (a *analyzer) recordResult(output *relation, env environment) {
	result := &column{}
	if len(output.columns) == 1 && !output.hasUnknownWidth {
		result = output.columns[0].copyConstants()
	}
	if previous := a.siteResults[env.site]; previous != nil && env.location.Body.IsPLpgSQL {
		result.mergeConstants(previous)
	}
	a.siteResults[env.site] = result
	a.recordSelectedConstants(result, env)
}

// recordSelectedConstants records the constants of value if the code selects among them. Hidden writes can get any of those.
func (a *analyzer) recordSelectedConstants(value *column, env environment) {
	if known := a.selectedConstants[env.site]; value.isConstant && len(value.constants) > 1 && len(known) < maxConstants {
		a.selectedConstants[env.site] = addLiterals(known, value.constants)
	}
}

// recordCaseConstants is recordSelectedConstants for the literals of node, if that is a CASE.
func (a *analyzer) recordCaseConstants(node any, env environment) {
	expression, isCase := node.(*pg.CaseExpr)
	if !isCase || !a.tracesConstants {
		return
	}
	value := &column{isConstant: true}
	for _, result := range syntax.ListResults(&pg.Node{Node: &pg.Node_CaseExpr{CaseExpr: expression}}) {
		if literal, isLiteral := syntax.GetLiteral(result); isLiteral {
			value.constants = append(value.constants, literal)
		}
	}
	a.recordSelectedConstants(value, env)
}

// recordStoredConstants records that the column name of table gets value.
func (a *analyzer) recordStoredConstants(table *tableDefinition, name string, value *column) {
	if !a.tracesConstants {
		return
	}
	column := tableColumn{table.RootOID, name}
	if constants := addLiterals(a.storedConstants[column], value.listConstants()); len(constants) > len(a.storedConstants[column]) && len(constants) <= maxConstants {
		a.storedConstants[column] = constants
		a.constantVersions[table.RootOID] = min(a.constantVersions[table.RootOID]+1, maxTriggerAnalyses)
	}
}
