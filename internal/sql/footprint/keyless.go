package footprint

import (
	"context"

	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/internal/sql/catalog"
)

// TupleSet holds the rows that a live read matched in a table without a key. The
// change feed does not say which rows of such a table a commit has deleted.
type TupleSet struct {
	// Query counts the rows that have one of TupleIDs and still match.
	Query    string
	TupleIDs []string
}

// HasLostRows reports whether one of the rows was deleted.
func (s *TupleSet) HasLostRows(ctx context.Context, querier catalog.Querier) (bool, error) {
	var rowCount int
	err := querier.QueryRow(ctx, s.Query, pgx.QueryExecModeExec, s.TupleIDs).Scan(&rowCount)
	return rowCount != len(s.TupleIDs), err
}
