// Package undo writes the proposal file that reverts a landing.
//
// The file is plain SQL, and needs no privilege or support beyond that of any
// proposal. Its statements set absolute values by key, so they also correct what
// triggers and cascades do meanwhile. Its checks compare pgland_old with the values
// that the landing left, so a later write to one of them refuses the undo.
package undo

import (
	"fmt"
	"slices"
	"strings"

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
	// Notes describe the effects that it released.
	Notes []string
}

// Build returns the file that reverts landing, or an *Error.
func Build(schema *Schema, landing Landing) (model.Undo, error) {
	for _, write := range landing.Writes {
		if err := schema.checkWrite(write); err != nil {
			return model.Undo{}, err
		}
	}
	notes := slices.Clone(landing.Notes)
	leftTables := listTablesLeftToTriggers(schema, landing.Writes)
	for _, name := range leftTables {
		notes = append(notes, fmt.Sprintf("The writes to %s are not reverted. Triggers made them, and the undo fires triggers again.", name))
	}
	writes := slices.DeleteFunc(slices.Clone(landing.Writes), func(write rowlog.Write) bool { return slices.Contains(leftTables, write.Table.Name) })
	changes, err := listNetChanges(schema, writes)
	if err != nil {
		return model.Undo{}, err
	}
	if len(changes) == 0 {
		return model.Undo{}, newError("it changed no value")
	}
	steps, hasCycle := orderSteps(changes)
	if hasCycle {
		steps, err = orderStepsByPhase(schema, writes)
	}
	if err != nil {
		return model.Undo{}, err
	}
	var file fileWriter
	file.writeHeader(landing, notes)
	ending := file.buildEnding(changes)
	if schema.hasDeferrableConstraint {
		file.WriteString("\nSET CONSTRAINTS ALL DEFERRED;\n")
	}
	file.writeSteps(steps)
	return model.Undo{Source: file.String() + ending.String(), Notes: notes}, nil
}

// IsUndoFile reports whether source has the data of a file from Build.
func IsUndoFile(source string) bool { return strings.Contains(source, createDataTablePrefix) }

// listTablesLeftToTriggers returns the logs, such as an audit table or a ledger, to
// which the undo's own triggers will add the reversal. Deleting the original entries
// too would revert twice. A log is a table that only triggers wrote, if they only
// inserted or the role cannot read it, and if it references no table with inserted rows.
func listTablesLeftToTriggers(schema *Schema, writes []rowlog.Write) (names []string) {
	firesTriggerAgain := false
	isLog := map[*table]bool{}
	hasInserts := map[*table]bool{}
	for _, write := range writes {
		target := schema.tables[write.Table.Name]
		wasLog, isKnown := isLog[target]
		isLog[target] = (wasLog || !isKnown) && write.IsFromTrigger && (write.Before == nil || write.After != nil && !write.Table.IsReadable)
		hasInserts[target] = hasInserts[target] || write.Before == nil
		firesTriggerAgain = firesTriggerAgain || !write.IsFromTrigger && target.firesTriggerOnInverse(write)
	}
	for target, isCandidate := range isLog {
		referencesInserts := slices.ContainsFunc(target.foreignKeys, func(key *foreignKey) bool { return hasInserts[key.parent] && !isLog[key.parent] })
		if firesTriggerAgain && isCandidate && !referencesInserts {
			names = append(names, target.QualifiedName)
		}
	}
	slices.Sort(names)
	return names
}
