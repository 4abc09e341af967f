package overwrite

// This file adds to a baseline what the rule needs to know about the rows that the rehearsal did not write.

import (
	"context"
	"fmt"

	"github.com/pgland/pgland/internal/sql/catalog"
)

// A search for values reads at most minSearchedRows rows, and searchedRowsPerWrite more for each write of the rehearsal.
const (
	minSearchedRows      = 100_000
	searchedRowsPerWrite = 10
)

// FindEmptyColumns sets [ColumnBaseline.CoversAllValues] in baseline. querier is in the transaction of its rehearsal, which has made writeCount writes.
func (r *Rule) FindEmptyColumns(ctx context.Context, querier catalog.Querier, baseline Baseline, writeCount int64) error {
	for name, rehearsed := range baseline {
		for index := range rehearsed.Columns {
			summary := &rehearsed.Columns[index]
			if !summary.IsAtRisk || summary.HasValue && len(summary.AddedKeyHashes) == 0 {
				continue
			}
			err := querier.QueryRow(ctx, `SELECT pgland.has_only_own_values($1, $2, $3)`,
				rehearsed.OID, summary.Name, minSearchedRows+searchedRowsPerWrite*writeCount).Scan(&summary.CoversAllValues)
			if err != nil {
				return fmt.Errorf("search the column %s of %s for values: %w", summary.Name, name, err)
			}
		}
	}
	return nil
}
