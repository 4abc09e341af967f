package shadow

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/engine/shadow/unsupported"
	"github.com/pgland/pgland/internal/sql/relational"
	"github.com/pgland/pgland/internal/sql/syntax"
	"github.com/pgland/pgland/internal/sql/syntax/parserprocess"
)

// A DO block is a list of statements. Each value of a variable is a
// local table with at most one row, and each condition that raises an error is a guard.
// do_block_loop.go and batch_loop.go add loops.

// errorLevel is that of RAISE EXCEPTION, from PostgreSQL's elog.h.
const errorLevel = 21

// blockNode is a node of the PL/pgSQL parser's tree. Its only key is the node's type.
type blockNode map[string]blockFields

type blockFields struct {
	Datums     []blockNode `json:"datums"`
	Action     blockNode   `json:"action"`
	Body       []blockNode `json:"body"`
	Exceptions any         `json:"exceptions"`
	Name       string      `json:"refname"`
	DataType   blockNode   `json:"datatype"`
	TypeName   string      `json:"typname"`
	IsNotNull  bool        `json:"notnull"`
	Default    blockNode   `json:"default_val"`
	Variable   blockNode   `json:"var"`
	Query      any         `json:"query"`
	Expression blockNode   `json:"expr"`
	Statement  blockNode   `json:"sqlstmt"`
	IsStrict   bool        `json:"strict"`
	// Target is a row after INTO, and the number of a variable in GET DIAGNOSTICS.
	Target     json.RawMessage `json:"target"`
	Items      []blockNode     `json:"diag_items"`
	Kind       string          `json:"kind"`
	Level      int             `json:"elog_level"`
	Parameters []blockNode     `json:"params"`
	Options    []blockNode     `json:"options"`
	Condition  blockNode       `json:"cond"`
	Then       []blockNode     `json:"then_body"`
	Else       []blockNode     `json:"else_body"`
	ElseIfs    []blockNode     `json:"elsif_list"`
	IsExit     bool            `json:"is_exit"`
	Label      string          `json:"label"`
	Lower      blockNode       `json:"lower"`
	Upper      blockNode       `json:"upper"`
	Step       blockNode       `json:"step"`
	IsReverse  bool            `json:"reverse"`
	Fields     []struct {
		Name string `json:"name"`
	} `json:"fields"`
}

func (n blockNode) split() (kind string, fields blockFields) {
	for kind, fields = range n {
		kind = strings.TrimPrefix(strings.TrimPrefix(kind, "PLpgSQL_"), "stmt_")
	}
	return kind, fields
}

func (n blockNode) getFields() blockFields {
	_, fields := n.split()
	return fields
}

func (n blockNode) getSQL() string { return fmt.Sprint(n.getFields().Query) + "\n" }

type doBlock struct {
	*planner
	datums []blockNode
	// typeNames and values have the type, and an expression for the present value, of each variable.
	// As an output column, that expression has the variable's name.
	typeNames map[string]string
	values    map[string]string
}

func newBlockRestriction(construct string) error {
	return unsupported.New("Write the DO block's work as plain statements, each for all its rows.", "its DO block has %s", construct)
}

func (p *planner) addDoBlock(ctx context.Context, statement *pg.DoStmt) error {
	body, _ := syntax.GetDoBlock(statement)
	_, err := syntax.ParseDoBlock(body) // This applies the limits on size and depth.
	var text string
	if err == nil {
		text, err = parserprocess.ParsePLpgSQL("DO " + syntax.QuoteLiteral(body))
	}
	var functions []blockNode
	if err != nil || json.Unmarshal([]byte(text), &functions) != nil || strings.Contains(body, "#variable_conflict") {
		return newBlockRestriction("syntax that pgland cannot analyse")
	}
	block := &doBlock{planner: p, datums: functions[0].getFields().Datums, typeNames: map[string]string{}, values: map[string]string{}}
	action := functions[0].getFields().Action.getFields()
	if action.Exceptions != nil {
		return newBlockRestriction("an exception handler")
	}
	if len(block.datums) > 1 && hasDeclaredCollation(body) {
		return newBlockRestriction("a variable that is declared with COLLATE")
	}
	isBatchLoop, err := block.addBatchLoop(ctx, action.Body)
	if isBatchLoop {
		return err
	}
	// The first variable is FOUND.
	for _, datum := range block.datums[1:] {
		err = block.declareVariable(ctx, datum)
		if err != nil {
			return err
		}
	}
	return block.addStatements(ctx, action.Body)
}

// hasDeclaredCollation reports whether a declaration in the outermost block of body has a COLLATE clause, which the parser's tree omits.
func hasDeclaredCollation(body string) bool {
	tokens, err := syntax.Scan(body)
	isInDefault := false
	for index, token := range tokens {
		switch {
		case token.Token == pg.Token_BEGIN_P && (index == 0 || tokens[index-1].Token == pg.Token_ASCII_59):
			return false
		case token.Token == pg.Token_COLLATE && !isInDefault:
			return true
		case token.Token == pg.Token_ASCII_59:
			isInDefault = false
		case token.Token == pg.Token_COLON_EQUALS || token.Token == pg.Token_ASCII_61 || token.Token == pg.Token_DEFAULT:
			isInDefault = true
		}
	}
	return err != nil
}

func (b *doBlock) declareVariable(ctx context.Context, datum blockNode) error {
	kind, variable := datum.split()
	if kind == "row" || kind == "rec" || kind == "recfield" { // Only a loop can assign a record.
		return nil
	}
	typeName := variable.DataType.getFields().TypeName
	if kind != "var" || variable.IsNotNull || syntax.ParseExpression("CAST(NULL AS "+typeName+")") == nil {
		return newBlockRestriction("a variable that is NOT NULL, or declared with %TYPE")
	}
	b.typeNames[variable.Name] = typeName
	b.values[variable.Name] = fmt.Sprintf("(SELECT CAST(NULL AS %s) AS %s)", typeName, syntax.QuoteIdentifier(variable.Name))
	if variable.Default == nil {
		return nil
	}
	return b.assignRow(ctx, []string{variable.Name}, "", `SELECT `+variable.Default.getSQL())
}

func (b *doBlock) addStatements(ctx context.Context, statements []blockNode) error {
	for ; len(statements) > 0; statements = statements[1:] {
		kind, fields := statements[0].split()
		var err error
		switch {
		case kind == "return":
			return nil
		case kind == "execsql" && fields.Target == nil && len(statements) > 1 && b.findCountVariable(statements[1]) != "":
			statements = statements[1:]
			err = b.assignRowCount(ctx, b.findCountVariable(statements[0]), fields.Statement.getSQL())
		default:
			err = b.addBlockStatement(ctx, kind, fields)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// findCountVariable returns the variable of GET DIAGNOSTICS variable = ROW_COUNT, or "" for another statement.
func (b *doBlock) findCountVariable(statement blockNode) string {
	items := statement.getFields().Items
	var number int
	if len(items) != 1 || items[0].getFields().Kind != "ROW_COUNT" || json.Unmarshal(items[0].getFields().Target, &number) != nil {
		return ""
	}
	return b.datums[number].getFields().Name
}

func (b *doBlock) addBlockStatement(ctx context.Context, kind string, fields blockFields) error {
	switch kind {
	case "execsql":
		if fields.Target != nil {
			return b.assignInto(ctx, fields)
		}
		return b.addSQL(ctx, fields.Statement.getSQL())
	case "perform":
		return b.addSQL(ctx, fields.Expression.getSQL())
	case "assign":
		names, expression, err := splitAssignment(fields.Expression.getSQL())
		if err != nil {
			return err
		}
		return b.assignRow(ctx, names, "", `SELECT (SELECT `+expression+`)`)
	case "fors":
		return b.addLoop(ctx, fields)
	case "assert":
		return b.addCondition(ctx, `(`+fields.Condition.getSQL()+`) IS NOT TRUE`, []blockNode{{"raise": {Level: errorLevel}}})
	case "raise":
		return b.addCondition(ctx, `true`, []blockNode{{kind: fields}})
	case "if":
		err := b.addCondition(ctx, fields.Condition.getSQL(), slices.Concat(fields.Then, fields.ElseIfs))
		if err != nil || len(fields.Else) == 0 {
			return err
		}
		return b.addCondition(ctx, `(`+fields.Condition.getSQL()+`) IS NOT TRUE`, fields.Else)
	}
	return newBlockRestriction("a loop that is neither over a query nor over plain batches, a cursor, a nested block, a call or dynamic SQL")
}

// splitAssignment returns the variable and the expression of sql, which is "name := expression".
func splitAssignment(sql string) (names []string, expression string, err error) {
	tokens, err := syntax.Scan(sql)
	if err != nil || (tokens[1].Token != pg.Token_COLON_EQUALS && tokens[1].Token != pg.Token_ASCII_61) {
		return nil, "", newBlockRestriction("an assignment to a field or an element")
	}
	return syntax.GetNames(syntax.ParseExpression(sql[:tokens[0].End]).GetColumnRef().GetFields()), sql[tokens[1].End:], nil
}

// addCondition takes the statements that run if condition is true.
func (b *doBlock) addCondition(ctx context.Context, condition string, statements []blockNode) error {
	raisesError := false
	for _, statement := range statements {
		kind, fields := statement.split()
		if kind != "raise" {
			return newBlockRestriction("ELSIF, or an IF that does more than RAISE")
		}
		raisesError = raisesError || fields.Level >= errorLevel
	}
	if !raisesError {
		return b.addNotices(ctx, condition, statements)
	}
	return b.addErrorGuard(ctx, `SELECT WHERE `+condition)
}

// addErrorGuard takes a query that returns a row if the block fails.
func (b *doBlock) addErrorGuard(ctx context.Context, query string) error {
	sql, err := b.substituteVariables(query)
	if err != nil {
		return err
	}
	return cmp.Or(b.addGuard(ctx, guard{sql, newDeclination("its DO block raises an error")}), b.checkFunctionTables())
}

// substituteVariables relies on PL/pgSQL having rejected, in the rehearsal, a name that could also be a column's.
func (b *doBlock) substituteVariables(sql string) (string, error) {
	node, err := parseStatement(sql)
	if err != nil {
		return "", err
	}
	if b.hasUnprovenName(node) {
		return "", newBlockRestriction("a variable's name alone in ORDER BY, GROUP BY or DISTINCT ON, or in a definition")
	}
	syntax.Replace(node, func(reference *pg.Node) *pg.Node {
		if b.findValue(reference) == undefinedValue {
			err = errVariableAfterLoop
		}
		return syntax.ParseExpression(b.findValue(reference))
	})
	if err != nil {
		return "", err
	}
	return relational.DeparseStatement(node)
}

// findValue returns the expression for the variable that reference, which may be nil, names. It is "" for any other node.
func (b *doBlock) findValue(reference *pg.Node) string {
	return b.values[strings.Join(syntax.GetNames(reference.GetColumnRef().GetFields()), ".")]
}

// hasUnprovenName is true if statement has a variable's name where PostgreSQL
// can take it for a column's without asking PL/pgSQL, which then rejects nothing.
func (b *doBlock) hasUnprovenName(statement *pg.Node) bool {
	hasParameters := true
	switch statement.Node.(type) {
	case *pg.Node_SelectStmt, *pg.Node_InsertStmt, *pg.Node_UpdateStmt, *pg.Node_DeleteStmt, *pg.Node_MergeStmt, *pg.Node_CreateTableAsStmt:
	default:
		hasParameters = false
	}
	return syntax.Contains(statement, func(node any) bool {
		column, isColumn := node.(*pg.ColumnRef)
		query, _ := node.(*pg.SelectStmt)
		return (isColumn && !hasParameters && b.isVariableItem(&pg.Node{Node: &pg.Node_ColumnRef{ColumnRef: column}})) ||
			slices.ContainsFunc(slices.Concat(query.GetSortClause(), query.GetGroupClause(), query.GetDistinctClause()), b.isVariableItem)
	})
}

// isVariableItem reports whether an item of ORDER BY, GROUP BY or DISTINCT ON is a variable's name, or a list with one.
func (b *doBlock) isVariableItem(item *pg.Node) bool {
	return b.findValue(cmp.Or(item.GetSortBy().GetNode(), item)) != "" ||
		slices.ContainsFunc(slices.Concat(item.GetGroupingSet().GetContent(), item.GetRowExpr().GetArgs()), b.isVariableItem)
}

func (b *doBlock) addSQL(ctx context.Context, sql string) error {
	sql, err := b.substituteVariables(sql)
	if err != nil {
		return err
	}
	return b.addStatement(ctx, sql)
}

// assignRow sets the variables in names to the row of query, which follows the clause with.
func (b *doBlock) assignRow(ctx context.Context, names []string, with, query string) error {
	if len(names) == 0 || slices.ContainsFunc(names, func(name string) bool { return b.typeNames[name] == "" }) {
		return newBlockRestriction("an assignment to a record")
	}
	tableName := b.takeName()
	var definitions []string
	values := map[string]string{}
	for index, name := range names {
		definitions = append(definitions, fmt.Sprintf("value_%d %s", index, b.typeNames[name]))
		values[name] = fmt.Sprintf("(SELECT %s.value_%d AS %s FROM %s.%[1]s)", tableName, index, syntax.QuoteIdentifier(name), temporarySchema)
	}
	_, err := b.createIntermediate(ctx, tableName, "("+strings.Join(definitions, ", ")+")")
	if err == nil {
		err = b.addSQL(ctx, with+` INSERT INTO `+temporarySchema+"."+tableName+` `+query)
	}
	maps.Copy(b.values, values)
	return err
}

func (b *doBlock) assignInto(ctx context.Context, fields blockFields) error {
	var target blockNode
	node, err := parseStatement(fields.Statement.getSQL())
	if err != nil || json.Unmarshal(fields.Target, &target) != nil || node.GetSelectStmt() == nil {
		return newBlockRestriction("RETURNING ... INTO")
	}
	names := target.getFields().listFieldNames()
	rows := `(` + fields.Statement.getSQL() + `) pgland_rows`
	if fields.IsStrict {
		err = b.addCondition(ctx, `(SELECT pg_catalog.count(*) FROM `+rows+`) OPERATOR(pg_catalog.<>) 1`, []blockNode{{"raise": {Level: errorLevel}}})
	}
	if err != nil {
		return err
	}
	return b.assignRow(ctx, names, "", `SELECT * FROM `+rows+` LIMIT 1`)
}

// assignRowCount adds sql, and sets the variable name to the number of rows that it writes.
func (b *doBlock) assignRowCount(ctx context.Context, name, sql string) error {
	node, err := parseStatement(sql)
	if err != nil {
		return err
	}
	clauses := getClauses(node)
	clause := cmp.Or(*clauses.with, &pg.WithClause{})
	*clauses.with = nil
	*clauses.returning = []*pg.Node{pg.MakeResTargetNodeWithVal(pg.MakeAConstIntNode(1, 0), 0)}
	clause.Ctes = append(clause.Ctes, &pg.Node{Node: &pg.Node_CommonTableExpr{CommonTableExpr: &pg.CommonTableExpr{Ctename: "pgland_counted", Ctequery: node}}})
	var parts printer
	with := parts.formatWith(clause)
	if parts.err != nil {
		return parts.err
	}
	return b.assignRow(ctx, []string{name}, with, `SELECT pg_catalog.count(*) FROM pgland_counted`)
}
