package shadow

import (
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgtype"

	"github.com/pgland/pgland/internal/control/rowlog"
	"github.com/pgland/pgland/internal/engine/shadow/routine"
	"github.com/pgland/pgland/internal/sql/catalog"
)

// table is a root table, or a local one.
type table struct {
	*catalog.Table
	facts       tableFacts
	loggedTable *rowlog.Table
	// unit has the keys of its own rows, those that exist before the change. It is nil if no step needs them.
	unit *unit
	// leaves are the leaf tables that the change can affect.
	leaves []*catalog.Table
	// scannedLeaves has those that PostgreSQL's planner cannot rule out for a statement that modifies the table.
	scannedLeaves  []*catalog.Table
	needsAllLeaves bool
	// writes sums up ownWrites.
	writes    routine.Writes
	ownWrites []ownWrite
	triggers  []*routine.Trigger
	fragments []*fragment
	// isInPlace is true if the landing inserts the fragments into the live table.
	isInPlace bool
	// oldColumns are those that steps read in rows as they were before a write.
	oldColumns []string
	// protectedColumns must keep their values, because a constraint relies on that.
	protectedColumns  []string
	guardedReferences []guardedReference
	// timeTraits are those of the whole change, for the guards of time_order.go.
	timeTraits routine.Traits
	// generatedColumns are those to which a generated value can be assigned.
	generatedColumns []string

	// listedColumns are set by some insert, and defaultedColumns can get their default in some.
	listedColumns    []string
	defaultedColumns []string
	defaultTraits    routine.Traits
	// generatedDefaults are those of defaultedColumns that differ in each execution.
	generatedDefaults []string
	// sequenceOIDs are the sequences of those defaults. 0 stands for an unknown one.
	sequenceOIDs []uint32
	// isOrdered is true if the SQL defines the order of inserted rows, and isSorted if a local table has that from ORDER BY.
	isOrdered bool
	isSorted  bool
	// isConcatenated is analyzedSQL.isConcatenated for the rows of a local table.
	isConcatenated bool
	// hasCopyData is true if COPY fills the table.
	hasCopyData bool
	// hasWindowOrder is true if the rows can have the order of a window or of several statements.
	hasWindowOrder bool

	isLocal bool
	// definitions are the elements of a local table's CREATE TABLE.
	definitions []string
	// guardedColumns are NOT NULL columns of a local table whose definitions omit that.
	guardedColumns []string
	// isIntermediate is true if the statement that fills the local table also reads it.
	isIntermediate bool
	// isOnlyJoined keeps statements that read the local table out of its unit, which is repaired as a whole.
	isOnlyJoined bool
	// deletedFrom is set if the local table has the rows that were deleted from that table.
	deletedFrom *table
}

// ownWrite is what the statement at position, with its triggers, does to a table's own rows.
type ownWrite struct {
	position int
	deletes  bool
	columns  []string
	// nullColumns are those of columns that it sets to NULL.
	nullColumns []string
	cause       writeCause
}

// isModified is true if statements update or delete the table's own rows.
func (t *table) isModified() bool { return len(t.ownWrites) > 0 }

func (t *table) isWritten() bool { return t.isModified() || len(t.fragments) > 0 }

func (t *table) isSwapped() bool { return t.isWritten() && !t.isLocal && !t.isInPlace }

func (t *table) getColumn(name string) catalog.Column { return t.Columns[t.FindColumn(name)] }

func (t *table) listLeafOIDs() []uint32 {
	var oids []uint32
	for _, leaf := range t.leaves {
		oids = append(oids, leaf.OID)
	}
	return oids
}

// countRows estimates the rows of t.leaves.
func (t *table) countRows() int64 {
	return t.sumLeaves(func(leaf leafFacts) int64 { return leaf.RowCount })
}

func (t *table) sumLeaves(getValue func(leafFacts) int64) (total int64) {
	for _, leaf := range t.leaves {
		total += getValue(t.facts.Leaves[leaf.OID])
	}
	return total
}

// expand is workspace.expand for a session's temporary tables.
func (t *table) expand(template string, arguments ...any) string {
	return workspace{schema: temporarySchema}.expand(t, template, arguments...)
}

// formatOrigin returns the key of the row named alias, as text.
func (t *table) formatOrigin(alias string) string {
	return `ROW(` + joinColumns(alias, t.Key) + `)::pg_catalog.text COLLATE pg_catalog."C"`
}

// formatNoRows returns an empty FROM item with the columns of t.
func (t *table) formatNoRows() string {
	if t.isLocal {
		return `(SELECT * FROM pg_catalog.jsonb_to_recordset('[]') t (` + strings.ReplaceAll(strings.Join(t.definitions, ", "), " NOT NULL", "") + `))`
	}
	return t.expand(`(SELECT * FROM {table} WHERE false)`)
}

func (t *table) listStoredColumns() []string {
	return slices.DeleteFunc(t.ListColumnNames(), func(name string) bool { return t.facts.Columns[name].Generation != "" })
}

// formatCopiedColumns returns the columns that a copy stores, qualified by alias unless it is empty.
func (t *table) formatCopiedColumns(alias string) string {
	return joinColumns(alias, slices.DeleteFunc(t.ListColumnNames(), func(name string) bool { return t.facts.Columns[name].IsVirtual }))
}

// getLeafCondition selects the rows of t.leaves.
func (t *table) getLeafCondition() string {
	var conditions []string
	for _, leaf := range t.leaves {
		conditions = append(conditions, "("+t.facts.Leaves[leaf.OID].Condition+")")
	}
	return "(" + strings.Join(conditions, " OR ") + ")"
}

func (t *table) hasAllLeaves() bool { return len(t.leaves) == len(t.facts.Leaves) }

// getScopeCondition selects the live rows that are staged. It reads only key columns.
func (t *table) getScopeCondition() string {
	if t.hasAllLeaves() {
		return "true"
	}
	return t.getLeafCondition()
}

// getKeyIndex returns the root's index on its key, or nil if that does not order keys as ORDER BY does.
func (t *table) getKeyIndex() *indexFacts {
	position := slices.IndexFunc(t.facts.Indexes, func(index indexFacts) bool { return index.IsKey && len(index.Entries) > 0 })
	if position < 0 {
		return nil
	}
	return &t.facts.Indexes[position]
}

func (t *table) listKeyColumns(alias string) []string {
	columns := make([]string, len(t.Key))
	for index := range t.Key {
		columns[index] = joinColumns(alias, t.Key[index:index+1])
	}
	return columns
}

// formatKeyMatch returns the condition that two lists of expressions are the same key.
// Keys are identified by their text, so 1.0 and 1.00, which are equal, are different keys.
func (t *table) formatKeyMatch(left, right []string) string {
	var conditions []string
	for index, name := range t.Key {
		conditions = append(conditions, t.getKeyIndex().Entries[index].formatComparison(left[index], "=", right[index]))
		if !t.isCanonical(name) {
			conditions = append(conditions, fmt.Sprintf(`ROW(%s)::text COLLATE "C" = ROW(%s)::text`, left[index], right[index]))
		}
	}
	return "(" + strings.Join(conditions, " AND ") + ")"
}

// formatKeyBound returns the condition that the key's order relative to bound is that of
// operator, which is > or <=.
func (t *table) formatKeyBound(operator string, bound []string) string {
	entries := t.getKeyIndex().Entries
	columns := t.listKeyColumns("")
	if !slices.ContainsFunc(entries, func(entry indexEntry) bool { return entry.OperatorSchema != entries[0].OperatorSchema }) {
		return entries[0].formatComparison("("+strings.Join(columns, ", ")+")", operator, "("+strings.Join(bound, ", ")+")")
	}
	// A comparison of rows can name only one schema for its operators.
	last := len(entries) - 1
	strict := operator[:1]
	condition := entries[last].formatComparison(columns[last], operator, bound[last])
	for index := last - 1; index >= 0; index-- {
		condition = fmt.Sprintf(`(%s AND (%s OR %s))`, entries[index].formatComparison(columns[index], strict+"=", bound[index]),
			entries[index].formatComparison(columns[index], strict, bound[index]), condition)
	}
	return condition
}

// isAssigned reports whether a SET clause changes one of columns, or an input of one that is generated.
func (t *table) isAssigned(columns ...string) bool {
	return t.includesColumn(t.writes.AssignedColumns, columns)
}

// includesColumn reports whether changedColumns has one of columns, or an input of one that is generated.
func (t *table) includesColumn(changedColumns, columns []string) bool {
	return slices.ContainsFunc(changedColumns, func(changed string) bool {
		return slices.ContainsFunc(columns, func(name string) bool {
			return name == changed || slices.Contains(t.facts.Columns[name].Inputs, changed)
		})
	})
}

// mayBeGenerated reports whether a generated value can reach the column with the given name.
func (t *table) mayBeGenerated(name string) bool {
	return t.includesColumn(t.generatedColumns, []string{name})
}

// isAlwaysGenerated reports whether each value that is added to the column comes from a default that generates values.
func (t *table) isAlwaysGenerated(name string) bool {
	return slices.Contains(t.generatedDefaults, name) && !slices.Contains(t.listedColumns, name)
}

// isCanonical reports whether equal values of the column are certainly identical, unlike 1.0 and 1.00.
func (t *table) isCanonical(name string) bool {
	return t.getColumn(name).IsDeterministic && slices.Contains([]uint32{
		pgtype.Int2OID, pgtype.Int4OID, pgtype.Int8OID, pgtype.UUIDOID, pgtype.TextOID, pgtype.VarcharOID, pgtype.ByteaOID,
		pgtype.BoolOID, pgtype.DateOID, pgtype.TimestampOID, pgtype.TimestamptzOID,
	}, t.getColumn(name).TypeOID)
}

func (t *table) protectColumns(columns []string) {
	t.protectedColumns = addDistinct(t.protectedColumns, columns...)
}

// addDistinct appends to list those of elements that it lacks.
func addDistinct[T comparable](list []T, elements ...T) []T {
	for _, element := range elements {
		if !slices.Contains(list, element) {
			list = append(list, element)
		}
	}
	return list
}
