package relational

import (
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"
)

const (
	// maxIndexedRows limits a table that gets a valueIndex, which takes about 150 bytes a row.
	maxIndexedRows = 1_000_000
	// scannedRowsPerLookup is about the number of rows that a scan reads in the time of one lookup by key.
	scannedRowsPerLookup = 50
	minLookupLimit       = 1000
	// pagesPerQuery keeps each query that creates an index short.
	pagesPerQuery = 1000

	textComparableTypes = "smallint,integer,bigint,pg_catalog.text,pg_catalog.varchar,pg_catalog.uuid,pg_catalog.date,boolean"
)

// valueIndex stands in for an index that a table lacks. It finds the keys of the rows
// that have, or since its creation have had, given values of some expressions.
// Without it, each changed row that is joined or grouped by them would cost a scan.
type valueIndex struct {
	scan   *scan
	values []string
	// conditions selects the indexed rows.
	conditions []string
	// rangeTime is the time around which a clock range lies.
	rangeTime time.Time
	// maxKeyCount limits the result of a lookup.
	maxKeyCount int

	// mutex protects keys, which copies of a State share. keys is nil if they are incomplete,
	// or if the expressions have types whose equality is not that of their text.
	mutex sync.Mutex
	keys  map[uint64][]Row
}

// newIndexQuery returns, for each of rows, the comparable texts of values and then
// columns. A text is empty for NULL, and NULL if its type's equality is not that of text.
func newIndexQuery(rows selection, values []string, columns []*column) Query {
	texts := mapSlice(values, func(value string) string {
		return fmt.Sprintf(`CASE WHEN pg_catalog.pg_typeof(COALESCE(%[1]s, NULL)) OPERATOR(pg_catalog.=) ANY ('{%[2]s}'::pg_catalog.regtype[])
			AND pg_catalog.pg_collation_for((%[1]s)::pg_catalog.text) OPERATOR(pg_catalog.=) '"default"' THEN pg_catalog.concat(%[1]s) END`, value, textComparableTypes)
	})
	return Query{SQL: rows.formatQuery(append(texts, listTextValues(columns)...)) + formatRowLimit(), ColumnCount: len(values) + len(columns)}
}

func newValueIndex(source *scan, values, conditions []string) *valueIndex {
	return &valueIndex{
		scan: source, values: values, conditions: conditions, keys: map[uint64][]Row{},
		maxKeyCount: min(maxIndexedRows, max(minLookupLimit, source.input.relation.RowCount/scannedRowsPerLookup)),
	}
}

// newQuery returns the index entries of the rows that satisfy condition.
func (x *valueIndex) newQuery(state *State, condition string) Query {
	keyColumns := x.scan.listLocators()
	rows := x.scan.selectColumns(state, unite(listUsed(x.scan.columns), keyColumns, x.scan.findColumns(systemColumns)))
	return newIndexQuery(rows.addConditions(condition).addConditions(x.conditions...), x.values, keyColumns)
}

// listQueries returns queries for all entries.
func (x *valueIndex) listQueries(state *State) []Query {
	if len(x.values) == 0 {
		query := x.newQuery(state, "true")
		query.SQL = fmt.Sprintf("SELECT * FROM (%s) LIMIT %d", query.SQL, x.maxKeyCount+1)
		return []Query{query}
	}
	var queries []Query
	location := x.scan.findColumns(systemColumns)[0].name
	pageCount := x.scan.input.relation.PageCount
	for page := 0; page <= pageCount; page += pagesPerQuery {
		condition := fmt.Sprintf("%s OPERATOR(pg_catalog.>=) '(%d,0)'", location, page)
		if page+pagesPerQuery <= pageCount {
			condition += fmt.Sprintf(" AND %s OPERATOR(pg_catalog.<) '(%d,0)'", location, page+pagesPerQuery)
		}
		queries = append(queries, x.newQuery(state, condition))
	}
	return queries
}

func hashValues(values Row) uint64 {
	return xxhash.Sum64String(Row(mapSlice(values, func(value *string) *string {
		if value == nil {
			return new("")
		}
		return value
	})).Encode())
}

// add adds rows of newQuery.
func (x *valueIndex) add(rows []Row) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	for _, row := range rows {
		values := row[:len(x.values)]
		if x.keys == nil || slices.Contains(values, nil) {
			x.keys = nil
			return
		}
		hash := hashValues(values)
		// A longer list is never used.
		if len(x.keys[hash]) <= x.maxKeyCount {
			x.keys[hash] = append(x.keys[hash], row[len(values):])
		}
	}
}

func (x *valueIndex) discardKeys() {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	x.keys = nil
}

// findKeys returns a superset of the keys of the rows that have one of values.
func (x *valueIndex) findKeys(values []Row) (keys []Row, isFound bool) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	for _, row := range removeDuplicateRows(values) {
		hash := hashValues(row)
		if len(keys)+len(x.keys[hash]) > x.maxKeyCount {
			return nil, false
		}
		if len(x.keys[hash]) > 1 {
			x.keys[hash] = removeDuplicateRows(x.keys[hash])
		}
		keys = append(keys, x.keys[hash]...)
	}
	return keys, x.keys != nil
}

// listKeys returns the keys of all entries.
func (x *valueIndex) listKeys() []Row {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	return slices.Concat(slices.Collect(maps.Values(x.keys))...)
}

// canIndex reports whether a valueIndex may serve the scan in state.
func (s *scan) canIndex(state *State) bool {
	return state.transition != nil && s.isIndexable(state.transition.states[0]) && s.isIndexable(state.transition.states[1])
}

func (s *scan) isIndexable(state *State) bool {
	table := s.input.relation
	return s.input.Kind == InputTable && state.Sources[s.input] == "" && table.IsKeyUnique && table.RowCount >= state.MinIndexedRows
}

// lookUp returns restrictions on the scan's key that original implies, or nil if the
// table has an index for it or no valueIndex helps.
func (s *scan) lookUp(state *State, original restriction) []restriction {
	if !s.canIndex(state) || s.input.relation.RowCount > maxIndexedRows || slices.ContainsFunc(original.terms, s.hasIndexFor) {
		return nil
	}
	terms := filterSlice(original.terms, func(term term) bool { return term.operator == builtInEquality && len(listReferences(term.value)) > 0 })
	if len(terms) == 0 {
		return nil
	}
	index := state.transition.getIndex(s, mapSlice(terms, func(term term) string { return term.value.format(state) }))
	if index == nil {
		return nil
	}
	values := selectValues(original.keys, mapSlice(terms, func(term term) int { return term.index }))
	if original.query != "" {
		values = state.transition.readState(state, newIndexQuery(selection{from: "(" + original.query + ")"}, listKeyNames(terms), nil))
		if slices.ContainsFunc(values, func(row Row) bool { return slices.Contains(row, nil) }) {
			return nil
		}
	}
	keys, isFound := index.findKeys(values)
	if !isFound {
		return nil
	}
	return restrictToKeys(s.listLocators(), keys)
}

// hasIndexFor reports whether an index of the table begins with the term's column,
// or has an expression on it. A cast of varchar to text needs no index of its own.
func (s *scan) hasIndexFor(condition term) bool {
	return slices.ContainsFunc(listReferences(condition.value), func(reference *column) bool {
		name := s.getColumnName(reference)
		if condition.value.isColumnOrItsText() {
			return slices.Contains(s.input.relation.LeadingColumns, name)
		}
		return slices.Contains(s.input.relation.ExpressionColumns, name)
	})
}

// getIndex returns the index of source by values, or nil. Creating one costs several
// scans, so that happens in the second transition that needs it.
func (t *transition) getIndex(source *scan, values []string) *valueIndex {
	name := joinList(values)
	indexes := t.states[1].indexes
	_, wasNeeded := t.states[0].indexes[name]
	index := indexes[name]
	if index == nil && wasNeeded && !t.states[1].IsUrgent {
		index = newValueIndex(source, values, nil)
		var pending pendingReads
		t.queueIndexEntries(&pending, index, 0)
		t.queueIndexUpdates(&pending, index)
		t.readPending(&pending)
	}
	indexes[name] = index
	return index
}

// queueIndexEntries adds all entries of the state at side to index.
func (t *transition) queueIndexEntries(pending *pendingReads, index *valueIndex, side int) {
	queries := index.listQueries(t.states[side])
	if len(queries) == 1 {
		pending.add(side, queries[0], index.add)
		return
	}
	// VACUUM FULL or CLUSTER between two queries moves rows into the pages that have been read.
	fileNodeQuery := newFileNodeQuery(index.scan.input.LeafOIDs)
	var initialFileNodes []Row
	pending.add(side, fileNodeQuery, func(rows []Row) { initialFileNodes = rows })
	for _, query := range queries {
		pending.add(side, query, index.add)
	}
	pending.add(side, fileNodeQuery, func(rows []Row) {
		if len(listDifferentRows(initialFileNodes, rows)) > 0 {
			index.discardKeys()
		}
	})
}

func newFileNodeQuery(tableOIDs []uint32) Query {
	oids := joinList(mapSlice(tableOIDs, func(oid uint32) string { return fmt.Sprint(oid) }))
	return Query{SQL: "SELECT pg_catalog.pg_relation_filenode(pg_catalog.unnest('{" + oids + "}'::pg_catalog.oid[]))::pg_catalog.text", ColumnCount: 1}
}

// queueIndexUpdates adds the entries that index lacks in the later state. It reads later batches at once.
func (t *transition) queueIndexUpdates(pending *pendingReads, index *valueIndex) {
	newUpdate := func(keys []Row) Query {
		return index.newQuery(t.states[1], restrictToKeys(index.scan.listLocators(), keys)[0].format(t.states[1]))
	}
	changes := t.tables[index.scan.input.OID]
	if changes.IsUnknown {
		t.queueIndexEntries(pending, index, 1)
		return
	}
	if len(changes.Keys) > 0 {
		pending.add(1, newUpdate(changes.Keys), index.add)
	}
	for _, listKeys := range changes.LaterBatches {
		index.add(t.readAfter(newUpdate(listKeys()))[0])
	}
}
