package relational

// Any change of a table can change the result of a function that reads it. The same query as a subquery
// has conditions that say which changes matter. A call is replaced by its query if:
//
//  1. The function is STABLE, so that it reads in the statement's snapshot, as a subquery does.
//  2. It is one SELECT in SQL, has no STRICT, SECURITY DEFINER or SET, and takes and returns only base types.
//  3. Each argument is a column or a constant, so that evaluating it several times or never changes nothing.
//  4. No collation but the default is involved, because a call derives that of its result from its arguments.
//  5. No aggregate has only parameters, which would make it an aggregate of the calling query.
//
// PostgreSQL resolves the names of the body, in a query that has nothing else but the parameters.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"github.com/pgland/pgland/internal/sql/syntax"
)

const (
	maxInlinedCallCount = 20
	// positionalAlias has the parameters by their numbers.
	positionalAlias = "pgland_arguments"
)

// signatureQuery returns null unless the function $1 meets rule 2.
const signatureQuery = `
	SELECT (SELECT json_build_object('names', proargnames, 'result_type', format_type(prorettype, -1),
	    'types', ARRAY(SELECT format_type(oid, -1) FROM unnest(proargtypes::oid[]) WITH ORDINALITY t (oid, position) ORDER BY position))
	  FROM pg_proc WHERE oid = $1 AND NOT prosecdef AND NOT proisstrict AND proconfig IS NULL AND proargmodes IS NULL AND has_function_privilege(oid, 'EXECUTE')
	    AND NOT EXISTS (SELECT FROM pg_type WHERE oid = ANY (proargtypes::oid[] || prorettype) AND (typtype NOT IN ('b', 'e') OR typcollation NOT IN (0, 100))))`

// hasCollationQuery is true if one of the relations in $1 has a column with another collation than the default.
const hasCollationQuery = `SELECT EXISTS (SELECT FROM pg_attribute WHERE attrelid = ANY ($1::oid[]) AND attnum > 0 AND attcollation NOT IN (0, 100))`

type signature struct {
	// Names has "" for a parameter without a name, and is nil if none has one.
	Names      []string `json:"names"`
	Types      []string `json:"types"`
	ResultType string   `json:"result_type"`
}

// inlineFunctions returns bound with a subquery in place of each call that meets the rules.
func (a *analyzer) inlineFunctions(ctx context.Context, bound *Bound) (*Bound, error) {
	statement, err := parseStatement(bound.SQL)
	if err != nil || hasNode[*pg.CollateClause](statement.Node) {
		return bound, err
	}
	callCount := 0
	syntax.Replace(statement.Node, func(node *pg.Node) *pg.Node {
		function, isCandidate := findCandidate(node.GetFuncCall(), bound.Functions)
		if !isCandidate || err != nil || callCount == maxInlinedCallCount {
			return nil
		}
		var subquery *pg.Node
		subquery, err = a.inlineCall(ctx, node.GetFuncCall(), function, bound.RelationOIDs)
		_, isUnsupported := errors.AsType[*UnsupportedError](err)
		if isUnsupported {
			err = nil
		}
		if subquery != nil {
			callCount++
			a.result.InlinedFunctionOIDs = unite(a.result.InlinedFunctionOIDs, []uint32{function.OID})
		}
		return subquery
	})
	if err != nil || callCount == 0 {
		return bound, err
	}
	sql, err := DeparseStatement(statement.Node)
	if err != nil {
		return nil, err
	}
	return Bind(ctx, a.connection, sql)
}

func (f Function) isStableSQL() bool {
	return f.Language == "sql" && f.Volatility == "s" && f.Definition != "" && !f.ReturnsSet
}

// findCandidate returns the element of functions that call, which may be nil, names, if it can meet rules 1 and 3.
func findCandidate(call *pg.FuncCall, functions []Function) (function Function, isCandidate bool) {
	schema, name := syntax.SplitName(call.GetFuncname())
	named := filterSlice(functions, func(candidate Function) bool { return candidate.Schema == schema && candidate.Name == name })
	if len(named) != 1 || !named[0].isStableSQL() || named[0].ArgumentCount != len(call.Args) {
		return Function{}, false
	}
	return named[0], !slices.ContainsFunc(call.Args, func(argument *pg.Node) bool {
		operand := cmp.Or(argument.GetTypeCast().GetArg(), argument)
		return operand.GetAConst() == nil && len(operand.GetColumnRef().GetFields()) != 2
	})
}

// inlineCall returns nil if the call does not meet the rules, or reads no table. callerOIDs are the relations of its statement.
func (a *analyzer) inlineCall(ctx context.Context, call *pg.FuncCall, function Function, callerOIDs []uint32) (*pg.Node, error) {
	var declared *signature
	err := a.queryCatalog(ctx, &declared, signatureQuery, function.OID)
	body := parseFunctionQuery(function)
	if err != nil || declared == nil || body == nil {
		return nil, err
	}
	sql, err := formatBindingQuery(body, function.Name, declared, call.Args)
	if err != nil {
		return nil, err
	}
	bound, err := Bind(ctx, a.connection, sql)
	if err != nil {
		return nil, err
	}
	var hasCollation bool
	err = a.queryCatalog(ctx, &hasCollation, hasCollationQuery, slices.Concat(callerOIDs, bound.RelationOIDs))
	if err != nil || hasCollation || len(bound.RelationOIDs) == 0 ||
		slices.ContainsFunc(bound.Functions, func(called Function) bool { return called.Volatility == "v" || called.ReturnsSet }) {
		return nil, err
	}
	statement, err := parseStatement(bound.SQL)
	if err != nil {
		return nil, err
	}
	subquery := statement.Node.GetSelectStmt().TargetList[0].GetResTarget().Val
	arguments := declared.mapArguments(function.Name, call.Args)
	if hasOuterAggregate(subquery, bound.Functions, arguments) || !limitToFirstRow(subquery.GetSubLink().GetSubselect().GetSelectStmt(), bound.Functions) {
		return nil, nil
	}
	substituteArguments(subquery, arguments)
	return newCast(subquery, declared.ResultType), nil
}

// substituteArguments takes the result of mapArguments. An output column that is a parameter keeps the parameter's name.
func substituteArguments(subquery *pg.Node, arguments map[string]*pg.Node) {
	syntax.Walk(subquery, func(node any) bool {
		target, _ := node.(*pg.ResTarget)
		reference := target.GetVal().GetColumnRef()
		if target.GetName() == "" && arguments[formatReference(reference)] != nil {
			_, target.Name = syntax.SplitName(reference.Fields)
		}
		return true
	})
	syntax.Replace(subquery, func(node *pg.Node) *pg.Node { return proto.CloneOf(arguments[formatReference(node.GetColumnRef())]) })
}

// parseFunctionQuery returns nil unless the body of function is one query that only reads.
func parseFunctionQuery(function Function) *pg.Node {
	statement, err := parseStatement(function.Definition)
	if err != nil {
		return nil
	}
	body, err := syntax.ParseFunction(function.Definition, statement.Node.GetCreateFunctionStmt())
	if err != nil || len(body.Fragments) != 1 {
		return nil
	}
	query := body.Fragments[0].Node
	if query.GetReturnStmt() != nil {
		query = &pg.Node{Node: &pg.Node_SelectStmt{SelectStmt: &pg.SelectStmt{TargetList: []*pg.Node{pg.MakeResTargetNodeWithVal(query.GetReturnStmt().Returnval, 0)}}}}
	}
	if query.GetSelectStmt() == nil || hasNode[*pg.CollateClause](query) || hasNode[*pg.LockingClause](query) {
		return nil
	}
	return query
}

// formatBindingQuery returns a query whose only column is body. In it, as in the function, a column hides a parameter of
// the same name. Its FROM has the aliases in arguments too, so PostgreSQL prints other ones for the tables of body.
func formatBindingQuery(body *pg.Node, functionName string, declared *signature, arguments []*pg.Node) (string, error) {
	syntax.Replace(body, func(node *pg.Node) *pg.Node {
		if node.GetParamRef() == nil {
			return nil
		}
		return syntax.ParseExpression(fmt.Sprintf("%s.pgland_%d", positionalAlias, node.GetParamRef().Number))
	})
	var named, positional, aliases []string
	for index, typeName := range declared.Types {
		positional = append(positional, fmt.Sprintf("CAST(NULL AS %s) AS pgland_%d", typeName, index+1))
		if declared.Names != nil && declared.Names[index] != "" {
			named = append(named, fmt.Sprintf("CAST(NULL AS %s) AS %s", typeName, syntax.QuoteIdentifier(declared.Names[index])))
		}
		fields := syntax.GetNames(cmp.Or(arguments[index].GetTypeCast().GetArg(), arguments[index]).GetColumnRef().GetFields())
		if len(fields) > 0 {
			aliases = unite(aliases, []string{", (SELECT) " + syntax.QuoteIdentifier(fields[0])})
		}
	}
	sql, err := DeparseStatement(body)
	return fmt.Sprintf("SELECT (%s) FROM (SELECT %s) %s, (SELECT %s) %s%s", sql, strings.Join(named, ", "), syntax.QuoteIdentifier(functionName),
		strings.Join(positional, ", "), positionalAlias, strings.Join(aliases, "")), err
}

// mapArguments returns each of arguments by the references to its parameter in the bound binding query.
func (s *signature) mapArguments(functionName string, arguments []*pg.Node) map[string]*pg.Node {
	values := map[string]*pg.Node{}
	for index, argument := range arguments {
		value := newCast(argument, s.Types[index])
		values[fmt.Sprintf("%s\x00pgland_%d", positionalAlias, index+1)] = value
		if s.Names != nil && s.Names[index] != "" {
			values[functionName+"\x00"+s.Names[index]] = value
		}
	}
	return values
}

func formatReference(reference *pg.ColumnRef) string {
	return strings.Join(syntax.GetNames(reference.GetFields()), "\x00")
}

func newCast(operand *pg.Node, typeName string) *pg.Node {
	cast := syntax.ParseExpression("CAST(NULL AS " + typeName + ")")
	cast.GetTypeCast().Arg = operand
	return cast
}

// callsAggregate reports whether node is a call, without OVER, of a name that an aggregate among functions has.
func callsAggregate(node any, functions []Function) bool {
	call, _ := node.(*pg.FuncCall)
	_, name := syntax.SplitName(call.GetFuncname())
	return call.GetOver() == nil && slices.ContainsFunc(functions, func(function Function) bool { return function.Name == name && function.isAggregate() })
}

// hasOuterAggregate reports whether subquery violates rule 5. arguments is the result of mapArguments.
func hasOuterAggregate(subquery *pg.Node, functions []Function, arguments map[string]*pg.Node) bool {
	hasReference := func(root any, isParameter bool) bool {
		return syntax.Contains(root, func(node any) bool {
			reference, isReference := node.(*pg.ColumnRef)
			return isReference && (arguments[formatReference(reference)] != nil) == isParameter
		})
	}
	return syntax.Contains(subquery, func(node any) bool {
		call, _ := node.(*pg.FuncCall)
		return callsAggregate(node, functions) && hasReference(call, true) && (!hasReference(call, false) || syntax.Contains(call, isSubLink))
	})
}

func isSubLink(node any) bool {
	_, isLink := node.(*pg.SubLink)
	return isLink
}

// limitToFirstRow makes query, which may be nil, return at most the row that a function would. It returns false if query has another limit.
func limitToFirstRow(query *pg.SelectStmt, functions []Function) bool {
	if query == nil || query.LimitCount != nil {
		return query.GetLimitCount().GetAConst().GetIval().GetIval() == 1 && query.LimitOption != pg.LimitOption_LIMIT_OPTION_WITH_TIES
	}
	hasAggregate := false
	syntax.Walk(query.TargetList, func(node any) bool {
		hasAggregate = hasAggregate || callsAggregate(node, functions)
		return !isSubLink(node)
	})
	if len(query.TargetList) == 0 || len(query.GroupClause) > 0 || len(query.FromClause) > 0 && !hasAggregate {
		query.LimitCount = pg.MakeAConstIntNode(1, 0)
		query.LimitOption = pg.LimitOption_LIMIT_OPTION_COUNT
	}
	return true
}
