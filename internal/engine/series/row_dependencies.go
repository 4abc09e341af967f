package series

// This file finds the writes that a constraint allows only together with the write of a row with a greater
// key, in the tables whose rows have the key or join columns. A part's bound can fall between any two keys, so the comparison of a few ranges can miss those.

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/internal/base/sliceset"
	"github.com/pgland/pgland/internal/control/rowlog"
	"github.com/pgland/pgland/internal/engine/execution"
	"github.com/pgland/pgland/internal/sql/catalog"
	"github.com/pgland/pgland/model"
)

// valueChange selects the value of columns that a write to the table with rootOID adds to its row, or removes from it.
type valueChange struct {
	rootOID uint32
	columns []string
	isAdded bool
}

// getValue returns false if write has no such value without a NULL.
func (c valueChange) getValue(write execution.ParsedWrite) (value string, hasValue bool) {
	if write.Table.RootOID != c.rootOID {
		return "", false
	}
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
	// isIndirect is true if its only table has join columns instead of the key. Two rows with equal ones share a part.
	isIndirect bool
	// dependentKeys and prerequisiteKeys have the keys of those writes' rows, by value.
	dependentKeys    map[string][][]string
	prerequisiteKeys map[string][][]string
}

// listRowDependencies takes the columns that place each written row in a part. They are join columns for the tables in indirectOIDs.
func (d *Division) listRowDependencies(keyColumns map[uint32][]string, indirectOIDs []uint32) (dependencies []*rowDependency) {
	addDependency := func(dependent, prerequisite valueChange, kind string, table *catalog.Table, columns []string) {
		dependencies = append(dependencies, &rowDependency{
			isIndirect: slices.Contains(indirectOIDs, table.OID),
			dependent:  dependent, prerequisite: prerequisite, constraint: fmt.Sprintf("%s (%s) of %s", kind, strings.Join(columns, ", "), table.QualifiedName),
			dependentKeys: map[string][][]string{}, prerequisiteKeys: map[string][][]string{},
		})
	}
	for _, oid := range slices.Sorted(maps.Keys(keyColumns)) {
		table := d.tables.GetTable(oid)
		if oid == d.table.RootOID {
			table = d.table
		}
		changedNames := d.nestedUses.ChangedColumns[oid]
		for _, columns := range table.UniqueKeys {
			if !sliceset.ContainsAll(columns, keyColumns[oid]) && slices.ContainsFunc(columns, func(name string) bool { return slices.Contains(changedNames, name) }) {
				addDependency(valueChange{oid, columns, true}, valueChange{oid, columns, false}, "unique key", table, columns)
			}
		}
		for _, reference := range table.ForeignKeys {
			referenced := d.tables.GetRoot(reference.ReferencedOID)
			if referenced == nil || keyColumns[referenced.OID] == nil {
				continue
			}
			// Join columns cannot be compared with the key, or with those of another table.
			isUnknown := referenced.OID != oid && (slices.Contains(indirectOIDs, oid) || slices.Contains(indirectOIDs, referenced.OID))
			if isUnknown || joinsEqualKeys(reference, keyColumns[oid], keyColumns[referenced.OID]) {
				continue
			}
			addDependency(valueChange{referenced.OID, reference.ReferencedColumns, false}, valueChange{oid, reference.Columns, false}, "foreign key", table, reference.Columns)
			addDependency(valueChange{oid, reference.Columns, true}, valueChange{referenced.OID, reference.ReferencedColumns, true}, "foreign key", table, reference.Columns)
		}
	}
	return dependencies
}

// joinsEqualKeys reports whether reference connects only rows of one part.
func joinsEqualKeys(reference catalog.ForeignKey, keyColumns, referencedKeyColumns []string) bool {
	for keyIndex, name := range keyColumns {
		index := slices.Index(reference.Columns, name)
		if index < 0 || reference.ReferencedColumns[index] != referencedKeyColumns[keyIndex] {
			return false
		}
	}
	return true
}

// verifyRowDependencies returns a *model.Refusal if a write of transaction, which has executed the whole file, can need one of a later part.
func (d *Division) verifyRowDependencies(ctx context.Context, transaction *execution.Transaction) error {
	keyColumns, err := d.listKeyColumns()
	if err != nil {
		return err
	}
	usesByOID, err := d.listTableUses()
	if err != nil {
		return err
	}
	var indirectOIDs []uint32
	for oid, uses := range usesByOID {
		if uses.target != nil && uses.isIndirect {
			keyColumns[oid] = uses.joinedColumns
			indirectOIDs = append(indirectOIDs, oid)
		}
	}
	dependencies := d.listRowDependencies(keyColumns, indirectOIDs)
	if len(dependencies) == 0 {
		return nil
	}
	batch := &pgx.Batch{}
	transaction.QueueWrites(batch, 0, func(write execution.ParsedWrite) error {
		row := write.Before
		if row == nil {
			row = write.After
		}
		key, hasKey := rowlog.GetValues(row, keyColumns[write.Table.RootOID])
		if !hasKey {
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
	err = transaction.Send(ctx, batch)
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
				if r.isIndirect {
					return !slices.Equal(dependentKey, prerequisiteKey)
				}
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
