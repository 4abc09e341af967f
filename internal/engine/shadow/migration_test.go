package shadow_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/jackc/pgerrcode"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/base/sqlstate"
	"github.com/pgland/pgland/internal/testing/pgtest"
	"github.com/pgland/pgland/model"
)

const migratedSQL = `
	CREATE TYPE tier AS ENUM ('a', 'b'); CREATE TYPE region AS ENUM ('eu'); CREATE DOMAIN amount AS int; CREATE COLLATION plain FROM "C";
	CREATE FUNCTION halve(int) RETURNS int IMMUTABLE RETURN $1 / 2;
	CREATE TABLE items (id int, region region DEFAULT 'eu', value amount CHECK (halve(value) < 9), tier tier, note text COLLATE plain,
	  half int GENERATED ALWAYS AS (halve(value)) STORED, PRIMARY KEY (id, region));
	CREATE INDEX halves ON items (halve(value));
	INSERT INTO items (id, value) SELECT generate_series(1, 100), 0;
	CREATE SEQUENCE numbers; CREATE TABLE events (number bigint PRIMARY KEY DEFAULT nextval('numbers'), value int);
	CREATE FUNCTION record_event() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO events (value) VALUES (NEW.value); RETURN NULL; END';
	CREATE TRIGGER recorded AFTER UPDATE ON items FOR EACH ROW EXECUTE FUNCTION record_event();`

// No cleanup runs, so the job's trigger and objects outlast each migration.
func TestMigrationsAndWritesSucceedDuringStaging(t *testing.T) {
	t.Parallel()
	for name, migration := range map[string]string{
		"rename the key":        `ALTER TABLE items RENAME id TO item_id`,
		"widen the key":         `ALTER TABLE items ALTER id TYPE bigint`,
		"drop the key's type":   `ALTER TABLE items DROP region, ADD PRIMARY KEY (id); DROP TYPE region`,
		"drop a type":           `ALTER TABLE items DROP tier; DROP TYPE tier`,
		"drop a collation":      `ALTER TABLE items ALTER note TYPE text; DROP COLLATION plain`,
		"constrain a domain":    `ALTER DOMAIN amount ADD CONSTRAINT even CHECK (VALUE % 2 = 0); ALTER DOMAIN amount DROP CONSTRAINT even`,
		"drop a function":       `DROP INDEX halves; ALTER TABLE items DROP half, DROP CONSTRAINT items_value_check; DROP FUNCTION halve`,
		"drop a trigger":        `DROP TRIGGER recorded ON items; DROP FUNCTION record_event; DROP TABLE events; DROP SEQUENCE numbers`,
		"hide a renamed column": `SET event_triggers = off; ALTER TABLE items RENAME id TO other; UPDATE items SET value = value + 2 WHERE other = 50; ALTER TABLE items RENAME other TO id`,
	} {
		t.Run(name, func(t *testing.T) {
			f := startScenario(t, scenario{schema: migratedSQL})
			f.requireMirror()
			request := f.submit(incrementSQL)
			if name == "drop a trigger" {
				request.AuthorResult.Tables = request.AuthorResult.Tables[1:] // The author expects no events.
			}
			current := f.stage(request)
			f.stop()
			customer := pgtest.Connect(t, f.AppURL)
			var expectedSum string
			f.afterMirrorStart = func() {
				const writeSQL = `UPDATE items SET value = value + 2 WHERE ctid = (SELECT max(ctid) FROM items)`
				pgtest.Execute(t, customer, writeSQL)
				f.Exec(t, migration)
				pgtest.Execute(t, customer, writeSQL)
				f.write(writeSQL)
				f.dump(f.AdminURL)
				expectedSum = f.queryText(`SELECT sum(value + 1) FROM items`)
			}
			f.requireLanded(current)
			assert.Equal(t, expectedSum, f.queryText(`SELECT sum(value) FROM items`))
			startLeader(t, f.Database, f.ServiceURL).waitForCleanup()
		})
	}
}

// The index cannot be built while the test holds advisory lock 1.
func TestIndexBuildYieldsToAMigration(t *testing.T) {
	f := startScenario(t, scenario{schema: itemsSQL + `CREATE TYPE tier AS ENUM ('a'); ALTER TABLE items ADD tier tier;
		CREATE FUNCTION pause(value tier) RETURNS tier LANGUAGE plpgsql IMMUTABLE AS 'BEGIN PERFORM pg_advisory_xact_lock_shared(1); RETURN value; END';
		CREATE INDEX ON items (pause(tier));`})
	current := f.newLanding(f.submit(incrementSQL))
	customer := pgtest.Connect(t, f.AppURL)
	pgtest.Execute(t, customer, `SELECT pg_advisory_lock(1)`)
	landed := make(chan error)
	go func() {
		_, err := f.finish(current)
		landed <- err
	}()
	f.waitUntil(`EXISTS (SELECT FROM pg_stat_activity WHERE datname = current_database() AND wait_event = 'advisory' AND query LIKE '%create_index%')`)
	f.write(`SET lock_timeout = '30s'; ALTER TABLE items DROP tier; DROP FUNCTION pause; DROP TYPE tier`)
	assert.NoError(t, <-landed)
}

func TestReaderOfAJoinedTableDelaysNothing(t *testing.T) {
	f := newFixture(t, "")
	pgtest.Execute(t, pgtest.Connect(t, f.AppURL), `BEGIN; SELECT count(*) FROM customers`)
	f.requireLanded(f.newLanding(f.submit(changes["join"])))
	f.waitForCleanup()
	f.write(`UPDATE customers SET risk = 0`)
}

func TestOnlyRelatedSchemaChangesRestartStaging(t *testing.T) {
	f := newFixture(t, `CREATE MATERIALIZED VIEW names AS TABLE markers;`)
	for index, migration := range []string{
		`CREATE TABLE other (id int); ALTER TABLE markers ADD note text; REFRESH MATERIALIZED VIEW names`,
		`CREATE OR REPLACE FUNCTION touch() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END'`,
	} {
		current := f.stage(f.submit(addPoint))
		f.write(migration)
		f.requireLanded(current)
		assert.Equal(t, []string{"1", "3"}[index], f.queryText(`SELECT last_job_id FROM pgland_shadow.counter`))
		assert.EqualValues(t, index, f.comparisonCount.Load())
	}
}

func TestRoleSettingThatChangesBeforeTheSwapRestartsStaging(t *testing.T) {
	t.Parallel()
	f, _ := startLeaderOfCluster(t, 0, "")
	f.beforeAttempt = func() { f.Exec(t, `ALTER ROLE app SET app.bonus = 5`) }
	f.requireLanded(f.newLanding(f.submit(addPoint)))
}

func TestCompositeTypeCanBeAlteredDuringStaging(t *testing.T) {
	t.Parallel()
	for _, columnType := range []string{"pair", "pair[]", "checked_pair"} {
		t.Run(columnType, func(t *testing.T) {
			f := startScenario(t, scenario{schema: itemsSQL + `CREATE TYPE pair AS (first int, second int); CREATE DOMAIN checked_pair AS pair;
				CREATE TYPE tier AS ENUM ('a'); ALTER TABLE items ADD bounds ` + columnType + `;`})
			expectedSum := f.queryText(`SELECT sum(value + 1) FROM items`)
			f.requireMirror()
			current := f.stage(f.submit(incrementSQL))
			f.write(`ALTER TYPE tier ADD VALUE 'b'`)
			require.NotEmpty(t, f.queryText(`SELECT count(*) FROM `+f.getOwnName("items")), "the copy outlasts an unrelated ALTER TYPE")
			f.write(`ALTER TABLE items DROP bounds; ALTER TYPE pair ALTER ATTRIBUTE first TYPE bigint`)
			f.requireLanded(current)
			assert.Equal(t, expectedSum, f.queryText(`SELECT sum(value) FROM items`))
			f.waitForCleanup()
		})
	}
}

// DROP TYPE also drops the table that has the replaced rows.
func TestGuardOutlastsTheReplacedTable(t *testing.T) {
	f := startScenario(t, scenario{schema: itemsSQL + `CREATE TYPE tier AS ENUM ('a'); ALTER TABLE items ADD tier tier;`})
	reader := f.landAndStop(incrementSQL)
	f.write(`ALTER TABLE items DROP tier; DROP TYPE tier`)
	_, err := reader.Exec(t.Context(), `SELECT sum(value) FROM items`)
	require.Equal(t, pgerrcode.SerializationFailure, sqlstate.GetCode(err), err)
}

// The cleanup has renamed the table's TOAST table, and has not committed, when the customer drops the table.
func TestTableCanBeDroppedDuringTheCleanup(t *testing.T) {
	f := startScenario(t, scenario{schema: itemsSQL})
	require.NoError(t, f.landAndStop(incrementSQL).Close(t.Context()))
	cleanup, customer := pgtest.Connect(t, f.ServiceURL), pgtest.Connect(t, f.AppURL)
	pgtest.Execute(t, cleanup, `SELECT pgland_shadow.detach_job(1)`)
	pgtest.Execute(t, cleanup, `BEGIN; SELECT pgland_shadow.drop_job(1)`)
	dropped := make(chan error, 1)
	isWaitingSQL := fmt.Sprintf(`pg_blocking_pids(%d) <> '{}'`, customer.PgConn().PID())
	go func() {
		_, err := customer.Exec(t.Context(), `DROP TABLE items`)
		dropped <- err
	}()
	f.waitUntil(isWaitingSQL)
	pgtest.Execute(t, cleanup, `COMMIT`)
	require.NoError(t, pgtest.ReceiveValue(t, dropped))
}

// The cleanup of the first job follows the setup of the second.
func TestTableCanBeRewrittenAfterTheSwapOfARestartedJob(t *testing.T) {
	f := startScenario(t, scenario{schema: itemsSQL})
	f.stop()
	current := f.stage(f.submit(incrementSQL))
	f.Exec(t, `VACUUM FULL `+f.getOwnName("items"))
	cleanup := pgtest.Connect(t, f.ServiceURL)
	f.afterProgress = func(progress string) {
		if strings.HasPrefix(progress, "building the indexes") && f.queryText(`SELECT count(*) FROM pgland_shadow.jobs`) == "2" {
			pgtest.Execute(t, cleanup, `SELECT pgland_shadow.detach_job(1); SELECT pgland_shadow.drop_job(1)`)
		}
	}
	f.requireLanded(current)
	require.Equal(t, "{2}", f.queryText(`SELECT array_agg(id) FROM pgland_shadow.jobs`))
	f.write(`ALTER TABLE items ALTER value TYPE bigint`)
}

// No live column has the types of the job's derived table, and a dump holds that table.
func TestUnrelatedAlterTypeLocksNoTableOfAJob(t *testing.T) {
	f := newFixture(t, `CREATE TYPE tier AS ENUM ('a'); CREATE TYPE pair AS (first int); CREATE TYPE other AS (first int); CREATE TYPE color AS ENUM ('red');`)
	current := f.stage(f.submit(`CREATE TEMP TABLE grouped AS SELECT customer_id, array_agg('a'::tier) AS tiers, ROW(min(id))::pair AS bounds FROM accounts GROUP BY 1;
		UPDATE customers c SET risk = risk + cardinality(tiers) + (bounds).first FROM grouped WHERE customer_id = c.id;` + addPoint))
	dump := f.Connect(t)
	pgtest.Execute(t, dump, `BEGIN; `+f.queryText(`SELECT 'LOCK ' || string_agg(oid::regclass::text, ', ') || ' IN ACCESS SHARE MODE'
		FROM pg_class WHERE relnamespace = 'pgland_shadow'::regnamespace AND relname ^@ 'rows_' AND relkind = 'r'`))
	f.write(`SET lock_timeout = '5s'; ALTER TYPE color ADD VALUE 'green'; ALTER TYPE other ALTER ATTRIBUTE first TYPE bigint`)
	require.NoError(t, dump.Close(t.Context()))
	f.requireLanded(current)
}

// The rehearsal's analysis knows nothing of the trigger.
func TestTriggerThatIsAddedDuringStagingIsHeldToTheOverwriteRule(t *testing.T) {
	t.Parallel()
	for column, assignment := range map[string]string{"status": `NEW.status := ''open''`, "balance": `NEW.balance := NEW.balance + 1`} {
		t.Run(assignment, func(t *testing.T) {
			f := newFixture(t, "")
			request := f.submit(`CREATE TEMP TABLE due AS SELECT id FROM accounts; UPDATE accounts SET points = points + 1 WHERE id IN (SELECT id FROM due)`)
			f.write(`UPDATE accounts SET status = 'blocked', balance = 5 WHERE id = 77`)
			current := f.stage(request)
			f.write(`CREATE FUNCTION adjust() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN ` + assignment + `; RETURN NEW; END';
				CREATE TRIGGER adjust BEFORE UPDATE OF points ON accounts FOR EACH ROW EXECUTE FUNCTION adjust()`)
			refusal, _ := f.requireRefused(current, model.ReasonOverwrite)
			assert.Contains(t, refusal.Message, "accounts."+column)
		})
	}
}
