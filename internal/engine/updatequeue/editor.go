package updatequeue

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"github.com/pgland/pgland/internal/sql/analyzer"
	"github.com/pgland/pgland/internal/sql/relational"
	"github.com/pgland/pgland/internal/sql/syntax"
)

var (
	// statementBoundaries are the words that can precede a statement or its label.
	statementBoundaries = []string{"", ";", "begin", "then", "else", "loop"}
	// queryEnds are the words that can follow the text of a statement, or of a loop's query.
	queryEnds = []string{"", ";", "loop", "into"}
)

const restoreFoundSQL = " FOUND := pgland_found;"

// editor rewrites one body.
type editor struct {
	// statement is any statement of the body.
	statement *analyzer.QueuedStatement
	tokens    []*syntax.Token
	edits     []edit
}

// edit replaces the bytes of the source from start to before end.
type edit struct {
	start, end int
	text       string
}

func (e *editor) formatSource() string {
	source := e.statement.Body.Source
	slices.SortFunc(e.edits, func(left, right edit) int { return right.start - left.start })
	for _, current := range e.edits {
		source = source[:current.start] + current.text + source[current.end:]
	}
	return source
}

// getWord returns the token at index in lower case, or "" beyond either end.
func (e *editor) getWord(index int) string {
	if index < 0 || index >= len(e.tokens) {
		return ""
	}
	return strings.ToLower(e.statement.Body.Source[e.tokens[index].Start:max(e.tokens[index].Start+1, e.tokens[index].End)])
}

// findToken returns the index of the first token that starts at or after offset.
func (e *editor) findToken(offset int) int {
	index, _ := slices.BinarySearchFunc(e.tokens, offset, func(token *syntax.Token, offset int) int { return int(token.Start) - offset })
	return index
}

// findFragment returns the number to add to an offset in fragment.SQL to get that in the
// source. The PL/pgSQL parser reports only lines, so it looks for the text.
func (e *editor) findFragment(fragment syntax.Fragment) (int, error) {
	body := e.statement.Body
	if !body.IsPLpgSQL {
		return 0, nil
	}
	// PERFORM has become SELECT.
	_, keywordLength := syntax.ReadSpan(fragment.SQL[fragment.Start:])
	text := fragment.SQL[fragment.Start+keywordLength:]
	var shifts []int
	for index, token := range e.tokens {
		previous := e.getWord(index - 1)
		isStart := slices.Contains([]string{"update", "select", "perform"}, e.getWord(index)) && (previous == "in" || slices.Contains(statementBoundaries, previous))
		if isStart && startsWithText(body.Source[token.End:], text) && slices.Contains(queryEnds, e.getWord(e.findToken(int(token.End)+len(text)))) {
			shifts = append(shifts, int(token.End)-fragment.Start-keywordLength)
		}
	}
	equal := slices.DeleteFunc(slices.Clone(body.Fragments), func(other syntax.Fragment) bool { return other.SQL != fragment.SQL })
	if len(shifts) != len(equal) {
		return 0, errors.New("a statement on it is dynamic, or part of a cursor or a RETURN")
	}
	return shifts[slices.IndexFunc(equal, func(other syntax.Fragment) bool { return other.Node == fragment.Node })], nil
}

// startsWithText treats each space in text as any byte.
func startsWithText(source, text string) bool {
	for index := range len(text) {
		if index >= len(source) || text[index] != ' ' && text[index] != source[index] {
			return false
		}
	}
	return true
}

// rewriteStatement makes table.Statements[shape] run on the copy.
func (e *editor) rewriteStatement(table *analyzer.QueuedTable, shape int, catchesErrors bool) (err error) {
	statement := table.Statements[shape]
	name := statement.Name
	alias := cmp.Or(name.Alias.GetAliasname(), name.Relname)
	isHidden := slices.ContainsFunc(statement.Body.Variables, func(variable syntax.Variable) bool { return variable.Name == alias })
	if statement.Fragment.SQL == "" || isHidden || len(name.Alias.GetColnames()) > 0 {
		return errors.New("a statement on it is in a BEGIN ATOMIC body, renames its columns, or gives it the name of a variable")
	}
	e.tokens, err = syntax.Scan(statement.Body.Source)
	if err != nil {
		return err
	}
	shift, err := e.findFragment(statement.Fragment)
	if err != nil {
		return err
	}
	prefix, err := formatPrefix(table, shape, syntax.QuoteIdentifier(alias)+".", catchesErrors)
	if err != nil {
		return err
	}
	firstIndex := e.findToken(shift+statement.Fragment.Start+1) - 1
	for !slices.Contains(statementBoundaries, e.getWord(firstIndex-1)) { // The statement is the query of a loop.
		firstIndex--
	}
	start := int(e.tokens[firstIndex].Start)
	if slices.ContainsFunc(e.edits, func(other edit) bool { return other.start == start }) {
		return errors.New("a statement joins it with other updated rows")
	}
	lastIndex := e.findToken(shift + int(name.Location))
	for e.getWord(lastIndex+1) == "." {
		lastIndex += 2
	}
	replacement := fmt.Sprintf(" pg_temp.pgland_copy_%d ", table.OID)
	if name.Alias == nil {
		replacement += syntax.QuoteIdentifier(alias) + " "
	}
	e.edits = append(e.edits, edit{start, start, prefix}, edit{shift + int(name.Location), int(e.tokens[lastIndex].End), replacement})
	return nil
}

// formatPrefix returns the statements that precede table.Statements[shape]. They have its
// FROM and WHERE clauses, so PostgreSQL binds their names alike. qualifier precedes the table's columns.
func formatPrefix(table *analyzer.QueuedTable, shape int, qualifier string, catchesErrors bool) (string, error) {
	statement := table.Statements[shape]
	update := statement.Fragment.Node.GetUpdateStmt()
	query := statement.Fragment.Node.GetSelectStmt()
	rows := &pg.SelectStmt{FromClause: query.GetFromClause(), WhereClause: query.GetWhereClause()}
	values := fmt.Sprintf("NULL, %s*::pg_temp.pgland_copy_%d", qualifier, table.OID)
	if update != nil {
		rows.FromClause = append([]*pg.Node{{Node: &pg.Node_RangeVar{RangeVar: update.Relation}}}, update.FromClause...)
		rows.WhereClause = update.WhereClause
		values = qualifier + "ctid" + strings.TrimPrefix(values, "NULL")
	}
	for _, sum := range statement.Sums {
		operand, err := relational.DeparseExpression(slices.Concat(sum.Added, sum.Subtracted)[0])
		if err != nil {
			return "", err
		}
		// A floating-point operand, whose sum is not exact, has no implicit cast to numeric.
		values += fmt.Sprintf(", pg_catalog.numeric_mul(%s, %d)", operand, len(sum.Added)-len(sum.Subtracted))
	}
	tableRows, copiedRows, err := formatRows(rows, statement.Name, table.OID)
	load := fmt.Sprintf("pg_temp.pgland_load_%d(%s, pg_catalog.num_nulls(%s)) %s;",
		table.OID, formatColumns(qualifier, table.Key), formatColumns(qualifier, slices.Concat(table.Key, statement.ReadColumns)), tableRows)
	if statement.Body.IsPLpgSQL {
		load += restoreFoundSQL // The operands and conditions can read FOUND.
	}
	prefix := fmt.Sprintf("%s INSERT INTO pg_temp.pgland_queue_%d SELECT %d, pg_catalog.pg_trigger_depth()::boolean, %s %s;", load, table.OID, shape, values, copiedRows)
	// A query that only locks rows has no error to hide.
	if catchesErrors && (update != nil || len(statement.ReadColumns) > 0) {
		prefix += " INSERT INTO pg_temp.pgland_marks DEFAULT VALUES;"
	}
	if !statement.Body.IsPLpgSQL {
		return "SELECT " + prefix, err
	}
	return " DECLARE pgland_found boolean := FOUND; BEGIN PERFORM " + prefix + restoreFoundSQL + " END; ", err
}

// formatRows returns the clauses of rows twice. The first also checks that name is the
// table tableOID, and the second has that table's copy in place of name.
func formatRows(rows *pg.SelectStmt, name *pg.RangeVar, tableOID uint32) (tableRows, copiedRows string, err error) {
	text := syntax.QuoteIdentifier(name.Relname)
	if name.Schemaname != "" {
		text = syntax.QuoteIdentifier(name.Schemaname) + "." + text
	}
	copied := proto.CloneOf(rows)
	syntax.Walk(copied.FromClause, func(node any) bool {
		item, isName := node.(*pg.RangeVar)
		if isName && item.Location == name.Location {
			item.Alias = cmp.Or(item.Alias, &pg.Alias{Aliasname: item.Relname})
			item.Catalogname = ""
			item.Schemaname = "pg_temp"
			item.Relname = fmt.Sprint("pgland_copy_", tableOID)
		}
		return true
	})
	tableRows, tableError := formatClauses(rows)
	copiedRows, copiedError := formatClauses(copied)
	return fmt.Sprintf("%s AND pg_temp.pgland_require_%d(%s)", tableRows, tableOID, syntax.QuoteLiteral(text)), copiedRows, cmp.Or(tableError, copiedError)
}

func formatClauses(rows *pg.SelectStmt) (string, error) {
	from, fromError := relational.DeparseStatement(&pg.Node{Node: &pg.Node_SelectStmt{SelectStmt: &pg.SelectStmt{FromClause: rows.FromClause}}})
	condition, conditionError := relational.DeparseExpression(cmp.Or(rows.WhereClause, syntax.ParseExpression("true")))
	return strings.TrimPrefix(from, "SELECT ") + " WHERE (" + condition + ")", cmp.Or(fromError, conditionError)
}
