package footprint

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/internal/sql/catalog"
)

// maxTupleCount limits a [TupleSet] to what a fence can fetch in about a millisecond.
const maxTupleCount = 2000

// TupleSet holds the rows that a live read matched in a table without a key. The
// change feed does not say which rows of such a table a commit has deleted.
type TupleSet struct {
	// query counts the rows that have one of tupleIDs and still match.
	query    string
	tupleIDs []string
}

// HasLostRows reports whether one of the rows was deleted.
func (s *TupleSet) HasLostRows(ctx context.Context, querier catalog.Querier) (bool, error) {
	var rowCount int
	err := querier.QueryRow(ctx, s.query, pgx.QueryExecModeExec, s.tupleIDs).Scan(&rowCount)
	return rowCount != len(s.tupleIDs), err
}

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
		source += " AND " + read.Residual.condition
		readRows = p.readRowsInSession
	}
	tuples := &TupleSet{query: "SELECT pg_catalog.count(*) FROM " + source + " AND ctid = ANY ($1::pg_catalog.tid[])"}
	failure := readRows(fmt.Sprintf("SELECT ctid AS tuple_id FROM %s LIMIT %d", source, maxTupleCount+1), func(values [][]byte) {
		tuples.tupleIDs = append(tuples.tupleIDs, string(values[0]))
	})
	if failure == "" && len(tuples.tupleIDs) <= maxTupleCount {
		read.Tuples = tuples
	}
}
