package execution

// This file finds the transfers that an execution has made. See [footprint.BlindWrite.TransferNumber].

import (
	"slices"

	"github.com/pgland/pgland/internal/catalog"
	"github.com/pgland/pgland/internal/footprint"
	"github.com/pgland/pgland/internal/footprint/filter"
	"github.com/pgland/pgland/model"
)

// rowColumn is one column of the row with the identity key.
type rowColumn struct{ key, name string }

// transferTarget is a [BlindWrite] with IsTransferTarget.
type transferTarget struct {
	number   int
	columns  []string
	literals literalSet
}

func indexTransferTargets(program *Program) map[transferSource][]transferTarget {
	targets := map[transferSource][]transferTarget{}
	for _, write := range program.BlindWrites {
		if source := (transferSource{write.StatementIndex, write.Table}); write.IsTransferTarget {
			targets[source] = append(targets[source], transferTarget{write.TransferNumber, write.Columns, literalSet(nil).add(write.Literals)})
		}
	}
	return targets
}

// transferSource has the StatementIndex and the Table of a [BlindWrite].
type transferSource struct {
	statementIndex int
	table          string
}

// recordTransfers adds to r.completedTransfers those that write, which is to the table root, completes.
func (r *ImageRecorder) recordTransfers(root *catalog.Table, write RowWrite) error {
	for _, target := range r.transferTargets[transferSource{write.StatementIndex, root.QualifiedName}] {
		if r.completedTransfers[target.number] || write.After == nil || (write.Before == nil) != (len(target.columns) == 0) {
			continue
		}
		before, after, err := write.ParseRows()
		if err != nil {
			return err
		}
		r.completedTransfers[target.number] = write.Before == nil || target.isChangedIn(before, after)
	}
	return nil
}

func (t transferTarget) isChangedIn(before, after model.Row) bool {
	name := t.columns[0]
	return newImageValue(before[name]) != newImageValue(after[name]) && !t.literals.containsText(after[name])
}

// recordTransferNumber runs before the write of column in the row key is added. Only the first blind write replaces a customer's value.
func (t *TableImages) recordTransferNumber(key string, column blindColumn, before, after *string) {
	isBlind := func(write columnWrite) bool { return write.kind != footprint.BlindPreceding }
	if column.transferNumber == 0 || column.kind == footprint.BlindPreceding {
		return
	}
	needsTransfer := columnWrite{before: newImageValue(before), after: newImageValue(after)}.needsTransfer()
	if (column.isTransferred(before) || !needsTransfer) && !slices.ContainsFunc(t.decodeWrites(key)[column.name], isBlind) {
		t.transferNumbers[rowColumn{key, column.name}] = column.transferNumber
	}
}

// isTransferred reports whether value, which is nil for NULL, is one of c.transferredValues.
func (c blindColumn) isTransferred(value *string) bool {
	switch {
	case c.transferredValues.IsAll():
		return true
	case value == nil:
		return filter.New(c.name, c.class, filter.OperatorIsNull).Implies(c.transferredValues)
	}
	return c.class != "" && filter.New(c.name, c.class, filter.OperatorIn, *value).Implies(c.transferredValues)
}

// needsTransfer is false if w leaves 0 in its column. Code can skip the transfer of that.
func (w columnWrite) needsTransfer() bool {
	number, isNumber := w.before.parseNumber()
	return w.changesValue() || !isNumber || number != 0
}
