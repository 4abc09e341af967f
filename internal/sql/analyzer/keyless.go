package analyzer

import (
	"fmt"

	"github.com/pgland/pgland/internal/sql/catalog"
	"github.com/pgland/pgland/internal/sql/footprint"
)

// maxTupleCount limits a [TupleSet] to what a fence can fetch in about a millisecond.
const maxTupleCount = 2000

// canRecordTuples reports whether only a customer can delete rows of read unnoticed.
func (a *Analysis) canRecordTuples(read *plannedRead) bool {
	table := read.first.table
	return read.first.kind == accessScan && table.Coverage == catalog.CoverageKeyless && len(table.ChildOIDs) == 0 &&
		len(a.getWriteSet(table).targets) == 0 && !read.IgnoresDeletes && !read.Filter.IsNone()
}

// recordTuples sets read.Tuples, unless it has too many rows.
func (p *prober) recordTuples(read *plannedRead) {
	source := read.first.table.QualifiedName + " WHERE " + read.Filter.FormatSQL()
	readRows := p.readRows
	if read.Residual != nil {
		source += " AND " + read.Residual.Condition
		readRows = p.readRowsInSession
	}
	tuples := &footprint.TupleSet{Query: "SELECT pg_catalog.count(*) FROM " + source + " AND ctid = ANY ($1::pg_catalog.tid[])"}
	failure := readRows(fmt.Sprintf("SELECT ctid AS tuple_id FROM %s LIMIT %d", source, maxTupleCount+1), func(values [][]byte) {
		tuples.TupleIDs = append(tuples.TupleIDs, string(values[0]))
	})
	if failure == "" && len(tuples.TupleIDs) <= maxTupleCount {
		read.Tuples = tuples
	}
}
