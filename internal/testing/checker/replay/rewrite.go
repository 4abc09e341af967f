package replay

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/pgland/pgland/internal/testing/checker/commitlog"
)

// shadowRewrites is updated by each transaction that rewrites rows after a swap.
const shadowRewrites = shadowPrefix + "rewrites"

// resolveRewrite returns the changes of a transaction without the updates that rewrite swapped rows.
// It fails if a rewrite changes a value, or makes any other write to a user's table.
func (d *Database) resolveRewrite(ctx context.Context, changes []commitlog.Change) (remaining []commitlog.Change, err error) {
	index := slices.IndexFunc(changes, func(change commitlog.Change) bool {
		return change.Table == shadowRewrites && change.Operation == commitlog.Update
	})
	if index < 0 {
		return changes, nil
	}
	root, err := d.findTableName(ctx, changes[index].New.GetColumn("table_oid").Value)
	if err != nil {
		return nil, err
	}
	rowsByLeaf := map[*table][]commitlog.Row{}
	for _, change := range changes {
		leaf := d.tables[change.Table]
		switch {
		case leaf == nil || strings.HasPrefix(change.Table, shadowPrefix):
			remaining = append(remaining, change)
		case leaf.Root != root || change.Operation != commitlog.Update:
			return nil, fmt.Errorf("the rewrite of %s executed %s on %s", root, change.Operation, change.Table)
		case change.OldKey != nil && leaf.formatKey(change.OldKey) != leaf.formatKey(change.New):
			return nil, fmt.Errorf("the rewrite changed a key of %s", change.Table)
		default:
			rowsByLeaf[leaf] = append(rowsByLeaf[leaf], change.New)
		}
	}
	err = d.flush(ctx)
	if err != nil {
		return nil, err
	}
	for leaf, rows := range rowsByLeaf {
		err = d.compareRewrittenRows(ctx, leaf, rows)
		if err != nil {
			return nil, err
		}
	}
	return remaining, nil
}

// compareRewrittenRows fails unless each of rows equals the model's row of leaf with the same key.
// It compares text, because a type can lack an equality operator, or have one for which 1.0 equals 1.00.
func (d *Database) compareRewrittenRows(ctx context.Context, leaf *table, rows []commitlog.Row) error {
	var comparison bulkStatement
	keys := comparison.addColumns(rows, leaf.KeyColumns, leaf.KeyTypes)
	values := comparison.addColumns(rows, leaf.Columns, leaf.Types)
	sql := fmt.Sprintf("SELECT count(*) FILTER (WHERE ROW(%s)::text = ROW(%s)::text) FROM ONLY %s t, %s WHERE (%s) = (%s)",
		leaf.formatColumns("t"), values, leaf.Name, comparison.formatSource(), strings.Join(leaf.KeyColumns, ", "), keys)
	var equalCount int
	err := d.applyPool.QueryRow(ctx, sql, comparison.arrays...).Scan(&equalCount)
	if err != nil {
		return err
	}
	if equalCount != len(rows) {
		return fmt.Errorf("the rewrite changed the values of %d of %d rows of %s", len(rows)-equalCount, len(rows), leaf.Name)
	}
	return nil
}
