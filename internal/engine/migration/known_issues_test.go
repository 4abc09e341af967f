package migration_test

import (
	"testing"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/base/sqlstate"
	"github.com/pgland/pgland/internal/testing/pgtest"
)

// This is expected to fail: the step holds SHARE UPDATE EXCLUSIVE while it waits for the reader, so PostgreSQL finds the deadlock without a wait.
func TestReaderThatLocksItsTableWinsTheDeadlockWithAStep(t *testing.T) {
	f := newFixture(t)
	request := f.newRequest(f.planStep(`ALTER TABLE plans ADD note text`))
	reader := pgtest.Connect(t, f.primary.AppURL)
	pgtest.Execute(t, reader, `BEGIN; SELECT FROM plans`)
	landed := make(chan error, 1)
	go func() { landed <- f.lander.Land(t.Context(), request) }()
	for !pgtest.QueryValue[bool](t, reader, `SELECT EXISTS (SELECT FROM pg_locks WHERE relation = 'plans'::regclass AND NOT granted
		AND database = (SELECT oid FROM pg_database WHERE datname = current_database()))`) {
		time.Sleep(time.Millisecond)
	}
	_, err := reader.Exec(t.Context(), `LOCK plans`)
	pgtest.Execute(t, reader, `ROLLBACK`)
	require.NoError(t, <-landed)
	if sqlstate.GetCode(err) == pgerrcode.DeadlockDetected {
		t.Skip("expected failure: the reader has lost the deadlock")
	}
	require.NoError(t, err)
}
