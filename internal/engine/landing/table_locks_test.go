package landing_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/base/postgres"
	"github.com/pgland/pgland/internal/cluster/install/installtest"
	"github.com/pgland/pgland/internal/engine/landing"
	"github.com/pgland/pgland/internal/testing/pgtest"
)

func TestLockWaitsForOpenWriters(t *testing.T) {
	t.Parallel()
	const deletion = `DELETE FROM accounts WHERE id > 80 AND NOT EXISTS (SELECT FROM notes WHERE account_id = id);`
	for name, test := range map[string]struct {
		source      string
		slowIndexes []int
	}{
		"direct":       {`BEGIN; LOCK TABLE notes IN SHARE MODE;` + deletion + `COMMIT`, nil},
		"default mode": {`LOCK public.notes;` + deletion, []int{0}},
		"DO block":     {`DO $$ BEGIN LOCK notes IN EXCLUSIVE MODE;` + deletion + `END $$`, nil},
		"search path":  {`SET search_path = public;LOCK notes IN SHARE MODE;` + deletion, nil},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, "")
			request := f.prepare(test.source, test.slowIndexes...)
			writer := f.Connect(t)
			pgtest.Execute(t, writer, `BEGIN; INSERT INTO notes VALUES (90)`)
			_, err := f.lander.NewLanding(request).Attempt(t.Context())
			require.ErrorAs(t, err, new(*landing.ContentionError))
			pgtest.Execute(t, writer, `COMMIT`)
			f.requireLanded(request)
			assert.Equal(t, "{90}", f.queryText(`SELECT array_agg(id) FROM accounts WHERE id > 80`))
		})
	}
}

func TestLockCancelsAnAutovacuum(t *testing.T) {
	t.Parallel()
	cluster := pgtest.NewCluster(t, 0, postgres.Settings{"autovacuum_naptime": "1s"})
	f := startFixture(t, installtest.InstallInto(t, cluster.Primary.Database, schemaSQL+`;
		CREATE TABLE orders (id int) WITH (autovacuum_enabled = off, autovacuum_vacuum_cost_delay = 100, autovacuum_vacuum_cost_limit = 1, fillfactor = 10);
		INSERT INTO orders SELECT generate_series(1, 100000)`))
	request := f.prepare(`LOCK orders IN SHARE MODE; UPDATE accounts SET balance = balance + 1 WHERE id = 1`)
	admin := f.Connect(t)
	pgtest.Execute(t, admin, `ALTER TABLE orders SET (autovacuum_enabled = on)`)
	const workerSQL = `SELECT pid FROM pg_stat_progress_vacuum WHERE relid = 'orders'::regclass`
	pgtest.WaitUntilTrue(t, admin, `SELECT EXISTS (`+workerSQL+`)`)
	// On a busy machine the worker can need longer than one attempt's lock timeout to end.
	require.Eventually(t, func() bool {
		_, err := f.lander.NewLanding(request).Attempt(t.Context())
		return err == nil
	}, time.Minute, 10*time.Millisecond)
}

func TestAccessExclusiveLockWaitsForOpenReaders(t *testing.T) {
	t.Parallel()
	const deletion = `DELETE FROM accounts WHERE id > 80 AND NOT EXISTS (SELECT FROM notes WHERE account_id = id);`
	for name, slowIndexes := range map[string][]int{"direct": nil, "view": {0}} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, "")
			request := f.prepare("-- pgland:overwrite accounts.balance\nLOCK notes, accounts;"+deletion, slowIndexes...)
			reader := f.Connect(t)
			pgtest.Execute(t, reader, `BEGIN; TABLE notes`)
			f.requireLanded(f.prepare(`LOCK notes IN EXCLUSIVE MODE; INSERT INTO notes VALUES (85)`))
			_, err := f.lander.NewLanding(request).Attempt(t.Context())
			require.ErrorAs(t, err, new(*landing.ContentionError))
			pgtest.Execute(t, reader, `INSERT INTO notes VALUES (90); COMMIT`)
			// The fence then has to evaluate the view, in sessions that read both tables.
			f.beforeFence = func() { f.write(`UPDATE accounts SET balance = balance + 1 WHERE id = 99`) }
			f.requireLanded(request)
			assert.Equal(t, "{85,90}", f.queryText(`SELECT array_agg(id ORDER BY id) FROM accounts WHERE id > 80`))
		})
	}
}

func TestLockUsesTheSearchPathOfItsPosition(t *testing.T) {
	f := newFixture(t, `; CREATE SCHEMA tenant CREATE TABLE notes (account_id int)`)
	const update = `UPDATE public.accounts SET balance = balance + 1 WHERE id = 1;`
	const setComputedPath = `SELECT set_config('search_path', lower('TENANT'), true);`
	pgtest.Execute(t, f.Connect(t), `BEGIN; INSERT INTO tenant.notes VALUES (1)`)
	for source, locksTenant := range map[string]bool{
		`SET search_path = public; LOCK notes;`:                                 false,
		`SET LOCAL search_path = "$user", missing, public, tenant; LOCK notes;`: false,
		`SET search_path = tenant; RESET search_path; LOCK notes;`:              false,
		`SET timezone = 'Asia/Tokyo';` + update + `LOCK notes;`:                 false,
		`LOCK notes; SET search_path = tenant;`:                                 false,
		`LOCK notes;` + setComputedPath:                                         false,
		setComputedPath + `SET SCHEMA 'public'; LOCK notes;`:                    false,
		`SET search_path = tenant, public;` + update + `LOCK notes;`:            true,
		`LOCK notes; SET search_path = tenant; LOCK notes; RESET search_path;`:  true,
		`SET search_path = public;` + setComputedPath + `LOCK notes;`:           true,
		`DO $$ BEGIN SET search_path = tenant; LOCK notes; END $$;`:             true,
		`SET search_path = tenant; SET search_path FROM CURRENT; LOCK notes;`:   true,
	} {
		request := f.prepare(source + update)
		if !locksTenant {
			f.requireLanded(request)
			continue
		}
		_, err := f.lander.NewLanding(request).Attempt(t.Context())
		require.ErrorAs(t, err, new(*landing.ContentionError), source)
	}
}

func TestFirstCommitOfConcurrentDetachPassesTheGate(t *testing.T) {
	f := newFixture(t, "")
	gateHolder, migration := f.Connect(t), f.Connect(t)
	pgtest.Execute(t, gateHolder, `BEGIN; LOCK pgland.gate IN EXCLUSIVE MODE`)
	finished := make(chan error, 1)
	go func() {
		_, err := migration.Exec(t.Context(), `ALTER TABLE ledger DETACH PARTITION ledger_2 CONCURRENTLY`)
		finished <- err
	}()
	pgtest.WaitUntilTrue(t, gateHolder, `SELECT EXISTS (
		SELECT FROM pg_locks JOIN pg_database d ON d.oid = database WHERE datname = current_database() AND relation = 'pgland.gate'::regclass AND NOT granted)`)
	assert.False(t, pgtest.QueryValue[bool](t, gateHolder, `SELECT EXISTS (SELECT FROM pg_inherits WHERE inhdetachpending)`))
	pgtest.Execute(t, gateHolder, `ROLLBACK`)
	require.NoError(t, <-finished)
}
