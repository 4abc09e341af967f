package overwrite

// This file extends the keys of a table by the columns in which a file searches it before an insert, as in
// INSERT ... WHERE NOT EXISTS. It also says which keys a list of only some rows covers.

import (
	"context"
	"maps"
	"slices"
	"strings"

	"github.com/pgland/pgland/internal/cluster/changefeed"
	"github.com/pgland/pgland/internal/sql/catalog"
	"github.com/pgland/pgland/internal/sql/footprint/filter"
)

// Lookup is a search of a table by columns that are no unique key. They count as one if the rehearsal inserts no values that it finds.
type Lookup struct {
	Columns []string `json:"columns"`
	// Rows covers the rows that the search finds in any execution. Only a rehearsal needs it.
	Rows filter.Filter `json:"-"`
	// ClockColumns lists the columns that the search compares with the current time, which Rows does not restrict. Only a rehearsal needs it.
	ClockColumns []string `json:"-"`
}

// listLookupKeys returns a key for each [Lookup] of root that the rule protects.
func (r *Rule) listLookupKeys(root *catalog.Table) (keys []insertedKey) {
	for _, lookup := range r.Analysis.Inserts[root.QualifiedName].Lookups {
		if slices.ContainsFunc(lookup.Columns, func(name string) bool { return root.FindColumn(name) < 0 }) {
			continue // The search is of a table that inherits from root.
		}
		key := r.newInsertedKey(root, lookup.Columns, false, false)
		key.lookup = &lookup
		key.format += " lookup"
		if r.protectsKey(root, key) {
			keys = append(keys, key)
		}
	}
	return keys
}

// HasLookups reports whether a [Lookup] can refuse an insert into root.
func (r *Rule) HasLookups(root *catalog.Table) bool {
	return slices.ContainsFunc(r.listRecordedKeys(root), func(key insertedKey) bool { return key.lookup != nil })
}

// foldLookupText makes texts equal that a search such as lower(email) = lower(...) does not tell apart.
func foldLookupText(text string) string { return strings.ToLower(strings.TrimSpace(text)) }

// describeLookup is describeKey for a key with a lookup. It returns false if its columns do not identify a row for this file.
func (s *keySearch) describeLookup(ctx context.Context, key insertedKey, record *keyRecord) (described KeyBaseline, isKey bool, err error) {
	rows := key.lookup.Rows.Project(func(name string) bool { return s.root.FindColumn(name) >= 0 })
	if len(key.lookup.ClockColumns) > 0 && !s.exactReadRows.IsNone() {
		rows = filter.And(rows, s.exactReadRows.Project(func(name string) bool { return slices.Contains(key.lookup.ClockColumns, name) }))
	}
	hashes, isListed, err := s.listHashesIfCheap(ctx, key, rows)
	if err == nil && !isListed {
		hashes, _, err = s.listHashesIfCheap(ctx, key, filter.And(rows, s.exactReadRows))
	}
	// The values of a row that the rehearsal has written and then inserted again pass, because shadow can have those writes in two batches.
	described = KeyBaseline{
		Columns: key.listColumnNames(), Format: key.format, IsComplete: true, InsertedHashes: newHashList(record.insertedHashes),
		ExistingHashes: newHashList(slices.AppendSeq(slices.Clone(hashes), maps.Keys(record.oldHashes))), ReinsertedHashes: newHashList(record.reinsertedHashes),
	}
	described.RetainedHashes = newHashList(slices.DeleteFunc(slices.Clone(hashes), func(hash uint64) bool {
		_, isWritten := record.oldHashes[hash]
		return !isWritten
	}))
	return described, described.canRefuse() && !slices.ContainsFunc(hashes, described.InsertedHashes.hasHash), err
}

// listHashesIfCheap is listHashes for rows that may have no index. It returns false if their search would exceed the cost of s.rowLimit rows.
func (s *keySearch) listHashesIfCheap(ctx context.Context, key insertedKey, rows filter.Filter) (hashes []uint64, isListed bool, err error) {
	isCheap := rows.IsAll()
	if !isCheap {
		err = s.querier.QueryRow(ctx, `SELECT pgland.is_search_cheap($1, $2, $3)`, s.root.OID, rows.FormatSQL(), s.rowLimit).Scan(&isCheap)
	}
	if err != nil || !isCheap {
		return nil, false, err
	}
	return s.listHashes(ctx, key, rows.FormatSQL())
}

// findCoveredRows returns [KeyBaseline.CoveredRows] for a list of s.readRows.
func (s *keySearch) findCoveredRows(key insertedKey, record *keyRecord) filter.Filter {
	names := key.listColumnNames()
	// A search for a day or a time finds other rows in each execution.
	isTime := func(name string) bool {
		return getValueKind(s.root.Columns[s.root.FindColumn(name)]) >= kindTimestampWithZone
	}
	var filters []filter.Filter
	for _, read := range s.keyReads {
		if !read.IsAll() && matchesAll(read.ListColumns(), func(name string) bool { return slices.Contains(names, name) }) {
			filters = append(filters, read.Project(func(name string) bool { return !isTime(name) }))
		}
	}
	covered := filter.Or(filters...)
	switch {
	case len(filters) == 0 && len(s.keyReads) > 0 || !key.isExact || !s.inserts.IsSearched:
	case s.inserts.SearchedRows.Implies(covered): // No execution searches another key.
	case record.firstInsertedValues != nil && !isMatch(covered, key.listColumnNames, record.firstInsertedValues): // The file inserts keys without a search for them.
	default:
		return covered
	}
	return filter.All()
}

// isMatch reports whether every row that has these values, in the columns that listNames returns, is one of rows.
func isMatch(rows filter.Filter, listNames func() []string, values []value) bool {
	return matchRow(rows, listNames, values) == filter.True
}

func matchRow(rows filter.Filter, listNames func() []string, values []value) filter.Truth {
	if rows.IsAll() {
		return filter.True
	}
	relation := &changefeed.Relation{}
	var tuple changefeed.Tuple
	for position, name := range listNames() {
		cell := values[position]
		relation.Columns = append(relation.Columns, changefeed.Column{Name: name})
		tuple = append(tuple, changefeed.Value{Kind: changefeed.ValueText, Text: []byte(cell.text)})
		if cell.isNull {
			tuple[position] = changefeed.Value{Kind: changefeed.ValueNull}
		}
	}
	matcher := rows.Bind(relation)
	return matcher.Match(tuple)
}
