package overwrite

// This file says which keys a list of only some rows covers.

import (
	"slices"

	"github.com/pgland/pgland/internal/base/sliceset"
	"github.com/pgland/pgland/internal/cluster/changefeed"
	"github.com/pgland/pgland/internal/sql/footprint/filter"
)

// findCoveredRows returns [KeyBaseline.CoveredRows] for a list of s.readRows. It has only the reads that test no column outside key.
func (s *keySearch) findCoveredRows(key insertedKey) filter.Filter {
	return filter.Or(slices.DeleteFunc(slices.Clone(s.keyReads), func(read filter.Filter) bool {
		return !key.isExact || !sliceset.ContainsAll(key.listColumnNames(), read.ListColumns())
	})...)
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
