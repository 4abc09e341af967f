package shadow

// This file evaluates the expressions of a DO block's messages, which can fail or write.

import (
	"cmp"
	"context"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/sql/relational"
	"github.com/pgland/pgland/internal/sql/syntax"
)

// noticeSubstitutes replace the built-in functions that cannot be staged, and whose values no row determines. Only a message gets those
// values. The clock differs from now(), so that an elapsed time is a valid divisor.
var noticeSubstitutes = map[string]string{
	"clock_timestamp":        `pg_catalog.now() OPERATOR(pg_catalog.+) interval '10.000001 s'`,
	"statement_timestamp":    `pg_catalog.now()`,
	"timeofday":              `pg_catalog.now()::pg_catalog.text`,
	"pg_backend_pid":         `1`,
	"txid_current":           `1::bigint`,
	"pg_current_xact_id":     `'1'::pg_catalog.xid8`,
	"pg_relation_size":       `1::bigint`,
	"pg_table_size":          `1::bigint`,
	"pg_total_relation_size": `1::bigint`,
}

// addNotices takes RAISE statements without an error, which run if condition is true.
func (b *doBlock) addNotices(ctx context.Context, condition string, statements []blockNode) error {
	var targets []string
	var nullTests []string
	for _, statement := range statements {
		for _, parameter := range statement.getFields().Parameters {
			if !isInfallible(parameter.getSQL()) {
				targets = append(targets, `(`+parameter.getSQL()+`)`)
			}
		}
		for _, option := range statement.getFields().Options {
			value := option.getFields().Expression.getSQL()
			if _, isConstant := syntax.GetStringConstant(syntax.ParseExpression(value)); !isConstant {
				nullTests = append(nullTests, `(`+value+`)::pg_catalog.text IS NULL`)
			}
		}
	}
	var err error
	if len(targets) > 0 || !isInfallible(condition) {
		err = b.addNoticeQuery(ctx, `SELECT `+strings.Join(targets, ", ")+` WHERE `+condition, b.addSQL)
	}
	if err == nil && len(nullTests) > 0 { // An option cannot be NULL.
		err = b.addNoticeQuery(ctx, `SELECT WHERE CASE WHEN `+condition+` THEN `+strings.Join(nullTests, " OR ")+` END`, b.addErrorGuard)
	}
	return err
}

// addNoticeQuery calls addQuery with the form of sql that can be staged. FOUND is unknown, so it gets each value.
func (b *doBlock) addNoticeQuery(ctx context.Context, sql string, addQuery func(context.Context, string) error) error {
	var queries []string
	for _, found := range []string{"true", "false"} {
		query, err := parseStatement(sql)
		if err != nil {
			return err
		}
		syntax.Replace(query, func(node *pg.Node) *pg.Node { return syntax.ParseExpression(b.findNoticeSubstitute(node, found)) })
		text, err := relational.DeparseStatement(query)
		if err == nil && !slices.Contains(queries, text) {
			queries = append(queries, text)
			err = addQuery(ctx, text)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// findNoticeSubstitute returns the expression that replaces node, or "".
func (b *doBlock) findNoticeSubstitute(node *pg.Node, found string) string {
	if slices.Equal(syntax.GetNames(node.GetColumnRef().GetFields()), []string{"found"}) && b.findValue(node) == "" {
		return found
	}
	call := node.GetFuncCall()
	schema, name := syntax.SplitName(call.GetFuncname())
	isComputed := func(argument *pg.Node) bool {
		return cmp.Or(argument.GetTypeCast().GetArg(), argument).GetAConst() == nil
	}
	if (schema != "" && schema != "pg_catalog") || slices.ContainsFunc(call.GetArgs(), isComputed) {
		return ""
	}
	return noticeSubstitutes[name]
}

// isInfallible is true for a constant, a variable, and a test of their truth.
func isInfallible(expression string) bool {
	root := syntax.ParseExpression(expression)
	return root != nil && !syntax.Contains(root, func(node any) bool {
		switch node.(type) {
		case *pg.A_Const, *pg.ColumnRef, *pg.String, *pg.BoolExpr, *pg.BooleanTest:
			return false
		}
		return true
	})
}
