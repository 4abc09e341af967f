package routine

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"github.com/pgland/pgland/internal/engine/shadow/unsupported"
	"github.com/pgland/pgland/internal/sql/catalog"
	"github.com/pgland/pgland/internal/sql/relational"
	"github.com/pgland/pgland/internal/sql/syntax"
)

// Insert is an INSERT in a trigger.
type Insert struct {
	Target  *catalog.Table
	Columns []string
}

// Query is a query in a trigger that reads tables.
type Query struct {
	// TableNames has those without their schemas.
	TableNames []string

	node *pg.Node
}

// Action is an UPDATE or a DELETE in a trigger. The trigger's copy inserts its Fields into a table instead.
type Action struct {
	// Name is that table's, and identifies the action.
	Name       string
	Target     *catalog.Table
	Fields     []Field
	ReadTables []*catalog.Table
	// IsUpdateByKey is true for an UPDATE whose condition reads no other column of its target than the key.
	IsUpdateByKey bool
	// AssignedFieldNames are the fields that the SET clause of an UPDATE reads.
	AssignedFieldNames []string
	// Amounts has the terms that an UPDATE adds to or subtracts from each column. They read only fields.
	// It is nil unless each assignment is such a sum, now() or a constant.
	Amounts map[string][]*pg.Node
	// AssignsConstant is true for the last of those, which another UPDATE can replace.
	AssignsConstant bool

	node *pg.Node
}

// Field is a column of the record NEW or OLD.
type Field struct {
	Record string
	Column string
}

// GetFieldName returns the name of the column for the element of [Action.Fields] at index.
func GetFieldName(index int) string { return fmt.Sprintf("pgland_field_%d", index) }

// replaceFields returns a copy of root with each field replaced by the expression that format returns.
func replaceFields(root *pg.Node, format func(Field) string) *pg.Node {
	root = proto.CloneOf(root)
	syntax.Replace(root, func(node *pg.Node) *pg.Node {
		names := syntax.GetNames(node.GetColumnRef().GetFields())
		if len(names) != 2 || (names[0] != "new" && names[0] != "old") || names[1] == "*" {
			return nil
		}
		return syntax.ParseExpression(format(Field{names[0], names[1]}))
	})
	return root
}

// Format returns the query with the result of formatField in place of each field of NEW and OLD.
func (q Query) Format(formatField func(Field) string) (string, error) {
	return relational.DeparseStatement(replaceFields(q.node, formatField))
}

// HasRowValue is false if field can differ from its row's column, because the trigger assigns it or its record can be NULL.
// A NULL record does not matter if query then finds no row, whatever its tables contain.
func (t *Trigger) HasRowValue(query Query, field Field) bool {
	canBeNull := (field.Record == "new" && t.writes.Deletes && t.statement.Events&eventDelete != 0) || (field.Record == "old" && t.writes.Inserts)
	return (!canBeNull || t.requiresRecord(query, field.Record)) && !slices.Contains(t.assignedFields, field.Column)
}

// requiresRecord is true if query has no subquery, and its WHERE clause requires an equality with an unassigned field of record.
func (t *Trigger) requiresRecord(query Query, record string) bool {
	root := query.node.GetSelectStmt()
	hasSubquery := syntax.Contains(query.node, func(node any) bool {
		nested, isQuery := node.(*pg.SelectStmt)
		return isQuery && nested != root
	})
	isField := func(operand *pg.Node) bool {
		names := syntax.GetNames(operand.GetColumnRef().GetFields())
		return len(names) == 2 && names[0] == record && t.leaf.FindColumn(names[1]) >= 0 && !slices.Contains(t.assignedFields, names[1])
	}
	return t.hasStrictEquality && !hasSubquery && slices.ContainsFunc(syntax.ListConjuncts(root.WhereClause), func(condition *pg.Node) bool {
		comparison := condition.GetAExpr()
		_, operator := syntax.SplitName(comparison.GetName())
		return comparison.GetKind() == pg.A_Expr_Kind_AEXPR_OP && operator == "=" && (isField(comparison.Lexpr) || isField(comparison.Rexpr))
	})
}

// Join returns the statement for the rows of calls, which has a column for each field.
func (a *Action) Join(calls *pg.RangeVar) *pg.Node {
	node := proto.CloneOf(a.node)
	item := &pg.Node{Node: &pg.Node_RangeVar{RangeVar: calls}}
	if node.GetUpdateStmt() != nil {
		node.GetUpdateStmt().FromClause = append(node.GetUpdateStmt().FromClause, item)
	} else {
		node.GetDeleteStmt().UsingClause = append(node.GetDeleteStmt().UsingClause, item)
	}
	return node
}

// addFragment takes each statement and expression of the trigger's function.
func (t *Trigger) addFragment(fragment *pg.Node) error {
	if fragment.GetUpdateStmt() != nil || fragment.GetDeleteStmt() != nil {
		t.actionCount++
		return nil
	}
	insert := fragment.GetInsertStmt()
	if insert != nil {
		target := t.findTable(insert.Relation.Schemaname, insert.Relation.Relname)
		isPlain := insert.OnConflictClause == nil && len(insert.ReturningList) == 0 && insert.Override != pg.OverridingKind_OVERRIDING_USER_VALUE
		if !isPlain || insert.WithClause != nil || target == nil || target.OID != target.RootOID {
			return unsupported.New(simplifyTrigger, "its INSERT has WITH, ON CONFLICT, OVERRIDING USER VALUE or RETURNING, or its target is not a table")
		}
		columns := slices.DeleteFunc(target.ListColumnNames(), func(name string) bool {
			return len(insert.Cols) > 0 && !slices.ContainsFunc(insert.Cols, func(column *pg.Node) bool { return column.GetResTarget().Name == name })
		})
		t.Inserts = append(t.Inserts, Insert{target, columns})
		fragment = insert.SelectStmt
	}
	if fragment != nil && !IsPlainQuery(fragment) {
		return unsupported.New(simplifyTrigger, "its function locks rows, or executes another command than SELECT, INSERT, UPDATE or DELETE")
	}
	var err error
	syntax.Walk(fragment, func(node any) bool {
		query, _ := node.(*pg.SelectStmt)
		isOwner := len(query.GetFromClause()) > 0 || query.GetWithClause() != nil
		if isOwner && len(listTableNames(query)) > 0 {
			qualified := &pg.Node{Node: &pg.Node_SelectStmt{SelectStmt: proto.CloneOf(query)}}
			_, qualifyError := t.qualifyTables(qualified)
			err = cmp.Or(err, qualifyError)
			t.Queries = append(t.Queries, Query{listTableNames(query), qualified})
		}
		return !isOwner
	})
	return err
}

// qualifyTables adds its schema to the name of each table in root, and returns those tables.
func (t *Trigger) qualifyTables(root *pg.Node) (tables []*catalog.Table, err error) {
	syntax.Walk(root, func(node any) bool {
		relation, isRelation := node.(*pg.RangeVar)
		isCommonTable := isRelation && relation.Schemaname == "" && syntax.Contains(root, func(other any) bool {
			common, _ := other.(*pg.CommonTableExpr)
			return common.GetCtename() == relation.Relname
		})
		if !isRelation || isCommonTable {
			return true
		}
		table := t.findTable(relation.Schemaname, relation.Relname)
		if table == nil {
			err = unsupported.New(simplifyTrigger, "its function reads %s, which is a view or a temporary or system table", relation.Relname)
			return false
		}
		relation.Schemaname = table.Schema
		tables = append(tables, table)
		return true
	})
	return tables, err
}

// extractActions replaces each UPDATE and DELETE in t.source by an insert of its fields.
func (t *Trigger) extractActions(called *function, body *functionBody) error {
	var source strings.Builder
	words := scanWords(t.source)
	offset := 0
	for index := 1; index < len(words); index++ {
		isWrite := words[index].kind == pg.Token_UPDATE || words[index].kind == pg.Token_DELETE_P
		if !isWrite || !slices.Contains([]string{";", "begin", "then", "else", "loop"}, words[index-1].text) {
			continue
		}
		end := words[index+slices.IndexFunc(words[index:], func(next word) bool { return next.kind == pg.Token_ASCII_59 })].start
		action, err := t.newAction(fmt.Sprintf("pgland_calls_%d_%d_%d", t.leaf.RootOID, called.OID, len(t.Actions)), t.source[words[index].start:end])
		if err != nil {
			return err
		}
		var values []string
		for _, field := range action.Fields {
			values = append(values, field.Record+"."+syntax.QuoteIdentifier(field.Column))
		}
		fmt.Fprintf(&source, "%sINSERT INTO %s SELECT %s", t.source[offset:words[index].start], action.Name, strings.Join(values, ", "))
		offset = end
		t.Actions = append(t.Actions, action)
	}
	t.source = source.String() + t.source[offset:]
	// A workspace lacks the table's unique indexes and foreign keys, and has constraints of its own.
	if slices.ContainsFunc(body.Fragments, func(fragment syntax.Fragment) bool {
		return fragment.Node.GetInsertStmt() != nil && body.isHandled(fragment)
	}) {
		return unsupported.New(simplifyTrigger, "its function has an INSERT in a block with an exception handler")
	}
	usesOutcome := body.HasExceptionHandler || slices.ContainsFunc(words, func(next word) bool { return next.text == "found" })
	if len(t.Actions) != t.actionCount || (t.actionCount > 0 && usesOutcome) {
		return unsupported.New(simplifyTrigger, "its function has an UPDATE or a DELETE together with WITH, FOUND or an exception handler")
	}
	return nil
}

func (t *Trigger) newAction(name, sql string) (*Action, error) {
	statements, err := syntax.Parse(sql)
	if err != nil {
		return nil, unsupported.New(simplifyTrigger, "its function has RETURNING ... INTO")
	}
	action := &Action{Name: name}
	action.node = replaceFields(statements[0].Node, func(field Field) string {
		if !slices.Contains(action.Fields, field) {
			action.Fields = append(action.Fields, field)
		}
		return name + "." + GetFieldName(slices.Index(action.Fields, field))
	})
	tables, err := t.qualifyTables(action.node)
	if err != nil {
		return nil, err
	}
	update := action.node.GetUpdateStmt()
	if len(update.GetFromClause()) > 0 {
		return nil, unsupported.New(simplifyTrigger, "its function has UPDATE ... FROM")
	}
	action.Target = tables[0]
	action.ReadTables = tables[1:]
	action.IsUpdateByKey = update != nil && action.readsOnly(update.WhereClause, action.Target.Key)
	action.Amounts = action.findAmounts(update.GetTargetList())
	action.AssignsConstant = slices.ContainsFunc(update.GetTargetList(), func(node *pg.Node) bool { return node.GetResTarget().Val.GetAConst() != nil })
	for number := range action.Fields {
		isAssigned := syntax.Contains(&pg.List{Items: update.GetTargetList()}, func(node any) bool {
			column, _ := node.(*pg.ColumnRef)
			return slices.Equal(syntax.GetNames(column.GetFields()), []string{name, GetFieldName(number)})
		})
		if isAssigned {
			action.AssignedFieldNames = append(action.AssignedFieldNames, GetFieldName(number))
		}
	}
	return action, nil
}

// findAmounts returns the value of a.Amounts for the SET clause assignments.
func (a *Action) findAmounts(assignments []*pg.Node) map[string][]*pg.Node {
	amounts := map[string][]*pg.Node{}
	for _, node := range assignments {
		assignment := node.GetResTarget()
		_, functionName := syntax.SplitName(assignment.Val.GetFuncCall().GetFuncname())
		if assignment.Val.GetAConst() != nil || functionName == "now" || assignment.Val.GetSqlvalueFunction().GetOp() == pg.SQLValueFunctionOp_SVFOP_CURRENT_TIMESTAMP {
			continue
		}
		terms, isSum := a.listTerms(assignment.Val, assignment.Name)
		if !isSum || a.Target.FindColumn(assignment.Name) < 0 {
			return nil
		}
		amounts[assignment.Name] = terms
	}
	if len(amounts) == 0 {
		return nil
	}
	return amounts
}

// listTerms returns the other terms if value is the target's column name, plus or minus expressions of the fields.
func (a *Action) listTerms(value *pg.Node, name string) (terms []*pg.Node, isSum bool) {
	sum := value.GetAExpr()
	_, operator := syntax.SplitName(sum.GetName())
	switch {
	case sum.GetKind() != pg.A_Expr_Kind_AEXPR_OP || sum.Lexpr == nil:
		qualifier, columnName := syntax.SplitName(value.GetColumnRef().GetFields())
		return nil, qualifier != a.Name && columnName == name
	case (operator == "+" || operator == "-") && a.readsOnly(sum.Rexpr, nil):
		terms, isSum = a.listTerms(sum.Lexpr, name)
		return append(terms, sum.Rexpr), isSum
	case operator == "+" && a.readsOnly(sum.Lexpr, nil):
		terms, isSum = a.listTerms(sum.Rexpr, name)
		return append(terms, sum.Lexpr), isSum
	}
	return nil, false
}

// readsOnly reports whether expression reads nothing but fields, and the given columns of the target.
func (a *Action) readsOnly(expression *pg.Node, columns []string) bool {
	return !syntax.Contains(expression, func(node any) bool {
		column, isColumn := node.(*pg.ColumnRef)
		qualifier, name := syntax.SplitName(column.GetFields())
		return isColumn && qualifier != a.Name && !slices.Contains(columns, name)
	})
}

func (t *Trigger) listAssignedFields(body *functionBody) []string {
	isUnknown := body.HasHiddenAssignments
	targets := slices.Clone(body.IndirectTargets)
	for _, fragment := range body.Fragments {
		targets = append(targets, fragment.Target)
	}
	var columns []string
	for _, target := range targets {
		record, column, _ := strings.Cut(target, ".")
		if record == "new" || record == "old" || strings.HasPrefix(column, "new") && t.leaf.FindColumn(column) < 0 {
			isUnknown = isUnknown || t.leaf.FindColumn(column) < 0
			columns = append(columns, column)
		}
	}
	if isUnknown {
		return t.leaf.ListColumnNames()
	}
	return columns
}

// findAssignments sets t.AssignedColumns and t.CanSkipRow for a BEFORE trigger.
func (t *Trigger) findAssignments(body *functionBody) {
	t.AssignedColumns = t.assignedFields
	for words := scanWords(body.source); len(words) > 0; words = words[1:] {
		if words[0].kind != pg.Token_RETURN || hasPrefix(words[1:], "new", ";") {
			continue
		}
		t.CanSkipRow = true
		if !hasPrefix(words[1:], "null", ";") && !hasPrefix(words[1:], "old", ";") {
			t.AssignedColumns = t.leaf.ListColumnNames()
		}
	}
}
