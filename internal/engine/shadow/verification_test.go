package shadow_test

import (
	"fmt"
	"sync"
	"testing"

	"github.com/jackc/pgerrcode"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/base/sqlstate"
	"github.com/pgland/pgland/internal/testing/pgtest"
	"github.com/pgland/pgland/model"
)

const (
	eventsSQL = `CREATE TABLE events (id int PRIMARY KEY, amount int NOT NULL) PARTITION BY RANGE (id);
		CREATE TABLE old_events PARTITION OF events FOR VALUES FROM (0) TO (1000);
		CREATE TABLE new_events PARTITION OF events FOR VALUES FROM (1000) TO (5000);
		INSERT INTO events SELECT generate_series(1, 4500), 0;`
	// bypassSQL writes a job's tables, or a live table, without firing their ordinary triggers.
	bypassSQL = `SET session_replication_role = replica; `
)

func (f *fixture) getJobCount() string {
	return f.queryText(`SELECT last_job_id FROM pgland_shadow.counter`)
}

// getOwnName returns the name of the copy of the table or index liveName.
func (f *fixture) getOwnName(liveName string) string {
	return f.queryText(`SELECT own_oid::regclass FROM pgland_shadow.relations WHERE kind IN ('table', 'index') AND live_oid = '` + liveName + `'::regclass`)
}

// interruptDetach leaves partitionName in the state "detach pending", for which no event trigger fires.
func (f *fixture) interruptDetach(parentName, partitionName string) {
	reader := f.Connect(f.t)
	pgtest.Execute(f.t, reader, `BEGIN; LOCK ONLY `+parentName+` IN ACCESS SHARE MODE`)
	operator := f.Connect(f.t)
	detached := make(chan error, 1)
	go func() {
		_, err := operator.Exec(f.t.Context(), `ALTER TABLE `+parentName+` DETACH PARTITION `+partitionName+` CONCURRENTLY`)
		detached <- err
	}()
	f.waitUntil(`EXISTS (SELECT FROM pg_inherits WHERE inhdetachpending)`)
	f.Exec(f.t, fmt.Sprintf(`SELECT pg_cancel_backend(%d)`, operator.PgConn().PID()))
	require.Equal(f.t, pgerrcode.QueryCanceled, sqlstate.GetCode(<-detached))
	require.NoError(f.t, reader.Close(f.t.Context()))
}

func TestInterruptedDetachPreventsTheSwap(t *testing.T) {
	t.Parallel()
	for name, change := range map[string]string{
		"swapped table": `UPDATE events SET amount = amount + 1`,
		"joined table":  `UPDATE items SET value = value + 1 FROM events WHERE events.id = items.id`,
	} {
		t.Run(name, func(t *testing.T) {
			f := startScenario(t, scenario{schema: eventsSQL + itemsSQL})
			current := f.stage(f.submit("-- pgland:drift 100%\n" + change))
			f.interruptDetach("events", "old_events")
			_, err := f.finish(current)
			var refusal *model.Refusal
			require.ErrorAs(t, err, &refusal)
			assert.Equal(t, model.ReasonUnsupported, refusal.Reason)
			assert.Contains(t, refusal.Message, "old_events")
			assert.Equal(t, "999 0", f.queryText(`SELECT count(*) || ' ' || sum(amount) FROM old_events`))
		})
	}
}

// The check reads the catalog, so the rehearsal lists no objects.
func TestDroppedPartitionLosesNoRowOfTheDefaultPartition(t *testing.T) {
	f := newFixture(t, eventsSQL+`CREATE TABLE other_events PARTITION OF events DEFAULT;`)
	current := f.stage(f.submit(`UPDATE events SET amount = amount + 1 WHERE id >= 1000;
		-- pgland:check markers
		SELECT 'markers' WHERE to_regclass('other_events') IS NULL`))
	f.Exec(t, `DROP TABLE old_events; INSERT INTO events VALUES (1, 7)`)
	// The new plan cannot rely on the rehearsal's reads, so it would have to stage the check.
	refusal, _ := f.requireRefused(current, model.ReasonUnsupported)
	assert.Contains(t, refusal.Message, "to_regclass")
	assert.Equal(t, "7", f.queryText(`SELECT amount FROM events WHERE id = 1`))
}

// No event trigger reports these commands as changes of the live table.
func TestChangeOfAJobsObjectRestartsStaging(t *testing.T) {
	t.Parallel()
	for _, command := range []string{
		`REINDEX INDEX CONCURRENTLY %[2]s`, `DROP INDEX %[2]s`, `TRUNCATE %[1]s`, `ALTER TABLE %[1]s ADD extra int`,
		`DROP STATISTICS pgland_shadow.guard_1_%[3]s`, `UPDATE pg_trigger SET tgenabled = 'D' WHERE tgname = 'pgland_shadow_1' AND tgrelid = %[3]s`,
		`UPDATE pg_trigger SET tgenabled = 'D' WHERE tgname = 'pgland_shadow_1_guard' AND tgrelid = %[3]s`,
	} {
		t.Run(command, func(t *testing.T) {
			f := newFixture(t, "")
			current := f.stage(f.submit(addPoint))
			f.Exec(t, fmt.Sprintf(command, f.getOwnName("accounts"), f.getOwnName("accounts_customer_id_idx"), f.queryText(`'accounts'::regclass::oid`)))
			f.requireLanded(current)
			assert.Equal(t, "2", f.getJobCount())
			assert.Equal(t, "5000", f.queryText(`SELECT sum(points) FROM accounts`))
			f.requireValidIndexes()
		})
	}
}

// Each event stands for a defect in the bookkeeping of keys, which no catalog shows.
func TestWrongRowCountRestartsStaging(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		event            string
		expectedRowCount string
	}{
		"row missing from the copy": {bypassSQL + `DELETE FROM %[1]s WHERE id = 7`, "4000"},
		"insert missing from log":   {`INSERT INTO items VALUES (-1); DELETE FROM %[2]s WHERE id = -1`, "4001"},
		"delete missing from log":   {`DELETE FROM items WHERE id = 7; DELETE FROM %[2]s WHERE id = 7`, "3999"},
	} {
		for _, isLate := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", after the count: ", isLate), func(t *testing.T) {
				f := startScenario(t, scenario{schema: itemsSQL})
				// A phase is reported again after each progress interval and each failed attempt.
				runEvent := sync.OnceFunc(func() {
					f.Exec(t, fmt.Sprintf(test.event, f.getOwnName("items"), f.queryText(`SELECT own_oid::regclass FROM pgland_shadow.relations WHERE kind = 'log'`)))
				})
				f.afterProgress = func(progress string) {
					if progress == map[bool]string{false: "building the indexes", true: "repairing the last rows"}[isLate] {
						runEvent()
					}
				}
				f.requireLanded(f.newLanding(f.submit(`DELETE FROM items WHERE value > 4000`)))
				assert.Equal(t, "2", f.getJobCount())
				assert.Equal(t, test.expectedRowCount, f.queryText(`SELECT count(*) FROM items`))
			})
		}
	}
}

// The round finds the rows of the updated team by searching the copy, and removes them from it. Its next transactions fail.
func TestKeysThatLeftTheCopyStayPendingAfterAFailedRound(t *testing.T) {
	f := startScenario(t, scenario{schema: itemsSQL + `CREATE TABLE teams (id int PRIMARY KEY, size int); INSERT INTO teams VALUES (0), (1);
		ALTER TABLE items ADD team_id int REFERENCES teams, ADD UNIQUE (team_id, note) DEFERRABLE;`})
	current := f.stage(f.submit(`UPDATE items SET team_id = value % 2;
		-- pgland:check sizes
		SELECT id FROM pgland_new.items WHERE (SELECT size FROM teams WHERE teams.id = team_id) < 0`))
	// A sequence counts the failures, because they roll back everything else.
	f.Exec(t, `SET event_triggers = off; CREATE SEQUENCE pgland_shadow.failures_1;
		CREATE FUNCTION pgland_shadow.fail_1() RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER AS $$BEGIN
		  IF NEW.kind = 'keys' AND nextval('pgland_shadow.failures_1') <= 20 THEN RAISE lock_not_available; END IF; RETURN NEW; END$$;
		CREATE TRIGGER fail BEFORE INSERT ON pgland_shadow.progress_1 FOR EACH ROW EXECUTE FUNCTION pgland_shadow.fail_1()`)
	f.write(`UPDATE teams SET size = 1 WHERE id = 1`)
	f.beforeAttempt = func() { assert.Equal(t, "true", f.queryText(`SELECT last_value >= 20 FROM pgland_shadow.failures_1`)) }
	f.requireLanded(current)
	assert.Equal(t, "4500", f.queryText(`SELECT count(*) FROM items`))
	assert.Equal(t, "1", f.getJobCount())
}

// No repair covers the rows of VALUES, so a batch must not leave them to one.
func TestConstantRowThatViolatesAConstraintIsNotOmitted(t *testing.T) {
	t.Parallel()
	for name, s := range map[string]scenario{
		"unique": {change: `UPDATE items SET note = note || '!'; INSERT INTO items VALUES (-1)`, staged: `INSERT INTO items VALUES (-1)`},
		"foreign key": {
			change: `DELETE FROM parents WHERE is_old; INSERT INTO children VALUES (-1, 2999)`, staged: `UPDATE parents SET is_old = true WHERE id = 2999`,
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := startScenario(t, scenario{schema: itemsSQL + familySQL})
			request := f.submit("-- pgland:drift 100%\n" + s.change)
			f.write(s.staged)
			_, err := f.finish(f.newLanding(request))
			var refusal *model.Refusal
			require.ErrorAs(t, err, &refusal)
			assert.NotEqual(t, model.ReasonContention, refusal.Reason, refusal.Message)
		})
	}
}

func TestChildrenFollowAReferencedValueToAKeptParent(t *testing.T) {
	const replaceSQL = `WITH renamed AS (UPDATE products SET sku = 'old' || sku WHERE id = %d RETURNING id) INSERT INTO products SELECT -id, id, false FROM renamed`
	s := scenario{
		schema: `CREATE TABLE products (id int PRIMARY KEY, sku text NOT NULL UNIQUE, is_retired boolean NOT NULL);
			CREATE TABLE reviews (id int PRIMARY KEY, sku text REFERENCES products (sku) ON DELETE CASCADE DEFERRABLE INITIALLY DEFERRED); CREATE INDEX ON reviews (sku);
			INSERT INTO products SELECT i, i, i % 2 = 1 FROM generate_series(1, 1000) i; INSERT INTO reviews SELECT i, 1 + i % 1000 FROM generate_series(1, 3000) i;`,
		overwrites: []string{"products.sku"},
		change:     `DELETE FROM products WHERE is_retired`, staged: fmt.Sprintf(replaceSQL, 501), mirrored: fmt.Sprintf(replaceSQL, 503),
	}
	f := startScenario(t, s)
	f.requireMirror()
	f.requireResultOfPlainSQL(s, false)
}

// One INSERT gives the column a joined value, and another uses its default. A round follows the customer's write.
func TestMirrorComparesAColumnThatIsOnlySometimesGenerated(t *testing.T) {
	f := startScenario(t, scenario{schema: itemsSQL + `CREATE TABLE payouts (id int PRIMARY KEY, reference int); INSERT INTO payouts SELECT id, 1 FROM items;
		CREATE TABLE entries (id int PRIMARY KEY, reference int DEFAULT random() * 1e9);`})
	f.requireMirror()
	f.afterMirrorStart = func() { f.write(`UPDATE payouts SET reference = 2 WHERE id = 50`) }
	f.requireLanded(f.newLanding(f.submit(`INSERT INTO entries (id, reference) SELECT id, reference FROM items JOIN payouts USING (id);
		INSERT INTO entries (id) SELECT -id FROM items WHERE id < 9;` + incrementSQL)))
	assert.Equal(t, "2", f.queryText(`SELECT reference FROM entries WHERE id = 50`))
}
