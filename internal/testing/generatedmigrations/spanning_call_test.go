package generatedmigrations

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/testing/pgtest"
)

// This database has no pgland. The trigger's call begins, waits for the lock on entries, and then resolves that name again.
func TestCallSpansTheReplacementOfItsTable(t *testing.T) {
	t.Parallel()
	plain := pgtest.NewDatabase(t)
	migrator := plain.Connect(t)
	customer := plain.Connect(t)
	pgtest.Execute(t, migrator, schemaSQL)
	pgtest.Execute(t, migrator, "BEGIN;"+entryFunctionSQL+";"+renameEntriesSQL+"; CREATE TABLE entries (id int, source text)")
	written := make(chan error, 1)
	go func() {
		_, err := runWrite(t.Context(), customer, 0, 2)
		written <- err
	}()
	for !pgtest.QueryValue[bool](t, migrator, `SELECT EXISTS (SELECT FROM pg_locks WHERE NOT granted AND pg_backend_pid() = ANY (pg_blocking_pids(pid)))`) {
		time.Sleep(pollInterval)
	}
	pgtest.Execute(t, migrator, "COMMIT")
	require.NoError(t, <-written)
	require.Equal(t, "old", pgtest.QueryValue[string](t, migrator, `SELECT source FROM entries`))
}
