package overwrite

import (
	"errors"
	"fmt"
	"slices"
	"strconv"

	"github.com/cespare/xxhash/v2"

	"github.com/pgland/pgland/internal/control/rowlog"
	"github.com/pgland/pgland/internal/sql/catalog"
	"github.com/pgland/pgland/internal/sql/footprint"
	"github.com/pgland/pgland/internal/sql/footprint/filter"
)

// ErrInvalidRecord means that a write does not have the columns of its table.
var ErrInvalidRecord = errors.New("a captured row does not match the columns of its table")

// table is a root table under one Rule. It is immutable.
type table struct {
	*catalog.Table
	exemptions map[int]Exemption
	// protectedColumns omits the generated and the allowed columns.
	protectedColumns []column
	// comparedColumns are those of them that a baseline stores.
	comparedColumns []column
	// insertedKeys is the result of [Rule.listRecordedKeys].
	insertedKeys []insertedKey
	// searches is the result of [Rule.bindSearches]. keepsRows is true if a rehearsal needs its written rows for such searches.
	searches   []*boundSearch
	keepsRows  bool
	keyIndexes []int
	// keyFormat determines the result of formatRowKey.
	keyFormat string
	// rehearsed is nil if the rule has no baseline, or if that has no row of the table.
	rehearsed *TableBaseline
	// feedTable is the result of [Rule.findFeedTable].
	feedTable *footprint.Table
}

type column struct {
	name string
	// index is the position in the root table.
	index  int
	kind   valueKind
	format string
	// class is set only in an insertedKey or a boundSearch.
	class filter.Class
	// isModificationTime depends on the name. isReplacedBySyntax is true for one of [TableAnalysis.ReplacedColumns],
	// and for a column that only hidden code can replace.
	isModificationTime bool
	isReplacedBySyntax bool
	// hasNoAmount is true if an equal difference between two of its numbers does not show that a customer's write is in the result.
	hasNoAmount bool
	// rehearsedIndex is the position in TableBaseline.Columns, or -1 if that has no comparable values.
	rehearsedIndex int
}

func (r *Rule) newTable(root *catalog.Table) *table {
	analysis := r.Analysis.Tables[root.QualifiedName]
	created := &table{Table: root, exemptions: analysis.Exemptions, rehearsed: r.Baseline.findTable(root), feedTable: r.findFeedTable(root)}
	created.insertedKeys = r.listRecordedKeys(root)
	created.searches = r.bindSearches(root)
	created.keepsRows = r.Baseline == nil && r.ComparesSearchedRows(root)
	for _, name := range root.Key {
		index := root.FindColumn(name)
		created.keyIndexes = append(created.keyIndexes, index)
		created.keyFormat += fmt.Sprintf("%q %s;", name, getValueFormat(r.catalog, root.Columns[index]))
	}
	for index, definition := range root.Columns {
		if !r.IsProtected(root, definition) {
			continue
		}
		protected := column{name: definition.Name, index: index, kind: getValueKind(definition), format: getValueFormat(r.catalog, definition), rehearsedIndex: -1}
		protected.isModificationTime = protected.kind >= kindTimestampWithZone && isModificationTime(definition.Name)
		protected.isReplacedBySyntax = slices.Contains(analysis.ReplacedColumns, definition.Name) || !slices.Contains(analysis.ComparedColumns, definition.Name)
		protected.hasNoAmount = slices.Contains(analysis.SelectedColumns, definition.Name) || protected.isReplacedBySyntax && isIdentifier(root, definition.Name)
		if created.hasRehearsedKey() {
			protected.rehearsedIndex = slices.IndexFunc(created.rehearsed.Columns, func(stored ColumnBaseline) bool {
				return stored.Name == protected.name && stored.Format == protected.format
			})
		}
		created.protectedColumns = append(created.protectedColumns, protected)
		if r.isCompared(root, definition) {
			created.comparedColumns = append(created.comparedColumns, protected)
		}
	}
	return created
}

// isIdentifier reports whether the column with this name is in a foreign key of root, or in a unique one.
func isIdentifier(root *catalog.Table, name string) bool {
	return slices.Contains(slices.Concat(root.UniqueKeys...), name) ||
		slices.ContainsFunc(root.ForeignKeys, func(key catalog.ForeignKey) bool { return slices.Contains(key.Columns, name) })
}

func (t *table) hasRehearsedKey() bool {
	return t.rehearsed != nil && t.rehearsed.KeyFormat == t.keyFormat
}

// mayOmitReplacement reports whether the rehearsal may have changed protected, without an exemption, in a row that the baseline lacks.
func (t *table) mayOmitReplacement(protected column) bool {
	switch {
	case t.rehearsed == nil:
		return false
	case t.rehearsed.isUnknown:
		return slices.Contains(t.comparedColumns, protected)
	}
	return t.rehearsed.IsTruncated && protected.rehearsedIndex >= 0 && t.rehearsed.Columns[protected.rehearsedIndex].IsAtRisk
}

// version is one version of a row. Its leaf is nil if the row does not exist.
type version struct {
	leaf *catalog.Table
	// record is in the text format of record_out.
	record string
}

// parseVersion returns the values in the order of t.Columns, or nil if the row does not exist.
func (t *table) parseVersion(row version) ([]value, error) {
	if row.leaf == nil {
		return nil, nil
	}
	values := make([]value, len(t.Columns))
	scanner := rowlog.NewFieldScanner(row.record)
	for index, definition := range row.leaf.Columns {
		if index >= len(t.Columns) || t.Columns[index].Name != definition.Name {
			index = t.FindColumn(definition.Name)
		}
		text, isNull, isFound := scanner.ScanField()
		if index < 0 || !isFound {
			return nil, fmt.Errorf("%w: %s.%s", ErrInvalidRecord, row.leaf.QualifiedName, definition.Name)
		}
		values[index] = value{text: text, isNull: isNull}
	}
	return values, nil
}

// formatRowKey returns the key of row. In a table without a key, that is a hash of all its values.
func (t *table) formatRowKey(row []value) string {
	if len(t.Key) > 0 {
		texts := make([]string, len(t.Key))
		for position, index := range t.keyIndexes {
			texts[position] = row[index].text
		}
		return rowlog.FormatKey(t.Key, texts)
	}
	var encoded []byte
	for _, cell := range row {
		encoded = appendField(encoded, string(newDigest(cell, kindOther)))
	}
	return strconv.FormatUint(xxhash.Sum64(encoded), 36)
}
