package seal

import (
	"bytes"
	"fmt"
	"math/bits"
	"reflect"
	"slices"
	"strings"

	"github.com/pgland/pgland/internal/cluster/changefeed"
	"github.com/pgland/pgland/internal/sql/footprint"
	"github.com/pgland/pgland/internal/sql/footprint/filter"
)

// watchedRead tests changes against one read of a footprint.
type watchedRead struct {
	footprint.Read
	table footprint.Table
	since *Since
	route route
	// slot and lastChangeNumber belong to the router.
	slot             int
	lastChangeNumber uint64
	// keyBits has one bit set for each key hash of the baseline. It is a fraction
	// of the baseline's size, so it rejects most keys without a cache miss.
	keyBits []uint64
	// bindings is keyed by leaf OID. lastBinding caches its most recent entry.
	bindings    map[uint32]*binding
	lastBinding *binding
	tally       tally
	candidates  candidates
}

// binding holds the positions of a read's columns in the tuples of one relation.
type binding struct {
	relation *changefeed.Relation
	matcher  filter.Matcher
	// keyMatcher tests a tuple of which only the replica identity is known.
	keyMatcher filter.Matcher
	// These are parallel to the Columns of the Read, its Baseline and its Residual.
	// A column that the relation lacks has the index -1.
	columnIndexes, baselineIndexes, residualIndexes []int
	// dependsOnlyOnKey is true if no update that keeps the key can matter.
	dependsOnlyOnKey bool
	// hasBaseline is true if the baseline's keys are this relation's.
	hasBaseline bool
}

func newWatchedRead(read footprint.Read, table footprint.Table, since *Since) *watchedRead {
	watched := &watchedRead{Read: read, table: table, since: since, route: chooseRoute(read, table.Identity)}
	if read.Baseline != nil {
		const rowsPerWord = 4
		watched.keyBits = make([]uint64, 1<<bits.Len(uint(read.Baseline.CountRows()/rowsPerWord)))
		for index := range read.Baseline.CountRows() {
			word, mask := watched.locateKeyBit(read.Baseline.GetKeyHash(index))
			*word |= mask
		}
	}
	return watched
}

func (r *watchedRead) locateKeyBit(keyHash uint64) (word *uint64, mask uint64) {
	return &r.keyBits[keyHash/64&uint64(len(r.keyBits)-1)], 1 << (keyHash % 64)
}

func (r *watchedRead) findRecordedRow(keyHash uint64) footprint.BaselineRow {
	if word, mask := r.locateKeyBit(keyHash); *word&mask == 0 {
		return nil
	}
	return r.Baseline.FindRow(keyHash)
}

func (r *watchedRead) copyDefinition() *watchedRead {
	return &watchedRead{Read: r.Read, table: r.table, since: r.since, route: r.route, keyBits: r.keyBits}
}

// hasSameRows reports whether the same changes conflict with both reads, given
// that r includes other.
func (r *watchedRead) hasSameRows(other *watchedRead) bool {
	return (r.Baseline == nil) == (other.Baseline == nil) && reflect.DeepEqual(r.Filter, other.Filter)
}

func (r *watchedRead) getByteCount() int {
	if r.Baseline == nil {
		return r.Filter.EstimateBytes()
	}
	return r.Filter.EstimateBytes() + len(r.Baseline.Rows) + 8*len(r.keyBits)
}

func (r *watchedRead) getBinding(row *rowChange) *binding {
	relation := row.Relation
	if r.lastBinding != nil && r.lastBinding.relation == relation {
		return r.lastBinding
	}
	if r.lastBinding = r.bindings[relation.OID]; r.lastBinding != nil && r.lastBinding.relation == relation {
		return r.lastBinding
	}
	var keyNames []string
	for _, index := range row.keyIndexes {
		keyNames = append(keyNames, relation.Columns[index].Name)
	}
	isKey := func(name string) bool { return slices.Contains(keyNames, name) }
	bound := &binding{
		relation: relation, matcher: r.Filter.Bind(relation), keyMatcher: r.Filter.Project(isKey).Bind(relation),
		dependsOnlyOnKey: !r.HasAllColumns && len(slices.DeleteFunc(slices.Concat(r.Columns, r.Filter.ListColumns()), isKey)) == 0,
		hasBaseline:      r.Baseline != nil && (len(r.Baseline.Rows) == 0 || slices.Equal(keyNames, r.table.Identity)),
	}
	if bound.columnIndexes = findColumns(relation, r.Columns); bound.hasBaseline {
		bound.baselineIndexes = findColumns(relation, r.Baseline.Columns)
	}
	if r.Residual != nil {
		bound.residualIndexes = findColumns(relation, r.Residual.Columns)
	}
	if r.bindings == nil {
		r.bindings = map[uint32]*binding{}
	}
	r.bindings[relation.OID], r.lastBinding = bound, bound
	return bound
}

func findColumns(relation *changefeed.Relation, names []string) (indexes []int) {
	for _, name := range names {
		indexes = append(indexes, filter.FindColumn(relation, name))
	}
	return indexes
}

// defersToResidual reports whether the residual will decide about a change that
// would otherwise be a conflict of the kind found.
func (r *watchedRead) defersToResidual(found cause, row *rowChange) bool {
	if r.Residual == nil || row.Relation == nil {
		return false
	}
	indexes := r.getBinding(row).residualIndexes
	if row.Relation.HasFullIdentity && row.Old != nil {
		return r.candidates.add(row.Old, indexes) && (row.New == nil || r.candidates.add(row.New, indexes))
	}
	if found != causeAdded {
		return false
	}
	// The previous version was not recorded. If only the residual explains that, the same values fail again.
	isUnchanged := r.Baseline != nil && r.Baseline.CoversResidual && !row.changesKey &&
		!slices.ContainsFunc(indexes, func(index int) bool { return index < 0 || row.New[index].Kind != changefeed.ValueUnchanged })
	return isUnchanged || r.candidates.add(row.New, indexes)
}

// evaluateChange counts row if it conflicts with the read.
func (r *watchedRead) evaluateChange(commit transaction, row *rowChange) {
	if !r.since.includes(commit) {
		return
	}
	if r.IgnoresDeletes && (row.IsDeleteOnly || row.Operation == changefeed.OperationDelete) {
		return
	}
	if row.IsDeleteOnly && r.Tuples != nil {
		r.candidates.hasDeletes = true
		return
	}
	found := causeUnknownRows
	if row.Relation != nil {
		found = r.findCause(r.getBinding(row), row)
	}
	if found == 0 || r.defersToResidual(found, row) {
		return
	}
	r.tally.countChange(found, commit)
	if row.Relation != nil && len(row.keyIndexes) > 0 && len(r.tally.keys) < maxSampleKeys {
		r.tally.keys = addSamples(r.tally.keys, maxSampleKeys, row.formatKey())
	}
}

func (r *watchedRead) findCause(bound *binding, row *rowChange) cause {
	if row.Operation == changefeed.OperationInsert {
		if r.IgnoresInserts || bound.matcher.Match(row.New) == filter.False {
			return 0
		}
		return causeAdded
	}
	if row.Relation.HasFullIdentity && row.Old != nil {
		return r.compareVersions(bound, row)
	}
	isDelete := row.Operation == changefeed.OperationDelete
	keepsKey := !isDelete && !row.changesKey
	mayHaveMatched := bound.keyMatcher.Match(row.GetOldKey()) != filter.False
	if keepsKey && (!mayHaveMatched || bound.dependsOnlyOnKey) {
		return 0
	}
	matchesNow := filter.False
	if !isDelete {
		matchesNow = bound.matcher.Match(row.New)
	}
	var recorded footprint.BaselineRow
	switch {
	case !mayHaveMatched:
	case !bound.hasBaseline || !row.isKeyKnown:
		return causeUnknownUpdate
	default:
		recorded = r.findRecordedRow(row.getKeyHash())
	}
	switch {
	case recorded == nil && mayHaveMatched && r.IgnoresInserts && matchesNow == filter.False: // The execution can have read a row that was inserted after the baseline.
		return causeRemoved
	case recorded == nil && matchesNow == filter.False:
		return 0
	case recorded == nil:
		return causeAdded
	case !keepsKey || matchesNow == filter.False:
		return causeRemoved
	case r.HasAllColumns || matchesNow == filter.Maybe:
		return causeUnknownUpdate
	}
	return r.compareWithBaseline(bound, recorded, row.New)
}

// compareWithBaseline accepts an unchanged TOAST value: if it differs from the
// baseline, then the update that changed it was a conflict.
func (r *watchedRead) compareWithBaseline(bound *binding, recorded footprint.BaselineRow, tuple changefeed.Tuple) (found cause) {
	for position, index := range bound.baselineIndexes {
		switch {
		case index < 0 || tuple[index].Kind == changefeed.ValueAbsent:
			found |= causeUnknownUpdate
		case tuple[index].Kind != changefeed.ValueUnchanged && footprint.HashValue(tuple[index]) != recorded.GetValueHash(position):
			found |= causeChanged
			r.tally.columns = addSamples(r.tally.columns, len(tuple), r.Baseline.Columns[position])
		}
	}
	return found
}

// compareVersions handles REPLICA IDENTITY FULL, which provides the old row.
func (r *watchedRead) compareVersions(bound *binding, row *rowChange) (found cause) {
	before, after := bound.matcher.Match(row.Old), filter.False
	if row.New != nil {
		after = bound.matcher.Match(row.New)
	}
	switch {
	case before == filter.False && after == filter.False:
		return 0
	case before == filter.False:
		return causeAdded
	case after == filter.False:
		return causeRemoved
	case before == filter.Maybe || after == filter.Maybe || r.HasAllColumns:
		return causeUnknownUpdate
	}
	for position, index := range bound.columnIndexes {
		if index < 0 || !isSameValue(row.Old[index], row.New[index]) {
			found = causeChanged
			r.tally.columns = addSamples(r.tally.columns, len(r.Columns), r.Columns[position])
		}
	}
	return found
}

func isSameValue(before, after changefeed.Value) bool {
	return after.Kind == changefeed.ValueUnchanged ||
		before.Kind == after.Kind && before.Kind != changefeed.ValueAbsent && bytes.Equal(before.Text, after.Text)
}

// rowChange is a change with the facts that every test of it needs.
type rowChange struct {
	*changefeed.Change
	// keyIndexes gives the positions of the replica identity columns, ordered by name.
	keyIndexes []int
	// isKeyKnown is false if the change has no key, or if one of its values is missing.
	isKeyKnown bool
	changesKey bool
	keyHash    uint64
}

// keyIndexCache holds rowChange.keyIndexes by leaf OID.
type keyIndexCache map[uint32]relationKey

type relationKey struct {
	relation *changefeed.Relation
	indexes  []int
}

func (c keyIndexCache) newRowChange(change *changefeed.Change) rowChange {
	row, relation := rowChange{Change: change}, change.Relation
	if relation == nil {
		return row
	}
	key := c[relation.OID]
	if key.relation != relation {
		key = relationKey{relation: relation}
		for index, column := range relation.Columns {
			if column.IsIdentity && !relation.HasFullIdentity {
				key.indexes = append(key.indexes, index)
			}
		}
		slices.SortFunc(key.indexes, func(left, right int) int {
			return strings.Compare(relation.Columns[left].Name, relation.Columns[right].Name)
		})
		c[relation.OID] = key
	}
	row.keyIndexes, row.isKeyKnown = key.indexes, len(key.indexes) > 0
	for _, index := range key.indexes {
		row.isKeyKnown = row.isKeyKnown && change.GetOldKey()[index].Kind == changefeed.ValueText
		row.changesKey = row.changesKey || change.Old != nil && change.New != nil && !isSameValue(change.Old[index], change.New[index])
	}
	// Without a key, nothing says that the row is the same.
	row.changesKey = row.changesKey || len(key.indexes) == 0 && change.Operation == changefeed.OperationUpdate
	return row
}

func (r *rowChange) getKeyHash() uint64 {
	if r.keyHash == 0 {
		r.keyHash = footprint.HashKey(r.RelationOID, r.GetOldKey(), r.keyIndexes)
	}
	return r.keyHash
}

// formatKey returns the key as "id=4", with the columns in table order.
func (r *rowChange) formatKey() string {
	const maxValueLength = 64
	var parts []string
	for _, index := range slices.Sorted(slices.Values(r.keyIndexes)) {
		parts = append(parts, fmt.Sprintf("%s=%.*s", r.Relation.Columns[index].Name, maxValueLength, r.GetOldKey()[index].Text))
	}
	return strings.Join(parts, ", ")
}
