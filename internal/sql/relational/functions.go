package relational

import (
	"context"
	_ "embed" // The catalog query is an embedded file.
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/sql/syntax"
)

//go:embed functions.sql
var functionsQuery string

// calleesQuery returns every function that a body can call if it uses the function
// and operator names in $1, whatever its search path and the types of its values.
const calleesQuery = `
	SELECT ARRAY(
		SELECT oid FROM pg_proc WHERE proname = ANY ($1::name[])
		UNION SELECT oprcode FROM pg_operator WHERE oid >= 16384 AND oprname = ANY ($1::name[])
		UNION SELECT castfunc FROM pg_cast WHERE oid >= 16384)`

// pureStablePrefixes begin the names of the built-in STABLE functions that depend
// only on their arguments, on settings and on the definitions of types.
var pureStablePrefixes = []string{
	"anytextcat", "array_to_", "concat", "convert", "current_database", "current_setting", "date", "enum_", "extract", "format", "generate_series",
	"in_range", "interval", "json", "length", "make_timestamptz", "money", "numeric", "overlaps", "pg_typeof", "phraseto_tsquery", "plainto_tsquery",
	"quote_", "row_to_json", "textanycat", "time", "to_char", "to_date", "to_json", "to_number", "to_timestamp", "to_ts", "ts_match_", "websearch_to_tsquery",
}

// isPure reports whether the function reads no table and no clock, and has no side
// effect. The label IMMUTABLE proves that only for compiled code: PostgreSQL lets an
// IMMUTABLE function in SQL read tables.
func (f Function) isPure() bool {
	if !f.IsBuiltIn {
		return f.Volatility == "i" && (f.Language == "c" || f.Language == "internal") && f.Kind != "a"
	}
	hasPrefix := func(prefix string) bool { return strings.HasPrefix(f.Name, prefix) }
	return f.Volatility == "i" || f.Volatility == "s" && slices.ContainsFunc(pureStablePrefixes, hasPrefix)
}

func (f Function) isClock() bool {
	return f.IsBuiltIn && (f.Name == "now" || f.Name == "transaction_timestamp")
}

func (f Function) isAggregate() bool { return f.Kind == "a" }

// namedTablesQuery returns every relation with a name in $1.
const namedTablesQuery = `SELECT ARRAY(SELECT oid FROM pg_class WHERE relname = ANY ($1::name[]))`

// isTimelessRead reports whether tree, which may be nil, neither reads the clock nor writes or locks rows.
func isTimelessRead(tree *pg.Node) bool {
	return tree != nil && countClockLiterals(tree) == 0 && !syntax.Contains(tree, func(node any) bool {
		switch node := node.(type) {
		case *pg.SQLValueFunction:
			return lowerValueFunction(node) != nil
		case *pg.InsertStmt, *pg.UpdateStmt, *pg.DeleteStmt, *pg.MergeStmt, *pg.IntoClause, *pg.LockingClause, *pg.RangeTableSample:
			return true
		default:
			return false
		}
	})
}

// listUsedNames returns the names of the functions and operators, and of the relations,
// in the function's body and default arguments. names is nil unless those do nothing but query with them.
func (f Function) listUsedNames() (names, relationNames []string) {
	statement, err := parseStatement(f.Definition)
	if err != nil {
		return nil, nil
	}
	body, err := syntax.ParseFunction(f.Definition, statement.Node.GetCreateFunctionStmt())
	if err != nil || body.HasDynamicSQL || len(body.UntracedTargets) > 0 || body.UsesOuterCursor() {
		return nil, nil
	}
	// CASE, BETWEEN and other constructs use these without naming them.
	names = []string{"=", "<>", "<", "<=", ">", ">="}
	var trees []*pg.Node
	for _, fragment := range body.Fragments {
		if fragment.Node.GetSelectStmt() == nil && fragment.Node.GetReturnStmt() == nil {
			return nil, nil
		}
		trees = append(trees, fragment.Node)
	}
	for _, parameter := range statement.Node.GetCreateFunctionStmt().Parameters {
		if defaultValue := parameter.GetFunctionParameter().Defexpr; defaultValue != nil {
			trees = append(trees, defaultValue)
		}
	}
	for _, tree := range trees {
		if !isTimelessRead(tree) {
			return nil, nil
		}
		syntax.Walk(tree, func(node any) bool {
			switch node := node.(type) {
			case *pg.RangeVar:
				relationNames = append(relationNames, node.Relname)
			case *pg.FuncCall:
				names = append(names, syntax.GetNames(node.Funcname)...)
			case *pg.A_Expr:
				names = append(names, syntax.GetNames(node.Name)...)
			case *pg.SubLink:
				names = append(names, syntax.GetNames(node.OperName)...)
			case *pg.SortBy:
				names = append(names, syntax.GetNames(node.UseOp)...)
			case *pg.A_Indirection: // (value).name can call name(value).
				names = append(names, syntax.GetNames(node.Indirection)...)
			case *pg.ColumnRef:
				names = append(names, syntax.GetNames(node.Fields[1:])...)
			}
			return true
		})
	}
	return names, relationNames
}

type reachableFunction struct {
	Function
	// isFoldable is true if the function or one of its callers is IMMUTABLE. A cached plan can then keep its result.
	isFoldable bool
}

func (a *analyzer) addFunction(ctx context.Context, function Function) error {
	if slices.Contains(a.result.Functions, function) {
		return nil
	}
	a.result.Functions = append(a.result.Functions, function)
	// PostgreSQL evaluates a VOLATILE call for each row, even if nothing uses its result. A view does not.
	if function.Volatility == "v" {
		return nil
	}
	var relationNames []string
	reachable := []reachableFunction{{function, function.Volatility == "i"}}
	for index := 0; index < len(reachable); index++ {
		names, readNames := reachable[index].listUsedNames()
		// A VOLATILE function reads in a snapshot of its own, and so not in the state that a view evaluates.
		if names == nil || len(readNames) > 0 && reachable[index].Volatility == "v" {
			return nil
		}
		if len(readNames) > 0 && reachable[index].isFoldable {
			a.result.FoldableFunction = function.Name
		}
		relationNames = append(relationNames, readNames...)
		var oids []uint32
		err := a.queryCatalog(ctx, &oids, calleesQuery, names)
		if err != nil {
			return err
		}
		var callees []Function
		err = a.queryCatalog(ctx, &callees, functionsQuery, oids)
		if err != nil {
			return err
		}
		for _, callee := range callees {
			called := reachableFunction{callee, reachable[index].isFoldable || callee.Volatility == "i"}
			if !callee.isPure() && !slices.Contains(reachable, called) {
				reachable = append(reachable, called)
			}
		}
	}
	return a.addFunctionTables(ctx, function, relationNames)
}

// addFunctionTables records that function depends only on its arguments and on the named relations.
func (a *analyzer) addFunctionTables(ctx context.Context, function Function, relationNames []string) error {
	var tableOIDs []uint32
	err := a.queryCatalog(ctx, &tableOIDs, namedTablesQuery, relationNames)
	if err != nil {
		return err
	}
	for _, oid := range tableOIDs {
		described, err := a.describeRelation(ctx, oid)
		if err != nil || described.Kind != InputTable || described.Restriction != "" || described.Definition != "" || described.HasRowSecurity {
			return err
		}
		err = a.addRelation(ctx, oid)
		if err != nil {
			return err
		}
	}
	a.result.FunctionTables[function.OID] = tableOIDs
	return nil
}

// tableCall marks a call of a function that reads input. Any change of input can change its result.
type tableCall struct{ input *Input }

// listMarkers returns the markers for a call of function.
func (l *lowerer) listMarkers(function Function) expression {
	var markers expression
	tableOIDs, isKnown := l.analysis.FunctionTables[function.OID]
	if !isKnown && !function.isPure() {
		markers = append(markers, impureCall(function.Name))
	}
	for _, table := range l.analysis.Relations {
		if table.Kind == InputTable && slices.Contains(tableOIDs, table.OID) {
			markers = append(markers, tableCall{l.getInput(table)})
		}
	}
	if function.ReturnsSet {
		markers = append(markers, setCall{})
	}
	return markers
}

// readsTables reports whether e has a subquery or calls a function that reads a table.
func (e expression) readsTables() bool {
	return len(listParts[*subquery](e)) > 0 || len(listParts[tableCall](e)) > 0
}
