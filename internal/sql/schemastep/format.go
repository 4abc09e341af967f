package schemastep

import (
	"cmp"
	"crypto/rand"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"github.com/pgland/pgland/internal/sql/syntax"
)

// format returns the SQL of statement. The deparser omits some necessary parentheses, so each nested
// operation is formatted alone, and replaces a placeholder in parentheses.
func (p *planner) format(statement *pg.Node) string {
	statement = proto.CloneOf(statement)
	// These are in parentheses already, or end their statement.
	isDelimited := map[*pg.Node]bool{statement.GetIndexStmt().GetWhereClause(): true}
	syntax.Walk(statement, func(node any) bool {
		switch node := node.(type) {
		case *pg.Constraint:
			isDelimited[node.RawExpr] = node.Contype == pg.ConstrType_CONSTR_CHECK
		case *pg.ResTarget:
			isDelimited[node.Val] = true
		}
		return true
	})
	var replacements []string
	syntax.Replace(statement, func(node *pg.Node) *pg.Node {
		if isDelimited[node] || !isOperation(node) {
			return nil
		}
		placeholder := "pgland_" + strings.ToLower(rand.Text())
		replacements = append(replacements, placeholder, "("+p.formatExpression(node)+")")
		return pg.MakeColumnRefNode([]*pg.Node{pg.MakeStrNode(placeholder)}, 0)
	})
	sql, err := syntax.FormatStatement(statement)
	p.formatError = cmp.Or(p.formatError, err)
	return strings.NewReplacer(replacements...).Replace(sql)
}

func isOperation(node *pg.Node) bool {
	switch syntax.Unwrap(node).(type) {
	case *pg.A_Expr, *pg.BoolExpr, *pg.BooleanTest, *pg.CaseExpr, *pg.CollateClause, *pg.NullTest:
		return true
	}
	return false
}

func (p *planner) formatExpression(expression *pg.Node) string {
	query := &pg.SelectStmt{TargetList: []*pg.Node{pg.MakeResTargetNodeWithVal(expression, 0)}}
	return strings.TrimPrefix(p.format(&pg.Node{Node: &pg.Node_SelectStmt{SelectStmt: query}}), "SELECT ")
}
