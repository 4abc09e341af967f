package landing

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/internal/seal"
)

// columns holds rows of text values, column by column. nil is NULL.
type columns [][]*string

func (c columns) countRows() int {
	if len(c) == 0 {
		return 0
	}
	return len(c[0])
}

// listRows returns the rows of c, which has no NULL.
func (c columns) listRows() [][]string {
	rows := make([][]string, c.countRows())
	for _, values := range c {
		for index, value := range values {
			rows[index] = append(rows[index], *value)
		}
	}
	return rows
}

// concatenateRows returns the rows of all parts, which have the same columns.
func concatenateRows(parts ...columns) columns {
	result := make(columns, len(parts[0]))
	for _, part := range parts {
		for index, values := range part {
			result[index] = append(result[index], values...)
		}
	}
	return result
}

// formatJSON returns c as a query's jsonb parameter.
func (c columns) formatJSON() string {
	arrays := make([][]*string, len(c))
	for index, values := range c {
		arrays[index] = append([]*string{}, values...)
	}
	text, _ := json.Marshal(arrays) // Strings can always be encoded.
	return string(text)
}

// columnQuery is a query whose one value is a columns.
type columnQuery string

// newColumnQuery wraps sql, which returns columnCount columns.
func newColumnQuery(sql string, columnCount int) columnQuery {
	var names, arrays []string
	for index := range columnCount {
		names = append(names, fmt.Sprintf("column_%d", index))
		arrays = append(arrays, fmt.Sprintf("pg_catalog.array_agg(column_%d::pg_catalog.text)", index))
	}
	return columnQuery(fmt.Sprintf("SELECT pg_catalog.jsonb_build_array(%s) FROM (%s) result (%s)", strings.Join(arrays, ", "), sql, strings.Join(names, ", ")))
}

// snapshotCursor evaluates queries as of the moment at which it was opened, with
// the landing's own writes until then. READ COMMITTED keeps a snapshot only in a
// cursor, whose rows here are the results of whatever query a setting holds.
type snapshotCursor struct {
	// name is random, so that the proposal's statements cannot name the cursor.
	name     string
	snapshot *seal.Snapshot
}

func openSnapshotCursor(ctx context.Context, connection *pgx.Conn) (*snapshotCursor, error) {
	cursor := &snapshotCursor{name: "pgland_" + strings.ToLower(rand.Text()), snapshot: &seal.Snapshot{}}
	batch := &pgx.Batch{}
	batch.Queue(`DECLARE ` + cursor.name + ` NO SCROLL CURSOR FOR
		SELECT pgland.evaluate_stored_query() FROM (SELECT pg_catalog.generate_series(1, 1000000)) requests`)
	cursor.queue(batch, `SELECT pg_catalog.jsonb_build_object('MaxID', pg_catalog.pg_snapshot_xmax(snapshot)::pg_catalog.text::pg_catalog.int8,
		'InProgressIDs', ARRAY(SELECT pg_catalog.pg_snapshot_xip(snapshot)::pg_catalog.text::pg_catalog.int8 ORDER BY 1))
		FROM pg_catalog.pg_current_snapshot() snapshot`, nil, cursor.snapshot)
	return cursor, connection.SendBatch(ctx, batch).Close()
}

// openNextCursor also makes pending in trackers every key that has changed up to the cursor's snapshot.
func (a *attempt) openNextCursor(ctx context.Context, trackers []*changeTracker) (*snapshotCursor, error) {
	next, err := openSnapshotCursor(ctx, a.session.GetConnection())
	if err == nil {
		err = a.waitForFeed(ctx)
	}
	for index := 0; index < len(trackers) && err == nil; index++ {
		err = trackers[index].drain(next.snapshot)
	}
	return next, err
}

// queue stores the result of query in destination. A nil cursor is the present.
func (c *snapshotCursor) queue(batch *pgx.Batch, query columnQuery, argument columns, destination any) {
	batch.Queue(`SELECT pg_catalog.num_nulls(pg_catalog.set_config('pgland.query', $1, true), pg_catalog.set_config('pgland.query_argument', $2, true))`,
		string(query), argument.formatJSON())
	sql := `SELECT pgland.evaluate_stored_query()`
	if c != nil {
		sql = `FETCH ` + c.name
	}
	batch.Queue(sql).QueryRow(func(row pgx.Row) error { return row.Scan(destination) })
}

// evaluate is queue in a round trip of its own.
func (c *snapshotCursor) evaluate(ctx context.Context, connection *pgx.Conn, query columnQuery, argument columns) (result columns, err error) {
	batch := &pgx.Batch{}
	c.queue(batch, query, argument, &result)
	err = connection.SendBatch(ctx, batch).Close()
	return result, err
}

func (c columns) containsValue(matches func(value *string) bool) bool {
	return slices.ContainsFunc(c, func(values []*string) bool { return slices.ContainsFunc(values, matches) })
}
