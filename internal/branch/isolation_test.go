package branch_test

import (
	"errors"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/base/postgres"
	"github.com/pgland/pgland/internal/branch"
	"github.com/pgland/pgland/internal/branch/branchtest"
	"github.com/pgland/pgland/internal/branch/hostapi"
	"github.com/pgland/pgland/internal/branch/storage"
	"github.com/pgland/pgland/internal/cluster/install/installtest"
	"github.com/pgland/pgland/internal/testing/pgtest"
)

func TestBranchIsIsolated(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 0, postgres.Settings{"timezone": "Asia/Tokyo"})
	// The only other server that the branch could reach is this test's own primary.
	port := strconv.Itoa(f.Primary.Instance.Port)
	f.Primary.Exec(t, `
		CREATE EXTENSION dblink; CREATE EXTENSION postgres_fdw;
		CREATE SERVER production FOREIGN DATA WRAPPER postgres_fdw OPTIONS (dbname 'postgres', host '127.0.0.1', port '`+port+`');
		CREATE USER MAPPING FOR PUBLIC SERVER production OPTIONS (user 'app', password '`+installtest.Password+`');
		CREATE FOREIGN TABLE remote_accounts (id integer) SERVER production OPTIONS (table_name 'accounts');
		GRANT ALL ON remote_accounts TO app; GRANT USAGE ON FOREIGN SERVER production TO app`)
	f.Primary.Exec(t, `BEGIN; UPDATE accounts SET balance = 7 WHERE id = 7; PREPARE TRANSACTION 'o''pen'`)
	config := f.newConfig()
	branchtest.RunHost(t, config)
	opened := f.openBranch(runnerRole)
	connection := f.connect(opened)
	pgtest.Execute(t, connection, "SET ROLE app; SET lock_timeout = '1min'")

	t.Run("writes stay on the branch", func(t *testing.T) {
		pgtest.Execute(t, f.connect(f.openBranch(postgres.Superuser)), "UPDATE accounts SET balance = 5 WHERE id = 1")
		assert.Zero(t, pgtest.QueryValue[int](t, f.Connect(t), "SELECT balance FROM accounts WHERE id = 1"))
		assert.Zero(t, pgtest.QueryValue[int](t, f.connect(f.openBranch(postgres.Superuser)), "SELECT balance FROM accounts WHERE id = 1"))
	})
	t.Run("a prepared transaction is rolled back", func(t *testing.T) {
		assert.Zero(t, pgtest.QueryValue[int](t, connection, "SELECT balance FROM accounts WHERE id = 7 FOR UPDATE"))
		f.Primary.Exec(t, "COMMIT PREPARED 'o''pen'")
		assert.Equal(t, 7, pgtest.QueryValue[int](t, f.connect(f.openBranch(postgres.Superuser)), "SELECT balance FROM accounts WHERE id = 7"))
	})
	t.Run("settings and the schema version are the primary's", func(t *testing.T) {
		for name, expected := range map[string]string{
			"timezone": "Asia/Tokyo", "track_functions": "all", "track_counts": "on",
			"archive_mode": "off", "max_logical_replication_workers": "0", "listen_addresses": "",
		} {
			assert.Equal(t, expected, pgtest.QueryValue[string](t, connection, "SELECT current_setting($1)", name), name)
		}
		const versionSQL = "SELECT pgland.get_schema_version()::text"
		assert.Equal(t, pgtest.QueryValue[string](t, f.Connect(t), versionSQL), pgtest.QueryValue[string](t, f.connect(f.openBranch(postgres.Superuser)), versionSQL))
	})
	t.Run("foreign servers are unreachable", func(t *testing.T) {
		onPrimary := pgtest.Connect(t, f.database.AppURL)
		for sql, expected := range map[string]string{
			"SELECT count(*) FROM remote_accounts":                            "has no handler",
			"SELECT * FROM dblink('production', 'SELECT 1') AS t (n integer)": "disabled on a branch",
		} {
			pgtest.Execute(t, onPrimary, sql)
			_, err := connection.Exec(f.ctx, sql)
			assert.ErrorContains(t, err, expected)
		}
	})
	t.Run("only the branch's own password works", func(t *testing.T) {
		for _, credentials := range [][2]string{
			{runnerRole, installtest.Password}, {installtest.AppRole, installtest.Password}, {"pgland", opened.ConnConfig.Password},
			{postgres.Superuser, f.Primary.Instance.Password}, {postgres.Superuser, ""}, {runnerRole, f.openBranch(runnerRole).ConnConfig.Password},
		} {
			config := opened.ConnConfig.Copy()
			config.User, config.Password = credentials[0], credentials[1]
			_, err := pgx.ConnectConfig(f.ctx, config)
			assert.ErrorContains(t, err, "password authentication failed", credentials[0])
		}
	})
	t.Run("the API needs the token", func(t *testing.T) {
		client, err := hostapi.NewClient("")
		require.NoError(t, err)
		defer client.Close()
		registration := hostapi.Registration{BranchHost: f.waitForHost(config.Name, isReady), Token: "wrong"}
		_, dialErr := client.Dial(f.ctx, registration, "/v1/wal")
		for _, err := range []error{dialErr, client.Call(f.ctx, registration, http.MethodPost, "/v1/branches", hostapi.OpenRequest{LoginRole: "app"}, nil)} {
			var failure *hostapi.Error
			require.ErrorAs(t, err, &failure)
			assert.Equal(t, http.StatusUnauthorized, failure.Status)
		}
		for _, path := range []string{"/healthz", "/readyz", "/metrics"} {
			assert.NoError(t, client.Call(f.ctx, registration, http.MethodGet, path, nil, nil), path)
		}
		_, err = pgtest.Connect(t, f.database.RunnerURL).Exec(f.ctx, "SELECT pgland.derive_secret(token_seed) FROM pgland.branch_hosts")
		assert.ErrorContains(t, err, "permission denied")
	})
	t.Run("an unknown role is not retried", func(t *testing.T) {
		_, err := f.fleet.Open(f.ctx, branch.Request{LoginRole: `no "such" role`})
		var failure *branch.RequestError
		require.ErrorAs(t, err, &failure)
		assert.Contains(t, failure.Detail, "does not exist")
	})
}

func TestHostCostsThePrimaryNoQuorumAndNoSlot(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 0)
	config := f.newConfig()
	branchtest.RunHost(t, config)
	f.openBranch(runnerRole)
	admin := f.Connect(t)
	assert.Zero(t, pgtest.QueryValue[int](t, admin, "SELECT count(*) FROM pg_replication_slots"))

	pgtest.Execute(t, admin, "ALTER SYSTEM SET synchronous_standby_names = '*'")
	pgtest.Execute(t, admin, "SELECT pg_reload_conf()")
	f.waitUntil("the host matches synchronous_standby_names", func() bool {
		return pgtest.QueryValue[bool](t, admin, "SELECT EXISTS (SELECT FROM pg_stat_get_wal_senders() WHERE sync_priority = 0 AND flush_lsn IS NULL AND write_lsn IS NOT NULL)") &&
			pgtest.QueryValue[string](t, f.Connect(t), "SHOW synchronous_standby_names") == "*"
	})
	writer, committed := f.Connect(t), make(chan error, 1)
	go func() {
		_, err := writer.Exec(f.ctx, "UPDATE accounts SET balance = 1 WHERE id = 1")
		committed <- err
	}()
	const waitSQL = "SELECT EXISTS (SELECT FROM pg_stat_activity WHERE wait_event = 'SyncRep' AND pid = $1)"
	f.waitUntil("the commit waits for a standby", func() bool { return pgtest.QueryValue[bool](t, admin, waitSQL, writer.PgConn().PID()) })
	lsn := f.getFlushLSN()
	f.waitUntil("the host has reported the commit's WAL", func() bool {
		return pgtest.QueryValue[bool](t, admin, "SELECT write_lsn >= $1 AND backend_xmin IS NULL FROM pg_stat_replication", lsn)
	})
	assert.True(t, pgtest.QueryValue[bool](t, admin, waitSQL, writer.PgConn().PID()), "the host acknowledged a synchronous commit")
	pgtest.Execute(t, admin, "ALTER SYSTEM RESET synchronous_standby_names")
	pgtest.Execute(t, admin, "SELECT pg_reload_conf()")
	require.NoError(t, <-committed)

	// A clean shutdown waits for each WAL sender's client.
	f.Primary.Stop(t)
	f.Primary.Start(t)
	assert.Equal(t, 1, pgtest.QueryValue[int](t, f.connect(f.openBranch(postgres.Superuser)), "SELECT balance FROM accounts WHERE id = 1"))
}

func TestHostUsesNoPathOfThePrimary(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 0)
	// Patroni and Debian's packages set such paths. None of them exists on a branch host.
	missing := filepath.Join(t.TempDir(), "missing")
	for _, name := range []string{"hba_file", "ident_file", "external_pid_file", "unix_socket_directories"} {
		f.Primary.Exec(t, "ALTER SYSTEM SET "+name+" = '"+missing+"'")
	}
	require.NoError(t, f.Primary.Instance.WriteFile("postgresql.conf", "include '"+missing+"'\ndata_directory = '"+missing+"'\n"))
	admin := f.Connect(t)
	// t.TempDir has a parent that the PostgreSQL account cannot enter.
	location, err := os.MkdirTemp("", "tablespace")
	require.NoError(t, err)
	t.Cleanup(func() { assert.NoError(t, os.RemoveAll(location)) })
	require.NoError(t, postgres.GetAccount().TakeOwnership(location))
	pgtest.Execute(t, admin, "CREATE TABLESPACE archive LOCATION '"+location+"'")
	pgtest.Execute(t, admin, "ALTER TABLE accounts SET TABLESPACE archive")
	branchtest.StartHost(t, f.serviceURL)

	pgtest.Execute(t, f.connect(f.openBranch(postgres.Superuser)), "DELETE FROM accounts; CHECKPOINT")
	pgtest.Execute(t, admin, "INSERT INTO accounts VALUES (201, 0)")
	assert.Equal(t, 201, pgtest.QueryValue[int](t, f.connect(f.openBranch(postgres.Superuser)), "SELECT count(*) FROM accounts"))
}

func TestReplayNeverWritesToATablespaceOfThePrimary(t *testing.T) {
	t.Parallel()
	for _, kind := range []string{storage.Auto, storage.Copy} {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, 0)
			config := f.newConfig()
			config.Storage, config.LogLevel = kind, slog.LevelError
			stop := branchtest.RunHost(t, config)
			f.waitForHost(config.Name, isReady)
			stop()
			location, err := os.MkdirTemp("", "tablespace")
			require.NoError(t, err)
			t.Cleanup(func() { assert.NoError(t, os.RemoveAll(location)) })
			require.NoError(t, postgres.GetAccount().TakeOwnership(location))
			f.Primary.Exec(t, "CREATE TABLESPACE archive LOCATION '"+location+"'")
			f.Primary.Exec(t, "CREATE TABLE archived TABLESPACE archive AS SELECT generate_series(1, 1000); CHECKPOINT")
			paths, _ := filepath.Glob(filepath.Join(location, "*", "*", "*"))
			require.NotEmpty(t, paths)
			modifiedAt := time.Unix(1e9, 0)
			// The primary does not read the table again. Replay would fill the empty file.
			require.NoError(t, errors.Join(os.Truncate(paths[0], 0), os.Chtimes(paths[0], modifiedAt, modifiedAt)))

			branchtest.RunHost(t, config)
			assert.True(t, pgtest.QueryValue[bool](t, f.connect(f.openBranch(postgres.Superuser)), "SELECT to_regclass('archived') IS NOT NULL"))
			info, err := os.Stat(paths[0])
			require.NoError(t, err)
			assert.Equal(t, modifiedAt, info.ModTime())
		})
	}
}

func TestBranchFollowsAReloadOfThePrimarysSettings(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 0)
	config := f.newConfig()
	config.SpareCount = 0
	branchtest.RunHost(t, config)
	f.waitForHost(config.Name, isReady)
	for _, zone := range []string{"Asia/Tokyo", "Europe/Oslo"} {
		f.Primary.Exec(t, "ALTER SYSTEM SET timezone = '"+zone+"'")
		f.Primary.Exec(t, "SELECT pg_reload_conf()")
		f.waitUntil("a branch has the time zone "+zone, func() bool {
			time.Sleep(time.Second)
			opened := f.openBranch(runnerRole)
			defer opened.Close(f.ctx)
			return pgtest.QueryValue[string](t, f.connect(opened), "SHOW timezone") == zone
		})
	}
}
