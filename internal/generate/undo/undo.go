// Package undo writes the proposal file that reverts a landing.
//
// An undo equals the inverse of the proposal's own writes, run as plain SQL with triggers firing:
//
//  1. Its statements revert the writes of the proposal's statements and of their cascades, and assign no value that only a trigger wrote.
//  2. The check unchanged_since_landing compares each value that they replace with the one that the landing left.
//  3. The check trigger_writes_cancel compares all other writes of the landing with those of the undo.
//  4. Its target directives refuse a write to any other table, and its reverts directive refuses a second undo.
//
// The checks compare values at run time, and clock_triggers.go alone reads the body of a trigger. The file needs no privilege beyond that of any proposal.
package undo

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/pgland/pgland/internal/control/rowlog"
	"github.com/pgland/pgland/internal/sql/catalog"
	"github.com/pgland/pgland/internal/sql/proposal"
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
	ID    string
	Title string
	// Source is the landed proposal file.
	Source string
	Writes []rowlog.Write
	// Notes describe the effects that it released, and what else no undo reverts.
	Notes []string
	// StartedAt and EndedAt enclose the landing's readings of the clock.
	StartedAt time.Time
	EndedAt   time.Time
	// AuditTables has the qualified names of the tables in which an operator accepts the rows that triggers append.
	AuditTables []string
	// UnlinkedUndoIDs has, by a table's qualified name, a later landing that wrote it and can be an undo from before the directive reverts existed.
	UnlinkedUndoIDs map[string]string
}

// Build returns the file that reverts landing, or an *Error.
func Build(schema *Schema, landing Landing) (model.Undo, error) {
	auditTables, writes := schema.splitAuditWrites(landing)
	tables, err := schema.prepareTables(writes)
	if err != nil {
		return model.Undo{}, err
	}
	err = checkOwnWrites(landing)
	if err != nil {
		return model.Undo{}, err
	}
	schema.setAssignableColumns(tables, landing.Source)
	changes, steps, err := planSteps(schema, slices.DeleteFunc(writes, func(write rowlog.Write) bool { return !schema.tables[write.Table.Name].isReadable() }))
	if err != nil {
		return model.Undo{}, err
	}
	notes := slices.Concat(landing.Notes, describeTriggerWrites(tables, changes))
	for _, t := range auditTables {
		notes = append(notes, t.QualifiedName+" is a declared audit table. Its rows stay, and only their numbers are compared.")
	}
	file := fileWriter{dataTables: map[[sha256.Size]byte]string{}, landingClock: newLandingClock(landing)}
	file.writeHeader(landing, notes)
	file.writeTargets(tables, auditTables)
	for _, setting := range schema.exactSettings {
		fmt.Fprintf(&file, "\n-- The data and the checks need the exact text of each value.\nSET LOCAL %s;\n", setting)
	}
	ending := file.buildEnding(tables, changes, steps)
	for _, t := range auditTables {
		ending.addQueries(proposal.TriggerCheckName, file.buildAuditQueries(schema, t)...)
	}
	if schema.hasDeferrableConstraint {
		file.WriteString("\nSET CONSTRAINTS ALL DEFERRED;\n")
	}
	file.writeInitialProbes(tables, changes)
	file.writeSteps(steps)
	source := file.String() + ending.String()
	if _, err := proposal.Parse([]byte(source)); err != nil {
		return model.Undo{}, newError("the file that reverts it would be rejected: %v", err)
	}
	return model.Undo{Source: source, Notes: notes}, nil
}

// planSteps returns the net changes of writes, and the statements that revert the proposal's own.
func planSteps(schema *Schema, writes []rowlog.Write) (changes []*change, steps []step, err error) {
	changes, err = listNetChanges(schema, writes)
	err = cmp.Or(err, checkConvertedColumns(changes), checkDeferrableKeys(schema, writes))
	if err != nil {
		return nil, nil, err
	}
	own := listOwnChanges(changes)
	if len(changes) == 0 {
		return nil, nil, newError("it changed no value")
	}
	if len(own) == 0 {
		return nil, nil, newError("only triggers changed values, as they do for a view with an INSTEAD OF trigger; " +
			"write the inverse statements from the old values that `pgland rows` prints")
	}
	steps, hasCycle := orderSteps(own)
	if hasCycle || countConflictingUpdates(own) > 1 || movesReferencedValue(own) {
		steps, err = orderStepsByPhase(schema, writes, false)
	}
	return changes, steps, err
}

// checkOwnWrites returns an *Error if the proposal itself wrote a table whose rows no undo can compare.
func checkOwnWrites(landing Landing) error {
	for _, write := range landing.Writes {
		name := write.Table.Name
		switch {
		case write.IsFromTrigger:
		case !write.Table.IsReadable:
			return newError("it wrote table %s, of which your role cannot read every row and column, or whose rows were not stored", name)
		case len(write.Table.Key) == 0 && landing.UnlinkedUndoIDs[name] != "":
			return newError("proposal %s, a generated file of an earlier release, may have undone it, and table %s has no key that would show that; "+
				"`pgland rows` prints the rows of both", landing.UnlinkedUndoIDs[name], name)
		}
	}
	return nil
}

func hasTriggers(tables []*table) bool {
	return slices.ContainsFunc(tables, func(t *table) bool { return len(t.triggers) > 0 })
}

// IsUndoFile reports whether source has the data of a file from Build.
func IsUndoFile(source string) bool { return strings.Contains(source, createDataTablePrefix) }

// prepareTables returns the written tables in the order of their first writes, and sets their remaining fields.
func (s *Schema) prepareTables(writes []rowlog.Write) (tables []*table, err error) {
	isChecked := map[*rowlog.Table]bool{}
	for _, write := range writes {
		target := s.tables[write.Table.Name]
		if !isChecked[write.Table] {
			isChecked[write.Table] = true
			if err = s.checkTable(write.Table); err != nil {
				return nil, err
			}
			target.storedLeaves = append(target.storedLeaves, write.Table)
		}
		if err = s.checkRecords(write); err != nil {
			return nil, err
		}
		if !slices.Contains(tables, target) {
			tables = append(tables, target)
			target.storedColumns = filterColumns(target.listUngeneratedColumns(), func(column string) bool { return slices.Contains(write.Table.Columns, column) })
		}
		target.isWrittenByTriggers = target.isWrittenByTriggers || write.IsFromTrigger
	}
	isWritten := func(leaf *catalog.Table) bool { return slices.Contains(tables, s.tables[leaf.QualifiedName]) }
	for _, parent := range tables {
		parent.convertedColumns = s.listConvertedColumns(parent)
		for _, oid := range parent.ChildOIDs {
			if parent.Kind != catalog.KindPartitioned && slices.ContainsFunc(s.catalog.ListLeaves(oid), isWritten) {
				parent.writtenChildren = append(parent.writtenChildren, s.tables[s.catalog.GetTable(oid).QualifiedName])
			}
		}
	}
	return tables, nil
}

// describeTriggerWrites names what the undo leaves to the triggers.
func describeTriggerWrites(tables []*table, changes []*change) (notes []string) {
	hasTriggerRows := map[*table]bool{}
	triggerColumns := map[*table][]string{}
	for _, c := range changes {
		hasTriggerRows[c.table] = hasTriggerRows[c.table] || c.isFromTrigger
		triggerColumns[c.table] = mergeColumns(triggerColumns[c.table], c.triggerColumns)
	}
	for _, t := range tables {
		subject := t.formatColumns(triggerColumns[t], ", ", "{column}")
		if hasTriggerRows[t] || !t.isReadable() {
			subject = "rows"
		}
		if subject != "" {
			notes = append(notes, fmt.Sprintf("Triggers wrote %s of %s. The undo leaves that to its own triggers.", subject, t.QualifiedName))
		}
	}
	return notes
}
