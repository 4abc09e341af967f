package proposal

// Django drops a foreign key, changes its column and rows, and adds the key again, all in one block. A refusal
// in between would leave the table without the key, so the drop moves to the addition, and commits with it.

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/sql/schemastep"
	"github.com/pgland/pgland/internal/sql/syntax"
)

const postponedDropNote = "The foreign key stays until the statement that adds it again, so the data change must satisfy it."

// constraintCommand identifies the only subcommand of an ALTER TABLE in a block.
type constraintCommand struct {
	table, tableName, name          string
	transactionNumber, settingCount int
}

// findConstraintCommand returns the zero value unless statement only drops a constraint, or if isAddition only adds a foreign key.
func findConstraintCommand(statement schemastep.Statement, isAddition bool) (found constraintCommand) {
	parsed, err := syntax.Parse(statement.SQL)
	if err != nil || !statement.IsInBlock || len(parsed[0].Node.GetAlterTableStmt().GetCmds()) != 1 {
		return found
	}
	alteration := parsed[0].Node.GetAlterTableStmt()
	command := alteration.Cmds[0].GetAlterTableCmd()
	switch constraint := command.Def.GetConstraint(); {
	case isAddition && constraint.GetContype() == pg.ConstrType_CONSTR_FOREIGN:
		found.name = constraint.Conname
	case !isAddition && command.Subtype == pg.AlterTableType_AT_DropConstraint:
		found.name = command.Name
	default:
		return found
	}
	return constraintCommand{schemastep.FormatRelation(alteration.Relation), alteration.Relation.Relname, found.name, statement.TransactionNumber, len(statement.Settings)}
}

// postponeForeignKeyDrops follows markBlocks. It moves a drop only past ALTER TABLE, and past plain updates of its own table.
func (p *fileParser) postponeForeignKeyDrops() {
	sections := p.migration.Sections
	for index := range len(sections) - 1 {
		current, next := &sections[index], &sections[index+1]
		for start, drop := range slices.Backward(slices.Clone(current.SchemaStatements)) {
			dropped := findConstraintCommand(drop, false)
			if dropped.name == "" || index > 0 && len(current.SchemaStatements) == 1 {
				continue
			}
			position := slices.IndexFunc(next.SchemaStatements, func(later schemastep.Statement) bool { return findConstraintCommand(later, true) == dropped })
			isOtherChange := func(statement schemastep.DataStatement) bool {
				return !statement.IsUpdate || statement.CallsFunctions || !slices.Equal(statement.Tables, []string{dropped.tableName})
			}
			if position < 0 || slices.ContainsFunc(current.BlockStatements, isOtherChange) ||
				slices.ContainsFunc(slices.Concat(current.SchemaStatements[start:], next.SchemaStatements[:position]), isOtherThanAlterTable) {
				continue
			}
			current.SchemaStatements = slices.Delete(current.SchemaStatements, start, start+1)
			drop.PostponedPastLine = current.ChangeLine
			next.SchemaStatements = slices.Insert(next.SchemaStatements, position, drop)
			p.addNote(drop.Line, postponedDropNote)
		}
	}
}

// isOtherThanAlterTable is true for a RENAME too.
func isOtherThanAlterTable(statement schemastep.Statement) bool {
	parsed, err := syntax.Parse(statement.SQL)
	return err != nil || parsed[0].Node.GetAlterTableStmt() == nil
}
