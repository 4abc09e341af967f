package migration_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/engine/migration"
	"github.com/pgland/pgland/internal/testing/pgtest"
	"github.com/pgland/pgland/model"
)

const orphanKeySQL = `ALTER TABLE events ADD CONSTRAINT known_account FOREIGN KEY (account_id) REFERENCES accounts`

// leaveForeignKey returns a refused step whose cleanup has not run.
func (f *fixture) leaveForeignKey() migration.Request {
	request := f.newRequest(f.planStep(orphanKeySQL))
	f.branch.Exec(f.t, `ALTER TABLE events DROP CONSTRAINT known_account`)
	f.primary.Exec(f.t, `INSERT INTO events VALUES (0, 999, 0)`)
	_ = requireRefusal(f.t, f.lander.Land(f.t.Context(), request), model.ReasonSQLError)
	f.primary.Exec(f.t, `DELETE FROM events WHERE id = 0`)
	return request
}

func (f *fixture) countConstraints(name string) int {
	return pgtest.QueryValue[int](f.t, f.admin, `SELECT count(*) FROM pg_constraint WHERE conname = $1`, name)
}

func TestCleanupKeepsAConstraintThatReplacesItsOwnWhileItWaits(t *testing.T) {
	f := newFixture(t)
	request := f.leaveForeignKey()
	operator := f.primary.Connect(t)
	pgtest.Execute(t, operator, `BEGIN; LOCK events, accounts`)
	cleaned := make(chan error)
	go func() { cleaned <- f.lander.CleanUp(t.Context(), request) }()
	pgtest.WaitUntilTrue(t, f.admin, `SELECT EXISTS (SELECT FROM pg_locks WHERE relation IN ('events'::regclass, 'accounts'::regclass) AND NOT granted)`)
	pgtest.Execute(t, operator, `ALTER TABLE events DROP CONSTRAINT known_account; `+orphanKeySQL+`; COMMIT`)
	require.NoError(t, pgtest.ReceiveValue(t, cleaned))
	require.Equal(t, 1, f.countConstraints("known_account"))
}

func TestCleanupFindsARenamedTable(t *testing.T) {
	f := newFixture(t)
	request := f.leaveForeignKey()
	f.primary.Exec(t, `ALTER TABLE events RENAME TO old_events`)
	require.NoError(t, f.lander.CleanUp(t.Context(), request))
	require.Zero(t, f.countConstraints("known_account"))
}

func TestResubmittedStepWaitsForTheEarlierCleanup(t *testing.T) {
	f := newFixture(t)
	refused := f.leaveForeignKey()
	// The next branch has the primary's leftover.
	for _, sql := range refused.Step.Builds[0].Add.Statements {
		runPsql(t, f.branch, sql)
	}
	_ = requireRefusal(t, f.rehearseMigration(`ALTER TABLE events VALIDATE CONSTRAINT known_account`), model.ReasonSQLError)
	request := f.newRequest(f.planStep(orphanKeySQL))
	var detail string
	request.ReportProgress = func(ctx context.Context, _ string, failed *model.Attempt) error {
		if failed == nil || detail != "" {
			return nil
		}
		detail = failed.Detail
		return f.lander.CleanUp(ctx, refused)
	}
	require.NoError(t, f.lander.Land(t.Context(), request))
	require.Contains(t, detail, "has not yet removed or finished known_account")
	require.Equal(t, 1, f.countConstraints("known_account"))
}

func TestIndexBuildsOnOneTableRunOneAtATime(t *testing.T) {
	f := newFixture(t)
	first := f.newRequest(f.planStep(`CREATE INDEX ON accounts (balance)`))
	second := f.newRequest(f.planStep(`CREATE INDEX ON accounts (kind)`))
	isWaiting := make(chan bool, 100)
	second.ReportProgress = func(_ context.Context, progress string, _ *model.Attempt) error {
		if progress == "waiting: a step of another migration has the same table" {
			isWaiting <- true
		}
		return nil
	}
	writer := f.primary.Connect(t)
	pgtest.Execute(t, writer, `BEGIN; UPDATE accounts SET balance = 1 WHERE id = 1`)
	landed := make(chan error, 2)
	go func() { landed <- f.lander.Land(t.Context(), first) }()
	pgtest.WaitUntilTrue(t, f.admin, `SELECT EXISTS (SELECT FROM pg_stat_progress_create_index WHERE datname = current_database())`)
	go func() { landed <- f.lander.Land(t.Context(), second) }()
	pgtest.ReceiveValue(t, isWaiting)
	pgtest.Execute(t, writer, `COMMIT`)
	require.NoError(t, pgtest.ReceiveValue(t, landed))
	require.NoError(t, pgtest.ReceiveValue(t, landed))
}

func TestIndexBuildWaitsForMaintenanceWithoutASnapshot(t *testing.T) {
	f := newFixture(t)
	request := f.newRequest(f.planStep(`CREATE INDEX ON accounts (balance)`))
	operator := f.primary.Connect(t)
	pgtest.Execute(t, operator, `BEGIN; LOCK accounts IN SHARE UPDATE EXCLUSIVE MODE`)
	landed := make(chan error, 1)
	go func() { landed <- f.lander.Land(t.Context(), request) }()
	pgtest.WaitUntilTrue(t, f.admin, `
		SELECT EXISTS (SELECT FROM pg_locks JOIN pg_stat_activity USING (pid) WHERE relation = 'accounts'::regclass AND NOT granted AND datname = current_database() AND backend_xmin IS NULL)`)
	pgtest.Execute(t, operator, `COMMIT`)
	require.NoError(t, pgtest.ReceiveValue(t, landed))
}

func TestStepChecksForDeadlocksBeforeItsLockTimeout(t *testing.T) {
	f := newFixture(t)
	// The check runs in the step's session. Only a waiter's deadlock check cancels an autovacuum, so it must precede the end of the wait.
	f.runPsqlOnBoth(`CREATE FUNCTION has_early_deadlock_check() RETURNS boolean STABLE RETURN current_setting('deadlock_timeout')::interval <= '1s'`)
	f.landMigration(`ALTER TABLE plans ADD CHECK (has_early_deadlock_check())`)
}

func TestStepWaitsForStandbyReaders(t *testing.T) {
	f := newFixture(t)
	callCount := 0
	f.lander.WaitForStandbyReaders = func(_ context.Context, tableOIDs []uint32, _ time.Duration) (string, error) {
		require.Contains(t, tableOIDs, pgtest.QueryValue[uint32](t, f.admin, `SELECT 'ledger_2_a'::regclass::oid`))
		require.NotContains(t, dumpDatabase(t, f.primary), "note text")
		callCount++
		if callCount == 1 {
			return "a report reads the table", nil
		}
		return "", nil
	}
	f.landMigration(`ALTER TABLE ledger ADD note text`)
	require.Equal(t, 2, callCount)
}
