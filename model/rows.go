package model

import "slices"

// pgland stores every row that an execution writes, up to these limits.
const (
	MaxStoredWrites = 100_000
	// MaxStoredRowBytes limits the text of the old and the new rows together.
	MaxStoredRowBytes = 32 << 20
)

// RowWrite is one insert, update or delete, with whole values.
type RowWrite struct {
	Table     string    `json:"table"`
	Operation Operation `json:"operation" enum:"insert,update,delete"`
	// Key is formatted as "id=4", from Before unless that is nil. It is empty for a keyless table.
	Key string `json:"key,omitempty"`
	RowChange
}

// RowPage is one page of the row writes of an execution, in their order.
type RowPage struct {
	// Stage is StageLanding for a landed proposal, and otherwise StageRehearsal.
	Stage Stage      `json:"stage" enum:"rehearsal,landing"`
	Rows  []RowWrite `json:"rows"`
	// Columns gives the order of the columns of each table in Rows.
	Columns map[string][]string `json:"columns"`
	// HiddenTables are left out, because the viewer's role can read none of their columns, or not every row.
	HiddenTables []string `json:"hidden_tables,omitempty"`
	// HiddenColumns has, for each other table, the columns that the viewer's role cannot read.
	HiddenColumns map[string][]string `json:"hidden_columns,omitempty"`
	// NextCursor requests the following page. It is empty on the last page.
	NextCursor string `json:"next_cursor,omitempty"`
}

// Undo is a proposal file that reverts a landing.
type Undo struct {
	Source string `json:"source"`
	// Notes say what the file does not revert, such as effects. They are also comments in Source.
	Notes []string `json:"notes,omitempty"`
}

// AddColumns adds those of columns that p.Columns lacks for table. A migration can change them between two writes.
func (p *RowPage) AddColumns(table string, columns []string) {
	known := p.Columns[table]
	if slices.Equal(known, columns) {
		p.Columns[table] = columns
		return
	}
	for _, column := range columns {
		if !slices.Contains(known, column) {
			p.Columns[table] = append(p.Columns[table], column)
		}
	}
}
