package replay

import (
	"context"
	"fmt"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/internal/testing/checker/commitlog"
)

// A shadow landing exchanges a table's files with those of a copy, so its row
// writes are not in its transaction. The model follows the copy's own changes, and
// takes the difference between the two tables as what the landing wrote.
const (
	shadowPrefix    = "pgland_shadow."
	shadowJobs      = shadowPrefix + "jobs"
	shadowRelations = shadowPrefix + "relations"
	operationSQL    = `CASE WHEN l.ctid IS NULL THEN 'INSERT' WHEN c.ctid IS NULL THEN 'DELETE' ELSE 'UPDATE' END`
)

// shadowCopy is the model's counterpart of one shadow table.
type shadowCopy struct{ copy, live *table }

// ResolveSwaps applies the changes of shadow tables, and returns the others. If the
// transaction swaps tables, CheckLanding must be called next.
//
// It omits the updates with which pgland rewrites swapped rows, and fails if they change a value.
func (d *Database) ResolveSwaps(ctx context.Context, changes []commitlog.Change) (resolved []commitlog.Change, err error) {
	if d.swappedJobID != "" {
		return nil, fmt.Errorf("shadow job %s swapped its tables without a verdict", d.swappedJobID)
	}
	changes, err = d.resolveRewrite(ctx, changes)
	if err != nil {
		return nil, fmt.Errorf("check the writes after a swap: %w", err)
	}
	for _, change := range changes {
		switch {
		case !strings.HasPrefix(change.Table, shadowPrefix):
			resolved = append(resolved, change)
		case change.Table == shadowRelations && change.Operation == commitlog.Insert && change.New.GetColumn("kind").Value == "table":
			err = d.createCopy(ctx, change.New.GetColumn("job_id").Value, change.New.GetColumn("live_oid").Value)
		case change.Table == shadowJobs && change.Operation == commitlog.Delete:
			err = d.dropCopies(ctx, change.OldKey.GetColumn("id").Value)
		case change.Table == shadowJobs && !change.New.GetColumn("transaction_id").IsNull:
			if d.swappedJobID = change.New.GetColumn("id").Value; len(d.copies[d.swappedJobID]) == 0 {
				err = fmt.Errorf("shadow job %s began before the run", d.swappedJobID)
			}
		case d.tables[change.Table] != nil && !isPlaceholder(change):
			err = d.addChange(d.pending, change)
		}
		if err != nil {
			return nil, fmt.Errorf("follow a shadow table: %w", err)
		}
	}
	return resolved, nil
}

// isPlaceholder is true for the insertion and the deletion of a copy's row of NULLs. The log omits
// NULLs from a key. If such a row survived the swap, the final comparison of the tables would find it.
func isPlaceholder(change commitlog.Change) bool {
	if change.Operation == commitlog.Delete {
		return len(change.OldKey) == 0
	}
	return change.New.GetColumn("pgland_marker").Value == "0"
}

// findTableName relies on the model being a physical copy, with the same OIDs.
func (d *Database) findTableName(ctx context.Context, oid string) (name string, err error) {
	err = d.session.QueryRow(ctx, `SELECT name FROM checker.tables WHERE oid::text = $1`, oid).Scan(&name)
	return name, err
}

func (d *Database) createCopy(ctx context.Context, jobID, liveOID string) error {
	liveName, err := d.findTableName(ctx, liveOID)
	if err != nil {
		return err
	}
	live := d.tables[liveName]
	copied := *live
	copied.Name = fmt.Sprintf("%scopy_%s_%s", shadowPrefix, jobID, liveOID)
	d.tables[copied.Name], d.copies[jobID] = &copied, append(d.copies[jobID], shadowCopy{&copied, live})
	_, err = d.session.Exec(ctx, fmt.Sprintf(`CREATE UNLOGGED TABLE %s AS SELECT %s FROM %s WITH NO DATA; ALTER TABLE %[1]s ADD PRIMARY KEY (%[4]s)`,
		copied.Name, strings.Join(live.Columns, ", "), live.Name, strings.Join(live.KeyColumns, ", ")))
	return err
}

func (d *Database) dropCopies(ctx context.Context, jobID string) error {
	for _, pair := range d.copies[jobID] {
		delete(d.tables, pair.copy.Name)
		delete(d.pending.tables, pair.copy)
		if _, err := d.session.Exec(ctx, `DROP TABLE `+pair.copy.Name); err != nil {
			return err
		}
	}
	delete(d.copies, jobID)
	return nil
}

// listSwapChanges returns the row writes that a swap amounts to.
func (d *Database) listSwapChanges(ctx context.Context, pairs []shadowCopy) (changes []commitlog.Change, err error) {
	for _, pair := range pairs {
		rows, _ := d.session.Query(ctx, fmt.Sprintf(`SELECT %s, %s, %s FROM %s`,
			operationSQL, pair.live.formatColumns("l"), pair.live.formatColumns("c"), pair.formatDifference()), pgx.QueryExecModeExec)
		for rows.Next() {
			values, columnCount := rows.RawValues(), len(pair.live.Columns)
			change := commitlog.Change{Table: pair.live.Name, Operation: commitlog.Operation(values[0])}
			if change.Operation == commitlog.Delete {
				change.OldKey = pair.live.buildRow(values[1 : 1+columnCount])
			} else {
				change.New = pair.live.buildRow(values[1+columnCount:])
			}
			changes = append(changes, change)
		}
		if rows.Err() != nil {
			return nil, rows.Err()
		}
	}
	return changes, nil
}

func (t *table) buildRow(values [][]byte) commitlog.Row {
	row := make(commitlog.Row, len(values))
	for index, value := range values {
		row[index] = commitlog.Column{Name: t.Columns[index], Value: string(value), IsNull: value == nil}
	}
	return row
}
