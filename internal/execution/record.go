package execution

import (
	"fmt"

	"github.com/jackc/pgx/v5/pgtype"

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

// ParseKey parses the text form of a record that has no NULL in it.
func ParseKey(text string) []string {
	var key []string
	for scanner := pgtype.NewCompositeTextScanner(nil, []byte(text)); scanner.Next(); {
		key = append(key, string(scanner.Bytes()))
	}
	return key
}

func copyValue(value []byte) *string {
	if value == nil {
		return nil
	}
	return new(string(value))
}
