package incremental

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/internal/base/panics"
	"github.com/pgland/pgland/internal/engine/seal"
	"github.com/pgland/pgland/internal/sql/relational"
)

// Reader evaluates queries in one fixed state of a database.
type Reader interface {
	// GetConnection returns the connection on which to send the reader's next query.
	GetConnection() *pgx.Conn
	// Queue adds query to batch, so that sending the batch stores its rows in destination.
	Queue(batch *pgx.Batch, query relational.Query, destination *[]relational.Row)
}

type sessionReader struct{ connection *pgx.Conn }

// NewSessionReader returns a Reader for a session whose view of the tables does not
// change: one on a branch, in a REPEATABLE READ transaction, or behind a closed gate.
func NewSessionReader(connection *pgx.Conn) Reader { return sessionReader{connection} }

func (r sessionReader) GetConnection() *pgx.Conn { return r.connection }

func (r sessionReader) Queue(batch *pgx.Batch, query relational.Query, destination *[]relational.Row) {
	batch.Queue(query.SQL).Query(func(rows pgx.Rows) (err error) {
		*destination, err = CollectRows(rows)
		return err
	})
}

// rotatingReader uses the next of its connections for each query.
type rotatingReader struct {
	sessionReader
	connections []*pgx.Conn
	queryCount  int
}

// NewParallelReader returns a Reader that spreads its queries over sessions on one branch.
func NewParallelReader(connections []*pgx.Conn) Reader {
	return &rotatingReader{connections: connections}
}

func (r *rotatingReader) GetConnection() *pgx.Conn {
	r.queryCount++
	return r.connections[r.queryCount%len(r.connections)]
}

// CollectRows reads the result of a query whose columns have the type text.
func CollectRows(rows pgx.Rows) ([]relational.Row, error) {
	return pgx.CollectRows(rows, func(source pgx.CollectableRow) (relational.Row, error) {
		row := make(relational.Row, len(source.RawValues()))
		for index, value := range source.RawValues() {
			if value != nil {
				row[index] = new(string(value))
			}
		}
		return row, nil
	})
}

// Cursor is a Reader for the moment at which it was opened, with the session's own
// writes until then. A READ COMMITTED transaction keeps a snapshot only in a cursor.
// Each row of this one is the result of the query that a setting holds when it is fetched.
type Cursor struct {
	// Snapshot says which commits the cursor sees.
	Snapshot *seal.Snapshot

	connection *pgx.Conn
	// name is random, so that the proposal's statements cannot refer to the cursor.
	name string
}

const snapshotQuery = `
	SELECT pg_catalog.jsonb_build_object(
		'MaxID', pg_catalog.pg_snapshot_xmax(snapshot)::pg_catalog.text::pg_catalog.int8,
		'InProgressIDs', ARRAY(SELECT pg_catalog.pg_snapshot_xip(snapshot)::pg_catalog.text::pg_catalog.int8 ORDER BY 1))
	FROM pg_catalog.pg_current_snapshot() snapshot`

// OpenCursor takes a snapshot in the open transaction of connection. The snapshot
// lasts until Close, or until the transaction or the current savepoint is rolled back.
func OpenCursor(ctx context.Context, connection *pgx.Conn) (*Cursor, error) {
	cursor := &Cursor{Snapshot: &seal.Snapshot{}, connection: connection, name: "pgland_" + strings.ToLower(rand.Text())}
	batch := &pgx.Batch{}
	batch.Queue(`DECLARE ` + cursor.name + ` NO SCROLL CURSOR FOR
		SELECT pgland.evaluate_stored_query() FROM (SELECT pg_catalog.generate_series(1, 1000000000)) requests`)
	cursor.queueValue(batch, snapshotQuery, cursor.Snapshot)
	err := connection.SendBatch(ctx, batch).Close()
	if err != nil {
		return nil, fmt.Errorf("open a snapshot cursor: %w", err)
	}
	return cursor, nil
}

// queueValue decodes the one jsonb value of sql into destination.
func (c *Cursor) queueValue(batch *pgx.Batch, sql string, destination any) {
	batch.Queue(`SELECT pg_catalog.num_nulls(pg_catalog.set_config('pgland.query', $1, true), pg_catalog.set_config('pgland.query_argument', '0', true))`, sql)
	batch.Queue(`FETCH ` + c.name).QueryRow(func(row pgx.Row) error {
		var text []byte
		err := row.Scan(&text)
		if err != nil {
			return err
		}
		return json.Unmarshal(text, destination)
	})
}

// GetConnection implements [Reader].
func (c *Cursor) GetConnection() *pgx.Conn { return c.connection }

// Queue implements [Reader].
func (c *Cursor) Queue(batch *pgx.Batch, query relational.Query, destination *[]relational.Row) {
	names := make([]string, query.ColumnCount)
	for index := range names {
		names[index] = fmt.Sprintf("column_%d", index)
	}
	list := strings.Join(names, ", ")
	alias := "result"
	if list != "" {
		alias += " (" + list + ")"
	}
	c.queueValue(batch, fmt.Sprintf(`SELECT COALESCE(pg_catalog.jsonb_agg(ARRAY[%s]::pg_catalog.text[]), '[]') FROM (%s) %s`, list, query.SQL, alias), destination)
}

// Close releases the snapshot.
func (c *Cursor) Close(ctx context.Context) error {
	_, err := c.connection.Exec(ctx, `CLOSE `+c.name)
	return err
}

// queueSettings applies settings to the queries that are added to batch before the call of restore.
func queueSettings(batch *pgx.Batch, settings map[string]string) (restore func()) {
	if settings == nil {
		return func() {}
	}
	encoded, _ := json.Marshal(settings) // Strings always encode.
	batch.Queue(`SELECT pgland.apply_settings($1)`, string(encoded))
	return func() { batch.Queue(`SELECT pgland.apply_settings(NULL)`) }
}

// readStates evaluates queries[index] with readers[index], in one round trip for each
// connection and under settings. The connections work concurrently.
func readStates(ctx context.Context, readers [2]Reader, queries [2][]relational.Query, settings map[string]string) ([2][][]relational.Row, error) {
	var results [2][][]relational.Row
	batches := map[*pgx.Conn]*pgx.Batch{}
	for side, reader := range readers {
		results[side] = make([][]relational.Row, len(queries[side]))
		for index, query := range queries[side] {
			connection := reader.GetConnection()
			if batches[connection] == nil {
				batches[connection] = &pgx.Batch{}
			}
			restoreSettings := queueSettings(batches[connection], settings)
			reader.Queue(batches[connection], query, &results[side][index])
			restoreSettings()
		}
	}
	var group panics.Group
	for connection, batch := range batches {
		group.Go(func() error { return connection.SendBatch(ctx, batch).Close() })
	}
	return results, group.Wait()
}
