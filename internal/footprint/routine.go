package footprint

import (
	"fmt"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/proposal"
	"github.com/pgland/pgland/internal/proposal/syntax"
)

// maxBoundCalls limits the calls that are analyzed with their literal
// arguments. Further calls share one analysis with unknown arguments.
const maxBoundCalls = 1000

// dynamicFunctions are the built-in functions that read tables named at run time.
var dynamicFunctions = []string{
	"query_to_xml", "query_to_xml_and_xmlschema", "table_to_xml", "table_to_xml_and_xmlschema", "cursor_to_xml",
	"schema_to_xml", "schema_to_xml_and_xmlschema", "database_to_xml", "database_to_xml_and_xmlschema",
	"ts_stat", "ts_rewrite", "currtid2", "lo_get", "lo_open",
}

// tableFreeExtensions have C functions that are not immutable but read no table.
var tableFreeExtensions = []string{"pgcrypto", "uuid-ossp", "pg_trgm", "unaccent", "hstore", "citext"}

// analyzeCall analyzes every function that a call by this name can invoke.
func (a *analyzer) analyzeCall(name string, arguments []*pg.Node, env environment) {
	if name == "" || name == "*" {
		return
	}
	a.usesSessionState = a.usesSessionState || name == "currval" || name == "lastval"
	if proposal.IsIrreversibleFunction(name) {
		a.irreversibleFunction = name
	}
	if name == "set_config" && len(arguments) > 0 {
		setting, _ := syntax.GetStringConstant(arguments[0])
		a.recordSetting(setting)
	}
	for _, function := range a.schema.listFunctions(name) {
		a.hasFunctionSettings = a.hasFunctionSettings || function.ChangesSettings && !function.IsBuiltin
		a.definesSettings = a.definesSettings || function.DefinesSettings
		isCompiled := function.Language == "c" || function.Language == "internal"
		switch {
		case function.IsTrigger:
		case function.body != nil:
			a.analyzeFunction(function, arguments, env)
		case function.IsBuiltin && !slices.Contains(dynamicFunctions, name):
		case function.IsBuiltin || function.IsCustomAggregate || !isCompiled ||
			function.Volatility != "i" && !slices.Contains(tableFreeExtensions, function.Extension):
			env.markOpaque("the function %s is not analyzed", name)
		}
	}
}

func (a *analyzer) analyzeFunction(function *functionDefinition, arguments []*pg.Node, env environment) {
	key := fmt.Sprint("function ", function.OID)
	parameters, isBound := bindParameters(function, arguments, a.boundCallCount < maxBoundCalls)
	if isBound {
		a.boundCallCount++
		key += fmt.Sprint(" call ", a.boundCallCount)
	}
	if _, inner, isNew := a.enterSharedSite(key, env); isNew {
		if inner.depth > maxCallDepth {
			inner.markOpaque("function calls nest more than %d levels", maxCallDepth)
			return
		}
		for _, parameter := range function.parameters {
			a.readExpression(parameter.GetFunctionParameter().Defexpr, inner)
		}
		// SELECT set_balance(4, 105) states a constant just as the UPDATE in its body would.
		inner.isFileText = env.isFileText && isBound
		a.analyzeProcedure(function.body, parameters, inner)
	}
}

// bindParameters maps each parameter name to its literal argument, or to nil.
func bindParameters(function *functionDefinition, arguments []*pg.Node, isAllowed bool) (parameters map[string]*pg.Node, isBound bool) {
	parameters = map[string]*pg.Node{}
	for index, node := range function.parameters {
		parameter := node.GetFunctionParameter()
		// Whether an output parameter takes an argument depends on the kind of routine.
		isAllowed = isAllowed && (parameter.Mode == pg.FunctionParameterMode_FUNC_PARAM_DEFAULT || parameter.Mode == pg.FunctionParameterMode_FUNC_PARAM_IN)
		parameters[parameter.Name] = nil
		if isAllowed && index < len(arguments) && parameter.Name != "" && isLiteral(arguments[index]) {
			parameters[parameter.Name], isBound = newCast(arguments[index], parameter.ArgType), true
		}
	}
	return parameters, isBound
}

func isLiteral(node *pg.Node) bool {
	return node.GetAConst() != nil || node.GetTypeCast().GetArg().GetAConst() != nil
}

func newCast(value *pg.Node, typeName *pg.TypeName) *pg.Node {
	return &pg.Node{Node: &pg.Node_TypeCast{TypeCast: &pg.TypeCast{Arg: value, TypeName: typeName}}}
}

func (a *analyzer) analyzeDoBlock(block *pg.DoStmt, env environment) {
	text, language := syntax.GetDoBlock(block)
	if language != "plpgsql" {
		env.markOpaque("a DO block in %s is not analyzed", language)
		return
	}
	body, err := syntax.ParseDoBlock(text)
	if err != nil {
		env.markOpaque("a DO block is not analyzed: %v", err)
		return
	}
	env.scope, env.isNested = &scope{}, true
	env.depth++
	a.analyzeProcedure(body, nil, env)
}

// analyzeProcedure analyzes every statement of body, whether it runs or not.
// env.scope must be a new top level.
func (a *analyzer) analyzeProcedure(body *syntax.Procedure, parameters map[string]*pg.Node, env environment) {
	if body.HasDynamicSQL {
		env.markOpaque("EXECUTE runs SQL that is computed at run time")
	}
	if body.HasExceptionHandler {
		// Any constraint, on any value, can then select a branch, and the failed write is not recorded.
		env.markOpaque("an EXCEPTION clause makes the result depend on errors")
	}
	a.declareVariables(body, parameters, env)
	for _, fragment := range body.Fragments {
		if getReturnedName(fragment) != "" {
			continue // A trigger that returns its row does not read it.
		}
		env.isOutput = strings.HasPrefix(fragment.Target, "new.")
		a.analyzeStatement(fragment.Node, env).markAll(env)
	}
}

// declareVariables finds the variables that hold only constants, and those that hold only literals.
func (a *analyzer) declareVariables(body *syntax.Procedure, parameters map[string]*pg.Node, env environment) {
	variables, types := map[string]*column{}, map[string]string{}
	env.scope.variables = variables
	for _, variable := range body.Variables {
		if env.scope.findRelation([]string{variable.Name}) != nil {
			continue
		}
		argument, isParameter := parameters[variable.Name]
		// PL/pgSQL itself assigns "found" and the variables of CASE, whose names start with "__".
		isKnown := variables[variable.Name] == nil && !body.HasHiddenAssignments && variable.Name != "found" && !strings.HasPrefix(variable.Name, "__")
		declared := &column{name: variable.Name, isConstant: isKnown && (!isParameter || argument != nil)}
		if isKnown && argument != nil {
			declared.literals = []*pg.Node{argument}
		} else if isKnown && !isParameter && variable.Type != "" {
			declared.literals = []*pg.Node{}
		}
		variables[variable.Name], types[variable.Name] = declared, variable.Type
	}
	forgetValues := func(target string) {
		for part := range strings.SplitSeq(target, ".") {
			if variable := variables[part]; variable != nil {
				variable.literals, variable.isConstant = nil, false
			}
		}
	}
	for _, target := range body.IndirectTargets {
		forgetValues(target)
	}
	for _, fragment := range body.Fragments {
		variable, targets := variables[fragment.Target], fragment.Node.GetSelectStmt().GetTargetList()
		if variable == nil || len(targets) != 1 {
			forgetValues(fragment.Target)
			continue
		}
		variable.isConstant = variable.isConstant && a.isConstant(fragment.Node, env)
		typeName := parseExpression("NULL::" + types[fragment.Target]).GetTypeCast().GetTypeName()
		if value := targets[0].GetResTarget().GetVal(); variable.literals != nil && isLiteral(value) && typeName != nil {
			variable.literals = append(variable.literals, newCast(value, typeName))
		} else {
			variable.literals = nil
		}
	}
	for _, variable := range variables {
		if len(variable.literals) == 0 { // PL/pgSQL assigns some variables itself.
			variable.literals = nil
		}
	}
}
