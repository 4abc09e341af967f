package relational

import (
	"cmp"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"github.com/pgland/pgland/internal/sql/syntax"
)

// followers is the rest of a statement of which only one common table expression, the
// driver, is lowered. They run as they are written, on what the driver returns.
type followers struct {
	// declaration is the text that precedes the driver's query.
	declaration string
	name        string
	// commonTables has the later ones, as "name AS (statement)".
	commonTables []string
	main         string
	isMainQuery  bool
	// isRowwise is true if the followers treat each returned row on its own.
	isRowwise bool
	// tableOIDs lists the permanent tables that the followers read.
	tableOIDs []uint32
}

// lowerLargestPart lowers a whole statement. If that fails for a statement that writes,
// it lowers the last common table expression that can be the driver.
func (l *lowerer) lowerLargestPart(statement *pg.Node) (*statementPlan, *followers, error) {
	main := proto.CloneOf(statement)
	clause := removeWithClause(main)
	lastIndex := slices.IndexFunc(clause.GetCtes(), func(node *pg.Node) bool { return node.GetCommonTableExpr().Ctequery.GetSelectStmt() == nil })
	var firstError error
	if lastIndex < 0 {
		plan, err := l.lowerPart(nil, statement)
		if err == nil || main.GetSelectStmt() != nil {
			return plan, nil, err
		}
		firstError = err
		lastIndex = len(clause.GetCtes()) - 1
	}
	for index := min(lastIndex, maxDriverCount); index >= 0; index-- {
		earlier := &pg.WithClause{Ctes: clause.Ctes[:index], Recursive: clause.Recursive}
		plan, planError := l.lowerPart(earlier, clause.Ctes[index].GetCommonTableExpr().Ctequery)
		rest, restError := l.newFollowers(earlier.Ctes, clause.Ctes[index:], main)
		if planError == nil && restError == nil {
			return plan, rest, nil
		}
		firstError = cmp.Or(firstError, planError, restError)
	}
	return nil, nil, firstError
}

// lowerPart lowers part of a statement, which sees the common table expressions in earlier.
func (l *lowerer) lowerPart(earlier *pg.WithClause, part *pg.Node) (plan *statementPlan, err error) {
	defer catchRejection(&err)
	if earlier.GetRecursive() {
		reject("WITH RECURSIVE beside a writing common table expression")
	}
	plan = (&scope{lowerer: l}).addCommonTables(earlier).lowerStatement(part)
	rejectOmittedFields(earlier)
	rejectOmittedFields(part)
	if plan.target != nil && !plan.isMerge && len(earlier.GetCtes()) == 0 {
		plan.prefix, plan.suffix, plan.targetAlias = splitAtCondition(part)
	}
	return plan, nil
}

// newFollowers describes main and the elements of commonTables after the first, which is the driver.
func (l *lowerer) newFollowers(earlier, commonTables []*pg.Node, main *pg.Node) (rest *followers, err error) {
	defer catchRejection(&err)
	for _, node := range earlier {
		name := node.GetCommonTableExpr().Ctename
		if countReferences(commonTables[1:], name)+countReferences(main, name) > 0 {
			reject("several writes that read the common table expression %s", name)
		}
	}
	driver := commonTables[0].GetCommonTableExpr()
	rest = &followers{
		declaration: formatDeclaration(driver), name: syntax.QuoteIdentifier(driver.Ctename), isMainQuery: main.GetSelectStmt() != nil, isRowwise: true,
	}
	readable := []string{driver.Ctename}
	for _, node := range commonTables[1:] {
		table := node.GetCommonTableExpr()
		rest.commonTables = append(rest.commonTables, formatDeclaration(table)+" ("+l.addFollower(rest, table.Ctequery, readable)+")")
		readable = append(readable, table.Ctename)
	}
	rest.main = l.addFollower(rest, main, readable)
	return rest, nil
}

func formatDeclaration(table *pg.CommonTableExpr) string {
	declaration := syntax.QuoteIdentifier(table.Ctename)
	if len(table.Aliascolnames) > 0 {
		declaration += " (" + joinList(mapSlice(syntax.GetNames(table.Aliascolnames), syntax.QuoteIdentifier)) + ")"
	}
	if isAlwaysMaterialized(table) {
		return declaration + " AS MATERIALIZED"
	}
	return declaration + " AS"
}

// addFollower returns the SQL of statement, which may read tables and the common table expressions named in readable.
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
				rest.addTable(l.analysis.findRelation(node), node.Relname)
			}
		case *pg.FuncCall:
			combinesRows = combinesRows || node.Over != nil || l.isAggregate(node)
		case *pg.SelectStmt:
			// Each part would evaluate a second FROM item again.
			hasClauses := len(node.FromClause) > 1 || len(slices.Concat(node.GroupClause, node.DistinctClause, node.SortClause)) > 0
			combinesRows = combinesRows || hasClauses || node.LimitCount != nil || node.LimitOffset != nil || node.HavingClause != nil || node.Larg != nil
		case *pg.SubLink, *pg.JoinExpr, *pg.RangeFunction, *pg.RangeTableFunc, *pg.JsonTable, *pg.JsonArrayAgg, *pg.JsonObjectAgg, *pg.JsonArrayQueryConstructor:
			combinesRows = true
		case *pg.OnConflictClause:
			combinesRows = combinesRows || node.Action == pg.OnConflictAction_ONCONFLICT_UPDATE
		}
		return true
	})
	rest.isRowwise = rest.isRowwise && readCount == 1 && !combinesRows
	return (&template{}).split(DeparseStatement(statement)).format(nil)
}

func (f *followers) addTable(table *relation, name string) {
	if table == nil || table.Definition != "" || table.Restriction != "" || table.HasRules {
		reject("a statement that reads %s beside a writing common table expression", name)
	}
	f.isRowwise = false
	if table.Kind == InputTable && !slices.Contains(f.tableOIDs, table.OID) {
		f.tableOIDs = append(f.tableOIDs, table.OID)
	}
}
