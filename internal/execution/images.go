package execution

import (
	"fmt"
	"slices"

	"github.com/pgland/pgland/internal/catalog"
	"github.com/pgland/pgland/model"
)

const maxSmallImageRows = 100

// UseSmallImages selects cheaper SQL for the old and new rows of each table
// that the role can read in full, if expected has few writes to it.
func (p *Program) UseSmallImages(readableTables []string, expected model.Result) error {
	p.smallImageTables = slices.DeleteFunc(slices.Clone(readableTables), func(name string) bool {
		return CountWrites(expected.Tables, name) > maxSmallImageRows
	})
	return p.bindQueries()
}

// CountWrites returns the number of writes to the table with this qualified name.
func CountWrites(tables []model.TableResult, name string) int64 {
	index := slices.IndexFunc(tables, func(table model.TableResult) bool { return table.Table == name })
	if index < 0 {
		return 0
	}
	return tables[index].Inserted + tables[index].Updated + tables[index].Deleted
}

// FormatImage returns the FROM item for a table's old or new rows, as of the
// writes after capture number afterNumber.
func (p *Program) FormatImage(table *catalog.Table, isOld bool, afterNumber int64) string {
	if slices.Contains(p.smallImageTables, table.QualifiedName) && p.hasUniformImages(table) {
		return fmt.Sprintf("(SELECT (image).* FROM (SELECT pgland.read_images(%d, %t, %d)::%s AS image) images)", table.OID, isOld, afterNumber, table.QualifiedName)
	}
	return fmt.Sprintf("(SELECT * FROM pgland.read_rows(NULL::%s, %t, %[3]d) LIMIT pgland.count_row_writes(%[4]d, %[3]d))",
		table.QualifiedName, isOld, afterNumber, table.OID)
}

// hasUniformImages reports whether every captured row of table is a complete
// value of its row type.
func (p *Program) hasUniformImages(table *catalog.Table) bool {
	return !slices.ContainsFunc(table.Columns, func(column catalog.Column) bool { return column.IsGenerated }) &&
		!slices.ContainsFunc(p.Catalog.ListLeaves(table.OID), func(leaf *catalog.Table) bool {
			return leaf.RootOID != table.OID || !slices.Equal(leaf.ListColumnNames(), table.ListColumnNames())
		})
}
