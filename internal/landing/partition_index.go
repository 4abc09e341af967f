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
	// The watchdog could not interrupt the cursor's one large value. What changed
	// since its snapshot is pending, and so is added by the first round.
	index := &partitionIndex{queries: queries, keys: map[decompose.Partition][]string{}}
	rows, _ := t.session.GetConnection().Query(ctx, fmt.Sprintf("SELECT value::pg_catalog.text, key::pg_catalog.text FROM (%s) keys (value, key) LIMIT %d",
		root.FormatKeys(false), maxIndexedRows+1))
	var value *string
	var key string
	tag, err := pgx.ForEachRow(rows, []any{&value, &key}, func() error {
		index.add(value, key)
		return nil
	})
	if tag.RowsAffected() <= maxIndexedRows {
		t.index = index
	}
	return err
}

func (i *partitionIndex) add(value *string, key string) {
	i.keys[newPartition(value)] = append(i.keys[newPartition(value)], key)
}

// queueIndexUpdate reads the partitions that the pending keys have in t.cursor and
// in next. The caller calls apply when batch has run.
func (t *partitionTracker) queueIndexUpdate(batch *pgx.Batch, next *snapshotCursor) (apply func()) {
	var versions [2]columns
	if pending := t.trackers[t.partitioning.RootSource].pending; t.index != nil && len(pending) > 0 {
		query, keys := newColumnQuery(t.partitioning.Sources[t.partitioning.RootSource].FormatKeys(true), 2), pending.listColumns(1)
		t.cursor.queue(batch, query, keys, &versions[0])
		next.queue(batch, query, keys, &versions[1])
	}
	return func() {
		for _, rows := range versions {
			for index := range rows.countRows() {
				t.index.add(rows[0][index], *rows[1][index])
			}
		}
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
