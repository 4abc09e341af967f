package execution

import (
	"fmt"

	"github.com/pgland/pgland/internal/catalog"
	"github.com/pgland/pgland/internal/rowlog"
	"github.com/pgland/pgland/model"
)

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
