package branch_test

import (
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/branch/branchtest"
	"github.com/pgland/pgland/internal/execution"
	"github.com/pgland/pgland/internal/install/installtest"
	"github.com/pgland/pgland/internal/pgtest"
	"github.com/pgland/pgland/internal/postgres"
)

func TestBranchHasTheSettingsAndTheLockTableOfThePrimary(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 0, postgres.Settings{
		"app.region": "e'u", "plpgsql.variable_conflict": "use_column", "max_connections": "400", "max_locks_per_transaction": "64",
	})
	branchtest.RunHost(t, f.newConfig())
	primaryConfig, err := pgx.ParseConfig(f.database.RunnerURL)
	require.NoError(t, err)
	connectRunner := func(config *pgx.ConnConfig) *pgx.Conn {
		session, err := execution.Connect(f.ctx, config, installtest.AppRole, "test")
		require.NoError(t, err)
		t.Cleanup(session.Close)
		return session.GetConnection()
	}
	const settingsSQL = `SELECT ARRAY(SELECT coalesce(current_setting(name, true), 'undefined')
		FROM unnest('{app.region, app.tier, plpgsql.variable_conflict, timezone, pgland.settings_digest}'::text[]) name)`
	onBranch := connectRunner(f.openBranch(runnerRole).ConnConfig)
	assert.Equal(t, pgtest.QueryValue[[]string](t, connectRunner(primaryConfig), settingsSQL), pgtest.QueryValue[[]string](t, onBranch, settingsSQL))
	pgtest.Execute(t, onBranch, `SELECT count(pg_advisory_xact_lock(key)) FROM generate_series(1, 400 * 64) key`)

	admin := f.Connect(t)
	for _, command := range []string{`SET app.tier = ''`, `ALTER SYSTEM SET app.tier = 'gold'`, `ALTER SYSTEM SET timezone = 'Asia/Tokyo'`, `SELECT pg_reload_conf()`} {
		pgtest.Execute(t, admin, command)
	}
	pgtest.WaitUntilTrue(t, admin, `SELECT current_setting('timezone') = 'Asia/Tokyo'`)
	onBranch = connectRunner(f.openBranch(runnerRole).ConnConfig)
	assert.Equal(t, pgtest.QueryValue[[]string](t, connectRunner(primaryConfig), settingsSQL), pgtest.QueryValue[[]string](t, onBranch, settingsSQL))
}

func TestHostResolvesNoNameThroughTheConfiguredSearchPath(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 0, postgres.Settings{"search_path": "public, pg_catalog"})
	f.database.Exec(t, `
		CREATE TABLE public.callers (name name); GRANT INSERT ON public.callers TO PUBLIC;
		CREATE FUNCTION public.divide(dividend integer, divisor integer) RETURNS integer LANGUAGE sql
		BEGIN ATOMIC INSERT INTO public.callers VALUES (current_user); SELECT pg_catalog.int4div(dividend, divisor); END;
		CREATE OPERATOR public./ (leftarg = integer, rightarg = integer, function = public.divide)`)
	branchtest.RunHost(t, f.newConfig())
	onBranch, err := pgx.ConnectConfig(f.ctx, f.openBranch(installtest.AppRole).ConnConfig)
	require.NoError(t, err)
	defer onBranch.Close(f.ctx)
	assert.Equal(t, "public, pg_catalog", pgtest.QueryValue[string](t, onBranch, `SHOW search_path`))
	assert.Zero(t, pgtest.QueryValue[int](t, f.database.Connect(t), `SELECT count(*) FROM public.callers`))
}

func TestBranchHasAConfiguredSettingThatTheHostsRoleOverrides(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 0, postgres.Settings{"timezone": "Asia/Tokyo", "app.region": "eu"})
	f.Primary.Exec(t, `ALTER ROLE pgland SET timezone = 'UTC'; ALTER ROLE pgland SET app.region = 'us'`)
	branchtest.RunHost(t, f.newConfig())
	onBranch := f.connect(f.openBranch(installtest.AppRole))
	assert.Equal(t, "Asia/Tokyo eu", pgtest.QueryValue[string](t, onBranch, `SELECT current_setting('timezone') || ' ' || current_setting('app.region')`))
}
