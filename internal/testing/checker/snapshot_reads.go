package checker

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/pgland/pgland/internal/testing/checker/nodes"
)

// maxReadPause is the longest pause of a snapshotRead. One that uses COPY has two.
const maxReadPause = 100 * time.Millisecond

// mirrorStartDetail belongs to the documented serialization failure of a REPEATABLE READ
// writer at the start of the mirror. P5 allows it, and no swap need precede it.
const mirrorStartDetail = "The replacement of the table began after this snapshot was taken."

// readKind is one way to read a table with a snapshot that is older than the table's lock.
type readKind struct {
	name  string
	level pgx.TxIsoLevel
	run   func(*snapshotRead, context.Context) error
}

var copyKinds = []readKind{
	{"COPY", pgx.RepeatableRead, func(r *snapshotRead, ctx context.Context) error { return r.copyTables(ctx, "") }},
	{"COPY after ROLLBACK TO SAVEPOINT", pgx.RepeatableRead, func(r *snapshotRead, ctx context.Context) error {
		return r.copyTables(ctx, "; ROLLBACK TO SAVEPOINT unlocked")
	}},
}

var queryKinds = []readKind{
	{"prepared statement", pgx.RepeatableRead, (*snapshotRead).repeatPreparedStatement},
	{"UPDATE", pgx.RepeatableRead, (*snapshotRead).updateCounterRow},
	{"EXECUTE", pgx.ReadCommitted, (*snapshotRead).executeCommand},
	{"function", pgx.ReadCommitted, (*snapshotRead).callFunctions},
	{"cursor", pgx.ReadCommitted, (*snapshotRead).fetchFromCursor},
}

// snapshotRead is one transaction that reads the probes' tokens and a counterTable in one snapshot.
type snapshotRead struct {
	connection *pgx.Conn
	table      counterTable
	// pause is called while the snapshot is open.
	pause func(context.Context)
	// pauseSQL is an expression that does the same inside a statement.
	pauseSQL string

	// copiedTable is the table of the last COPY.
	copiedTable string
	// counts are the numbers of landed probes that each table showed. They must be equal.
	counts []int64
	// hasDifferingTokens is true if COPY returned different tokens from the two probe tables.
	hasDifferingTokens bool
}

func newSnapshotRead(connection *pgx.Conn, table counterTable) *snapshotRead {
	return &snapshotRead{
		connection: connection, table: table,
		pause:    func(ctx context.Context) { nodes.Sleep(ctx, rand.N(maxReadPause)) },
		pauseSQL: fmt.Sprintf("pg_sleep(random() * %g)", maxReadPause.Seconds()),
	}
}

// queryCounts appends the two columns of sql to r.counts.
func (r *snapshotRead) queryCounts(ctx context.Context, sql string, mode pgx.QueryExecMode) error {
	var pair [2]int64
	err := r.connection.QueryRow(ctx, sql, mode).Scan(&pair[0], &pair[1])
	if err == nil {
		r.counts = append(r.counts, pair[:]...)
	}
	return err
}

// readAndUnlock reads both tables, releases their locks and pauses.
func (r *snapshotRead) readAndUnlock(ctx context.Context) error {
	_, err := r.connection.Exec(ctx, "SAVEPOINT unlocked")
	if err != nil {
		return err
	}
	err = r.queryCounts(ctx, r.table.formatPairQuery(), pgx.QueryExecModeCacheStatement)
	if err != nil {
		return err
	}
	_, err = r.connection.Exec(ctx, "ROLLBACK TO SAVEPOINT unlocked")
	r.pause(ctx)
	return err
}

func (r *snapshotRead) repeatPreparedStatement(ctx context.Context) error {
	err := r.readAndUnlock(ctx)
	if err != nil {
		return err
	}
	return r.queryCounts(ctx, r.table.formatPairQuery(), pgx.QueryExecModeCacheStatement)
}

// updateCounterRow only reads on a standby.
func (r *snapshotRead) updateCounterRow(ctx context.Context) error {
	if isStandby(r.connection) {
		return r.repeatPreparedStatement(ctx)
	}
	err := r.readAndUnlock(ctx)
	if err != nil {
		return err
	}
	err = r.queryCounts(ctx, fmt.Sprintf(`WITH updated AS (UPDATE public.%s SET write_count = write_count + 1 WHERE id = %d RETURNING probe_count)
		SELECT (%s), coalesce((TABLE updated), -1)`, r.table, 1+rand.N(counterRowCount), r.table.formatTokenCountQuery()), pgx.QueryExecModeCacheStatement)
	failure, isSQLError := errors.AsType[*pgconn.PgError](err)
	if isSQLError && failure.Detail == mirrorStartDetail {
		return errors.New(failure.Detail)
	}
	return err
}

// executeCommand pauses in the parameter of EXECUTE, which is evaluated before the tables are locked.
func (r *snapshotRead) executeCommand(ctx context.Context) error {
	name := "read_" + string(r.table)
	_, err := r.connection.Prepare(ctx, name, r.table.formatPairQuery()+" WHERE $1::text IS NOT NULL")
	if err != nil {
		return err
	}
	return r.queryCounts(ctx, fmt.Sprintf("EXECUTE %s(%s::text)", name, r.pauseSQL), pgx.QueryExecModeSimpleProtocol)
}

// formatFunctionCalls returns the two counts as functions that lock their table only when they are
// called, and read it with the caller's snapshot. No catalog shows which table query_to_xml reads.
func (r *snapshotRead) formatFunctionCalls() string {
	const callFormat = "(xpath('/row/*/text()', query_to_xml($$%s$$, true, true, '')))[1]::text::bigint"
	counterCall := counterFunctionCall
	if r.table != mirroredCounters {
		counterCall = fmt.Sprintf(callFormat, r.table.formatCounterQuery())
	}
	return fmt.Sprintf(callFormat, r.table.formatTokenCountQuery()) + ", " + counterCall
}

func (r *snapshotRead) callFunctions(ctx context.Context) error {
	return r.queryCounts(ctx, "SELECT "+r.formatFunctionCalls()+" FROM "+r.pauseSQL, pgx.QueryExecModeCacheStatement)
}

// fetchFromCursor calls the functions with a new snapshot first, so that the cursor finds their plans cached.
func (r *snapshotRead) fetchFromCursor(ctx context.Context) error {
	query := "SELECT " + r.formatFunctionCalls()
	_, err := r.connection.Exec(ctx, "DECLARE counts CURSOR FOR "+query)
	if err != nil {
		return err
	}
	r.pause(ctx)
	_, err = r.connection.Exec(ctx, query)
	if err != nil {
		return err
	}
	return r.queryCounts(ctx, "FETCH counts", pgx.QueryExecModeSimpleProtocol)
}

// copyTables reads the tables as pg_dump does, with and without a column list. suffix follows each COPY.
func (r *snapshotRead) copyTables(ctx context.Context, suffix string) error {
	_, err := r.connection.Exec(ctx, "SAVEPOINT unlocked")
	if err != nil {
		return err
	}
	r.pause(ctx)
	firstTokens, err := r.copyLines(ctx, "checker_first_rows", "", suffix)
	if err != nil {
		return err
	}
	r.pause(ctx)
	secondTokens, err := r.copyLines(ctx, "checker_second_rows", "(token)", suffix)
	if err != nil {
		return err
	}
	r.hasDifferingTokens = !slices.Equal(firstTokens, secondTokens)
	counters, err := r.copyLines(ctx, string(r.table), "(probe_count)", suffix)
	if err != nil {
		return err
	}
	counter := int64(-1)
	if len(counters) == counterRowCount && counters[0] == counters[counterRowCount-1] {
		counter, err = strconv.ParseInt(counters[0], 10, 64)
	}
	r.counts = []int64{int64(strings.Count(strings.Join(firstTokens, " "), string(r.table))), counter}
	return err
}

// copyLines returns the sorted output of a COPY of table.
func (r *snapshotRead) copyLines(ctx context.Context, table, columnList, suffix string) ([]string, error) {
	r.copiedTable = table
	var output strings.Builder
	_, err := r.connection.PgConn().CopyTo(ctx, &output, fmt.Sprintf("COPY public.%s %s TO STDOUT%s", table, columnList, suffix))
	return slices.Sorted(strings.FieldsSeq(output.String())), err
}
