package overwrite

// This file refuses the insert of a unique key that a row had at the rehearsal, and that none has now.

import (
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"sort"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/pgland/pgland/internal/control/declaration"
	"github.com/pgland/pgland/internal/sql/catalog"
	"github.com/pgland/pgland/internal/sql/footprint/filter"
)

// InsertAnalysis describes the inserts into one root table.
type InsertAnalysis struct {
	// GeneratedColumns lists the columns to which each gives a new value, and DefaultColumns those that each leaves to their default.
	GeneratedColumns []string `json:"generated_columns,omitempty"`
	DefaultColumns   []string `json:"default_columns,omitempty"`
	Searches         []Search `json:"searches,omitempty"`
	// IndexedRows has, by the result of [FormatColumnList], exactly the rows that the partial key with those columns covers. It omits a key if those are not known.
	IndexedRows map[string]filter.Filter `json:"indexed_rows,omitempty"`
	// ConditionColumns has the columns of the condition of each other partial key.
	ConditionColumns map[string][]string `json:"condition_columns,omitempty"`
	// IsSearched is true if a search of the table can precede an insert. Only a rehearsal needs it.
	IsSearched bool `json:"-"`
	// LowerCaseKeys has the result of [FormatColumnList] for each key whose only custom equality is lower() of a column, or NULLS NOT DISTINCT.
	LowerCaseKeys []string `json:"-"`
	// RepeatableColumns lists the columns to which each insert gives the same values in two executions on equal data.
	RepeatableColumns []string `json:"-"`
	// ConstantColumns lists the columns to which each insert gives literals.
	ConstantColumns []string `json:"-"`
}

// FormatColumnList returns a text that identifies the columns of a key.
func FormatColumnList(names []string) string { return fmt.Sprintf("%q", names) }

// KeyBaseline describes the values of one unique key at the rehearsal.
type KeyBaseline struct {
	Columns []string `json:"columns"`
	Format  string   `json:"format"`
	// ExistingHashes has values that rows had, and InsertedHashes values that the rehearsal inserted.
	ExistingHashes hashList `json:"existing_hashes,omitempty"`
	InsertedHashes hashList `json:"inserted_hashes,omitempty"`
	// ReinsertedHashes has values that it inserted after a write of a row that had them, and that the key may not have covered.
	ReinsertedHashes hashList `json:"reinserted_hashes,omitempty"`
	// IsRead is true if the analysis shows both an insert into the table and a read of it.
	IsRead bool `json:"is_read,omitempty"`
	// IsComplete is true if ExistingHashes identifies every row that matched CoveredRows.
	IsComplete  bool          `json:"is_complete,omitempty"`
	CoveredRows filter.Filter `json:"covered_rows,omitzero"`
	// IgnoresUpdates is true if the rehearsal inserted values without a search for them. Only a delete then counts against an unlisted one.
	IgnoresUpdates bool `json:"ignores_updates,omitempty"`
	// IsFolded is true if ExistingHashes also has the result of hashFoldedValues for every row of the table.
	IsFolded bool `json:"is_folded,omitempty"`
	// Prefix, unless it is empty, is a text such that ExistingHashes identifies every row whose first column begins with it.
	Prefix string `json:"prefix,omitempty"`
	// Maximum, unless it is empty, is the greatest value of the first column in the other rows, in the canonical form of its class.
	Maximum string `json:"maximum,omitempty"`

	mayBeGenerated bool
}

func (k *KeyBaseline) canRefuse() bool {
	return !k.IsComplete || len(k.ExistingHashes) > 0 || !k.CoveredRows.IsAll()
}

// hashList has sorted hashes of keyHashBytes each.
type hashList []byte

func newHashList(hashes []uint64) (list hashList) {
	slices.Sort(hashes)
	for _, hash := range slices.Compact(hashes) {
		list = binary.BigEndian.AppendUint64(list, hash)
	}
	return list
}

func (l hashList) hasHash(hash uint64) bool {
	count := len(l) / keyHashBytes
	getHash := func(index int) uint64 { return binary.BigEndian.Uint64(l[index*keyHashBytes:]) }
	index := sort.Search(count, func(index int) bool { return getHash(index) >= hash })
	return index < count && getHash(index) == hash
}

// keyClasses is by [catalog.Column.OutputFunction]. Values of any other type can be equal although their text differs.
var keyClasses = map[string]filter.Class{
	"int2out": filter.ClassNumber, "int4out": filter.ClassNumber, "int8out": filter.ClassNumber, "numeric_out": filter.ClassNumber,
	"date_out": filter.ClassDate, "timestamp_out": filter.ClassTimestamp, "timestamptz_out": filter.ClassTimestampTZ, "bpcharout": filter.ClassPaddedText,
	"textout": filter.ClassText, "varcharout": filter.ClassText, "uuid_out": filter.ClassText, "enum_out": filter.ClassText,
	"boolout": filter.ClassText, "byteaout": filter.ClassText, "inet_out": filter.ClassText, "time_out": filter.ClassText,
}

// insertedKey is a unique key of which the file can insert a value that is not generated.
type insertedKey struct {
	columns []column
	format  string
	// isWhole is true if no two rows have equal values, and isExact if rows can collide only if their hashes are equal.
	isWhole bool
	isExact bool
	// hasCustomEquality is that of its index. A row can then collide although its time is new, as under a key on the day.
	hasCustomEquality bool
	// hasDefault is true if its only column has a default, so that its value does not identify a row across executions.
	hasDefault bool
	// indexedRows has exactly the rows that the key covers. It is nil if those are not known.
	indexedRows *filter.Filter
	// conditionIndexes has the positions of the columns that then decide it.
	conditionIndexes []int
	// isPerPartition is true if a partition has an index of its own, so that equal values in another partition do not collide.
	isPerPartition bool
	// rehearsed is nil if the rule has no baseline.
	rehearsed *KeyBaseline
}

func (k *insertedKey) listColumnNames() (names []string) {
	for _, keyColumn := range k.columns {
		names = append(names, keyColumn.name)
	}
	return names
}

func (k *insertedKey) selectValues(row []value) (values []value) {
	for _, keyColumn := range k.columns {
		values = append(values, row[keyColumn.index])
	}
	return values
}

// hashValues takes a value for each of k.columns. It returns false if a NULL keeps them from colliding.
func (k *insertedKey) hashValues(values []value) (hash uint64, canCollide bool) {
	var encoded []byte
	for position, cell := range values {
		if cell.isNull && !k.hasCustomEquality {
			return 0, false
		}
		canonical, isCanonical := k.columns[position].class.Canonicalize([]byte(cell.text))
		if isCanonical {
			cell.text = string(canonical)
		}
		encoded = appendField(encoded, cell.text)
	}
	return xxhash.Sum64(encoded), true
}

// mayCoverRow reports whether row can be in the index of k.
func (k *insertedKey) mayCoverRow(root *table, row []value) bool {
	return k.indexedRows == nil || matchRow(*k.indexedRows, root.ListColumnNames, row) != filter.False
}

// hashInsertion returns the entry of [KeyBaseline.InsertedHashes] for row, whose values of k have this hash. It differs for a row outside a partial index, or in another leaf.
// Under a custom equality, it is the same for the current time of any execution.
func (k *insertedKey) hashInsertion(hash uint64, leaf *catalog.Table, row []value, clock Clock) uint64 {
	if k.hasCustomEquality {
		values := k.selectValues(row)
		for position, cell := range values {
			values[position].text = clock.removeCurrentTime(cell, k.columns[position].kind)
		}
		hash, _ = k.hashValues(values)
	}
	for _, index := range k.conditionIndexes {
		hash = xxhash.Sum64(appendField(binary.BigEndian.AppendUint64(nil, hash), string(newDigest(row[index], kindOther))))
	}
	return k.addPartition(hash, leaf)
}

// addPartition returns hash, or if equal values collide only within a partition, its combination with leaf.
func (k *insertedKey) addPartition(hash uint64, leaf *catalog.Table) uint64 {
	if !k.isPerPartition {
		return hash
	}
	return xxhash.Sum64(appendField(binary.BigEndian.AppendUint64(nil, hash), leaf.QualifiedName))
}

// mayInsert reports whether the file can insert into root.
func (r *Rule) mayInsert(root *catalog.Table) bool {
	_, hasInsert := r.Analysis.Inserts[root.QualifiedName]
	return hasInsert || r.Analysis.HasHiddenWrites
}

// mayRead reports whether the rows of root can determine what the file inserts.
func (r *Rule) mayRead(root *catalog.Table) bool {
	return r.Analysis.HasHiddenReads || slices.Contains(r.Analysis.ReadTables, root.QualifiedName)
}

// readsAnyTable reports whether a customer's write can determine what the file inserts.
func (r *Rule) readsAnyTable() bool {
	return r.Analysis.HasHiddenReads || len(r.Analysis.ReadTables) > 0
}

// listInsertedKeys returns the keys of root that the rule protects.
func (r *Rule) listInsertedKeys(root *catalog.Table) (keys []insertedKey) {
	if !r.mayInsert(root) || r.allowsTable(root) {
		return nil
	}
	addKey := func(index catalog.ConflictKey, leaf *catalog.Table) {
		names := index.Columns
		isWhole := leaf == root && !index.IsPartial
		isExact := !index.HasCustomEquality
		key := r.newInsertedKey(root, names, isWhole, isExact)
		key.isPerPartition = leaf != root && !slices.ContainsFunc(root.ConflictKeys, func(own catalog.ConflictKey) bool { return slices.Equal(own.Columns, names) })
		key.hasCustomEquality = !isExact
		if rows, isKnown := r.Analysis.Inserts[root.QualifiedName].IndexedRows[FormatColumnList(names)]; isWhole {
			key.indexedRows = new(filter.All())
		} else if isKnown {
			key.indexedRows = &rows
		} else {
			for _, name := range r.Analysis.Inserts[root.QualifiedName].ConditionColumns[FormatColumnList(names)] {
				key.conditionIndexes = append(key.conditionIndexes, max(root.FindColumn(name), 0)) // The column can have been dropped since.
			}
		}
		if len(names) > 0 && r.protectsKey(root, key) && !slices.ContainsFunc(keys, func(other insertedKey) bool { return other.format == key.format }) {
			keys = append(keys, key)
		}
	}
	for _, leaf := range slices.Concat([]*catalog.Table{root}, r.catalog.ListLeaves(root.OID)) {
		for _, index := range leaf.ConflictKeys {
			if leaf.RootOID == root.OID {
				addKey(index, leaf)
			}
		}
	}
	return keys
}

func (r *Rule) newInsertedKey(root *catalog.Table, names []string, isWhole, isExact bool) insertedKey {
	key := insertedKey{isWhole: isWhole, isExact: isExact}
	for _, name := range names {
		index := root.FindColumn(name)
		definition := root.Columns[index]
		key.columns = append(key.columns, column{name: name, index: index, kind: getValueKind(definition), class: keyClasses[definition.OutputFunction]})
		key.format += fmt.Sprintf("%q %s;", name, getValueFormat(r.catalog, definition))
		key.isExact = key.isExact && keyClasses[definition.OutputFunction] != "" && definition.IsDeterministic
		key.hasDefault = len(names) == 1 && definition.HasDefault && !definition.IsGenerated && getValueKind(definition) != kindDate
	}
	key.format += fmt.Sprint(key.isWhole, key.isExact)
	return key
}

func (r *Rule) protectsKey(root *catalog.Table, key insertedKey) bool {
	names := key.listColumnNames()
	inserts := r.Analysis.Inserts[root.QualifiedName]
	isGenerated := slices.ContainsFunc(names, func(name string) bool { return slices.Contains(inserts.GeneratedColumns, name) })
	// Many rows can share a value of a partial key, so only a file that reads them can depend on one.
	return !r.allowsColumns(root, names) && (!isGenerated || r.Analysis.HasHiddenWrites) && (key.isWhole || r.mayRead(root))
}

// allowsColumns reports whether names is not empty, and a directive or a declaration allows each of those columns of root.
func (r *Rule) allowsColumns(root *catalog.Table, names []string) bool {
	return len(names) > 0 && matchesAll(names, func(name string) bool {
		return r.hasDirective(root, name) || r.declarations.HasColumn(declaration.Overwrite, root.QualifiedName, name)
	})
}

// listRecordedKeys returns those of listInsertedKeys for which a [Recorder] needs every write to root.
func (r *Rule) listRecordedKeys(root *catalog.Table) (keys []insertedKey) {
	rehearsed := r.Baseline.findTable(root)
	_, hasVisibleInsert := r.Analysis.Inserts[root.QualifiedName]
	for _, key := range r.listInsertedKeys(root) {
		if rehearsed != nil {
			key.rehearsed = rehearsed.findKey(key.format)
		}
		// Hidden code depended on no row of a table that the rehearsal did not use.
		if r.Baseline != nil && key.rehearsed == nil && r.mayRead(root) && (hasVisibleInsert || rehearsed != nil) {
			key.rehearsed = &KeyBaseline{}
		}
		// Under a custom equality, even a constant can have the values of another row.
		if r.Baseline == nil && (r.readsAnyTable() || key.hasCustomEquality) || key.rehearsed != nil && key.rehearsed.canRefuse() {
			keys = append(keys, key)
		}
	}
	return keys
}

// ComparesInserts reports whether an insert into root can break the rule.
func (r *Rule) ComparesInserts(root *catalog.Table) bool {
	return len(r.listRecordedKeys(root)) > 0 || r.ComparesSearchedRows(root)
}

// ReplacesRows is [TableBaseline.HasReplacedRows] of root.
func (r *Rule) ReplacesRows(root *catalog.Table) bool {
	rehearsed := r.Baseline.findTable(root)
	return rehearsed != nil && rehearsed.HasReplacedRows
}

func (t *TableBaseline) findKey(format string) *KeyBaseline {
	index := slices.IndexFunc(t.Keys, func(key KeyBaseline) bool { return key.Format == format })
	if index < 0 {
		return nil
	}
	return &t.Keys[index]
}

// keyID identifies one of table.insertedKeys.
type keyID struct {
	rootOID uint32
	format  string
}

// keyRecord has the hashes of the values of one key in an execution's writes.
type keyRecord struct {
	// oldHashes is of the rows that it updated or deleted. An entry is true if the key certainly covered such a row.
	oldHashes map[uint64]bool
	// Only a rehearsal has these. assignedHashes is of the values that it gave to a row without an insert of its own.
	insertedHashes   []uint64
	reinsertedHashes []uint64
	foldedOldHashes  []uint64
	assignedHashes   []assignedHash
	// insertedPrefix is the text with which the first column begins in all inserted rows.
	insertedPrefix string
	// insertedValues is of the first maxRetainedInserts rows.
	insertedValues [][]value
	isTruncated    bool
}

const maxRetainedInserts = 1000

// mayHaveInserted reports whether the execution can have inserted a value of key that is one of rows.
func (k *keyRecord) mayHaveInserted(key insertedKey, rows filter.Filter) bool {
	return len(k.insertedValues) == maxRetainedInserts ||
		slices.ContainsFunc(k.insertedValues, func(values []value) bool { return isMatch(rows, key.listColumnNames, values) })
}

func (k *keyRecord) clone() *keyRecord {
	copied := *k
	copied.oldHashes = maps.Clone(k.oldHashes)
	copied.insertedValues = slices.Clip(k.insertedValues)
	copied.insertedHashes = slices.Clip(k.insertedHashes)
	copied.reinsertedHashes = slices.Clip(k.reinsertedHashes)
	copied.foldedOldHashes = slices.Clip(k.foldedOldHashes)
	copied.assignedHashes = slices.Clip(k.assignedHashes)
	return &copied
}

// isReleased reports whether a landing has written the row that had this value of key, so that nobody else has deleted it.
// If another row can have the same value, the rehearsal must have shown that such a write precedes the insert.
func (k *keyRecord) isReleased(key insertedKey, hash uint64, leaf *catalog.Table) bool {
	wasCovered, isWritten := k.oldHashes[hash]
	return wasCovered || isWritten && key.rehearsed.ReinsertedHashes.hasHash(key.addPartition(hash, leaf))
}

// classifyHash adds a value that a rehearsal has given to a row of leaf to reinsertedHashes, or returns whether it belongs in insertedHashes.
func (k *keyRecord) classifyHash(key insertedKey, hash uint64, leaf *catalog.Table) (isInserted bool) {
	wasCovered, isWritten := k.oldHashes[hash]
	if isWritten && key.indexedRows == nil {
		k.reinsertedHashes = append(k.reinsertedHashes, key.addPartition(hash, leaf))
		return false
	}
	return !wasCovered
}

// addInsertedValue takes the values of a key, and their hash.
func (k *keyRecord) addInsertedValue(hash uint64, values []value) {
	text := values[0].text
	if len(k.insertedHashes) == 0 {
		k.insertedPrefix = strings.Clone(text)
	}
	if len(k.insertedValues) < maxRetainedInserts {
		// A text can be a part of the text of its whole row.
		retained := slices.Clone(values)
		for index := range retained {
			retained[index].text = strings.Clone(retained[index].text)
		}
		k.insertedValues = append(k.insertedValues, retained)
	}
	for !strings.HasPrefix(text, k.insertedPrefix) {
		k.insertedPrefix = k.insertedPrefix[:len(k.insertedPrefix)-1]
	}
	k.insertedHashes = append(k.insertedHashes, hash)
}

func (r *Recorder) getKeyRecord(root *table, key insertedKey) *keyRecord {
	id := keyID{root.OID, key.format}
	if r.keyRecords[id] == nil {
		r.keyRecords[id] = &keyRecord{oldHashes: map[uint64]bool{}}
	}
	return r.keyRecords[id]
}

// recordOldKeys takes the values of a row of leaf before its first write.
func (r *Recorder) recordOldKeys(root *table, leaf *catalog.Table, row []value) {
	for _, key := range root.insertedKeys {
		record := r.getKeyRecord(root, key)
		hash, canCollide := key.hashValues(key.selectValues(row))
		if canCollide && len(record.oldHashes) >= r.rule.Limits.KeyCount {
			record.isTruncated = true
		} else if canCollide {
			record.oldHashes[hash] = record.oldHashes[hash] || key.indexedRows != nil && isMatch(*key.indexedRows, root.ListColumnNames, row)
		}
		if !key.isExact && r.rule.Baseline == nil && len(record.foldedOldHashes) < r.rule.Limits.KeyCount {
			record.foldedOldHashes = append(record.foldedOldHashes, key.hashFoldedValues(key.selectValues(row)))
		}
		id := keyValue{keyID{root.OID, key.format}, hash}
		if canCollide && r.comparison.assignedKeys[id] != nil && record.isReleased(key, hash, leaf) {
			delete(r.comparison.assignedKeys, id)
			r.comparison.summary = nil
		}
	}
}

// recordNewKeys takes an insert that replaces no deleted row.
func (r *Recorder) recordNewKeys(insert Write) error {
	root := r.getTable(insert.Table)
	r.recordRehearsedRow(root, version{insert.Table, *insert.After}, true)
	if len(root.insertedKeys)+len(root.searches) == 0 {
		return nil
	}
	row, err := root.parseVersion(version{insert.Table, *insert.After})
	if err != nil {
		return err
	}
	if r.rule.Baseline != nil {
		found := r.findReinsertion(root, insert.Table, row)
		if found != nil && found.insertion == insertionOfUnknownKey {
			r.comparison.addUnlistedInsert(found, root.listCollidingColumns(found.columns))
		} else if found != nil {
			r.comparison.untracked.addViolation(found)
			r.comparison.summary = nil
		}
		r.compareSearchedInsert(root, insert.Table, row)
		return nil
	}
	for _, key := range root.insertedKeys {
		record := r.getKeyRecord(root, key)
		values := key.selectValues(row)
		hash, canCollide := key.hashValues(values)
		hasRoom := len(record.insertedHashes)+len(record.reinsertedHashes) < r.rule.Limits.KeyCount
		if canCollide && hasRoom && key.mayCoverRow(root, row) && record.classifyHash(key, hash, insert.Table) {
			record.addInsertedValue(key.hashInsertion(hash, insert.Table, row, r.clock), values)
		}
	}
	return nil
}

// findReinsertion returns nil unless a key of row, which a landing inserts into leaf, may be that of a row that someone has deleted.
func (r *Recorder) findReinsertion(root *table, leaf *catalog.Table, row []value) *violation {
	var existingColumns, unknownColumns []column
	for _, key := range root.insertedKeys {
		values := key.selectValues(row)
		hash, canCollide := key.hashValues(values)
		switch {
		case !canCollide || !key.mayCoverRow(root, row) || r.allowsKey(leaf, key) || r.getKeyRecord(root, key).isReleased(key, hash, leaf):
		case key.rehearsed.InsertedHashes.hasHash(key.hashInsertion(hash, leaf, row, r.clock)):
		case key.rehearsed.ExistingHashes.hasHash(hash):
			existingColumns = append(existingColumns, key.columns...)
		case key.rehearsed.IsComplete && isMatch(key.rehearsed.CoveredRows, key.listColumnNames, values):
		case key.rehearsed.IsFolded && !key.rehearsed.ExistingHashes.hasHash(key.hashFoldedValues(values)):
		case !r.isNewKey(root, key, values):
			unknownColumns = append(unknownColumns, key.columns...)
		}
	}
	columns := slices.Concat(existingColumns, unknownColumns)
	if len(columns) == 0 {
		return nil
	}
	found := &violation{table: root, key: root.formatRowKey(row), columns: columns, current: row[columns[0].index], insertion: insertionOfUnknownKey}
	if len(existingColumns) > 0 {
		found.insertion = insertionOfDeletedKey
	}
	return found
}

// allowsKey reports whether directives allow each column of key in leaf.
func (r *Recorder) allowsKey(leaf *catalog.Table, key insertedKey) bool {
	return matchesAll(key.columns, func(keyColumn column) bool { return r.rule.hasDirective(leaf, keyColumn.name) })
}

// isNewKey reports whether values of key, whose baseline is incomplete, are later than the rehearsal.
func (r *Recorder) isNewKey(root *table, key insertedKey, values []value) bool {
	for position, cell := range values {
		kind := key.columns[position].kind
		if !key.hasCustomEquality && kind != kindDate && r.clock.isStamp(value{isNull: true}, cell, kind) {
			return true
		}
	}
	if key.rehearsed.Prefix != "" && strings.HasPrefix(values[0].text, key.rehearsed.Prefix) {
		return true
	}
	// A default that gave the rehearsal another value is taken for a generator.
	inserts := r.rule.Analysis.Inserts[root.QualifiedName]
	name := key.columns[0].name
	if key.hasDefault && slices.Contains(inserts.DefaultColumns, name) && (len(key.rehearsed.InsertedHashes) > 0 || slices.Contains(inserts.GeneratedColumns, name)) {
		return true
	}
	return key.columns[0].isAbove(values[0], key.rehearsed.Maximum)
}

// isAbove reports whether cell exceeds maximum, which is in the canonical form of c.class, or empty.
func (c column) isAbove(cell value, maximum string) bool {
	canonical, isCanonical := c.class.Canonicalize([]byte(cell.text))
	return maximum != "" && isCanonical && c.class.Compare(canonical, []byte(maximum)) > 0
}

// insertion says why an insert does not pass. It is zero for another write.
type insertion int

const (
	insertionOfDeletedKey insertion = iota + 1
	insertionOfUnknownKey
	insertionAfterRemovedRow
	insertionAfterUnverifiedSearch
)

func (v *violation) describeInsertion() string {
	var names []string
	for _, keyColumn := range v.columns {
		if name := formatColumnName(keyColumn.name); !slices.Contains(names, name) {
			names = append(names, name)
		}
	}
	if v.insertion >= insertionAfterRemovedRow {
		action := fmt.Sprintf("the change would insert a row into %s that the rehearsal did not, after a search by (%s), and ", v.table.QualifiedName, strings.Join(names, ", "))
		if v.insertion == insertionAfterRemovedRow {
			return action + "someone has deleted or changed a row that this search could find"
		}
		if v.otherTableName != "" {
			return action + "someone may have deleted or changed a row of " + v.otherTableName + ", which this search also reads"
		}
		return action + "someone may have deleted a row that this search could find, because those rows are too many to compare, or not readable"
	}
	action := fmt.Sprintf("the change would insert a row into %s whose key (%s)", v.table.QualifiedName, strings.Join(names, ", "))
	if v.insertion == insertionOfDeletedKey {
		return action + " someone has deleted or changed since the rehearsal"
	}
	return action + " the rehearsal did not insert, and someone may have deleted since, because the rehearsal has no comparable list of the table's keys"
}
