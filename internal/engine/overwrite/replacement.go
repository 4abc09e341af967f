package overwrite

// This file joins a delete and a later insert into one update.

// uniqueValue is the value of one of catalog.Table.UniqueKeys.
type uniqueValue struct {
	rootOID  uint32
	keyIndex int
	text     string
}

// lastDelete is a delete that no other write to its root table has followed.
type lastDelete struct {
	changeIndex    int
	statementIndex int
	leafOID        uint32
}

// listUniqueValues omits the keys that have a NULL in row.
func (t *table) listUniqueValues(row []value) (values []uniqueValue) {
	for keyIndex, names := range t.UniqueKeys {
		var encoded []byte
		hasNull := false
		for _, name := range names {
			cell := row[t.FindColumn(name)]
			encoded = appendField(encoded, cell.text)
			hasNull = hasNull || cell.isNull
		}
		if !hasNull {
			values = append(values, uniqueValue{t.OID, keyIndex, string(encoded)})
		}
	}
	return values
}

func (r *Recorder) addDeletedRow(changeIndex int, deletion parsedChange, write Write) {
	r.lastDeletes[deletion.table.OID] = lastDelete{changeIndex, write.StatementIndex, write.Table.OID}
	for _, key := range deletion.table.listUniqueValues(deletion.oldValues) {
		r.trackedBytes += versionBytes + len(key.text)
		r.deletedRows[key] = changeIndex
	}
}

func (r *Recorder) recordInsert(write Write) error {
	changeIndex, isMove, err := r.findReplacedRow(write)
	if err != nil {
		return err
	}
	replacementCount := r.replacementCounts[write.Table.RootOID]
	if changeIndex != insertedRow {
		replacementCount++
	}
	r.replacementCounts[write.Table.RootOID] = replacementCount
	if changeIndex == insertedRow {
		err = r.recordNewKeys(write)
		if err != nil || write.IsSole || r.isFull() {
			return err
		}
		r.trackedBytes += versionBytes
		return r.addVersion(insertedRow, write)
	}
	deleted := r.changes[changeIndex]
	next, err := rowChange{table: deleted.table, before: deleted.before, after: version{write.Table, *write.After}}.parseValues()
	if err != nil {
		return err
	}
	if r.rule.Baseline == nil && !isMove {
		r.builder.getTable(deleted.table).HasReplacedRows = true
	}
	var exemptNames []string
	if isMove {
		exemptNames = deleted.table.exemptions[write.StatementIndex].Columns
	}
	next.addReplacedColumns(exemptNames)
	r.recordAssignedKeys(deleted.table, write.Table, next.oldValues, next.newValues, exemptNames)
	r.extendChange(changeIndex, next)
	return r.trackResult(changeIndex, next, write)
}

// findReplacedRow returns the index of the deleted row that insert replaces, or insertedRow. An update that
// moves a row to another partition is captured as a delete and an insert, which can have different keys.
// Only the syntax of a top-level statement can show that they are not of two unrelated rows.
func (r *Recorder) findReplacedRow(insert Write) (changeIndex int, isMove bool, err error) {
	last, followsDelete := r.lastDeletes[insert.Table.RootOID]
	delete(r.lastDeletes, insert.Table.RootOID)
	movedIndex := insertedRow
	root := r.getTable(insert.Table)
	if followsDelete && last.statementIndex == insert.StatementIndex && last.leafOID != insert.Table.OID && root.exemptions[insert.StatementIndex].CoversMoves {
		movedIndex = last.changeIndex
	}
	var keys []uniqueValue
	if len(r.deletedRows) > 0 {
		values, err := root.parseVersion(version{insert.Table, *insert.After})
		if err != nil {
			return 0, false, err
		}
		keys = root.listUniqueValues(values)
	}
	for _, key := range keys {
		changeIndex, isFound := r.deletedRows[key]
		if isFound && r.changes[changeIndex].after.leaf == nil {
			return changeIndex, changeIndex == movedIndex, nil
		}
	}
	return movedIndex, movedIndex != insertedRow, nil
}
