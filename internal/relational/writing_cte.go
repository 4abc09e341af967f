package relational

import (
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"github.com/pgland/pgland/internal/proposal/syntax"
)

// followers is the rest of a statement whose first write is in a common table
// expression. The followers read only what that write returns.
type followers struct {
	// declaration is the name and the column names of the first write.
	declaration string
	name        string
	// commonTables has the later writes, as "name AS (statement)".
	commonTables []string
	main         string
	isMainQuery  bool
	// isRowwise is true if the followers treat each returned row on its own.
	isRowwise bool
}

// splitWrites returns the first write of statement with the read-only common table
// expressions before it, and its followers. It returns statement and nil if no
// common table expression writes.
func (l *lowerer) splitWrites(statement *pg.Node) (first *pg.Node, reads *pg.WithClause, rest *followers) {
	main := proto.CloneOf(statement)
	clause := removeWithClause(main)
	index := slices.IndexFunc(clause.GetCtes(), func(node *pg.Node) bool { return node.GetCommonTableExpr().Ctequery.GetSelectStmt() == nil })
	if index < 0 {
		return statement, nil, nil
	}
	write := clause.Ctes[index].GetCommonTableExpr()
	rest = &followers{
		declaration: formatDeclaration(write), name: syntax.QuoteIdentifier(write.Ctename), isMainQuery: main.GetSelectStmt() != nil, isRowwise: true,
	}
	readable := []string{write.Ctename}
	for _, node := range clause.Ctes[index+1:] {
		table := node.GetCommonTableExpr()
		rest.commonTables = append(rest.commonTables, formatDeclaration(table)+" AS ("+l.addFollower(rest, table.Ctequery, readable)+")")
		readable = append(readable, table.Ctename)
	}
	rest.main = l.addFollower(rest, main, readable)
	return write.Ctequery, &pg.WithClause{Ctes: clause.Ctes[:index], Recursive: clause.Recursive}, rest
}

func formatDeclaration(table *pg.CommonTableExpr) string {
	declaration := syntax.QuoteIdentifier(table.Ctename)
	if len(table.Aliascolnames) > 0 {
		declaration += " (" + joinList(mapSlice(syntax.GetNames(table.Aliascolnames), syntax.QuoteIdentifier)) + ")"
	}
	return declaration
}

// addFollower returns the SQL of statement, which may read only the relations named in readable.
func (l *lowerer) addFollower(rest *followers, statement *pg.Node, readable []string) string {
	insert := statement.GetInsertStmt()
	if insert != nil {
		(&scope{lowerer: l}).findWrittenTable(insert.Relation)
	}
	readCount := 0
	combinesRows := false
	syntax.Walk(statement, func(node any) bool {
		switch node := node.(type) {
		case *pg.RangeVar:
			if node == insert.GetRelation() {
				break
			}
			readCount++
			if node.Schemaname != "" || !slices.Contains(readable, node.Relname) {
				reject("a statement that reads %s beside a writing common table expression", node.Relname)
			}
		case *pg.FuncCall:
			combinesRows = combinesRows || node.Over != nil || l.isAggregate(node)
		case *pg.SelectStmt:
			hasClauses := len(slices.Concat(node.GroupClause, node.DistinctClause, node.SortClause)) > 0
			combinesRows = combinesRows || hasClauses || node.LimitCount != nil || node.LimitOffset != nil || node.HavingClause != nil || node.Larg != nil
		case *pg.SubLink, *pg.JoinExpr:
			combinesRows = true
		case *pg.OnConflictClause:
			combinesRows = combinesRows || node.Action == pg.OnConflictAction_ONCONFLICT_UPDATE
		}
		return true
	})
	rest.isRowwise = rest.isRowwise && readCount == 1 && !combinesRows
	return strings.TrimSpace((&template{}).split(DeparseStatement(statement)).format(nil))
}
