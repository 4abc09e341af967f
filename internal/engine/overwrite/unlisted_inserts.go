package overwrite

// This file lets an insert pass without a list of rows, if the change feed shows that nobody has removed a row of its table.

import (
	"context"
	"slices"

	"github.com/pgland/pgland/internal/sql/catalog"
	"github.com/pgland/pgland/internal/sql/footprint"
)

// RemovalTest returns false only if no commit since the first rehearsal has deleted a row of table, or changed it in one of columnNames.
type RemovalTest func(ctx context.Context, table footprint.Table, columnNames []string) (mayHaveRemoval bool, err error)

// isIntact negates the result of t. It returns false if t or table is nil.
func (t RemovalTest) isIntact(ctx context.Context, table *footprint.Table, columnNames []string) (bool, error) {
	if t == nil || table == nil {
		return false, nil
	}
	mayHaveRemoval, err := t(ctx, *table, columnNames)
	return err == nil && !mayHaveRemoval, err
}

// findFeedTable returns the argument of a RemovalTest for root, or nil if the baseline describes another table of that name.
func (r *Rule) findFeedTable(root *catalog.Table) *footprint.Table {
	rehearsed := r.Baseline.findTable(root)
	switch {
	case rehearsed != nil && rehearsed.OID != root.OID:
		return nil
	case rehearsed != nil && rehearsed.FeedTable != nil:
		return rehearsed.FeedTable
	}
	return new(footprint.DescribeTable(r.catalog, root.OID))
}

// unlistedRows identifies the table of an insert, and the arguments of a RemovalTest.
type unlistedRows struct {
	insertedOID uint32
	testedOID   uint32
	columnList  string
}

// unlistedInserts has the first violations that depend on one unlistedRows, and the number of the others.
type unlistedInserts struct {
	testedTable  *footprint.Table
	columnNames  []string
	violations   []*violation
	omittedCount int64
}

// addUnlistedInsert takes an insert that passes if no row of its table has lost its values in columnNames.
func (c *comparison) addUnlistedInsert(found *violation, columnNames []string) {
	c.addRemovalTest(found, found.table.OID, found.table.feedTable, columnNames)
}

// addOtherTableTests takes an insert that passes only if no row of search.OtherTables has lost its searched values.
func (c *comparison) addOtherTableTests(found *violation, search *Search) {
	for index := range search.OtherTables {
		other := &search.OtherTables[index]
		dependent := *found
		dependent.otherTableName = other.Table.Name
		c.addRemovalTest(&dependent, other.Table.RootOID, &other.Table, search.listFeedColumns(other.Columns))
	}
}

func (c *comparison) addRemovalTest(found *violation, testedOID uint32, testedTable *footprint.Table, columnNames []string) {
	rows := unlistedRows{found.table.OID, testedOID, FormatColumnList(columnNames)}
	inserts := c.unlistedInserts[rows]
	inserts.testedTable = testedTable
	inserts.columnNames = columnNames
	hasListedColumns := slices.ContainsFunc(inserts.violations, func(listed *violation) bool { return slices.Equal(listed.columns, found.columns) })
	if len(inserts.violations) < maxReportedKeys || !hasListedColumns {
		inserts.violations = append(slices.Clip(inserts.violations), found)
	} else {
		inserts.omittedCount++
	}
	c.unlistedInserts[rows] = inserts
	c.summary = nil
}

func (u unlistedInserts) addTo(summary violationSummary) {
	for _, found := range u.violations {
		summary.addViolation(found)
	}
	name := u.violations[0].table.QualifiedName
	total := summary[name]
	total.rowCount += u.omittedCount
	summary[name] = total
}

// listCollidingColumns returns the columns that decide whether a row collides in keys with keyColumns. Any can decide whether a partial index has it.
// It omits the keys with [KeyBaseline.IgnoresUpdates].
func (t *table) listCollidingColumns(keyColumns []column) []string {
	keyColumns = slices.DeleteFunc(slices.Clone(keyColumns), func(keyColumn column) bool {
		return matchesAll(t.insertedKeys, func(key insertedKey) bool {
			return key.rehearsed.IgnoresUpdates || !slices.Contains(key.columns, keyColumn)
		})
	})
	if slices.ContainsFunc(t.insertedKeys, func(key insertedKey) bool { return !key.isWhole && slices.Contains(keyColumns, key.columns[0]) }) {
		return t.ListColumnNames()
	}
	return (&insertedKey{columns: keyColumns}).listColumnNames()
}

// HasUnverifiedInserts reports whether [Recorder.VerifyInserts] can change the result of [Recorder.Check].
func (r *Recorder) HasUnverifiedInserts() bool {
	return len(r.comparison.searches.unverifiedInserts)+len(r.comparison.unlistedInserts) > 0
}

// VerifyInserts lets each insert so far pass if the rows that it may restore still exist. querier is in the transaction
// that made the inserts, or sees none of its writes. testRemoval can be nil. It uses neither unless an insert needs that.
func (r *Recorder) VerifyInserts(ctx context.Context, querier catalog.Querier, testRemoval RemovalTest) error {
	err := r.verifySearchedRows(ctx, querier, testRemoval)
	if err != nil {
		return err
	}
	for rows, inserts := range r.comparison.unlistedInserts {
		isIntact, err := testRemoval.isIntact(ctx, inserts.testedTable, inserts.columnNames)
		if err != nil {
			return err
		}
		if isIntact {
			delete(r.comparison.unlistedInserts, rows)
			r.comparison.summary = nil
		}
	}
	return nil
}
