package proposal

import (
	"cmp"

	pg "github.com/pganalyze/pg_query_go/v6"
)

// CreatedTableWrite says what the row count in a statement's command tag means for a permanent table that the file creates.
type CreatedTableWrite struct {
	// TableName has no schema.
	TableName string
	// IsDelete is false if the rows are inserted.
	IsDelete bool
}

// findCreatedTableWrite returns [Statement.CreatedTableWrite] for statement, which has been validated.
func (d *definitions) findCreatedTableWrite(statement *pg.Node) CreatedTableWrite {
	target := cmp.Or(statement.GetInsertStmt().GetRelation(), statement.GetDeleteStmt().GetRelation(), statement.GetCopyStmt().GetRelation(),
		statement.GetCreateTableAsStmt().GetInto().GetRel(), statement.GetSelectStmt().GetIntoClause().GetRel())
	if target == nil || d.isTemporaryRelation(target) || !d.isCreatedRelation(target) {
		return CreatedTableWrite{}
	}
	return CreatedTableWrite{TableName: target.Relname, IsDelete: statement.GetDeleteStmt() != nil}
}
