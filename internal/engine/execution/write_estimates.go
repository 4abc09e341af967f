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

// estimateWrites returns the greatest number of rows that one write below n receives.
func (n estimatedNode) estimateWrites() (rowCount float64) {
	for _, child := range n.Children {
		if n.Type == "ModifyTable" {
			rowCount = max(rowCount, child.RowCount)
		}
		rowCount = max(rowCount, child.estimateWrites())
	}
	return rowCount
}

// FindSmallStatements precedes a rehearsal's first step. Partitions and cascades then keep their row
// triggers in each statement of which PostgreSQL expects few writes. One that it cannot plan yet counts as large.
//
// It returns the greatest estimate of a statement's writes. Unless estimatesAll, that covers only the statements with partitions or cascades.
func (t *Transaction) FindSmallStatements(ctx context.Context, estimatesAll bool) (maxRowCount float64, err error) {
	connection := t.session.connection
	for index, statement := range t.program.File.Statements {
		tables := t.program.listBulkTables(Part{Step: Step{StepStatement, index}})
		isEstimated := estimatesAll && len(tables) > 0
		hasRowTriggers := len(slices.DeleteFunc(tables, t.program.allowsChunks)) > 0
		if !hasRowTriggers && !isEstimated {
			continue
		}
		_, err := connection.Exec(ctx, `SAVEPOINT pgland_estimate`)
		if err != nil {
			return 0, err
		}
		var explained []struct{ Plan estimatedNode }
		err = connection.QueryRow(ctx, `EXPLAIN (FORMAT JSON) `+statement.SQL).Scan(&explained)
		if connection.IsClosed() {
			return 0, err
		}
		if err == nil && len(explained) == 1 {
			rowCount := explained[0].Plan.estimateWrites()
			maxRowCount = max(maxRowCount, rowCount)
			if hasRowTriggers && rowCount < minEstimatedRows {
				t.smallStatementIndexes = append(t.smallStatementIndexes, index)
			}
		}
		_, err = connection.Exec(ctx, `ROLLBACK TO pgland_estimate; RELEASE pgland_estimate`)
		if err != nil {
			return 0, err
		}
	}
	return maxRowCount, nil
}
