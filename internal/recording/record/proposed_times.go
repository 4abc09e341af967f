package record

import (
	"fmt"
	"strings"

	"github.com/jackc/pgx/v5"
	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/proposal/syntax"
)

// pinProposedTimes gives the branch's time to each column that an upsert in root sets to excluded.column, like the rest of a new row.
// An existing row with a later time gets the landing's instead, which the caller must have checked.
// A future time, such as 'infinity', is the end of a period unless the column's default is the current time.
func (g *generatedValues) pinProposedTimes(entry *Entry, root *pg.Node) (isChanged bool, problem error) {
	insert := root.GetInsertStmt()
	// clockCalls has the original expression of each proposed row.
	clockCalls := map[*columnDefinition][]*pg.Node{}
	var columns []*columnDefinition
	pinValue := func(column *columnDefinition, kind writeKind, value *pg.Node, replace func(*pg.Node) bool) {
		if kind != writeEveryVersion || !readsClock(value) {
			return
		}
		if clockCalls[column] == nil {
			columns = append(columns, column)
		}
		original, recorded := &pg.Node{Node: value.Node}, getRecordedTime(value, entry)
		if recorded == nil || insert == nil || insert.WithClause != nil || !strings.HasPrefix(column.typeName, "timestamp") || !replace(recorded) {
			original = nil
		}
		clockCalls[column] = append(clockCalls[column], original)
	}
	for _, use := range g.schema.listDefaultUses(root, entry) {
		pinValue(use.column, use.kind, syntax.ParseExpression(use.column.defaultSQL), func(recorded *pg.Node) bool {
			return use.column.isInsertable && use.replace(recorded)
		})
	}
	for _, written := range g.schema.listWrittenValues(root, entry) {
		pinValue(written.column, written.kind, written.value, func(recorded *pg.Node) bool {
			written.value.Node = recorded.Node
			return true
		})
	}
	for _, column := range columns {
		calls := clockCalls[column]
		isUniform := len(calls) == max(len(listValuesRows(insert)), 1)
		for _, call := range calls {
			isUniform = isUniform && call != nil && getFunctionName(syntax.Unwrap(call)) == getFunctionName(syntax.Unwrap(calls[0]))
		}
		if !isUniform || findConflictAssignment(insert, column).Val.GetColumnRef() == nil {
			return false, fmt.Errorf("the upsert would give %s.%s the landing's time in a new row, but the file inserts the earlier time that statement %d returned; leave that column out of RETURNING",
				column.table, column.name, g.lastTimeNumber)
		}
		relationName := insert.Relation.Relname
		if insert.Relation.Alias != nil {
			relationName = insert.Relation.Alias.Aliasname
		}
		condition := "%[1]s > %[2]s"
		if !column.defaultsToCurrentTime() { // The interval allows for rounding and for clock skew of a customer.
			condition += " AND %[1]s < pg_catalog.clock_timestamp() + interval '1 minute'"
		}
		value := syntax.ParseExpression(fmt.Sprintf("CASE WHEN "+condition+" THEN NULL ELSE %[2]s END",
			pgx.Identifier{relationName, column.name}.Sanitize(), pgx.Identifier{"excluded", column.name}.Sanitize()))
		value.GetCaseExpr().Args[0].GetCaseWhen().Result = calls[0]
		findConflictAssignment(insert, column).Val = value
	}
	return columns != nil, nil
}
