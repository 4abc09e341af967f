package analyzer

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/sql/footprint"
	"github.com/pgland/pgland/internal/sql/proposal"
	"github.com/pgland/pgland/internal/sql/syntax"
)

// maxBoundCalls limits the calls that are analyzed with their literal
// arguments. Further calls share one analysis with unknown arguments.
const maxBoundCalls = 1000

// dynamicFunctions are the built-in functions that read tables named at run time.
var dynamicFunctions = []string{
	"query_to_xml", "query_to_xml_and_xmlschema", "table_to_xml", "table_to_xml_and_xmlschema", "cursor_to_xml",
	"schema_to_xml", "schema_to_xml_and_xmlschema", "database_to_xml", "database_to_xml_and_xmlschema",
	"ts_stat", "ts_rewrite", "currtid2",
}

// tableFreeExtensions have C functions that are volatile but read no table.
var tableFreeExtensions = []string{"pgcrypto", "uuid-ossp", "pg_trgm"}

// unrepeatableFunctions are built in and not volatile, but can change within a transaction.
var unrepeatableFunctions = []string{"statement_timestamp", "current_setting", "pg_trigger_depth", "pg_current_snapshot", "txid_current_snapshot"}

// userFunctions are built in, and depend on current_user.
var userFunctions = []string{"current_user", "getpgusername", "current_schema", "current_schemas", "row_security_active"}

// analyzeCall analyzes every function that a call by this name can invoke.
func (a *analyzer) analyzeCall(name string, arguments []*pg.Node, env environment) {
	if name == "" || name == "*" {
		return
	}
	if proposal.IsIrreversibleFunction(name) && !isTransactionalMessage(name, arguments) {
		a.recordIrreversibleCall(name, env)
		return
	}
	a.usesReservedName = a.usesReservedName || isReservedName(name)
	a.sendsNotifications = a.sendsNotifications || name == "pg_notify" || name == emitMessageFunction
	for _, function := range a.schema.listFunctions(name) {
		if !function.IsTrigger {
			a.analyzeOverload(function, arguments, env)
		}
	}
}

// analyzeStoredCalls analyzes the calls in an expression from the catalog, which
// is nil if it could not be parsed.
func (a *analyzer) analyzeStoredCalls(expression *pg.Node, env environment) {
	if expression == nil {
		env.markOpaque("a default, a constraint or an index expression cannot be parsed")
	}
	syntax.Walk(expression, func(node any) bool {
		a.readsUser = a.readsUser || isUserNode(node)
		env.site.addTransactionIDRead(node)
		if call, isCall := node.(*pg.FuncCall); isCall {
			_, name := syntax.SplitName(call.Funcname)
			a.analyzeCall(name, nil, env)
		}
		return true
	})
}

func (a *analyzer) analyzeOverload(function *functionDefinition, arguments []*pg.Node, env environment) {
	a.recordFunctionSettings(function)
	a.callsUnrepeatable = a.callsUnrepeatable || (function.isCompiled() || function.IsPure) && (function.Volatility == "v" || slices.Contains(unrepeatableFunctions, function.Name))
	switch {
	case function.body != nil:
		a.analyzeFunction(function, arguments, env)
	case function.IsBuiltin && !slices.Contains(dynamicFunctions, function.Name):
		a.analyzeBuiltinCall(function.Name, arguments, env)
	case function.IsAggregate:
		a.analyzeAggregate(function, env)
	case function.isTableFree():
	case function.Volatility == "v":
		env.markOpaque("the function %s is not analyzed", function.Name)
	default:
		env.markUnknownReads("the function %s is not analyzed", function.Name)
	}
}

func (a *analyzer) recordFunctionSettings(function *functionDefinition) {
	a.recordLockTimeoutClause(function)
	a.hasFunctionSettings = a.hasFunctionSettings || function.changesContext()
	for _, name := range function.SettingNames {
		a.definesSettings = a.definesSettings || strings.Contains(name, ".")
		a.hasValueSettings = a.hasValueSettings || name != "search_path"
	}
}

func (a *analyzer) analyzeBuiltinCall(name string, arguments []*pg.Node, env environment) {
	a.readsUser = a.readsUser || slices.Contains(userFunctions, name) || classifyBuiltinFunction(name) == footprint.UntrackedRoles
	a.readsTriggerDepth = a.readsTriggerDepth || name == "pg_trigger_depth"
	a.readsSettings = a.readsSettings || name == "current_setting"
	a.callsLastval = a.callsLastval || name == "lastval"
	a.usesSessionState = a.usesSessionState || name == "currval" || name == "lastval"
	if name == "currval" || name == "lastval" || name == "setseed" {
		env.site.addNontransactionalUse()
	}
	env.site.readsCurrval = env.site.readsCurrval || name == "currval" || name == "lastval"
	env.site.addClockRead(name)
	if strings.HasPrefix(name, "pg_advisory_xact_lock") {
		env.site.sessionUse.TakesExplicitLock = true
	}
	env.site.addUntrackedRead(classifyBuiltinFunction(name))
	a.looksUpObjects = a.looksUpObjects || readsDefinitions(name)
	a.readsSystemTables = a.readsSystemTables || a.looksUpObjects
	if name != "set_config" {
		return
	}
	var setting string
	if len(arguments) > 0 {
		setting, _ = syntax.GetStringConstant(arguments[0])
	}
	a.recordSetting(setting, env)
}

func (a *analyzer) analyzeAggregate(aggregate *functionDefinition, env environment) {
	_, inner, isNew := a.enterSharedSite(fmt.Sprint("aggregate ", aggregate.OID), env)
	if !isNew {
		return
	}
	for _, name := range aggregate.ComponentNames {
		a.analyzeCall(name, nil, inner)
	}
}

func (a *analyzer) analyzeFunction(function *functionDefinition, arguments []*pg.Node, env environment) {
	key := fmt.Sprint("function ", function.OID)
	parameters, isBound := bindParameters(function, arguments, a.boundCallCount < maxBoundCalls)
	if isBound {
		key += fmt.Sprint(" call ", a.boundCallCount+1)
	}
	_, inner, isNew := a.enterSharedSite(key, env)
	if isNew {
		if isBound {
			a.boundCallCount++
		}
		inner.site.isReadOnly = function.Volatility != "v"
		if inner.depth > maxCallDepth {
			inner.markOpaque("function calls nest more than %d levels", maxCallDepth)
			return
		}
		for _, parameter := range function.parameters {
			a.readExpression(parameter.GetFunctionParameter().Defexpr, inner)
		}
		inner.site.changesContext = function.changesContext()
		if !function.isTemporary {
			inner.location.FunctionOID = function.OID
		}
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
	env.scope = &scope{}
	env.location = Location{IsInFile: !env.isNested}
	env.isNested = true
	env.isInline = false
	env.depth++
	a.analyzeProcedure(body, nil, env)
}

// analyzeProcedure analyzes every statement of body, whether it runs or not.
// env.scope must be a new top level.
func (a *analyzer) analyzeProcedure(body *syntax.Procedure, parameters map[string]*pg.Node, env environment) {
	if body.HasExceptionHandler {
		env.site.catchesErrors, a.catchesErrors, a.usesSessionState = true, true, true
	}
	if body.UsesOuterCursor() {
		a.usesSessionState = true
		env.site.addNontransactionalUse()
	}
	a.declareVariables(body, parameters, env)
	a.blockCount++
	outerBranch, blockNumber, hasUnknownSQL := env.branch, a.blockCount, false
	isInLoop := env.mayRepeat
	if body.HasReturn { // The code after the body can run although a part of the body has not.
		outerBranch += fmt.Sprint(blockNumber, "/")
	}
	for _, fragment := range body.Fragments {
		if getReturnedName(fragment) != "" {
			continue // A trigger that returns its row does not read it.
		}
		if env.branch = outerBranch; fragment.Branch != "" {
			env.branch += fmt.Sprint(blockNumber, ":", fragment.Branch)
		}
		// The Branch of a declaration or of WHILE's condition does not show the loop around it.
		env.mayRepeat = isInLoop || fragment.Branch != "" || fragment.Target != "" || fragment.IsCondition
		env.location.Body = body
		env.location.Fragment = fragment
		output := a.analyzeStatement(fragment.Node, env)
		a.markStoredColumns(output, env)
		env.scope.assignVariables(fragment, output)
		a.assignText(fragment, env)
		if fragment.IsDynamicSQL && !a.analyzeDynamicSQL(fragment.Node, env) {
			hasUnknownSQL = true
		}
		a.hasHiddenWrites = a.hasHiddenWrites || hasUnknownSQL && !env.site.isReadOnly
	}
	if hasUnknownSQL {
		a.recordUnknownSQL(body, parameters, env)
	}
}

// recordUnknownSQL handles a body whose dynamic SQL is not known.
func (a *analyzer) recordUnknownSQL(body *syntax.Procedure, parameters map[string]*pg.Node, env environment) {
	env.markOpaque("EXECUTE runs SQL that is computed at run time")
	for _, fragment := range body.Fragments {
		a.findCallsInText(fragment.Node, env)
	}
	a.findCallsInText(slices.Collect(maps.Values(parameters)), env)
}
