package checker

import (
	"context"
	"fmt"
	"slices"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/testing/pgtest"
)

// readAcrossCommit commits sql during the pause of one read, and returns the checker that judged the read.
func readAcrossCommit(t *testing.T, database *pgtest.Database, kind readKind, table counterTable, sql string) *Checker {
	t.Helper()
	writer := database.Connect(t)
	connection := database.Connect(t)
	checker := &Checker{}
	require.NoError(t, (&Checker{}).checkSnapshotRead(t.Context(), "", newPausedRead(connection, table), kind))
	pgtest.Execute(t, writer, "SELECT pg_advisory_lock(1)")
	finished := make(chan error, 1)
	go func() { finished <- checker.checkSnapshotRead(t.Context(), "", newPausedRead(connection, table), kind) }()
	pgtest.WaitUntilTrue(t, writer, fmt.Sprintf("SELECT pg_blocking_pids(%d) <> '{}'", connection.PgConn().PID()))
	pgtest.Execute(t, writer, sql)
	pgtest.Execute(t, writer, "SELECT pg_advisory_unlock(1)")
	err := pgtest.ReceiveValue(t, finished)
	if err != nil {
		require.ErrorContains(t, err, "due to concurrent update")
	}
	return checker
}

// newPausedRead returns a read that pauses until the advisory lock 1 is free.
func newPausedRead(connection *pgx.Conn, table counterTable) *snapshotRead {
	const pauseSQL = "pg_advisory_xact_lock(1)"
	pause := func(ctx context.Context) { _, _ = connection.Exec(ctx, "SELECT "+pauseSQL) } // The next statement fails too.
	return &snapshotRead{connection: connection, table: table, pause: pause, pauseSQL: pauseSQL}
}

func newProbeDatabase(t *testing.T) *pgtest.Database {
	t.Helper()
	database := pgtest.NewDatabase(t)
	require.NoError(t, CreateProbeTables(t.Context(), database.URL))
	return database
}

// TRUNCATE ignores snapshots, as an unguarded swap would.
func TestEveryReadKindDetectsAReplacedFile(t *testing.T) {
	t.Parallel()
	for _, kind := range slices.Concat(copyKinds, queryKinds) {
		t.Run(kind.name, func(t *testing.T) {
			t.Parallel()
			database := newProbeDatabase(t)
			for _, table := range counterTables {
				probe := fmt.Sprintf(probeSourceFormat, table+"1", table.formatIncrement(), "")
				require.Empty(t, readAcrossCommit(t, database, kind, table, probe).violations.violations)

				replacement := fmt.Sprintf("TRUNCATE %s; INSERT INTO %[1]s SELECT generate_series(1, %d), 2, 0;", table, counterRowCount)
				violations := readAcrossCommit(t, database, kind, table, fmt.Sprintf(probeSourceFormat, table+"2", replacement, "")).violations.violations
				require.Len(t, violations, 1)
				require.Contains(t, violations[0].Message, "saw part of a landing")
			}
		})
	}
}

func TestCopyErrorIsAcceptedOnlyAfterASwapOfItsTable(t *testing.T) {
	t.Parallel()
	database := newProbeDatabase(t)
	for sql, expectedViolationCount := range map[string]int{"SELECT": 1, "TRUNCATE checker_second_rows": 1, "TRUNCATE checker_first_rows": 0} {
		checker := &Checker{}
		failingKind := readKind{"COPY", pgx.RepeatableRead, func(read *snapshotRead, ctx context.Context) error {
			read.copiedTable = "checker_first_rows"
			database.Exec(t, sql)
			_, err := read.connection.Exec(ctx, "DO $$BEGIN RAISE internal_error USING MESSAGE = '"+markerMessage+"'; END$$")
			return err
		}}
		require.NoError(t, checker.checkSnapshotRead(t.Context(), "", newSnapshotRead(database.Connect(t), plainCounters), failingKind))
		require.Len(t, checker.violations.violations, expectedViolationCount, sql)
	}
}
