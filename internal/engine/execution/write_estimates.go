package execution

import (
	"context"
	"slices"
)

// minEstimatedRows is far below the 4,000 rows whose row triggers take as long as a session's
// first capture table, because an estimate can be far too low.
const minEstimatedRows = 200

// estimatedNode is a node of the result of EXPLAIN.
type estimatedNode struct {
	Type     string          `json:"Node Type"`
	RowCount float64         `json:"Plan Rows"`
	Children []estimatedNode `json:"Plans"`
}

func (n estimatedNode) hasLargeWrite() bool {
	return slices.ContainsFunc(n.Children, func(child estimatedNode) bool {
		return n.Type == "ModifyTable" && child.RowCount >= minEstimatedRows || child.hasLargeWrite()
	})
}

// FindSmallStatements precedes a rehearsal's first step. Partitions and cascades then keep their row
// triggers in each statement of which PostgreSQL expects few writes. One that it cannot plan yet counts as large.
func (t *Transaction) FindSmallStatements(ctx context.Context) error {
	connection := t.session.connection
	for index, statement := range t.program.File.Statements {
		tables := t.program.listBulkTables(Part{Step: Step{StepStatement, index}})
		if len(slices.DeleteFunc(tables, t.program.allowsChunks)) == 0 {
			continue
		}
		_, err := connection.Exec(ctx, `SAVEPOINT pgland_estimate`)
		if err != nil {
			return err
		}
		var explained []struct{ Plan estimatedNode }
		err = connection.QueryRow(ctx, `EXPLAIN (FORMAT JSON) `+statement.SQL).Scan(&explained)
		if connection.IsClosed() {
			return err
		}
		if err == nil && len(explained) == 1 && !explained[0].Plan.hasLargeWrite() {
			t.smallStatementIndexes = append(t.smallStatementIndexes, index)
		}
		_, err = connection.Exec(ctx, `ROLLBACK TO pgland_estimate; RELEASE pgland_estimate`)
		if err != nil {
			return err
		}
	}
	return nil
}
