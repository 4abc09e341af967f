package shadow

// This file inlines the functions that a loop performs. The rules are those of do_block_loop.go.

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/engine/shadow/unsupported"
	"github.com/pgland/pgland/internal/sql/relational"
	"github.com/pgland/pgland/internal/sql/syntax"
	"github.com/pgland/pgland/internal/sql/syntax/parserprocess"
)

const maxCallDepth = 4

// inlinedFunctionQuery describes the function $1 if a call of it is the same as its statements in the caller.
const inlinedFunctionQuery = `SELECT coalesce(proargnames, '{}'), ARRAY(SELECT pg_catalog.format_type(oid, -1) FROM pg_catalog.unnest(proargtypes::pg_catalog.oid[]) types (oid)),
	  pg_catalog.format_type(prorettype, -1), prosrc,
	  NOT prosecdef AND NOT proisstrict AND provolatile = 'v' AND proconfig IS NULL AND proargmodes IS NULL AND pg_catalog.has_function_privilege(oid, 'EXECUTE')
	FROM pg_catalog.pg_proc WHERE oid = $1`

// inlinedFunction is a function in PL/pgSQL.
type inlinedFunction struct {
	name           string
	parameterNames []string
	parameterTypes []string
	resultType     string
	// variables follow the parameters and FOUND.
	variables  []blockNode
	statements []blockNode
}

// addCall adds the statements of the function that query, which is that of a PERFORM, calls.
func (l *loop) addCall(ctx context.Context, caller *loopScope, query string) error {
	var parts printer
	node := parts.parse("%s", query)
	targets := node.GetSelectStmt().GetTargetList()
	if len(targets) != 1 || targets[0].GetResTarget().Val.GetFuncCall() == nil || l.callDepth == maxCallDepth ||
		parts.formatStatement(node) != parts.formatQuery(&pg.SelectStmt{TargetList: targets}) {
		return newLoopRestriction("has a PERFORM that is not one call of a function, or nests more than %d calls", maxCallDepth)
	}
	err := caller.substituteNames(node, nil, "")
	if err != nil {
		return err
	}
	bound, err := l.bindScalarStatement(ctx, parts.formatStatement(node)+` `+l.formatFrom())
	if err != nil {
		return err
	}
	// The bound call has the casts of its arguments.
	call := parts.parse("%s", bound.SQL).GetSelectStmt().GetTargetList()[0].GetResTarget().Val.GetFuncCall()
	called, err := l.loadFunction(ctx, call, bound.Functions)
	if err != nil {
		return err
	}
	var arguments []string
	for _, argument := range call.Args {
		arguments = append(arguments, parts.formatExpression(argument))
	}
	caller.values["found"] = "true"
	l.callDepth++
	defer func() { l.callDepth-- }()
	if parts.err != nil {
		return parts.err
	}
	return l.addFunctionBody(ctx, called, arguments)
}

// loadFunction returns the element of functions that call names.
func (l *loop) loadFunction(ctx context.Context, call *pg.FuncCall, functions []relational.Function) (*inlinedFunction, error) {
	_, name := syntax.SplitName(call.GetFuncname())
	functions = slices.DeleteFunc(slices.Clone(functions), func(candidate relational.Function) bool { return candidate.Name != name })
	rejection := newLoopRestriction("performs %s, which is not a plain VOLATILE function in PL/pgSQL, or does not get each argument by position", name)
	if len(functions) != 1 || functions[0].Language != "plpgsql" || functions[0].Definition == "" || countNodes[*pg.NamedArgExpr](call) > 0 {
		return nil, rejection
	}
	called := &inlinedFunction{name: name}
	var source string
	var isPlain bool
	err := l.connection.QueryRow(ctx, inlinedFunctionQuery, functions[0].OID).Scan(&called.parameterNames, &called.parameterTypes, &called.resultType, &source, &isPlain)
	if err != nil {
		return nil, err
	}
	if !isPlain || len(called.parameterTypes) != len(call.Args) || len(called.parameterNames) != len(call.Args) || slices.Contains(called.parameterNames, "") {
		return nil, rejection
	}
	l.boundOIDs = addDistinct(l.boundOIDs, functions[0].OID)
	var parts printer
	procedure, err := syntax.ParseFunction(functions[0].Definition, parts.parse("%s", functions[0].Definition).GetCreateFunctionStmt())
	var text string
	if err == nil {
		text, err = parserprocess.ParsePLpgSQL(functions[0].Definition)
	}
	var trees []blockNode
	// The tree omits compiler options and the collations of variables.
	if err != nil || json.Unmarshal([]byte(text), &trees) != nil || procedure.HasHiddenAssignments || procedure.HasExceptionHandler ||
		strings.Contains(source, "#") || strings.Contains(source, "<<") || strings.Contains(strings.ToLower(source), "collate") ||
		!strings.Contains(functions[0].Definition, source) {
		return nil, newLoopRestriction("performs %s, which has an exception handler, a label, an alias, a compiler option or COLLATE", name)
	}
	called.variables = trees[0].getFields().Datums[len(call.Args)+1:]
	called.statements = trees[0].getFields().Action.getFields().Body
	return called, nil
}

// addFunctionBody adds the statements of called. arguments are expressions on l.iterations.
func (l *loop) addFunctionBody(ctx context.Context, called *inlinedFunction, arguments []string) error {
	scope := &loopScope{values: map[string]string{"found": "false"}, typeNames: map[string]string{}}
	for index, name := range called.parameterNames {
		scope.typeNames[name] = called.parameterTypes[index]
	}
	err := l.assignValues(ctx, scope, called.parameterNames, arguments)
	// A parameter has three names, so it cannot be assigned.
	for index, name := range called.parameterNames {
		scope.values[called.name+"."+name] = scope.values[name]
		scope.values[fmt.Sprint("$", index+1)] = scope.values[name]
		delete(scope.typeNames, name)
	}
	for index := 0; err == nil && index < len(called.variables); index++ {
		err = l.declareFunctionVariable(ctx, scope, called.variables[index])
	}
	if err != nil {
		return err
	}
	returnIndex := slices.IndexFunc(called.statements, func(statement blockNode) bool {
		kind, _ := statement.split()
		return kind == "return"
	})
	if returnIndex < 0 || slices.Contains(called.parameterNames, "found") {
		return newLoopRestriction("performs %s, which does not end with RETURN or has a parameter named found", called.name)
	}
	err = l.addBody(ctx, scope, called.statements[:returnIndex])
	if err != nil || called.resultType == "void" {
		return err
	}
	// The result is discarded, but an error of its expression is not.
	result := called.statements[returnIndex].getFields().Expression
	if result == nil {
		return newLoopRestriction("performs %s, whose result pgland cannot analyse", called.name)
	}
	scope.typeNames[""] = called.resultType
	value, err := l.substituteExpression(ctx, scope, result.getSQL())
	if err != nil {
		return err
	}
	return l.assignValues(ctx, scope, []string{""}, []string{value})
}

func (l *loop) declareFunctionVariable(ctx context.Context, scope *loopScope, datum blockNode) error {
	kind, variable := datum.split()
	typeName := variable.DataType.getFields().TypeName
	if kind == "row" {
		return nil
	}
	if kind != "var" || variable.IsNotNull || scope.values[variable.Name] != "" || syntax.ParseExpression("CAST(NULL AS "+typeName+")") == nil {
		return newLoopRestriction("performs a function with a variable that is a record, NOT NULL, declared with %%TYPE, or declared twice")
	}
	// A domain can reject the initial NULL.
	var isDomain bool
	err := l.connection.QueryRow(ctx, `SELECT typtype = 'd' FROM pg_catalog.pg_type WHERE oid = $1::text::pg_catalog.regtype`, typeName).Scan(&isDomain)
	if err != nil {
		return err
	}
	if isDomain {
		return newLoopRestriction("performs a function with a variable of the domain %s", typeName)
	}
	scope.typeNames[variable.Name] = typeName
	if variable.Default != nil {
		return l.assignExpression(ctx, scope, []string{variable.Name}, variable.Default.getSQL())
	}
	scope.values[variable.Name] = "CAST(NULL AS " + typeName + ")"
	return nil
}

// formatCallLoop returns a DO statement whose loop is the same as the query sql, if that only calls for each of
// its rows a function that cannot be staged as an expression. It returns "" for any other query.
func (p *planner) formatCallLoop(ctx context.Context, sql string) (string, error) {
	var parts printer
	query := parts.parse("%s", sql).GetSelectStmt()
	rows := &pg.SelectStmt{FromClause: query.FromClause, WhereClause: query.WhereClause, SortClause: query.SortClause}
	if len(query.TargetList) != 1 || len(query.FromClause) == 0 || query.TargetList[0].GetResTarget().Val.GetFuncCall() == nil {
		return "", nil
	}
	target := query.TargetList[0].GetResTarget()
	call := target.Val.GetFuncCall()
	_, name := syntax.SplitName(call.Funcname)
	isSortedByResult := slices.ContainsFunc(query.SortClause, func(item *pg.Node) bool {
		key := item.GetSortBy().Node
		return key.GetColumnRef() == nil || slices.Equal(syntax.GetNames(key.GetColumnRef().Fields), []string{cmp.Or(target.Name, name)})
	})
	rows.TargetList = query.TargetList
	if isSortedByResult || parts.formatQuery(rows) != parts.formatQuery(query) {
		return "", nil
	}
	bound, err := relational.Bind(ctx, p.connection, sql)
	if err != nil || !slices.ContainsFunc(bound.Functions, func(called relational.Function) bool { return called.Name == name && called.Language == "plpgsql" }) {
		return "", err
	}
	_, err = p.routines.InspectStatement(ctx, bound)
	if _, isRestriction := errors.AsType[*unsupported.Error](err); !isRestriction {
		return "", err
	}
	rows.TargetList = nil
	for index, argument := range call.Args {
		// A constant stays in the call, which determines its type.
		if argument.GetAConst() == nil && argument.GetNamedArgExpr() == nil {
			fieldName := fmt.Sprint("pgland_argument_", index)
			rows.TargetList = append(rows.TargetList, pg.MakeResTargetNodeWithNameAndVal(fieldName, argument, 0))
			call.Args[index] = syntax.ParseExpression("pgland_call." + fieldName)
		}
	}
	if len(rows.TargetList) == 0 {
		return "", nil
	}
	block := fmt.Sprintf(`DECLARE pgland_call record; BEGIN FOR pgland_call IN (%s) LOOP PERFORM %s; END LOOP; END`, parts.formatQuery(rows), parts.formatExpression(target.Val))
	return `DO ` + syntax.QuoteLiteral(block), parts.err
}
