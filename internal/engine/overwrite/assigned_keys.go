package overwrite

// This file extends the rule for deleted keys to the keys that a file with an insert gives to a row in another way:
// by an update, or by an insert that replaces a deleted row with another key in common.

import (
	"slices"

	"github.com/pgland/pgland/internal/sql/catalog"
)

// keyValue identifies one value of one key.
type keyValue struct {
	keyID
	hash uint64
}

// assignedHash has the hash of a key's values, and the result of [insertedKey.hashInsertion].
type assignedHash struct {
	ofValues    uint64
	ofInsertion uint64
	leaf        *catalog.Table
}

// recordAssignedKeys takes a write that changes a row of leaf from oldValues to newValues. It ignores changes of exemptNames.
func (r *Recorder) recordAssignedKeys(root *table, leaf *catalog.Table, oldValues, newValues []value, exemptNames []string) {
	for _, key := range root.insertedKeys {
		isAssigned := slices.ContainsFunc(key.columns, func(keyColumn column) bool {
			return oldValues[keyColumn.index] != newValues[keyColumn.index] && !slices.Contains(exemptNames, keyColumn.name)
		})
		if isAssigned {
			r.recordAssignedKey(root, leaf, key, newValues)
		}
	}
}

// recordAssignedKey makes a listed value of key in row a violation, until the execution writes the row that had it.
func (r *Recorder) recordAssignedKey(root *table, leaf *catalog.Table, key insertedKey, row []value) {
	values := key.selectValues(row)
	hash, _ := key.hashValues(values)
	record := r.getKeyRecord(root, key)
	switch {
	case slices.ContainsFunc(values, func(cell value) bool { return cell.isNull }) || !key.mayCoverRow(root, row):
	case r.rule.Baseline == nil:
		if !key.isWhole && len(record.assignedHashes) < r.rule.Limits.KeyCount {
			record.assignedHashes = append(record.assignedHashes, assignedHash{hash, key.hashInsertion(hash, leaf, row, r.clock), leaf})
		}
	case key.rehearsed.ExistingHashes.hasHash(hash) && !key.rehearsed.InsertedHashes.hasHash(key.hashInsertion(hash, leaf, row, r.clock)) &&
		!record.isReleased(key, hash, leaf) && !r.allowsKey(leaf, key):
		r.comparison.assignedKeys[keyValue{keyID{root.OID, key.format}, hash}] = &violation{
			table: root, key: root.formatRowKey(row), columns: key.columns, current: values[0], insertion: insertionOfDeletedKey,
		}
		r.comparison.summary = nil
	}
}

// recordUpdateOfInsertedRow takes an update of a row that the execution has inserted.
func (r *Recorder) recordUpdateOfInsertedRow(write Write) error {
	root := r.getTable(write.Table)
	if write.After == nil || len(root.insertedKeys) == 0 {
		return nil
	}
	change, err := rowChange{table: root, before: version{write.Table, *write.Before}, after: version{write.Table, *write.After}}.parseValues()
	if err != nil {
		return err
	}
	r.recordAssignedKeys(root, write.Table, change.oldValues, change.newValues, nil)
	for _, key := range root.insertedKeys {
		mayEnterIndex := !key.mayCoverRow(root, change.oldValues) ||
			slices.ContainsFunc(key.conditionIndexes, func(index int) bool { return change.oldValues[index] != change.newValues[index] })
		if mayEnterIndex {
			r.recordAssignedKey(root, write.Table, key, change.newValues)
		}
	}
	return nil
}

// RecordReplacement takes an insert that replaces a row whose delete this recorder may not receive.
// isKeyLive says, for each of the table's UniqueKeys, whether a row had the inserted value before the execution.
func (r *Recorder) RecordReplacement(insert Write, isKeyLive []bool) error {
	root := r.getTable(insert.Table)
	for _, key := range root.insertedKeys {
		index := slices.IndexFunc(root.UniqueKeys, func(names []string) bool { return slices.Equal(names, key.listColumnNames()) })
		if index < 0 || isKeyLive[index] || !key.isWhole {
			continue
		}
		row, err := root.parseVersion(version{insert.Table, *insert.After})
		if err != nil {
			return err
		}
		r.recordAssignedKey(root, insert.Table, key, row)
	}
	return nil
}
