package footprint

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/pgland/pgland/internal/catalog"
	"github.com/pgland/pgland/internal/footprint/filter"
	"github.com/pgland/pgland/internal/proposal"
	"github.com/pgland/pgland/internal/proposal/syntax"
)

// InTrigger is the [BlindWrite.StatementIndex] of the statements inside triggers.
const InTrigger = -1

// BlindKind says how the overwrite rule treats a column. If several apply to
// one write, the greatest counts.
type BlindKind int

// The kinds of [BlindWrite].
const (
	// BlindPreceding is a write that is not blind but hides the original value from a later one.
	BlindPreceding BlindKind = iota + 1
	// BlindConstant means that every update by the statement sets the column to a constant.
	BlindConstant
	// BlindUntraced means that some write may do so. Only the written values can tell.
	BlindUntraced
	// BlindExempt excludes the column in all statements and triggers.
	BlindExempt
)

// BlindWrite names columns that a statement may write without reading them.
type BlindWrite struct {
	// StatementIndex is an index into proposal.File.Statements, or InTrigger. A
	// statement's writes include those of its functions and cascades.
	StatementIndex int `json:"statement_index"`
	// Table is the qualified name of a root table. If it is empty, the write can
	// be to any column of any table.
	Table   string    `json:"table,omitempty"`
	Columns []string  `json:"columns,omitempty"`
	Kind    BlindKind `json:"kind"`
	// GuardedColumns lists, without Table, the columns that the statement's hidden writes read in each row that they update.
	GuardedColumns []string `json:"guarded_columns,omitempty"`
	// HasLiteralValues is true for a BlindUntraced write whose new values can be constants that differ between two executions.
	HasLiteralValues bool `json:"has_literal_values,omitempty"`
	// MayBeRelative is true if such a write can also have other values. Literals then lists the constants, unless they are unknown.
	MayBeRelative bool             `json:"may_be_relative,omitempty"`
	Literals      []syntax.Literal `json:"literals,omitempty"`
	// IsTraced is true if Literals has only those of one execution.
	IsTraced bool `json:"is_traced,omitempty"`
	// ReadsOldValue is true if each traced assignment read or tested the old value. The Literals of a write to any table then do not apply.
	ReadsOldValue bool `json:"reads_old_value,omitempty"`
	// IsOtherwiseCurrent is true if each blind write of the statement to the column has one of Literals, or follows from current data.
	IsOtherwiseCurrent bool `json:"is_otherwise_current,omitempty"`
	// TransferNumber is set, with BlindPreceding, if the old values that the statement replaces flow into the writes with the same
	// number and IsTransferTarget. Those insert a row or, with Columns, change one to none of Literals. An old value is not overwritten
	// if such a row has its amount, or with AcceptsAnyAmount if there is one.
	TransferNumber   int  `json:"transfer_number,omitempty"`
	IsTransferTarget bool `json:"is_transfer_target,omitempty"`
	AcceptsAnyAmount bool `json:"accepts_any_amount,omitempty"`
	// TransferredValues restricts a write without IsTransferTarget to these old values. TransferredClass is the class of its column.
	TransferredValues filter.Filter `json:"transferred_values,omitzero"`
	TransferredClass  filter.Class  `json:"transferred_class,omitempty"`
}

// CanReach reports whether the write can be to the table root.
func (w BlindWrite) CanReach(root *catalog.Table) bool {
	return w.Table == "" || w.Table == root.QualifiedName
}

// tableColumn is a column of the root of a partition tree.
type tableColumn struct {
	rootOID uint32
	name    string
}

func resolveOverwrites(overwrites []proposal.Overwrite, tables *catalog.Catalog) (map[tableColumn]bool, error) {
	allowed := map[tableColumn]bool{}
	for _, overwrite := range overwrites {
		table := tables.FindTable(overwrite.Schema, overwrite.Table)
		if table == nil && overwrite.Schema == "" {
			table, _ = tables.ResolveImageTable(overwrite.Table)
		}
		if table == nil {
			return nil, &proposal.Error{Line: overwrite.Line, Message: fmt.Sprintf(
				"pgland:overwrite names %q, which is not a table or needs a schema", overwrite.Table)}
		}
		if table.FindColumn(overwrite.Column) < 0 {
			return nil, &proposal.Error{Line: overwrite.Line, Message: fmt.Sprintf(
				"pgland:overwrite names the column %q, which %s does not have", overwrite.Column, table.QualifiedName)}
		}
		allowed[tableColumn{table.RootOID, overwrite.Column}] = true
	}
	return allowed, nil
}

func (w *write) addBlindColumn(name string, isConstant bool) {
	if w.blindColumns = addNames(w.blindColumns, name); isConstant {
		w.constantColumns = addNames(w.constantColumns, name)
	}
}

// recordBlindColumns completes the blind columns of a write that is about to
// run: it removes those that were read, and adds those that BEFORE triggers set.
func (a *analyzer) recordBlindColumns(current *write, env environment) {
	table := current.target.table
	for _, name := range current.blindColumns { // A constant is one also if the old value was read.
		a.blindColumns[tableColumn{table.RootOID, name}] = true
	}
	replacedColumns := slices.Clone(current.blindColumns)
	if current.operation == operationDelete {
		current.blindColumns = table.ListColumnNames()
	}
	if current.operation != operationInsert {
		current.blindColumns = slices.DeleteFunc(current.blindColumns, func(name string) bool { return a.isReadProven(current, name, env) })
		current.constantColumns = intersectNames(current.constantColumns, current.blindColumns)
	}
	if current.operation == operationUpdate {
		assigned := a.classifyTriggerAssignments(table, env)
		// A constant stays one whatever a trigger makes of it, such as a salted hash.
		discardedColumns := addNames(subtractNames(assigned.derived, assigned.blind), assigned.relative...)
		current.constantColumns = subtractNames(current.constantColumns, discardedColumns)
		for name, value := range current.assignedValues {
			if slices.Contains(discardedColumns, name) {
				delete(current.assignedValues, name)
			} else if slices.Contains(assigned.blind, name) || slices.Contains(assigned.computed, name) {
				current.assignedValues[name] = value.describeTransformed()
			}
		}
		guardedColumns := subtractNames(replacedColumns, current.blindColumns) // Their old value was read, whatever a trigger makes of the new one.
		current.blindColumns = addNames(current.blindColumns, subtractNames(assigned.blind, guardedColumns)...)
		current.computedColumns = addNames(current.computedColumns, assigned.computed...)
		for _, name := range assigned.blind {
			a.blindColumns[tableColumn{table.RootOID, name}] = true
		}
	}
}

// blindWriteSet merges the blind writes of one statement, table and kind.
type blindWriteSet map[blindWriteKey][]string

type blindWriteKey struct {
	statementIndex int
	rootOID        uint32
	kind           BlindKind
}

func (s blindWriteSet) add(writer *site, rootOID uint32, kind BlindKind, columns []string) {
	for _, statementIndex := range writer.listStatementIndexes() {
		key := blindWriteKey{statementIndex, rootOID, kind}
		s[key] = addNames(s[key], columns...)
	}
}

// listStatementIndexes returns the values of BlindWrite.StatementIndex for the site's writes.
func (s *site) listStatementIndexes() (indexes []int) {
	if s.runsInTrigger {
		indexes = append(indexes, InTrigger)
	}
	for _, origin := range s.origins {
		if s.runsInStatement && origin.Part == PartChange {
			indexes = append(indexes, origin.Index)
		}
	}
	return indexes
}

func (a *analyzer) listBlindWrites(allowed map[tableColumn]bool) []BlindWrite {
	set := blindWriteSet{}
	for _, current := range a.sites {
		if current.hidesWrites && (current.runsInStatement || current.runsInTrigger) {
			set.add(current, 0, BlindUntraced, nil)
			set[blindWriteKey{InTrigger, 0, BlindUntraced}] = nil // A hidden write can fire any trigger.
		}
	}
	for _, current := range a.writes {
		rootOID := current.target.table.RootOID
		isAllowed := func(name string) bool { return allowed[tableColumn{rootOID, name}] }
		current.replacedColumns = slices.DeleteFunc(current.replacedColumns, isAllowed)
		current.blindColumns = slices.DeleteFunc(current.blindColumns, isAllowed)
	}
	for rootOID, writes := range a.writeSets {
		set.addUpdates(rootOID, writes.updates)
		set.addReplacements(a.catalog.GetTable(rootOID), writes)
	}
	set.addCursorWrites(a.sites, a.rootSites)
	set.addPrecedingUpdates(a.writes)
	if _, hasHiddenWrites := set[blindWriteKey{InTrigger, 0, BlindUntraced}]; hasHiddenWrites {
		for column := range allowed {
			key := blindWriteKey{InTrigger, column.rootOID, BlindExempt}
			set[key] = addNames(set[key], column.name)
		}
	}
	return set.list(a.catalog)
}

// addUpdates adds the updates of one table. Captured rows do not say which of a
// statement's updates wrote them, so a column is constant only if it is so in all.
func (s blindWriteSet) addUpdates(rootOID uint32, updates []*write) {
	constantColumns := map[int][]string{}
	for _, update := range updates {
		s.add(update.target.site, rootOID, BlindUntraced, update.blindColumns)
		for _, statementIndex := range update.target.site.listStatementIndexes() {
			columns, isListed := constantColumns[statementIndex]
			if !isListed {
				columns = update.blindColumns
			}
			constantColumns[statementIndex] = intersectNames(columns, update.constantColumns)
		}
	}
	delete(constantColumns, InTrigger)
	for statementIndex, columns := range constantColumns {
		untraced := blindWriteKey{statementIndex, rootOID, BlindUntraced}
		s[untraced] = subtractNames(s[untraced], columns)
		s[blindWriteKey{statementIndex, rootOID, BlindConstant}] = columns
	}
}

// addReplacements adds the deletes and inserts that can replace a row by one with the same unique key.
func (s blindWriteSet) addReplacements(root *catalog.Table, writes *writeSet) {
	rootOID := root.OID
	var insertedColumns []string
	// An update can give an inserted row, with any constants that it has got, the key of a deleted one.
	isInsert := func(insert *write) bool { return insert.insertedValues != nil } // Otherwise an update moves the row.
	if slices.ContainsFunc(writes.inserts, isInsert) && slices.ContainsFunc(writes.updates, func(update *write) bool {
		return len(root.InexactUniqueKeys) > 0 || containsAny(update.columns, slices.Concat(root.UniqueKeys...))
	}) {
		for _, current := range slices.Concat(writes.inserts, writes.updates) {
			insertedColumns = addNames(insertedColumns, current.blindColumns...)
		}
	}
	for _, insert := range writes.inserts {
		mayPrecedeDelete := insert.target.site.isDeferred || root.HasDeferrableKey || len(root.DeferrableInexactKeys) > 0
		if len(writes.deletes) == 0 || writes.deletes[0].target.site.origins[0].getOrder() > insert.target.site.getLastOrder() && !mayPrecedeDelete {
			continue
		}
		keys := insert.target.table.UniqueKeys
		if len(root.InexactUniqueKeys) > 0 { // The columns of such a key can change too.
			keys = [][]string{nil}
		}
		for _, key := range keys {
			if !containsAny(key, insert.generatedColumns) {
				columns := subtractNames(insert.blindColumns, key)
				s.add(insert.target.site, rootOID, BlindUntraced, columns)
				insertedColumns = addNames(insertedColumns, columns...)
			}
		}
	}
	for _, deletion := range writes.deletes {
		s.add(deletion.target.site, rootOID, BlindUntraced, intersectNames(deletion.blindColumns, insertedColumns))
	}
}

// addCursorWrites gives the blind writes of a statement that opens a cursor to all later
// statements. The functions in a cursor's query run in the statement that fetches its rows.
func (s blindWriteSet) addCursorWrites(sites []*site, rootSites map[Origin]*site) {
	opensCursor := map[int]bool{}
	for _, current := range sites {
		for _, origin := range current.origins {
			opensCursor[origin.getOrder()] = opensCursor[origin.getOrder()] || current.opensCursor
		}
	}
	for key, columns := range maps.Clone(s) {
		for index := key.statementIndex + 1; opensCursor[key.statementIndex] && rootSites[Origin{PartChange, index}] != nil; index++ {
			later := blindWriteKey{index, key.rootOID, BlindUntraced}
			s[later] = addNames(s[later], columns...)
		}
	}
}

// addPrecedingUpdates adds the updates after which a blind write can find
// another value although no customer changed it.
func (s blindWriteSet) addPrecedingUpdates(writes []*write) {
	lastIndexes := map[tableColumn]int{} // An empty key stands for hidden writes.
	for key, columns := range s {
		if key.rootOID == 0 {
			columns = []string{""}
		}
		for _, name := range columns {
			if column := (tableColumn{key.rootOID, name}); key.statementIndex != InTrigger {
				lastIndexes[column] = max(lastIndexes[column], key.statementIndex)
			}
		}
	}
	computedColumns := map[uint32][]string{}
	for _, update := range writes {
		computedColumns[update.target.table.RootOID] = addNames(computedColumns[update.target.table.RootOID], update.computedColumns...)
	}
	for _, update := range writes {
		writer, rootOID := update.target.site, update.target.table.RootOID
		// The addition of a literal can be the first of those updates.
		columns := slices.Clone(update.computedColumns)
		for _, sum := range update.sums {
			columns = addNames(columns, intersectNames(computedColumns[rootOID], []string{sum.Column})...)
		}
		columns = slices.DeleteFunc(columns, func(name string) bool {
			return writer.origins[0].getOrder() >= max(lastIndexes[tableColumn{rootOID, name}], lastIndexes[tableColumn{}])
		})
		s.add(writer, rootOID, BlindPreceding, columns)
	}
}

func (s blindWriteSet) list(tables *catalog.Catalog) (writes []BlindWrite) {
	for _, key := range slices.SortedFunc(maps.Keys(s), func(left, right blindWriteKey) int {
		return cmp.Or(left.statementIndex-right.statementIndex, cmp.Compare(left.rootOID, right.rootOID), int(left.kind-right.kind))
	}) {
		if key.rootOID == 0 {
			writes = append(writes, BlindWrite{StatementIndex: key.statementIndex, Kind: key.kind})
		} else if len(s[key]) > 0 {
			writes = append(writes, BlindWrite{StatementIndex: key.statementIndex, Table: tables.GetTable(key.rootOID).QualifiedName, Columns: s[key], Kind: key.kind})
		}
	}
	return writes
}
