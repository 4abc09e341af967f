package auth

import (
	"context"
	"fmt"
	"slices"

	"github.com/pgland/pgland/internal/sql/catalog"
	"github.com/pgland/pgland/model"
)

// TableAccess is what a viewer can read of every row of a table. The zero value is no access,
// which is also that of a viewer to whom the table's row security applies.
type TableAccess struct {
	// IsComplete is true if the viewer can read all columns.
	IsComplete bool `json:"is_complete"`
	// ColumnNumbers has the attnum of each column that the viewer can read, by its name.
	ColumnNumbers map[string]int `json:"column_numbers"`
	// DroppedNumbers has the attnums of the dropped columns. It is nil unless IsComplete, and after the restore of a dump, which renumbers columns.
	DroppedNumbers []int `json:"dropped_numbers"`
	// HasRecentDrop is true if the table has lost a column since a day before the proposal's submission.
	HasRecentDrop bool `json:"has_recent_drop"`
}

// ListHiddenColumns returns those of the stored columns that the viewer cannot read. numbers has their attnums, or is
// empty. With a grant by column, it must have kept both its name and its number, because another can take either of them.
// No grant covers a dropped column.
func (a TableAccess) ListHiddenColumns(columns []string, numbers []int) (hiddenColumns []string) {
	for index, column := range columns {
		number, isReadable := a.ColumnNumbers[column]
		if !a.IsComplete {
			isReadable = isReadable && index < len(numbers) && numbers[index] == number
		} else if a.DroppedNumbers != nil && index < len(numbers) {
			isReadable = !slices.Contains(a.DroppedNumbers, numbers[index])
		}
		if !isReadable {
			hiddenColumns = append(hiddenColumns, column)
		}
	}
	return hiddenColumns
}

// StageTable is the qualified name of a table in the values of one stage.
type StageTable struct {
	Stage model.Stage
	Name  string
}

// ListTableAccess returns the principal's present access to each of the tables of proposal.
func (p *Principal) ListTableAccess(ctx context.Context, database catalog.Querier, proposal *model.Proposal, tables []StageTable) (accesses []TableAccess, err error) {
	if len(tables) == 0 {
		return nil, nil
	}
	var names []string
	var areLanded []bool
	for _, table := range tables {
		names = append(names, table.Name)
		areLanded = append(areLanded, table.Stage == model.StageLanding)
	}
	err = database.QueryRow(ctx, `SELECT pgland.list_table_access($1, $2, $3, $4, $5)`, proposal.ID, proposal.Role, p.Role, names, areLanded).Scan(&accesses)
	if err != nil {
		return nil, fmt.Errorf("check the privileges on sampled tables: %w", err)
	}
	return accesses, nil
}
