// Package undo writes the proposal file that reverts a landing.
//
// The file needs no privilege beyond that of any proposal. Its statements set absolute
// values by key, so they also correct what triggers and cascades do meanwhile. It does
// not rely on them: its checks compare all rows that it wrote with the inverse of the
// landing, and its target directives refuse a write to any other table.
package undo

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"

	"github.com/pgland/pgland/internal/catalog"
	"github.com/pgland/pgland/internal/proposal"
	"github.com/pgland/pgland/internal/rowlog"
	"github.com/pgland/pgland/model"
)

// Error says why a landing has no undo.
type Error struct{ Message string }

func (e *Error) Error() string { return e.Message }

func newError(format string, arguments ...any) error {
	return &Error{Message: fmt.Sprintf(format, arguments...)}
}

// Landing is what Build reverts.
type Landing struct {
	ID     string
	Title  string
	Writes []rowlog.Write
	// Notes describe the effects that it released, and what else no undo reverts.
	Notes []string
	// TransactionID is that of its commit. LaterTransactionID was assigned after that commit and before any undo. Either is 0 if it is unknown.
	TransactionID      uint64
	LaterTransactionID uint64
	// IsStaged is true if earlier transactions than TransactionID wrote its rows.
	IsStaged bool
}

// Build returns the file that reverts landing, or an *Error.
func Build(schema *Schema, landing Landing) (model.Undo, error) {
	tables, writesByTable, err := schema.groupWrites(landing.Writes)
	if err != nil {
		return model.Undo{}, err
	}
	logs := slices.DeleteFunc(slices.Clone(tables), func(t *table) bool { return !schema.isLog(t, writesByTable) })
	tables = slices.DeleteFunc(tables, func(t *table) bool { return slices.Contains(logs, t) })
	writes := slices.DeleteFunc(slices.Clone(landing.Writes), func(write rowlog.Write) bool { return slices.Contains(logs, schema.tables[write.Table.Name]) })
	for _, t := range tables {
		t.setTransactionIDs(landing)
		t.isRewritten = schema.isRewritten(t)
		schema.setDerivations(t, slices.Concat(tables, logs), writesByTable)
	}
	changes, err := listNetChanges(schema, writes)
	if err = cmp.Or(err, checkConvertedColumns(changes), checkDeferrableKeys(schema, writes)); err != nil {
		return model.Undo{}, err
	}
	if len(changes) == 0 {
		return model.Undo{}, newError("it changed no value")
	}
	steps, hasCycle := orderSteps(listStatementChanges(changes))
	if hasCycle || countConflictingUpdates(changes) > 1 || movesReferencedValue(changes) {
		steps, err = orderStepsByPhase(schema, writes, false)
	}
	if err != nil {
		return model.Undo{}, err
	}
	isReached := schema.findReachedTables(listTablesWithTriggers(slices.Concat(changes, listStepChanges(steps))), slices.Concat(tables, logs))
	for _, log := range logs {
		log.receivesNoEntries = !isReached[log]
		if err := schema.setAmountColumns(log, tables, logs, writesByTable); err != nil {
			return model.Undo{}, err
		}
	}
	notes := slices.Concat(landing.Notes, schema.describeExceptions(tables, logs))
	file := fileWriter{dataTables: map[[sha256.Size]byte]string{}}
	file.writeHeader(landing, notes)
	file.writeTargets(tables, logs)
	for _, setting := range schema.exactSettings {
		fmt.Fprintf(&file, "\n-- The data and the checks need the exact text of each value.\nSET LOCAL %s;\n", setting)
	}
	ending := file.buildEnding(schema, tables, changes)
	for _, log := range logs {
		query, err := file.buildAmountQuery(log, writesByTable[log])
		if err != nil {
			return model.Undo{}, err
		}
		ending.amountQueries = append(ending.amountQueries, query)
	}
	if schema.hasDeferrableConstraint {
		file.WriteString("\nSET CONSTRAINTS ALL DEFERRED;\n")
	}
	file.writeSteps(steps)
	source := file.String() + ending.String()
	if _, err := proposal.Parse([]byte(source)); err != nil {
		return model.Undo{}, newError("the file that reverts it would be rejected: %v", err)
	}
	return model.Undo{Source: source, Notes: notes}, nil
}

// IsUndoFile reports whether source has the data of a file from Build.
func IsUndoFile(source string) bool { return strings.Contains(source, createDataTablePrefix) }

// groupWrites returns the written tables in the order of their first writes, and sets their remaining fields.
func (s *Schema) groupWrites(writes []rowlog.Write) (tables []*table, writesByTable map[*table][]rowlog.Write, err error) {
	writesByTable = map[*table][]rowlog.Write{}
	isChecked := map[*rowlog.Table]bool{}
	for _, write := range writes {
		target := s.tables[write.Table.Name]
		if !isChecked[write.Table] {
			isChecked[write.Table] = true
			if err = s.checkTable(write.Table); err != nil {
				return nil, nil, err
			}
			target.storedLeaves = append(target.storedLeaves, write.Table)
		}
		if err = s.checkRecords(write); err != nil {
			return nil, nil, err
		}
		if writesByTable[target] == nil {
			tables = append(tables, target)
			target.storedColumns = slices.DeleteFunc(target.listUngeneratedColumns(), func(column string) bool { return !slices.Contains(write.Table.Columns, column) })
			target.stampedColumns = s.listStampedColumns(target)
		}
		writesByTable[target] = append(writesByTable[target], write)
	}
	isWritten := func(leaf *catalog.Table) bool { return writesByTable[s.tables[leaf.QualifiedName]] != nil }
	for _, parent := range tables {
		parent.convertedColumns = s.listConvertedColumns(parent)
		for _, oid := range parent.ChildOIDs {
			if parent.Kind != catalog.KindPartitioned && slices.ContainsFunc(s.catalog.ListLeaves(oid), isWritten) {
				parent.writtenChildren = append(parent.writtenChildren, s.tables[s.catalog.GetTable(oid).QualifiedName])
			}
		}
	}
	return tables, writesByTable, nil
}

// describeExceptions declares everything in which the undo may differ from the inverse of the landing.
func (s *Schema) describeExceptions(tables, logs []*table) (notes []string) {
	for _, log := range logs {
		reason := "the undo's triggers must append to it too"
		if log.receivesNoEntries {
			reason = "the rows that fired those triggers have no net change"
		}
		notes = append(notes, fmt.Sprintf("The writes to %s are not reverted. Triggers appended them, and %s.", log.QualifiedName, reason))
		for _, column := range log.amountColumns {
			notes = append(notes, fmt.Sprintf("Triggers compute column %s of %s, so its sum must be restored. "+
				"If it is no amount, remove it from the check ledger_amounts_cancel.", quoteName(column), log.QualifiedName))
		}
		if log.recordedColumns != nil {
			notes = append(notes, fmt.Sprintf("These numbers in %s are taken as no amounts, so their sums are not restored: %s.",
				log.QualifiedName, log.formatColumns(log.recordedColumns, ", ", "{column}")))
		}
	}
	for _, t := range tables {
		if s.receivesAppends(t, tables) {
			notes = append(notes, fmt.Sprintf("Triggers append to %s, but not certainly for each write and its inverse. "+
				"The undo deletes the landing's rows in it, and is refused if its own triggers append others.", t.QualifiedName))
		}
		for _, column := range t.stampedColumns {
			notes = append(notes, fmt.Sprintf("Column %s of %s gets the value that a BEFORE trigger sets, which can differ from the original one.", quoteName(column), t.QualifiedName))
		}
	}
	return notes
}
