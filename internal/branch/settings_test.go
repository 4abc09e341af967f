package branch_test

import (
	"os/exec"
	"strconv"
	"syscall"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/base/postgres"
	"github.com/pgland/pgland/internal/base/process"
	"github.com/pgland/pgland/internal/branch/branchtest"
	"github.com/pgland/pgland/internal/cluster/install/installtest"
	"github.com/pgland/pgland/internal/engine/execution"
	"github.com/pgland/pgland/internal/testing/pgtest"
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

// restartPrimaryWithArguments passes arguments on the server's command line.
func (f *fixture) restartPrimaryWithArguments(arguments ...string) {
	f.t.Helper()
	instance := f.Primary.Instance
	f.Primary.Stop(f.t)
	command := exec.Command(instance.Binaries.GetPath("postgres"), "-D", postgres.WorkingDirectoryPath,
		"-p", strconv.Itoa(instance.Port), "-c", "listen_addresses=127.0.0.1", "-c", "unix_socket_directories=")
	command.Args = append(command.Args, arguments...)
	release, err := postgres.RunInDirectory(command, instance.DataDirectory)
	require.NoError(f.t, err)
	defer release()
	command.SysProcAttr.Pdeathsig = syscall.SIGQUIT
	_, err = process.Start(command)
	require.NoError(f.t, err)
	f.getFlushLSN()
}

func TestBranchHasACommandLineSettingThatTheHostsRoleOverrides(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 0, postgres.Settings{"timezone": "Europe/Paris"})
	f.restartPrimaryWithArguments("-c", "timezone=Asia/Seoul", "-c", "TimeZone=Asia/Tokyo", "--extra-float-digits=-2", "-capp.region=a=b c",
		"-c", `search_path="$user", "Shop"`, "-e", "-S", "8192")
	f.Primary.Exec(t, `ALTER ROLE pgland SET timezone = 'UTC'; ALTER ROLE pgland SET extra_float_digits = 3; ALTER ROLE pgland SET app.region = 'us';
		ALTER ROLE pgland SET search_path = public; ALTER ROLE pgland SET datestyle = 'ISO, YMD'; ALTER ROLE pgland SET work_mem = '1MB'`)
	branchtest.RunHost(t, f.newConfig())
	const settingsSQL = `SELECT array_agg(current_setting(name)) FROM unnest('{timezone, extra_float_digits, app.region, search_path, datestyle, work_mem}'::text[]) name`
	expected := []string{"Asia/Tokyo", "-2", "a=b c", `"$user", "Shop"`, "ISO, DMY", "8MB"}
	require.Equal(t, expected, pgtest.QueryValue[[]string](t, pgtest.Connect(t, f.database.AppURL), settingsSQL))
	assert.Equal(t, expected, pgtest.QueryValue[[]string](t, f.connect(f.openBranch(installtest.AppRole)), settingsSQL))
}

func TestHostFollowsAPrimaryWithLargeWALSegments(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 0, postgres.Settings{"min_wal_size": "128MB", "max_wal_size": "1GB"})
	f.Primary.Stop(t)
	command := exec.CommandContext(f.ctx, f.Primary.Instance.Binaries.GetPath("pg_resetwal"), "--wal-segsize=64", ".")
	release, err := postgres.RunInDirectory(command, f.Primary.Instance.DataDirectory)
	require.NoError(t, err)
	defer release()
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s", output)
	f.Primary.Start(t)
	branchtest.RunHost(t, f.newConfig())
	assert.Equal(t, "64MB", pgtest.QueryValue[string](t, f.connect(f.openBranch(postgres.Superuser)), `SHOW wal_segment_size`))
}

func TestPreparedTransactionsDoNotMultiplyTheLockTable(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 0, postgres.Settings{"max_connections": "100", "max_prepared_transactions": "300", "max_locks_per_transaction": "64"})
	branchtest.RunHost(t, f.newConfig())
	onBranch := f.connect(f.openBranch(postgres.Superuser))
	pgtest.Execute(t, onBranch, `SELECT count(pg_advisory_xact_lock(key)) FROM generate_series(1, 400 * 64) key`)
	assert.Less(t, pgtest.QueryValue[int](t, onBranch, `SELECT current_setting('max_locks_per_transaction')::int`), 2*64)
}
