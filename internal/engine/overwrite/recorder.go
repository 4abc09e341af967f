package overwrite

// This file reduces the writes of an execution to one net change for each row that existed before it.
// The text of a row version links two writes, so keys can change, collide or be absent.

import (
	"hash/maphash"
	"maps"
	"slices"

	"github.com/pgland/pgland/internal/sql/catalog"
)

const (
	// changeBytes and versionBytes estimate the memory of a rowChange without its records, and of an entry in a versionIndex.
	changeBytes  = 160
	versionBytes = 64
	// insertedRow takes the place of an index into Recorder.changes for a row that the execution has inserted.
	insertedRow = -1
)

// Write is one insert, update or delete.
type Write struct {
	// StatementIndex is that of the file's statement. It is negative for a write of a trigger.
	StatementIndex int
	// Table is the leaf whose columns the records have.
	Table *catalog.Table
	// Before and After are in the text format of record_out, or nil.
	Before *string
	After  *string
	// IsOriginal is false if a write of the same batch created the version in Before.
	IsOriginal bool
	// IsUnchanged is true if the version in Before precedes the submission.
	IsUnchanged bool
	// IsSole is true if the execution has no other write of the row.
	IsSole bool
}

// rowChange is the net change of one row so far.
type rowChange struct {
	table  *table
	before version
	after  version
	// replacedIndexes has the index of each column that a write without an exemption has changed.
	replacedIndexes []int
	isUnchanged     bool
	// hasUnknownOrigin is true if the execution itself may have written the version in before.
	hasUnknownOrigin bool
	// isRehearsed is true if the table has no key, and the rehearsal changed an equal row.
	isRehearsed bool
}

// parsedChange is a rowChange with its values. newValues is nil for a delete.
type parsedChange struct {
	rowChange
	oldValues []value
	newValues []value
}

func (c rowChange) parseValues() (parsed parsedChange, err error) {
	parsed.rowChange = c
	parsed.oldValues, err = c.table.parseVersion(c.before)
	if err == nil {
		parsed.newValues, err = c.table.parseVersion(c.after)
	}
	return parsed, err
}

// versionIndex has, by the hash of a version, an index into Recorder.changes for each row that has that version.
type versionIndex map[uint64][]int32

func (v versionIndex) removeRow(hash uint64) (changeIndex int, isFound bool) {
	indexes := v[hash]
	switch len(indexes) {
	case 0:
		return 0, false
	case 1:
		delete(v, hash)
	default:
		v[hash] = indexes[1:]
	}
	return int(indexes[0]), true
}

// Recorder receives the writes of one execution, in batches.
type Recorder struct {
	// IsPartial is true if other recorders receive further writes of the same execution.
	IsPartial bool

	rule   *Rule
	clock  Clock
	seed   maphash.Seed
	tables map[uint32]*table

	changes         []rowChange
	earlierVersions versionIndex
	batchVersions   versionIndex
	// pendingWrites has, by the hash of Before, the writes that were captured before the write of that
	// version. A trigger that fires before pgland's causes this order.
	pendingWrites map[uint64][]Write
	// deletedRows has an index into changes under each unique key of a deleted row.
	deletedRows map[uniqueValue]int
	// lastDeletes is by root OID.
	lastDeletes map[uint32]lastDelete
	// replacementCounts has, for each root table with an insert, the number of inserts that replace a deleted row.
	replacementCounts map[uint32]int64
	keyRecords        map[keyID]*keyRecord
	// rehearsedRows is by root OID. Only a rehearsal has entries.
	rehearsedRows     map[uint32]rehearsedRows
	rehearsedRowBytes int
	trackedBytes      int
	// hasUntrackedVersions is true once an earlier batch has exceeded Limits.TrackedBytes.
	hasUntrackedVersions bool

	builder    baselineBuilder
	comparison comparison
	// intactOIDs is the result of [Recorder.VerifyRebuiltTables].
	intactOIDs []uint32
}

// NewRecorder returns a recorder for one execution. r must not change after the first write.
func (r *Rule) NewRecorder() *Recorder {
	return &Recorder{
		rule: r, seed: maphash.MakeSeed(), tables: map[uint32]*table{}, earlierVersions: versionIndex{}, keyRecords: map[keyID]*keyRecord{},
		deletedRows: map[uniqueValue]int{}, lastDeletes: map[uint32]lastDelete{}, builder: baselineBuilder{baseline: Baseline{}}, comparison: newComparison(),
		rehearsedRows: map[uint32]rehearsedRows{}, replacementCounts: map[uint32]int64{},
	}
}

// Clone returns an independent copy. It must not be called during a batch.
func (r *Recorder) Clone() *Recorder {
	copied := *r
	copied.tables = maps.Clone(r.tables)
	copied.changes = slices.Clone(r.changes)
	copied.earlierVersions = make(versionIndex, len(r.earlierVersions))
	for hash, indexes := range r.earlierVersions {
		copied.earlierVersions[hash] = slices.Clip(indexes)
	}
	copied.deletedRows = maps.Clone(r.deletedRows)
	copied.lastDeletes = maps.Clone(r.lastDeletes)
	copied.replacementCounts = maps.Clone(r.replacementCounts)
	copied.keyRecords = make(map[keyID]*keyRecord, len(r.keyRecords))
	for id, record := range r.keyRecords {
		copied.keyRecords[id] = record.clone()
	}
	copied.rehearsedRows = make(map[uint32]rehearsedRows, len(r.rehearsedRows))
	for oid, rows := range r.rehearsedRows {
		rows.old = slices.Clip(rows.old)
		rows.inserted = slices.Clip(rows.inserted)
		copied.rehearsedRows[oid] = rows
	}
	copied.builder = r.builder.clone()
	copied.comparison = r.comparison.clone()
	return &copied
}

// RecordBatch records the writes that readWrites passes to its argument, in the order of their capture.
func (r *Recorder) RecordBatch(clock Clock, readWrites func(record func(Write) error) error) error {
	r.clock = clock
	r.batchVersions = versionIndex{}
	r.pendingWrites = map[uint64][]Write{}
	err := readWrites(r.recordWrite)
	for _, writes := range r.pendingWrites {
		for index := 0; err == nil && index < len(writes); index++ {
			err = r.recordUntrackedWrite(writes[index], true)
		}
	}
	if len(r.earlierVersions) == 0 {
		r.earlierVersions = r.batchVersions
	} else {
		for hash, indexes := range r.batchVersions {
			r.earlierVersions[hash] = append(r.earlierVersions[hash], indexes...)
		}
	}
	r.batchVersions = nil
	r.pendingWrites = nil
	r.hasUntrackedVersions = r.isFull()
	return err
}

func (r *Recorder) isFull() bool { return r.trackedBytes > r.rule.Limits.TrackedBytes }

func (r *Recorder) getTable(leaf *catalog.Table) *table {
	if r.tables[leaf.RootOID] == nil {
		r.tables[leaf.RootOID] = r.rule.newTable(r.rule.catalog.GetTable(leaf.RootOID))
	}
	return r.tables[leaf.RootOID]
}

func (r *Recorder) hashVersion(leaf *catalog.Table, record string) uint64 {
	return maphash.Comparable(r.seed, version{leaf, record})
}

func (r *Recorder) recordWrite(write Write) error {
	if write.Before == nil {
		return r.recordInsert(write)
	}
	if write.IsSole && write.After != nil {
		return r.recordUntrackedWrite(write, false)
	}
	hash := r.hashVersion(write.Table, *write.Before)
	versions := r.batchVersions
	switch {
	case write.IsUnchanged || write.IsSole:
		versions = nil
	case write.IsOriginal:
		versions = r.earlierVersions
	}
	changeIndex, isTracked := versions.removeRow(hash)
	switch {
	case isTracked:
		return r.applyWrite(changeIndex, write)
	case r.isFull():
		return r.recordUntrackedWrite(write, versions != nil && (!write.IsOriginal || r.hasUntrackedVersions))
	case !write.IsOriginal:
		r.trackedBytes += changeBytes + 2*len(*write.Before)
		r.pendingWrites[hash] = append(r.pendingWrites[hash], write)
		return nil
	}
	change, err := r.parseFirstWrite(write, false)
	if err != nil {
		return err
	}
	r.trackedBytes += changeBytes + len(change.before.record) + len(change.after.record)
	r.changes = append(r.changes, change.rowChange)
	return r.trackResult(len(r.changes)-1, change, write)
}

// parseWrite returns the change of an update or a delete by itself.
func (r *Recorder) parseWrite(write Write) (parsedChange, error) {
	change := rowChange{
		table: r.getTable(write.Table), before: version{write.Table, *write.Before}, isUnchanged: write.IsUnchanged,
	}
	if write.After != nil {
		change.after = version{write.Table, *write.After}
	}
	delete(r.lastDeletes, change.table.OID)
	parsed, err := change.parseValues()
	if err == nil && write.After != nil {
		exemptNames := change.table.exemptions[write.StatementIndex].Columns
		parsed.addReplacedColumns(exemptNames)
		r.recordAssignedKeys(change.table, write.Table, parsed.oldValues, parsed.newValues, exemptNames)
	}
	return parsed, err
}

func (c *parsedChange) addReplacedColumns(exemptNames []string) {
	for _, protected := range c.table.protectedColumns {
		if c.oldValues[protected.index] != c.newValues[protected.index] && !slices.Contains(exemptNames, protected.name) {
			c.replacedIndexes = append(c.replacedIndexes, protected.index)
		}
	}
}

// parseFirstWrite is parseWrite for the first write of a row.
func (r *Recorder) parseFirstWrite(write Write, hasUnknownOrigin bool) (parsedChange, error) {
	change, err := r.parseWrite(write)
	if err == nil {
		change.hasUnknownOrigin = hasUnknownOrigin
		r.comparison.matchKeylessRow(&change)
		r.recordOldKeys(change.table, write.Table, change.oldValues)
		r.recordRehearsedRow(change.table, change.before, false)
		r.recordOwnSearchedRow(change.table, change.oldValues)
		r.comparison.countUnrehearsedDelete(change)
	}
	return change, err
}

// recordUntrackedWrite treats write as the net change of its row.
func (r *Recorder) recordUntrackedWrite(write Write, hasUnknownOrigin bool) error {
	change, err := r.parseFirstWrite(write, hasUnknownOrigin)
	if err != nil {
		return err
	}
	if hasUnknownOrigin {
		r.recordDeleteOfInsertedRow(write)
	}
	if r.rule.Baseline == nil {
		r.builder.addChange(change, r.clock, r.rule.Limits)
	} else {
		r.comparison.untracked.addViolation(r.findViolation(change))
		r.comparison.summary = nil
	}
	return nil
}

// applyWrite records a further update or delete of the row at changeIndex.
func (r *Recorder) applyWrite(changeIndex int, write Write) error {
	if changeIndex == insertedRow {
		delete(r.lastDeletes, write.Table.RootOID)
		r.recordDeleteOfInsertedRow(write)
		if err := r.recordUpdateOfInsertedRow(write); err != nil {
			return err
		}
		return r.addVersion(changeIndex, write)
	}
	next, err := r.parseWrite(write)
	if err != nil {
		return err
	}
	r.extendChange(changeIndex, next)
	return r.trackResult(changeIndex, next, write)
}

func (r *Recorder) extendChange(changeIndex int, next parsedChange) {
	change := &r.changes[changeIndex]
	r.trackedBytes += max(0, len(next.after.record)-len(change.after.record))
	change.after = next.after
	change.replacedIndexes = slices.Compact(slices.Sorted(slices.Values(slices.Concat(change.replacedIndexes, next.replacedIndexes))))
}

// trackResult lets later writes find the row at changeIndex. last is the change of its last write.
func (r *Recorder) trackResult(changeIndex int, last parsedChange, write Write) error {
	if r.rule.Baseline != nil {
		r.comparison.uncomparedIndexes[changeIndex] = true
	}
	if write.After == nil {
		r.addDeletedRow(changeIndex, last, write)
	}
	return r.addVersion(changeIndex, write)
}

// addVersion records that the row at changeIndex has the version in write.After, if there is one.
func (r *Recorder) addVersion(changeIndex int, write Write) error {
	if write.After == nil {
		return nil
	}
	hash := r.hashVersion(write.Table, *write.After)
	pending := r.pendingWrites[hash]
	if len(pending) > 0 {
		r.pendingWrites[hash] = pending[:len(pending)-1]
		return r.applyWrite(changeIndex, pending[len(pending)-1])
	}
	r.batchVersions[hash] = append(r.batchVersions[hash], int32(changeIndex))
	return nil
}
