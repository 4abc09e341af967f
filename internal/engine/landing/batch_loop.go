package landing

import (
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"github.com/pgland/pgland/internal/sql/relational"
	"github.com/pgland/pgland/internal/sql/syntax"
)

// suggestUnbatchedStatement returns one statement for all batches of sql, if that is a DO block whose loop only
// repeats an UPDATE or a DELETE with one LIMIT. Otherwise it returns "". The result is advice, and is never executed.
func suggestUnbatchedStatement(sql string) string {
	body := parseLoopBlock(sql)
	if body == nil {
		return ""
	}
	statements := slices.DeleteFunc(slices.Clone(body.Fragments), func(fragment syntax.Fragment) bool { return !syntax.Contains(fragment.Node, isTableOrCall) })
	if len(statements) != 1 || statements[0].Node.GetUpdateStmt() == nil && statements[0].Node.GetDeleteStmt() == nil {
		return ""
	}
	write := proto.CloneOf(statements[0].Node)
	limitCount := 0
	syntax.Walk(write, func(node any) bool {
		query, isQuery := node.(*pg.SelectStmt)
		if isQuery && query.LimitCount != nil && query.LimitOffset == nil && query.DistinctClause == nil && query.LimitCount.GetAConst().GetIval().GetIval() != 1 {
			query.LimitCount = nil
			query.LimitOption = pg.LimitOption_LIMIT_OPTION_DEFAULT
			query.SortClause = nil
			query.LockingClause = nil
			limitCount++
		}
		return true
	})
	readsVariable := syntax.Contains(write, func(node any) bool {
		reference, _ := node.(*pg.ColumnRef)
		return slices.ContainsFunc(body.Variables, func(variable syntax.Variable) bool {
			return slices.Contains(syntax.GetNames(reference.GetFields()), variable.Name)
		})
	})
	suggestion, err := relational.DeparseStatement(write)
	if limitCount != 1 || readsVariable || err != nil {
		return ""
	}
	return suggestion + ";"
}

// parseLoopBlock returns nil unless sql is a DO block with a loop, and without dynamic SQL or an exception handler.
func parseLoopBlock(sql string) *syntax.Procedure {
	statements, err := syntax.Parse(sql)
	if err != nil || len(statements) != 1 || statements[0].Node.GetDoStmt() == nil {
		return nil
	}
	source, _ := syntax.GetDoBlock(statements[0].Node.GetDoStmt())
	body, err := syntax.ParseDoBlock(source)
	if err != nil || body.HasDynamicSQL || body.HasExceptionHandler {
		return nil
	}
	tokens, _ := syntax.Scan(source) // The parser has accepted source.
	if !slices.ContainsFunc(tokens, func(token *syntax.Token) bool {
		return strings.EqualFold(source[token.Start:max(token.Start, token.End)], "loop")
	}) {
		return nil
	}
	return body
}

func isTableOrCall(node any) bool {
	switch node.(type) {
	case *pg.RangeVar, *pg.FuncCall:
		return true
	}
	return false
}
