// Package replay is the model for promise P2: a plain PostgreSQL, without
// pgland, to which the commit log is applied in order. At each landing it runs
// the proposal's own SQL and compares the rows with those that landed.
//
// Invariants:
//  1. Between calls, the database plus the pending batch equal the primary's
//     state after the last transaction given to [Database.Apply].
//  2. Every re-execution is rolled back. Only the log changes the database, so
//     one wrong landing does not make later ones look wrong.
package replay

import (
	"context"
	_ "embed"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"
	"golang.org/x/sync/errgroup"

	"github.com/pgland/pgland/internal/testing/checker/commitlog"
)

const (
	// maxBatchChangeCount bounds the memory of the pending batch.
	maxBatchChangeCount = 300_000
	applySessionCount   = 4
)

//go:embed setup.sql
var setupSQL string

// Database is the replay database.
type Database struct {
	// applyPool has sessions in which user triggers and foreign keys are off.
	applyPool *pgxpool.Pool
	// session runs proposals' SQL.
	session  *pgx.Conn
	finalURL string
	tables   map[string]*table
	pending  *batch
	// copies is by the ID of the shadow job.
	copies map[string][]shadowCopy
	// swappedJobID is set from a swap's transaction until its landing is checked.
	swappedJobID string
}

// Open removes pgland from the database at initialURL and prepares it for the
// replay. finalURL is the state in which the replay must end.
func Open(ctx context.Context, initialURL, finalURL string) (*Database, error) {
	session, err := pgx.Connect(ctx, initialURL)
	if err != nil {
		return nil, err
	}
	database := &Database{session: session, finalURL: finalURL, pending: newBatch(), copies: map[string][]shadowCopy{}}
	if _, err = session.Exec(ctx, setupSQL); err == nil {
		database.tables, err = loadTables(ctx, session)
	}
	if err == nil {
		err = database.advanceSequences(ctx)
	}
	if err == nil {
		database.applyPool, err = pgxpool.New(ctx, fmt.Sprintf("%s&session_replication_role=replica&enable_seqscan=off&pool_max_conns=%d", initialURL, applySessionCount))
	}
	if err != nil {
		_ = session.Close(ctx)
		return nil, fmt.Errorf("prepare the replay database: %w", err)
	}
	return database, nil
}

// Close closes the sessions.
func (d *Database) Close(ctx context.Context) {
	d.applyPool.Close()
	_ = d.session.Close(ctx)
}

// advanceSequences makes re-executions generate values that the log never uses.
func (d *Database) advanceSequences(ctx context.Context) error {
	final, err := pgx.Connect(ctx, d.finalURL)
	if err != nil {
		return err
	}
	defer final.Close(ctx)
	var names []string
	var values []int64
	if err := final.QueryRow(ctx, `
		SELECT array_agg(format('%I.%I', schemaname, sequencename)), array_agg(last_value)
		FROM pg_sequences WHERE last_value IS NOT NULL`).Scan(&names, &values); err != nil {
		return err
	}
	_, err = d.session.Exec(ctx, "SELECT setval(to_regclass(name), value) FROM unnest($1::text[], $2::bigint[]) s (name, value)", names, values)
	return err
}

// Apply adds the changes of the next transaction.
func (d *Database) Apply(ctx context.Context, changes []commitlog.Change) error {
	for _, change := range changes {
		if err := d.addChange(d.pending, change); err != nil {
			return err
		}
	}
	if d.pending.changeCount >= maxBatchChangeCount {
		return d.flush(ctx)
	}
	return nil
}

// GetRoot returns the root of the partition tree of a table that Apply accepts.
func (d *Database) GetRoot(leaf string) string { return d.tables[leaf].Root }

func (d *Database) addChange(target *batch, change commitlog.Change) error {
	definition := d.tables[change.Table]
	if definition == nil {
		return fmt.Errorf("table %s did not exist at the start of the run; the checker follows only the schema steps of migrations", change.Table)
	}
	return target.add(definition, change)
}

func (d *Database) flush(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	for _, changes := range d.pending.tables {
		group.Go(func() error { return changes.write(ctx, d.applyPool) })
	}
	d.pending = newBatch()
	return group.Wait()
}

// ListDifferingTables ends the replay and names each table whose content differs
// from the final state. Any such table proves that the log was incomplete.
func (d *Database) ListDifferingTables(ctx context.Context) ([]string, error) {
	if err := d.flush(ctx); err != nil {
		return nil, err
	}
	finalPool, err := pgxpool.New(ctx, d.finalURL)
	if err != nil {
		return nil, err
	}
	defer finalPool.Close()
	names := slices.DeleteFunc(slices.Sorted(maps.Keys(d.tables)), func(name string) bool { return strings.HasPrefix(name, shadowPrefix) })
	checksums := make([][2]string, len(names))
	group, ctx := errgroup.WithContext(ctx)
	for index, name := range names {
		for side, pool := range []*pgxpool.Pool{d.applyPool, finalPool} {
			group.Go(func() error {
				query := fmt.Sprintf("SELECT concat(count(*), ' ', sum(hashtextextended(ROW(t.*)::text, 0))) FROM ONLY %s t", name)
				return pool.QueryRow(ctx, query).Scan(&checksums[index][side])
			})
		}
	}
	if err := group.Wait(); err != nil {
		return nil, fmt.Errorf("compute table checksums: %w", err)
	}
	var differing []string
	for index, name := range names {
		if checksums[index][0] != checksums[index][1] {
			differing = append(differing, name)
		}
	}
	return differing, nil
}

// table describes a leaf table. Names are quoted where SQL requires it.
type table struct {
	// Root is the root of the table's partition tree, or else Name.
	Name, Root string
	// Columns omits generated columns. Types is parallel to it.
	Columns, Types []string
	// KeyColumns is empty if the table has neither a replica identity index nor a primary key.
	KeyColumns, KeyTypes []string
	UniqueIndexCount     int
}

func loadTables(ctx context.Context, session *pgx.Conn) (map[string]*table, error) {
	rows, _ := session.Query(ctx, `
		SELECT t.name, t.root,
		       array_agg(quote_ident(attname) ORDER BY attnum) FILTER (WHERE attgenerated = ''),
		       array_agg(format_type(atttypid, atttypmod) ORDER BY attnum) FILTER (WHERE attgenerated = ''),
		       array_agg(quote_ident(attname) ORDER BY attnum) FILTER (WHERE attnum = ANY (k.numbers)),
		       array_agg(format_type(atttypid, atttypmod) ORDER BY attnum) FILTER (WHERE attnum = ANY (k.numbers)),
		       (SELECT count(*) FROM pg_index WHERE indrelid = t.oid AND (indisunique OR indisexclusion))
		FROM checker.tables t
		JOIN pg_attribute ON attrelid = t.oid AND attnum > 0 AND NOT attisdropped
		LEFT JOIN LATERAL (SELECT (indkey::smallint[])[:indnkeyatts - 1] AS numbers FROM pg_index
		                   WHERE indrelid = t.oid AND (indisreplident OR indisprimary) ORDER BY indisreplident DESC LIMIT 1) k ON true
		WHERE t.relkind = 'r' GROUP BY t.oid, t.name, t.root`)
	list, err := pgx.CollectRows(rows, pgx.RowToAddrOfStructByPos[table])
	tables := map[string]*table{}
	for _, definition := range list {
		tables[definition.Name] = definition
	}
	return tables, err
}
