package overwrite

// This file says which keys a list of only some rows covers.

import (
	"slices"

	"github.com/pgland/pgland/internal/cluster/changefeed"
	"github.com/pgland/pgland/internal/sql/footprint/filter"
)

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
	return bindFilter(rows, listNames())(values)
}

// bindFilter returns a function that says whether a row with values in the columns names is one of rows.
func bindFilter(rows filter.Filter, names []string) func(values []value) filter.Truth {
	relation := &changefeed.Relation{}
	for _, name := range names {
		relation.Columns = append(relation.Columns, changefeed.Column{Name: name})
	}
	matcher := rows.Bind(relation)
	return func(values []value) filter.Truth {
		tuple := make(changefeed.Tuple, len(values))
		for position, cell := range values {
			tuple[position] = changefeed.Value{Kind: changefeed.ValueText, Text: []byte(cell.text)}
			if cell.isNull {
				tuple[position] = changefeed.Value{Kind: changefeed.ValueNull}
			}
		}
		return matcher.Match(tuple)
	}
}
