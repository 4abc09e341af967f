package shadow

import (
	"cmp"
	"fmt"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/sql/relational"
	"github.com/pgland/pgland/internal/sql/syntax"
)

func parseStatement(sql string) (*pg.Node, error) {
	statements, err := syntax.Parse(sql)
	if err != nil || len(statements) != 1 {
		return nil, relational.ErrNotDeparsable
	}
	return statements[0].Node, nil
}

// joinColumns returns the quoted columns, qualified by alias unless it is empty.
func joinColumns(alias string, columns []string) string {
	quoted := make([]string, len(columns))
	for index, column := range columns {
		quoted[index] = syntax.QuoteIdentifier(column)
		if alias != "" {
			quoted[index] = syntax.QuoteIdentifier(alias) + "." + quoted[index]
		}
	}
	return strings.Join(quoted, ", ")
}

// writeClauses points into an INSERT, an UPDATE, a DELETE, a MERGE or a SELECT.
type writeClauses struct {
	// relation is nil for a SELECT.
	relation  *pg.RangeVar
	with      **pg.WithClause
	returning *[]*pg.Node
	// where is nil except for an UPDATE and a DELETE.
	where **pg.Node
}

func getClauses(node *pg.Node) writeClauses {
	switch statement := syntax.Unwrap(node).(type) {
	case *pg.InsertStmt:
		return writeClauses{statement.Relation, &statement.WithClause, &statement.ReturningList, nil}
	case *pg.UpdateStmt:
		return writeClauses{statement.Relation, &statement.WithClause, &statement.ReturningList, &statement.WhereClause}
	case *pg.DeleteStmt:
		return writeClauses{statement.Relation, &statement.WithClause, &statement.ReturningList, &statement.WhereClause}
	case *pg.MergeStmt:
		return writeClauses{statement.Relation, &statement.WithClause, &statement.ReturningList, nil}
	case *pg.SelectStmt:
		return writeClauses{nil, &statement.WithClause, new([]*pg.Node), nil}
	}
	return writeClauses{nil, new(*pg.WithClause), new([]*pg.Node), nil}
}

// getAlias returns the name by which a statement refers to relation.
func getAlias(relation *pg.RangeVar) string {
	return cmp.Or(relation.GetAlias().GetAliasname(), relation.GetRelname())
}

func countNodes[T any](root any) int {
	count := 0
	syntax.Walk(root, func(node any) bool {
		_, hasType := node.(T)
		if hasType {
			count++
		}
		return true
	})
	return count
}

// printer deparses the parts of a new statement, and keeps the first error.
type printer struct{ err error }

func (r *printer) formatStatement(node *pg.Node) string {
	sql, err := relational.DeparseStatement(node)
	r.err = cmp.Or(r.err, err)
	return sql
}

// formatExpression returns true for a nil expression, such as a missing condition.
func (r *printer) formatExpression(node *pg.Node) string {
	if node == nil {
		return "true"
	}
	sql, err := relational.DeparseExpression(node)
	r.err = cmp.Or(r.err, err)
	return "(" + sql + ")"
}

func (r *printer) formatQuery(query *pg.SelectStmt) string {
	return r.formatStatement(&pg.Node{Node: &pg.Node_SelectStmt{SelectStmt: query}})
}

func (r *printer) formatFromItem(item *pg.Node) string {
	return strings.TrimPrefix(r.formatQuery(&pg.SelectStmt{FromClause: []*pg.Node{item}}), "SELECT FROM ")
}

// formatWith returns "" for a nil clause.
func (r *printer) formatWith(clause *pg.WithClause) string {
	return strings.TrimSuffix(r.formatQuery(&pg.SelectStmt{WithClause: clause}), "SELECT")
}

// parse returns the tree of a formatted statement, or an empty one after an error.
func (r *printer) parse(format string, arguments ...any) *pg.Node {
	node, err := parseStatement(fmt.Sprintf(format, arguments...))
	r.err = cmp.Or(r.err, err)
	return cmp.Or(node, &pg.Node{})
}
