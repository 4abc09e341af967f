package decompose

import (
	"cmp"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/proposal/syntax"
)

var (
	// valueGenerators are volatile, but touch no table.
	valueGenerators = []string{"random", "random_normal", "gen_random_uuid", "uuidv4", "uuidv7", "uuid_generate_v4", "clock_timestamp", "nextval"}
	timeFunctions   = []string{"now", "transaction_timestamp"}
	// timeLiterals are converted when a statement is parsed.
	timeLiterals  = []string{"now", "today", "tomorrow", "yesterday"}
	systemColumns = []string{"ctid", "xmin", "xmax", "cmin", "cmax", "tableoid"}
	// timeKeywords maps each keyword to the type of its value.
	timeKeywords = map[pg.SQLValueFunctionOp]string{
		pg.SQLValueFunctionOp_SVFOP_CURRENT_DATE: "date",
		pg.SQLValueFunctionOp_SVFOP_CURRENT_TIME: "timetz", pg.SQLValueFunctionOp_SVFOP_CURRENT_TIME_N: "timetz",
		pg.SQLValueFunctionOp_SVFOP_CURRENT_TIMESTAMP: "timestamptz", pg.SQLValueFunctionOp_SVFOP_CURRENT_TIMESTAMP_N: "timestamptz",
		pg.SQLValueFunctionOp_SVFOP_LOCALTIME: "time", pg.SQLValueFunctionOp_SVFOP_LOCALTIME_N: "time",
		pg.SQLValueFunctionOp_SVFOP_LOCALTIMESTAMP: "timestamp", pg.SQLValueFunctionOp_SVFOP_LOCALTIMESTAMP_N: "timestamp",
	}
)

// Traits says on what, besides rows, a result depends.
type Traits struct {
	// UsesTime is true for now() and its equivalents.
	UsesTime bool
	// GeneratesValues is true for random values, sequences and clock readings.
	GeneratesValues bool
	// UsesSequences is true for nextval, which also changes the session's state.
	UsesSequences bool
}

// Add makes t include other.
func (t *Traits) Add(other Traits) {
	t.UsesTime, t.GeneratesValues = t.UsesTime || other.UsesTime, t.GeneratesValues || other.GeneratesValues
	t.UsesSequences = t.UsesSequences || other.UsesSequences
}

// purityChecker proves that expressions access no table that they do not name.
type purityChecker struct {
	schema *Schema
	// checked has the traits of each function whose check has begun.
	checked map[uint32]Traits
}

func (s *Schema) newPurityChecker() *purityChecker {
	return &purityChecker{schema: s, checked: map[uint32]Traits{}}
}

// walkUntilError is syntax.Walk for a visitor that can fail.
func walkUntilError(root any, visit func(node any) error) (err error) {
	syntax.Walk(root, func(node any) bool {
		if err == nil {
			err = visit(node)
		}
		return err == nil
	})
	return err
}

func (c *purityChecker) checkTree(root any) (traits Traits, err error) {
	checkFunctions := func(names ...string) error {
		for _, name := range names {
			called, err := c.checkFunctionName(name)
			if traits.Add(called); err != nil {
				return err
			}
		}
		return nil
	}
	checkOperator := func(qualifiedName []*pg.Node) error {
		_, name := syntax.SplitName(qualifiedName)
		return checkFunctions(c.schema.Operators[name]...)
	}
	// A cast, and the equality of CASE, USING and DISTINCT, can be implicit.
	if err := checkFunctions(slices.Concat(c.schema.CastFunctions, c.schema.Operators["="])...); err != nil {
		return traits, err
	}
	err = walkUntilError(root, func(node any) error {
		switch node := node.(type) {
		case *pg.FuncCall:
			_, name := syntax.SplitName(node.Funcname)
			if name == "age" && len(node.Args) == 1 {
				return NewObstacle("Write age(current_date, value).", "age() with one argument reads the date of each transaction")
			}
			if name == "current_schema" || name == "current_schemas" || (name == "current_setting" && !isOrdinarySetting(node.Args)) {
				return NewObstacle(rewriteSearchPath, "%s() may read the search path or a setting of pgland's", name)
			}
			return checkFunctions(name)
		case *pg.A_Expr:
			return checkOperator(node.Name)
		case *pg.SubLink:
			return checkOperator(node.OperName)
		case *pg.SortBy:
			return checkOperator(node.UseOp)
		case *pg.SQLValueFunction:
			if node.Op == pg.SQLValueFunctionOp_SVFOP_CURRENT_SCHEMA {
				return NewObstacle(rewriteSearchPath, "it reads CURRENT_SCHEMA")
			}
			traits.UsesTime = traits.UsesTime || timeKeywords[node.Op] != ""
		case *pg.A_Const:
			words := strings.Fields(strings.ToLower(node.GetSval().GetSval()))
			if len(words) > 0 && len(words) <= 2 && slices.Contains(timeLiterals, words[0]) {
				return NewObstacle("Use now() or current_date, or build the text with ||.", "the literal '%s' can mean another time in each transaction", words[0])
			}
		case *pg.ColumnRef:
			if _, name := syntax.SplitName(node.Fields); slices.Contains(systemColumns, name) {
				return NewObstacle("Identify rows by their key.", "it reads the system column %s", name)
			} else if len(node.Fields) > 1 {
				return checkFunctions(c.listRowFunctions(node.Fields[1:])...)
			}
		case *pg.A_Indirection:
			return checkFunctions(c.listRowFunctions(node.Indirection)...)
		}
		return nil
	})
	return traits, err
}

// isOrdinarySetting reports whether the first argument is the literal name of a
// setting that executing in parts leaves as it is.
func isOrdinarySetting(arguments []*pg.Node) bool {
	if len(arguments) == 0 {
		return false
	}
	literal := cmp.Or(arguments[0].GetTypeCast().GetArg(), arguments[0])
	name := strings.ToLower(literal.GetAConst().GetSval().GetSval())
	return slices.Contains([]string{"timezone", "datestyle", "intervalstyle"}, name) || (strings.Contains(name, ".") && !strings.HasPrefix(name, "pgland."))
}

// listRowFunctions returns the fields that could be calls: t.f can mean f(t).
func (c *purityChecker) listRowFunctions(fields []*pg.Node) []string {
	return slices.DeleteFunc(syntax.GetNames(fields), func(name string) bool {
		return !slices.ContainsFunc(c.schema.Functions[name], func(candidate function) bool { return !candidate.IsBuiltIn })
	})
}

// checkFunctionName checks every overload, because types are not known here.
func (c *purityChecker) checkFunctionName(name string) (traits Traits, err error) {
	traits.UsesTime = slices.Contains(timeFunctions, name)
	for _, candidate := range c.schema.Functions[name] {
		isCompiled := candidate.IsBuiltIn || candidate.Language == "c" || (candidate.Language == "internal" && !candidate.IsAggregate)
		switch {
		case isCompiled && slices.Contains(valueGenerators, name):
			traits.Add(Traits{GeneratesValues: true, UsesSequences: name == "nextval"})
		case isCompiled && candidate.Volatility == "i":
		case candidate.IsBuiltIn && candidate.Volatility == "s" && !readsDatabaseState(name):
		case candidate.Definition == "":
			return traits, NewObstacle(rewriteInline, "function %s may read or write tables", name)
		default:
			called, err := c.checkBody(name, candidate, nil)
			if traits.Add(called); err != nil {
				return traits, err
			}
		}
	}
	return traits, nil
}

// readsDatabaseState selects the stable built-in functions whose result depends
// on more than their arguments and the session's settings.
func readsDatabaseState(name string) bool {
	return strings.HasPrefix(name, "pg_") || strings.HasPrefix(name, "txid_") || strings.Contains(name, "_to_xml") || name == "mxid_age"
}

// checkBody proves that a user's function names no table. If visitInsert is not
// nil, it may also contain plain INSERT statements.
func (c *purityChecker) checkBody(name string, candidate function, visitInsert func(*pg.InsertStmt) error) (Traits, error) {
	traits, isChecked := c.checked[candidate.OID]
	if isChecked {
		return traits, nil
	}
	c.checked[candidate.OID] = traits
	fragments, ok := parseBody(candidate)
	if !ok {
		return traits, NewObstacle(rewriteInline, "the SQL that function %s executes is not visible", name)
	}
	for _, fragment := range fragments {
		var target *pg.RangeVar
		if insert := fragment.GetInsertStmt(); insert != nil && visitInsert != nil {
			if err := visitInsert(insert); err != nil {
				return traits, err
			}
			target = insert.Relation
		} else if fragment.GetSelectStmt() == nil && fragment.GetReturnStmt() == nil {
			return traits, NewObstacle(rewriteInline, "function %s executes a statement that is not a query", name)
		}
		err := walkUntilError(fragment, func(node any) error {
			if relation, ok := node.(*pg.RangeVar); ok && relation != target {
				return NewObstacle(rewriteInline, "function %s reads table %s", name, relation.Relname)
			} else if column, ok := node.(*pg.ColumnRef); ok && slices.Contains(tableVariables, syntax.GetNames(column.Fields)[0]) {
				return NewObstacle("Pass the name as a trigger argument.", "function %s reads %s", name, strings.ToUpper(syntax.GetNames(column.Fields)[0]))
			}
			return nil
		})
		if err != nil {
			return traits, err
		}
		called, err := c.checkTree(fragment)
		if traits.Add(called); err != nil {
			return traits, err
		}
	}
	c.checked[candidate.OID] = traits
	return traits, nil
}

// parseBody returns every statement and expression of a function, including
// the defaults of its parameters.
func parseBody(candidate function) (fragments []*pg.Node, ok bool) {
	statements, err := syntax.Parse(candidate.Definition)
	if err != nil || len(statements) != 1 {
		return nil, false
	}
	definition := statements[0].Node.GetCreateFunctionStmt()
	for _, parameter := range definition.GetParameters() {
		if value := parameter.GetFunctionParameter().GetDefexpr(); value != nil {
			fragments = append(fragments, &pg.Node{Node: &pg.Node_ReturnStmt{ReturnStmt: &pg.ReturnStmt{Returnval: value}}})
		}
	}
	procedure, err := syntax.ParseFunction(candidate.Definition, definition)
	if err != nil || procedure.HasDynamicSQL || procedure.TransactionControlLine != 0 {
		return nil, false
	}
	for _, fragment := range procedure.Fragments {
		fragments = append(fragments, fragment.Node)
	}
	return fragments, true
}

// isAggregate reports whether call combines several rows.
func (s *Schema) isAggregate(call *pg.FuncCall) bool {
	_, name := syntax.SplitName(call.Funcname)
	return call.Over != nil || slices.ContainsFunc(s.Functions[name], func(candidate function) bool { return candidate.IsAggregate })
}
