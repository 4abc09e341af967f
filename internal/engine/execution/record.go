package execution

import (
	"fmt"

	"github.com/pgland/pgland/internal/control/rowlog"
	"github.com/pgland/pgland/internal/engine/overwrite"
	"github.com/pgland/pgland/internal/sql/catalog"
	"github.com/pgland/pgland/model"
)

// RowWrite is one insert, update or delete. Its StatementIndex can be analyzer.InTrigger.
type RowWrite overwrite.Write

func (w RowWrite) countBytes() (byteCount int) {
	for _, record := range []*string{w.Before, w.After} {
		if record != nil {
			byteCount += len(*record)
		}
	}
	return byteCount
}

// getOperationIndex returns 0 for an insert, 1 for an update and 2 for a delete.
func (w RowWrite) getOperationIndex() int {
	switch {
	case w.Before == nil:
		return 0
	case w.After != nil:
		return 1
	}
	return 2
}

// ParseRows returns the values of w.Before and w.After.
func (w RowWrite) ParseRows() (before, after model.Row, err error) {
	if before, err = parseRecord(w.Table, w.Before); err == nil {
		after, err = parseRecord(w.Table, w.After)
	}
	return before, after, err
}

// parseRecord parses record_out's text for a row of table. It returns nil for nil.
func parseRecord(table *catalog.Table, text *string) (model.Row, error) {
	row, err := rowlog.ParseRecord(table.ListColumnNames(), text)
	if err != nil {
		return nil, fmt.Errorf("%w: table %s: %w", ErrSchemaChanged, table.QualifiedName, err)
	}
	return row, nil
}

func copyValue(value []byte) *string {
	if value == nil {
		return nil
	}
	return new(string(value))
}
