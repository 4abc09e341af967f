package overwrite

import "github.com/pgland/pgland/internal/control/rowlog"

// SetAddedDefault sets [ColumnBaseline.AddedDefault] of a column for which IsAtRisk is true. record has the default as its only field.
func (b Baseline) SetAddedDefault(tableName, columnName, record string) {
	scanner := rowlog.NewFieldScanner(record)
	text, isNull, isFound := scanner.ScanField()
	for index, column := range b[tableName].Columns {
		if column.Name == columnName && isFound && !isNull {
			b[tableName].Columns[index].AddedDefault = &text
		}
	}
}
