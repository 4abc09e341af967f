package resultdigest

import (
	"github.com/cespare/xxhash/v2"

	"github.com/pgland/pgland/internal/sql/catalog"
	"github.com/pgland/pgland/model"
)

// ColumnSums has the sums of hashes of one table's added rows, less those of its removed rows. Its size does not depend on their number.
type ColumnSums struct {
	table *catalog.Table
	rows  int64
	// values and keyedValues are by column. The second hashes each value with its row's key.
	values      []int64
	keyedValues []int64
}

// NewColumnSums returns the sums of no write to table.
func NewColumnSums(table *catalog.Table) *ColumnSums {
	return &ColumnSums{table: table, values: make([]int64, len(table.Columns)), keyedValues: make([]int64, len(table.Columns))}
}

// AddWrite adds one write. before is nil for an insert, and after for a delete.
func (s *ColumnSums) AddWrite(before, after model.Row) {
	s.addRow(after, 1)
	s.addRow(before, -1)
}

func (s *ColumnSums) addRow(row model.Row, sign int64) {
	if row == nil {
		return
	}
	var keyHash uint64
	var rowHash uint64
	for _, name := range s.table.Key {
		keyHash = combineHash(keyHash, row[name])
	}
	for index, column := range s.table.Columns {
		value := row[column.Name]
		rowHash = combineHash(rowHash, value)
		s.values[index] += sign * int64(combineHash(0, value))
		s.keyedValues[index] += sign * int64(combineHash(keyHash, value))
	}
	s.rows += sign * int64(rowHash)
}

func combineHash(seed uint64, value *string) uint64 {
	var hash xxhash.Digest
	hash.ResetWithSeed(seed)
	if value == nil {
		return ^hash.Sum64()
	}
	_, _ = hash.WriteString(*value) // It never fails.
	return hash.Sum64()
}

// AddColumnSums adds a feature for the whole rows and two for each column, so that a generated column exempts no other.
func (d Digest) AddColumnSums(sums *ColumnSums) {
	name := sums.table.QualifiedName
	d[Feature{"the rows of " + name, true}] += sums.rows
	for index, column := range sums.table.Columns {
		d[Feature{"the column " + name + "." + column.Name, true}] += sums.values[index]
		d[Feature{"the column " + name + "." + column.Name + " of some keys", true}] += sums.keyedValues[index]
	}
}
