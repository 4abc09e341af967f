package footprint

import (
	"context"

	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/internal/sql/catalog"
)

// Residual is the part of a read's condition that a filter cannot express, but that
// depends on the row alone. The database evaluates it on the rows of the change feed.
type Residual struct {
	Columns []string
	// Condition refers to Columns by their bare names.
	Condition string
	// Query evaluates it, with one text array for each of Columns.
	Query string
}

// MatchesAny reports whether a row satisfies r. values has, for each of r.Columns,
// the rows' values in text. querier must be in the transaction that executed the proposal.
func (r *Residual) MatchesAny(ctx context.Context, querier catalog.Querier, values [][]*string) (isMatch bool, err error) {
	arguments := []any{pgx.QueryExecModeExec}
	for _, columnValues := range values {
		arguments = append(arguments, columnValues)
	}
	err = querier.QueryRow(ctx, r.Query, arguments...).Scan(&isMatch)
	return isMatch, err
}
