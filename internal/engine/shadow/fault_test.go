package shadow_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/base/sqlstate"
	"github.com/pgland/pgland/internal/cluster/install/installtest"
	"github.com/pgland/pgland/internal/testing/pgtest"
	"github.com/pgland/pgland/model"
)

func TestStagingStartsAgainWhenItsPremisesChange(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ source, event, expected string }{
		"new column": {addPoint, `ALTER TABLE accounts ADD extra int DEFAULT 3`, `sum(points + extra) = 20000`},
		"new index":  {addPoint, `CREATE UNIQUE INDEX ON accounts (balance, id)`, `sum(points) = 5000`},
		"disabled triggers": {addPoint, `BEGIN; ALTER TABLE accounts DISABLE TRIGGER ALL; UPDATE accounts SET points = 1 WHERE id = 1;
			ALTER TABLE accounts ENABLE TRIGGER ALL; ALTER TABLE accounts ENABLE ALWAYS TRIGGER pgland_write, ENABLE ALWAYS TRIGGER pgland_truncate; COMMIT`, `sum(points) = 5001`},
		"truncation": {"-- pgland:drift 100%\n" + addPoint,
			`TRUNCATE accounts CASCADE; INSERT INTO accounts (id, customer_id, balance) VALUES (1, 1, 1)`, `count(*) = 1 AND sum(points) = 1`},
		"log emptied by a crash": {addPoint, `UPDATE accounts SET points = 1 WHERE id = 1;
			DO $$ BEGIN EXECUTE (SELECT 'TRUNCATE ' || own_oid::regclass FROM pgland_shadow.relations WHERE kind = 'log'); END $$`, `sum(points) = 5001`},
		"lookup without a link": {`UPDATE accounts SET points = points + (SELECT max(risk) FROM customers)`, `UPDATE customers SET risk = 9 WHERE id = 1`, `sum(points) = 45000`},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, "")
			current := f.stage(f.submit(test.source))
			f.Exec(t, test.event)
			f.requireLanded(current)
			f.waitForCleanup()
			assert.Equal(t, "true 2", f.queryText(`SELECT (`+test.expected+`) || ' ' || (SELECT last_job_id FROM pgland_shadow.counter) FROM accounts`))
			f.requireValidIndexes()
		})
	}
}

// The first index fails before PostgreSQL maintains it, and the second after.
func TestFailedConcurrentIndexesSurviveTheSwap(t *testing.T) {
	f := newFixture(t, "")
	current := f.stage(f.submit(addPoint))
	customer := pgtest.Connect(t, f.AppURL)
	_, err := customer.Exec(t.Context(), `CREATE UNIQUE INDEX CONCURRENTLY unready ON accounts (balance)`)
	require.Equal(t, "23505", sqlstate.GetCode(err))
	reader := beginBareSnapshot(t, f.AppURL)
	pgtest.Execute(t, customer, `SET lock_timeout = '2s'`)
	_, err = customer.Exec(t.Context(), `CREATE INDEX CONCURRENTLY ready ON accounts (points)`)
	require.Equal(t, "55P03", sqlstate.GetCode(err))
	require.NoError(t, reader.Close(t.Context()))

	f.requireLanded(current)
	f.waitForCleanup()
	f.Exec(t, `DROP INDEX unready; UPDATE pg_index SET indisvalid = true WHERE indexrelid = 'ready'::regclass AND indisready`)
	f.requireValidIndexes()
}

func TestUnreadColumnOfALookupCausesNoRepair(t *testing.T) {
	f := newFixture(t, "")
	current := f.stage(f.submit(`UPDATE accounts SET points = points + (SELECT max(risk) FROM customers)`))
	f.write(`UPDATE customers SET visits = visits + 1`)
	f.requireLanded(current)
	assert.Equal(t, "1", f.queryText(`SELECT last_job_id FROM pgland_shadow.counter`))
}

func TestOtherSubscribersCannotDiverge(t *testing.T) {
	t.Parallel()
	for name, subscribe := range map[string]string{
		"publication everything": `CREATE PUBLICATION everything FOR ALL TABLES`,
		"slot decoding":          `SELECT pg_create_logical_replication_slot('decoding', 'test_decoding')`,
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, "")
			current := f.stage(f.submit(addPoint))
			f.Exec(t, subscribe)
			refusal, _ := f.requireRefused(current, model.ReasonUnsupported)
			assert.Contains(t, refusal.Message, name)
			f.Exec(t, `SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots WHERE database = current_database()`)
		})
	}
}

// The customer's commit is in the log, but stays invisible while it waits for a standby.
func TestCommitThatIsNotYetVisibleIsRepaired(t *testing.T) {
	t.Parallel()
	f, cluster := startLeaderOfCluster(t, 2, "")
	current := f.stage(f.submit(`UPDATE accounts SET points = balance`))
	for _, standby := range cluster.Standbys {
		standby.Pause(t)
	}
	customer, committed := pgtest.Connect(t, f.AppURL), make(chan error)
	go func() {
		_, err := customer.Exec(t.Context(), `UPDATE accounts SET balance = 7 WHERE id = 1`)
		committed <- err
	}()
	f.waitUntil(`EXISTS (SELECT FROM pg_stat_activity WHERE wait_event = 'SyncRep' AND query LIKE 'UPDATE accounts%')`)
	_, err := current.Attempt(t.Context())
	require.ErrorContains(t, err, "lock")
	for _, standby := range cluster.Standbys {
		standby.Resume(t)
	}
	require.NoError(t, <-committed)
	f.requireLanded(current)
	assert.Equal(t, "7", f.queryText(`SELECT points FROM accounts WHERE id = 1`))
}

// Each customer transaction moves unique values between distant rows, and inserts
// a row beyond the last key.
func TestMovingUniqueValuesAndNewRowsDuringStaging(t *testing.T) {
	f := newFixture(t, `INSERT INTO accounts (id, customer_id, balance, handle) SELECT i, 1, 0, i FROM generate_series(5001, 45000) i; ANALYZE accounts;`)
	request := f.submit("-- pgland:drift 100%\nUPDATE accounts SET points = points + 1, handle = -handle")
	lastID := 45000
	stop := f.startCustomers(func(connection *pgx.Conn, random *rand.Rand) error {
		lastID++
		_, err := connection.Exec(context.WithoutCancel(t.Context()), fmt.Sprintf(`DO $$ DECLARE low int := (SELECT handle FROM accounts WHERE id = %[1]d);
			high int := (SELECT handle FROM accounts WHERE id = %[2]d); BEGIN
			UPDATE accounts SET handle = NULL WHERE id = %[1]d; UPDATE accounts SET handle = low WHERE id = %[2]d; UPDATE accounts SET handle = high WHERE id = %[1]d;
			INSERT INTO accounts (id, customer_id, balance) VALUES (%[3]d, 1, 0); END $$`, 1+random.IntN(5000), 5001+random.IntN(40000), lastID))
		return err
	})
	result := f.requireLanded(f.newLanding(request))
	stop()
	assert.Equal(t, fmt.Sprint(45000, result.Tables[0].Updated, lastID), f.queryText(`SELECT concat_ws(' ', count(DISTINCT handle), sum(points), count(*)) FROM accounts`))
	assert.Equal(t, "true", f.queryText(`SELECT max(id) FILTER (WHERE points = 1) = sum(points) FROM accounts`))
	f.requireValidIndexes()
}

func TestUnusualNamesKeysAndOwners(t *testing.T) {
	t.Parallel()
	database := installtest.NewDatabase(t, schemaSQL)
	database.Exec(t, `
		CREATE SCHEMA "odd %s"; CREATE DOMAIN "odd %s".amount AS numeric NOT NULL CHECK (VALUE >= 0); CREATE TYPE "odd %s".state AS ENUM ('on', 'off');
		CREATE TABLE "odd %s"."it's {key}" ("a"", ""b" uuid, "k" text COLLATE "C", t timestamptz, s "odd %s".amount, "new" "odd %s".state, PRIMARY KEY ("a"", ""b", "k", t));
		CREATE INDEX ON "odd %s"."it's {key}" (s) WHERE "new" = 'on';
		INSERT INTO "odd %s"."it's {key}" SELECT md5((i % 7)::text)::uuid, E'(",\\ ' || i, '2020-01-01'::timestamptz + i * interval '1.000001 s', i, 'on' FROM generate_series(1, 4500) i;
		GRANT USAGE ON SCHEMA "odd %s" TO app; GRANT SELECT, UPDATE ON "odd %s"."it's {key}" TO app;
		DO $$ BEGIN IF current_setting('server_version_num')::int >= 180000 THEN
		  EXECUTE 'ALTER TABLE "odd %s"."it''s {key}" ADD virtual int GENERATED ALWAYS AS (length(k)) VIRTUAL'; END IF; END $$`)
	database.Install(t)
	f := startLeader(t, database, database.ServiceURL)
	const name = `"odd %s"."it's {key}"`
	current := f.stage(f.submit(`UPDATE ` + name + ` SET s = s * 2;
		-- pgland:check doubled
		SELECT 1 FROM pgland_old.` + name + ` o JOIN pgland_new.` + name + ` n USING ("a"", ""b", k, t) WHERE n.s <> o.s * 2`))
	f.write(`UPDATE ` + name + ` SET s = s + 1`)
	f.commitDuringLockWait(`UPDATE ` + name + ` SET k = '' WHERE s = 5`)
	assert.Equal(t, int64(4500), f.requireLanded(current).Tables[0].Updated)
	assert.Equal(t, fmt.Sprint(4500*4501+9000, 1), f.queryText(`SELECT sum(s) || ' ' || count(*) FILTER (WHERE k = '') FROM `+name))
	f.waitForCleanup()
}

func TestOnlyTheJobCanWriteItsTables(t *testing.T) {
	f := newFixture(t, "")
	f.Exec(t, `ALTER DEFAULT PRIVILEGES GRANT ALL ON TABLES TO PUBLIC; ALTER TABLE accounts OWNER TO CURRENT_USER; GRANT SELECT, UPDATE ON accounts TO app`)
	current := f.stage(f.submit(addPoint))
	defer current.Close(t.Context())
	copyName, logName := f.queryText(`SELECT own_oid::regclass FROM pgland_shadow.relations WHERE kind = 'table'`), f.queryText(`SELECT own_oid::regclass FROM pgland_shadow.relations WHERE kind = 'log'`)
	for url, statements := range map[string][]string{
		f.ServiceURL: {`SELECT FROM ` + copyName, `SELECT FROM ` + logName, `DELETE FROM ` + copyName, `UPDATE pgland_shadow.relations SET live_oid = 1`},
		f.AppURL: {
			`DELETE FROM ` + copyName, `UPDATE ` + copyName + ` SET points = 9`, `DELETE FROM ` + logName, `SELECT pgland_shadow.drop_job(1)`,
			`SELECT pgland_shadow.detach_job(1)`, `SELECT pgland_shadow.attach_job(1)`, `SELECT pgland_shadow.lock_tables(1, '', 'ACCESS EXCLUSIVE', NULL, false)`,
			`SELECT pgland_shadow.exchange_files_early(1, '')`, `SELECT pgland_shadow.exchange_files(1)`,
			`SELECT pgland_shadow.swap_tables(1, '', NULL, false)`, `SELECT pgland_shadow.start_mirror(1, '', '1s', NULL, false)`,
			`SELECT pgland_shadow.create_mirror(1, '', '{}', '{}')`, `SELECT pgland_shadow.stop_mirror(1, '')`, `SELECT pgland_shadow.take_number(1)`,
			`SELECT pgland_shadow.change_placeholders(1, '{}', '{}')`, `SELECT pgland_shadow.activate_markers(1)`, `SELECT pgland_shadow.begin_swap(1, '')`, `SELECT pgland_shadow.admit_write(1, 1, false)`, `SELECT setval('pgland_shadow.state_1', 1)`,
		},
	} {
		connection := pgtest.Connect(t, url)
		for _, sql := range statements {
			_, err := connection.Exec(t.Context(), sql)
			assert.Contains(t, []string{"42501", "PL004"}, sqlstate.GetCode(err), "%s: %v", sql, err)
		}
	}
}

// The check is replaced after the rehearsal, as if its code had taken another branch.
func TestFencedStepMustNotReadAStagedTable(t *testing.T) {
	f := newFixture(t, "")
	request := f.submit(addPoint + "-- pgland:check empty\nSELECT name FROM markers")
	request.File.Checks[0].SQL = `SELECT FROM accounts WHERE id = 1 AND points = 1`
	refusal, _ := f.requireRefused(f.newLanding(request), model.ReasonUnsupported)
	assert.Contains(t, refusal.Message, "accessed a staged table")
}

func TestDiskLimitIsCheckedFirst(t *testing.T) {
	f := newFixture(t, "")
	f.config.MaxCopyGigabytes = 0.0001
	assert.Contains(t, f.rehearse(addPoint).Evidence.Shadow.Restriction.Message, "the limit is 0.0001 GB")
}

func TestStagingLeavesFreeSpaceOnEveryNode(t *testing.T) {
	t.Parallel()
	f, cluster := startLeaderOfCluster(t, 1, "")
	primaryPort, standbyPort := f.queryText(`inet_server_port()`), strconv.Itoa(int(cluster.Standbys[0].Connect(t).Config().Port))
	standby := pgtest.Connect(t, strings.Replace(f.ServiceURL, primaryPort, standbyPort, 1))
	(&fixture{Database: &installtest.Database{Database: cluster.Standbys[0].Database}, t: t}).waitUntil(`to_regproc('pgland_shadow.list_volumes') IS NOT NULL`)
	var availableBytes int64
	require.NoError(t, standby.QueryRow(t.Context(), `SELECT available_bytes FROM pgland_shadow.list_volumes('{1259}') WHERE holds_data AND pg_is_in_recovery()`).Scan(&availableBytes))
	require.Positive(t, availableBytes)

	f.stager.Config.MinFreeGigabytes = 1e6
	refusal, _ := f.requireRefused(f.newLanding(f.submit(addPoint)), model.ReasonUnsupported)
	assert.Contains(t, refusal.Message, "the shadow tables and their WAL need")
	assert.Equal(t, "0", f.queryText(`SELECT last_job_id FROM pgland_shadow.counter`))

	// A scratch file that cannot be written is how a full disk shows.
	f.stager.Config.MinFreeGigabytes = 0.001
	current := f.stage(f.submit(addPoint))
	f.Exec(t, `INSERT INTO pgland.paused_proposals SELECT id, 'test' FROM pgland.proposals`)
	directory := cluster.Standbys[0].Instance.DataDirectory
	require.NoError(t, os.Chmod(filepath.Join(directory, "pg_stat_tmp"), 0o500))
	defer func() { assert.NoError(t, os.Chmod(filepath.Join(directory, "pg_stat_tmp"), 0o700)) }()
	refusal, _ = f.requireRefused(current, model.ReasonUnsupported)
	assert.Contains(t, refusal.Message, "staging was stopped, because 127.0.0.1:"+standbyPort+" has 0 GB free")
}

// A leader that was killed or paused can still have a statement on its way.
func TestEndedJobGetsNoNewObjects(t *testing.T) {
	f := newFixture(t, "")
	current := f.stage(f.submit(addPoint))
	f.stop()
	service := pgtest.Connect(t, f.ServiceURL)
	_, err := service.Exec(t.Context(), `SELECT pgland_shadow.detach_job(1)`)
	require.NoError(t, err)
	for _, call := range []string{
		`attach_job(1)`, `create_log(1, 'markers', '{name}')`, `create_copy(1, 'markers', '{name}')`,
		`create_job_table(1, '', 'rows', 1, 'markers', NULL)`, `create_index(1, 'accounts_pkey', true, 0)`,
	} {
		_, err := service.Exec(t.Context(), `SELECT pgland_shadow.`+call)
		assert.Equal(t, "PL004", sqlstate.GetCode(err), "%s: %v", call, err)
	}
	current.Close(t.Context())
}

func TestOwnerCanDumpDuringStaging(t *testing.T) {
	f := newFixture(t, "")
	current := f.stage(f.submit(addPoint))
	output, err := exec.CommandContext(t.Context(), f.Instance.Binaries.GetPath("pg_dump"), "--dbname", f.AppURL).CombinedOutput()
	require.NoError(t, err, "%.500s", output)
	assert.Equal(t, "0", f.queryText(`SELECT count(*) FROM pg_class WHERE relnamespace = 'pgland_shadow'::regnamespace AND relkind IN ('r', 'S')
		AND NOT has_table_privilege(pgland.get_dump_role(), oid, 'SELECT')`))
	f.requireLanded(current)
}

// A commit that deletes a file is flushed with its locks held.
func TestNoFileIsDeletedUnderALiveTablesLock(t *testing.T) {
	f := newFixture(t, "")
	current := f.stage(f.submit(addPoint))
	f.stop()
	f.requireLanded(current)
	const listFilesSQL = `SELECT array_agg(relfilenode ORDER BY relfilenode) FROM pg_class WHERE relpersistence <> 't'`
	customer, before := pgtest.Connect(t, f.AppURL), f.queryText(listFilesSQL)
	for index, sql := range []string{`SELECT`, `SELECT pgland_shadow.detach_job(1)`, `SELECT pgland_shadow.drop_job(1)`} {
		_, err := pgtest.Connect(t, f.ServiceURL).Exec(t.Context(), sql)
		require.NoError(t, err)
		assert.Equal(t, index < 2, before == f.queryText(listFilesSQL), sql)
		_, err = customer.Exec(t.Context(), `UPDATE accounts SET handle = -handle WHERE id = 1`)
		require.NoError(t, err)
	}
	startLeader(t, f.Database, f.ServiceURL).waitForCleanup()
	f.requireValidIndexes()
}
