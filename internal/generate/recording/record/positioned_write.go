package record

import (
	"cmp"
	"encoding/json"
	"errors"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/sql/syntax"
)

// PositionedWrite is an UPDATE or a DELETE with WHERE CURRENT OF.
type PositionedWrite struct {
	// Table is quoted, and Alias is not.
	Table string
	Alias string
	// AssignedColumnsJSON is an array of names.
	AssignedColumnsJSON []byte
	// Returning points into the statement's tree.
	Returning *[]*pg.Node
}

// GetPositionedWrite returns nil unless root is such a statement.
func GetPositionedWrite(root *pg.Node) *PositionedWrite {
	var write PositionedWrite
	var relation *pg.RangeVar
	switch {
	case root.GetUpdateStmt().GetWhereClause().GetCurrentOfExpr() != nil:
		relation = root.GetUpdateStmt().Relation
		write.Returning = &root.GetUpdateStmt().ReturningList
	case root.GetDeleteStmt().GetWhereClause().GetCurrentOfExpr() != nil:
		relation = root.GetDeleteStmt().Relation
		write.Returning = &root.GetDeleteStmt().ReturningList
	default:
		return nil
	}
	names := []string{}
	for _, assignment := range root.GetUpdateStmt().GetTargetList() {
		names = append(names, assignment.GetResTarget().Name)
	}
	write.AssignedColumnsJSON, _ = json.Marshal(names) // Strings cannot fail.
	write.Table = FormatRelation(relation)
	write.Alias = cmp.Or(relation.Alias.GetAliasname(), relation.Relname)
	return &write
}

// ReplaceCurrentOf returns sql with condition instead of CURRENT OF and the cursor's name.
func ReplaceCurrentOf(sql, condition string) (string, error) {
	tokens, _ := syntax.Scan(sql) // Without tokens, the result is the error below.
	for index := 2; index < len(tokens) && condition != ""; index++ {
		if tokens[index-2].Token == pg.Token_CURRENT_P && tokens[index-1].Token == pg.Token_OF {
			return sql[:tokens[index-2].Start] + condition + sql[tokens[index].End:], nil
		}
	}
	return "", errors.New("WHERE CURRENT OF is replayed by the primary key, so it must write a row that has one, and keep it")
}
