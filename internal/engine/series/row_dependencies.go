package series

// This file finds the writes to the batch table that a constraint allows only together with the write of a row with
// a greater key. A part's bound can fall between any two keys, so the comparison of a few ranges can miss those.

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/internal/control/rowlog"
	"github.com/pgland/pgland/internal/engine/execution"
	"github.com/pgland/pgland/model"
)

// valueChange selects the value of columns that a write adds to its row, or removes from it.
type valueChange struct {
	columns []string
	isAdded bool
}

// getValue returns false if write has no such value without a NULL.
func (c valueChange) getValue(write execution.ParsedWrite) (value string, hasValue bool) {
	values, hasValue := rowlog.GetValues(write.Before, c.columns)
	otherValues, hasOtherValue := rowlog.GetValues(write.After, c.columns)
	if c.isAdded {
		values, otherValues = otherValues, values
		hasValue = hasOtherValue
	}
	return strings.Join(values, "\x00"), hasValue && !slices.Equal(values, otherValues)
}

// rowDependency says that a write with dependent needs the write with prerequisite of the same value to precede it.
type rowDependency struct {
	dependent    valueChange
	prerequisite valueChange
	constraint   string
	// dependentKeys and prerequisiteKeys have the keys of those writes' rows, by value.
	dependentKeys    map[string][][]string
	prerequisiteKeys map[string][][]string
}

func (d *Division) listRowDependencies() (dependencies []*rowDependency) {
	addDependency := func(dependent, prerequisite valueChange, kind string, columns []string) {
		dependencies = append(dependencies, &rowDependency{
			dependent: dependent, prerequisite: prerequisite, constraint: fmt.Sprintf("%s (%s)", kind, strings.Join(columns, ", ")),
			dependentKeys: map[string][][]string{}, prerequisiteKeys: map[string][][]string{},
		})
	}
	changedNames := d.nestedUses.ChangedColumns[d.table.RootOID]
	for _, columns := range d.table.UniqueKeys {
		if !slices.Equal(columns, d.key.Columns) && slices.ContainsFunc(columns, func(name string) bool { return slices.Contains(changedNames, name) }) {
			addDependency(valueChange{columns, true}, valueChange{columns, false}, "unique key", columns)
		}
	}
	for _, reference := range d.table.ForeignKeys {
		if d.tables.GetRoot(reference.ReferencedOID) == d.tables.GetRoot(d.table.OID) {
			addDependency(valueChange{reference.ReferencedColumns, false}, valueChange{reference.Columns, false}, "foreign key", reference.Columns)
			addDependency(valueChange{reference.Columns, true}, valueChange{reference.ReferencedColumns, true}, "foreign key", reference.Columns)
		}
	}
	return dependencies
}

// verifyRowDependencies returns a *model.Refusal if a write of transaction, which has executed the whole file, can need one of a later part.
func (d *Division) verifyRowDependencies(ctx context.Context, transaction *execution.Transaction) error {
	dependencies := d.listRowDependencies()
	if len(dependencies) == 0 {
		return nil
	}
	batch := &pgx.Batch{}
	transaction.QueueWrites(batch, 0, func(write execution.ParsedWrite) error {
		key, hasKey := rowlog.GetValues(write.Before, d.key.Columns)
		if write.Table.RootOID != d.table.RootOID || !hasKey {
			return nil
		}
		for _, dependency := range dependencies {
			if value, hasValue := dependency.dependent.getValue(write); hasValue {
				dependency.dependentKeys[value] = append(dependency.dependentKeys[value], key)
			}
			if value, hasValue := dependency.prerequisite.getValue(write); hasValue {
				dependency.prerequisiteKeys[value] = append(dependency.prerequisiteKeys[value], key)
			}
		}
		return nil
	})
	err := transaction.Send(ctx, batch)
	if err != nil {
		return err
	}
	order := newKeyOrder(d.table)
	for _, dependency := range dependencies {
		if dependency.crossesParts(order) {
			return d.newDependencyRefusal(dependency)
		}
	}
	return nil
}

func (r *rowDependency) crossesParts(order keyOrder) bool {
	for value, dependentKeys := range r.dependentKeys {
		for _, prerequisiteKey := range r.prerequisiteKeys[value] {
			isBefore := func(dependentKey []string) bool {
				result, isKnown := order.compareKeys(dependentKey, prerequisiteKey)
				return !isKnown || result < 0
			}
			if slices.ContainsFunc(dependentKeys, isBefore) {
				return true
			}
		}
	}
	return false
}

func (d *Division) newDependencyRefusal(dependency *rowDependency) *model.Refusal {
	return d.newRefusal("the file", d.file.Batch.Line,
		fmt.Errorf("a part fails if a later part has a row whose write it needs, because of the %s", dependency.constraint))
}
