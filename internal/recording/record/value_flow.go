package record

// Where does the value of each function call and each column reference go? Any position
// that is not known to pass the value on, such as a condition, is a use.

import (
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/proposal/syntax"
)

// passingFunctions return their arguments in another form.
var passingFunctions = []string{
	"timezone", "date_trunc", "extract", "date_part", "floor", "round", "to_char", "to_json", "to_jsonb", "row_to_json",
	"json_build_object", "jsonb_build_object",
}

// allColumns is the source of a flow that can have any column under another name.
var allColumns = codeKey{"*", eventRead}

// flowTarget is where a value is stored. The zero value is a use.
type flowTarget struct {
	columns []*columnDefinition
	kind    writeKind
	// variable is one of a trigger function.
	variable string
	// isResult is true for the result of the function, and isReturned for the RETURNING list of the recorded statement.
	isResult, isReturned bool
}

// valueFlow is one occurrence of a function or a name.
type valueFlow struct {
	source codeKey
	flowTarget
}

// parseCode sets fragments, or leaves it nil if the code is not a write, a query, a function or a DO block that can be parsed.
func (c *storedCode) parseCode() {
	if c.isParsed {
		return
	}
	c.isParsed = true
	var procedure *syntax.Procedure
	var err error
	switch node := syntax.Unwrap(c.root).(type) {
	case *pg.InsertStmt, *pg.UpdateStmt, *pg.DeleteStmt, *pg.MergeStmt, *pg.SelectStmt, *pg.CopyStmt, *pg.CallStmt:
		c.fragments = []syntax.Fragment{{Node: c.root}}
	case *pg.DoStmt:
		body, _ := syntax.GetDoBlock(node)
		procedure, err = syntax.ParseDoBlock(body)
	case nil:
		if parsed, _ := syntax.Parse(c.Definition); len(parsed) == 1 {
			function := parsed[0].Node.GetCreateFunctionStmt()
			_, resultType := syntax.SplitName(function.GetReturnType().GetNames())
			c.isTriggerFunction = resultType == "trigger"
			procedure, err = syntax.ParseFunction(c.Definition, function)
		} else if c.Event == eventDefault {
			c.fragments = []syntax.Fragment{{Node: syntax.ParseExpression(c.Text)}}
		}
	}
	if procedure != nil && err == nil && !procedure.HasAlias {
		c.fragments = procedure.Fragments
		if !procedure.IsPLpgSQL && len(c.fragments) > 0 {
			c.fragments[len(c.fragments)-1].IsReturn = true
		}
	}
}

// flowFinder lists the flows of one piece of the code that entry can run.
type flowFinder struct {
	schema  *Schema
	entry   *Entry
	reached reachedCode
	code    *storedCode
	// targets is by the concrete node of a source.
	targets map[any]flowTarget
	flows   []valueFlow
}

func (s *Schema) listFlows(entry *Entry, reached reachedCode, code *storedCode) []valueFlow {
	finder := &flowFinder{schema: s, entry: entry, reached: reached, code: code, targets: map[any]flowTarget{}}
	code.parseCode()
	for _, fragment := range code.fragments {
		finder.markFragment(fragment)
		syntax.Walk(fragment.Node, finder.addFlows)
	}
	return finder.flows
}

func (f *flowFinder) markFragment(fragment syntax.Fragment) {
	for _, written := range f.schema.listWrittenValues(fragment.Node, f.entry) {
		if written.kind == writeEveryVersion && written.statement != syntax.Unwrap(f.code.root) { // pinProposedTimes cannot change it.
			written.kind = writeInserted
		}
		if written.column != nil {
			f.markValue(written.value, flowTarget{columns: []*columnDefinition{written.column}, kind: written.kind})
		} else if table := f.schema.findTarget(written.relation, f.entry); table != nil && syntax.IsStar(written.value) {
			columns := slices.DeleteFunc(slices.Clone(table.columns), func(column *columnDefinition) bool { return !column.hasTimeType() })
			f.targets[syntax.Unwrap(written.value)] = flowTarget{columns: columns}
		}
	}
	if write, isWrite := syntax.Unwrap(f.code.root).(interface{ GetReturningList() []*pg.Node }); isWrite {
		for _, returned := range write.GetReturningList() {
			f.markValue(returned.GetResTarget().Val, flowTarget{isReturned: true})
		}
	}
	value := getFragmentValue(fragment.Node)
	switch column, isNewColumn := strings.CutPrefix(fragment.Target, "new."); {
	case f.code.Event == eventDefault:
		f.markValue(fragment.Node, flowTarget{columns: f.listDefaultColumns(), kind: f.code.defaultKind})
	case fragment.IsReturn && f.code.Event == eventCall && !f.code.isTriggerFunction:
		f.markValue(value, flowTarget{isResult: true})
	case fragment.IsReturn && f.code.isTriggerFunction:
		f.markValue(value, flowTarget{isReturned: true})
	case f.code.isTriggerFunction && isNewColumn:
		target := flowTarget{columns: f.listTriggerColumns(column), kind: writeAssigned}
		if value != nil && isUnconditional(value) && f.isAlwaysAssigned(fragment.Target) {
			target.kind = writeEveryVersion
		}
		f.markValue(value, target)
	case f.code.isTriggerFunction && !strings.Contains(fragment.Target, ".") && fragment.Target != "new":
		f.markValue(value, flowTarget{variable: fragment.Target})
	}
}

// isAlwaysAssigned reports whether the code is a function without branches that assigns target once, and its triggers have no WHEN or UPDATE OF.
func (f *flowFinder) isAlwaysAssigned(target string) bool {
	assignmentCount := 0
	for _, fragment := range f.code.fragments {
		if fragment.IsCondition || fragment.Branch != "" {
			return false
		}
		if fragment.Target == target || slices.Contains(fragment.IntoTargets, target) {
			assignmentCount++
		}
	}
	return assignmentCount == 1 && !slices.ContainsFunc(f.reached, func(trigger *storedCode) bool {
		return f.isCallingTrigger(trigger) && !strings.HasSuffix(trigger.Text, "() ")
	})
}

func (f *flowFinder) isCallingTrigger(trigger *storedCode) bool {
	return trigger.Name != "" && trigger.Event != eventCall && slices.Contains(trigger.references, f.code.codeKey)
}

// isWholeRow reports whether reference is a star, or can name a row of a trigger or of a relation in the code.
func (f *flowFinder) isWholeRow(reference *pg.ColumnRef) bool {
	last := reference.Fields[len(reference.Fields)-1]
	name := last.GetString_().GetSval()
	return last.GetAStar() != nil || name == "new" || name == "old" || name == "excluded" ||
		slices.ContainsFunc(f.code.fragments, func(fragment syntax.Fragment) bool {
			return syntax.Contains(fragment.Node, func(node any) bool {
				relation, _ := node.(*pg.RangeVar)
				alias, _ := node.(*pg.Alias)
				return relation.GetRelname() == name || relation.GetAlias().GetAliasname() == name || alias.GetAliasname() == name
			})
		})
}

// getFragmentValue returns the expression of RETURN or of a query that has nothing else, or nil.
func getFragmentValue(node *pg.Node) *pg.Node {
	query := node.GetSelectStmt()
	if len(query.GetTargetList()) != 1 || len(query.FromClause) > 0 {
		return node.GetReturnStmt().GetReturnval()
	}
	return query.TargetList[0].GetResTarget().Val
}

// listDefaultColumns returns the columns whose default the code is.
func (f *flowFinder) listDefaultColumns() (columns []*columnDefinition) {
	if f.code.defaultColumn != nil {
		return []*columnDefinition{f.code.defaultColumn}
	}
	for _, column := range f.schema.findTarget(&pg.RangeVar{Relname: f.code.Name}, f.entry).listColumns() {
		if column.defaultSQL == f.code.Text {
			columns = append(columns, column)
		}
	}
	return columns
}

// listTriggerColumns returns the column with this name of each table whose trigger runs the code, or nil if one is unknown.
func (f *flowFinder) listTriggerColumns(name string) (columns []*columnDefinition) {
	for _, trigger := range f.reached {
		if f.isCallingTrigger(trigger) {
			columns = append(columns, f.schema.findTarget(&pg.RangeVar{Relname: trigger.Name}, f.entry).findColumn(name))
		}
	}
	if slices.Contains(columns, nil) {
		return nil
	}
	return columns
}

// markValue sets the target of each source whose value expression passes on. expression may be nil.
func (f *flowFinder) markValue(expression *pg.Node, target flowTarget) {
	var operands []*pg.Node
	switch node := syntax.Unwrap(expression).(type) {
	case *pg.ColumnRef, *pg.SQLValueFunction:
		f.targets[node] = target
	case *pg.A_Expr:
		// The difference from another time, which can be a returned one, is a use.
		_, operator := syntax.SplitName(node.Name)
		_, rightType := syntax.SplitName(node.Rexpr.GetTypeCast().GetTypeName().GetNames())
		removesKey := operator == "-" && getFunctionName(syntax.Unwrap(node.Lexpr)) == "to_jsonb"
		if removesKey || operator == "+" || operator == "*" && getConstant(node.Rexpr) != nil || operator == "-" && rightType == "interval" {
			operands = []*pg.Node{node.Lexpr}
		}
	case *pg.MultiAssignRef:
		operands = node.Source.GetRowExpr().GetArgs()
	case *pg.FuncCall:
		if _, name := syntax.SplitName(node.Funcname); slices.Contains(passingFunctions, name) {
			operands = node.Args
		} else if len(node.Args) == 0 {
			f.targets[node] = target
		}
	case *pg.TypeCast:
		operands = []*pg.Node{node.Arg}
	case *pg.CoalesceExpr:
		operands = node.Args
	case *pg.MinMaxExpr:
		operands = node.Args
	case *pg.CaseExpr:
		operands = []*pg.Node{node.Defresult}
		for _, clause := range node.Args {
			operands = append(operands, clause.GetCaseWhen().Result)
		}
	}
	for _, operand := range operands {
		f.markValue(operand, target)
	}
}

func (f *flowFinder) addFlows(node any) bool {
	addNames := func(names []*pg.Node, target flowTarget) {
		for _, name := range syntax.GetNames(names) {
			if name != allColumns.Name {
				f.flows = append(f.flows, valueFlow{codeKey{name, eventRead}, target})
			}
		}
	}
	if name := getFunctionName(node); name != "" {
		f.flows = append(f.flows, valueFlow{codeKey{name, eventCall}, f.targets[node]})
	}
	switch node := node.(type) {
	case *pg.ColumnRef:
		addNames(node.Fields, f.targets[node])
		if f.isWholeRow(node) {
			f.flows = append(f.flows, valueFlow{allColumns, f.targets[node]})
		}
	case *pg.A_Indirection:
		addNames(node.Indirection, flowTarget{})
	case *pg.JoinExpr:
		addNames(node.UsingClause, flowTarget{})
		if node.IsNatural {
			f.flows = append(f.flows, valueFlow{source: allColumns})
		}
	case *pg.RangeVar:
		if len(node.Alias.GetColnames()) > 0 {
			f.flows = append(f.flows, valueFlow{source: allColumns})
		}
	case *pg.A_Expr: // A row that was converted to JSON has its columns as keys.
		if _, operator := syntax.SplitName(node.Name); operator == "->" || operator == "->>" {
			f.flows = append(f.flows, valueFlow{source: codeKey{getConstant(node.Rexpr).GetSval().GetSval(), eventRead}})
		}
	case *pg.CommonTableExpr:
		if len(node.Aliascolnames) > 0 && node.Ctequery.GetSelectStmt() == nil { // It can rename the columns of RETURNING *.
			f.flows = append(f.flows, valueFlow{source: allColumns})
		}
	case *pg.SelectStmt:
		for _, value := range slices.Concat(listResultRows(node)...) {
			if syntax.IsStar(value) {
				f.flows = append(f.flows, valueFlow{allColumns, f.targets[syntax.Unwrap(value)]})
			}
		}
	}
	return true
}
