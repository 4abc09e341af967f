package schemastep

// ADD COLUMN commits before its inline constraints. If the migration stops between them, IF NOT EXISTS would skip
// those constraints in a repetition. So the column has a comment until they exist.

import (
	"fmt"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/sql/syntax"
)

// IncompleteColumnComment is that comment.
const IncompleteColumnComment = "pgland: the migration that added this column has not added its constraints"

// IncompleteColumn has [IncompleteColumnComment].
type IncompleteColumn struct {
	Name string
	// ConstraintKinds has the kind of each constraint that uses the column.
	ConstraintKinds []string
}

// CompleteColumns returns statement with a subcommand for each inline constraint that one of columns still lacks.
func CompleteColumns(statement Statement, columns []IncompleteColumn) (Statement, error) {
	tree, err := parseStatement(statement.SQL)
	if err != nil {
		return statement, err
	}
	alteration := tree.GetAlterTableStmt()
	for _, node := range alteration.GetCmds() {
		command := node.GetAlterTableCmd()
		for _, column := range columns {
			if command.Subtype != pg.AlterTableType_AT_AddColumn || !command.MissingOk || command.Def.GetColumnDef().Colname != column.Name {
				continue
			}
			statement.completedColumns = append(statement.completedColumns, column.Name)
			presentCounts := map[ObjectKind]int{}
			for _, kind := range column.ConstraintKinds {
				presentCounts[ObjectKind(kind)]++
			}
			// The steps add the constraints of one kind in their order.
			for _, constraint := range removeScanningConstraints(command.Def.GetColumnDef()) {
				presentCounts[constraintKinds[constraint.Contype]]--
				if presentCounts[constraintKinds[constraint.Contype]] < 0 {
					alteration.Cmds = append(alteration.Cmds, &pg.Node{Node: &pg.Node_AlterTableCmd{AlterTableCmd: newConstraintCommand(constraint)}})
				}
			}
		}
	}
	if len(statement.completedColumns) > 0 {
		formatter := &planner{}
		statement.SQL = formatter.format(tree)
		err = formatter.formatError
	}
	return statement, err
}

func (p *planner) formatColumnComments(columns []string, literal string) (statements []string) {
	for _, column := range columns {
		statements = append(statements, fmt.Sprintf("COMMENT ON COLUMN %s.%s IS %s", p.table, syntax.QuoteIdentifier(column), literal))
	}
	return statements
}

// markIncompleteColumns sets the comment of addedColumns in the statement's first step. The last one removes it.
func (p *planner) markIncompleteColumns(addedColumns []string) {
	if len(p.steps) == 0 {
		return
	}
	first := &p.steps[0].Commit
	first.Statements = append(first.Statements, p.formatColumnComments(addedColumns, syntax.QuoteLiteral(IncompleteColumnComment))...)
	last := &p.steps[len(p.steps)-1].Commit
	last.Statements = append(last.Statements, p.formatColumnComments(append(addedColumns, p.statement.completedColumns...), "NULL")...)
}
