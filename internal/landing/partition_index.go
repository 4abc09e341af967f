package landing

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/internal/decompose"
)

// maxIndexedRows bounds the memory of a partitionIndex, at about 200 MB.
const maxIndexedRows = 1_000_000

// partitionIndex stands in for a missing index on the expression of a partitioning.
// It has every key that was in a partition of the root table in any of the tracker's
// snapshots, so a query can find the partition's rows by key.
type partitionIndex struct {
	queries *decompose.PartitionQueries
	keys    map[decompose.Partition][]string
}

// buildIndex sets t.index, unless the root table is too large or has no simple key.
func (t *partitionTracker) buildIndex(ctx context.Context) error {
	root := t.partitioning.Sources[t.partitioning.RootSource]
	if len(root.Table.Key) != 1 {
		return nil
	}
	queries, err := t.partitioning.BuildQueriesByKey()
	if err != nil {
		return wrapRewriteError(err)
	}
	rows, err := t.cursor.evaluate(ctx, t.session.GetConnection(), newColumnQuery(fmt.Sprintf("%s LIMIT %d", root.FormatKeys(false), maxIndexedRows+1), 2), nil)
	if err == nil && rows.countRows() <= maxIndexedRows {
		t.index = &partitionIndex{queries: queries, keys: map[decompose.Partition][]string{}}
		t.index.add(rows)
	}
	return err
}

func (i *partitionIndex) add(rows columns) {
	for index := range rows.countRows() {
		partition := newPartition(rows[0][index])
		i.keys[partition] = append(i.keys[partition], *rows[1][index])
	}
}

// queueIndexUpdate stores in rows the partitions that the pending keys have in next.
func (t *partitionTracker) queueIndexUpdate(batch *pgx.Batch, next *snapshotCursor, rows *columns) {
	if pending := t.trackers[t.partitioning.RootSource].pending; t.index != nil && len(pending) > 0 {
		next.queue(batch, newColumnQuery(t.partitioning.Sources[t.partitioning.RootSource].FormatKeys(true), 2), pending.listColumns(1), rows)
	}
}

// formatQueries returns the step and its output for partitions that the landing's early steps have not written.
func (t *partitionTracker) formatQueries(partitions partitionSet) (restricted, output string) {
	queries, keys := t.queries, []string{}
	if t.index != nil {
		queries = t.index.queries
		for partition := range partitions {
			keys = append(keys, t.index.keys[partition]...)
		}
	}
	return queries.Restricted.WithKeys(keys).Format(partitions.list()), queries.Output.WithKeys(keys).Format(partitions.list())
}
