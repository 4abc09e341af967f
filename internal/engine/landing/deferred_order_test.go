package landing_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/testing/pgtest"
	"github.com/pgland/pgland/model"
)

// nestedTriggersSQL logs the start and the end of each trigger. Those of the first two levels queue more.
const nestedTriggersSQL = `
	CREATE TABLE tasks (name text);
	CREATE TABLE subtasks (name text, parent_id int);
	CREATE TABLE parents (id int PRIMARY KEY);
	ALTER TABLE subtasks ADD FOREIGN KEY (parent_id) REFERENCES parents INITIALLY DEFERRED;
	CREATE TABLE trigger_log (entries text);
	INSERT INTO trigger_log VALUES ('');
	CREATE FUNCTION run_task() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
	  UPDATE trigger_log SET entries = entries || ' +' || NEW.name;
	  IF length(NEW.name) < 3 THEN
	    INSERT INTO tasks VALUES (NEW.name || 'd');
	    INSERT INTO subtasks VALUES (NEW.name || 'sub', length(NEW.name));
	    INSERT INTO parents VALUES (length(NEW.name)) ON CONFLICT DO NOTHING;
	  END IF;
	  UPDATE trigger_log SET entries = entries || ' -' || NEW.name;
	  RETURN NULL;
	END $$;
	CREATE CONSTRAINT TRIGGER run_task AFTER INSERT ON tasks INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION run_task();
	CREATE CONSTRAINT TRIGGER run_subtask AFTER INSERT ON subtasks DEFERRABLE FOR EACH ROW EXECUTE FUNCTION run_task();`

// lateTriggerSQL creates a temporary table whose trigger defers itself again, and then writes accounts.
const lateTriggerSQL = `
	CREATE FUNCTION queue_late_write() RETURNS boolean LANGUAGE plpgsql AS $$ BEGIN
	  EXECUTE concat('SET CONSTRAINTS ALL DEFERRED; ', 'INSERT INTO pg_temp.steps VALUES (1)');
	  RETURN false;
	END $$;
	CREATE FUNCTION run_step() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
	  IF NEW.step = 1 THEN
	    SET CONSTRAINTS ALL DEFERRED;
	    INSERT INTO pg_temp.steps VALUES (2);
	  ELSE
	    UPDATE accounts SET balance = -1;
	  END IF;
	  RETURN NULL;
	END $$;
	CREATE FUNCTION execute_command(command text) RETURNS void LANGUAGE plpgsql AS $$ BEGIN EXECUTE command; END $$;`

const createStepsSQL = `SELECT execute_command('CREATE TEMPORARY TABLE steps (step int);
	CREATE CONSTRAINT TRIGGER run_step AFTER INSERT ON steps INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION run_step()');`

const unrelatedForeignKeyCount = 100

// formatForeignKeys returns DDL for unrelatedForeignKeyCount foreign keys with the clause timing.
func formatForeignKeys(timing string) string {
	return "CREATE TABLE links (id int PRIMARY KEY" + strings.Repeat(", FOREIGN KEY (id) REFERENCES links "+timing, unrelatedForeignKeyCount) + ");"
}

func TestNestedDeferredTriggersFireInTheOrderOfCommit(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ schemaSQL, prefix string }{
		"initial timing":             {},
		"all deferred":               {prefix: "SET CONSTRAINTS ALL DEFERRED;"},
		"many deferred constraints":  {schemaSQL: formatForeignKeys("INITIALLY DEFERRED")},
		"many immediate constraints": {schemaSQL: formatForeignKeys("DEFERRABLE")},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, nestedTriggersSQL+test.schemaSQL)
			source := test.prefix + `INSERT INTO tasks VALUES ('a'); INSERT INTO tasks VALUES ('b');`
			f.write(`BEGIN;` + source + `COMMIT`)
			expected := f.queryText(`TABLE trigger_log`)
			f.write(`DELETE FROM subtasks; DELETE FROM parents; UPDATE trigger_log SET entries = ''`)
			f.requireLanded(f.prepare(source))
			assert.Equal(t, expected, f.queryText(`TABLE trigger_log`))
		})
	}
}

// SET CONSTRAINTS with the names of thousands of constraints takes longer than a fence.
func TestDeferredTriggerNamesNoUnrelatedConstraint(t *testing.T) {
	t.Parallel()
	for _, timing := range []string{"INITIALLY DEFERRED", "DEFERRABLE"} {
		t.Run(timing, func(t *testing.T) {
			session := newFixture(t, nestedTriggersSQL+formatForeignKeys(timing)).connectRunner()
			defer session.Close()
			connection := session.GetConnection()
			pgtest.Execute(t, connection, `BEGIN; SELECT pgland.begin_execution('secret', 1), set_config('pgland.statement_index', '0', true);
				SELECT pgland.prepare_deferred_triggers(); INSERT INTO tasks VALUES ('a'); SELECT pgland.check_deferred_constraints('{}');
				SELECT pgland.track_constraint_timing(false); SELECT pgland.run_deferred_triggers()`)
			assert.Less(t, pgtest.QueryValue[int](t, connection, `SELECT pgland.count_constraint_lookups()::integer`), unrelatedForeignKeyCount)
		})
	}
}

func TestNoRoundRunsWithoutAWriteThatAConstraintTriggerWatches(t *testing.T) {
	f := newFixture(t, nestedTriggersSQL)
	session := f.connectRunner()
	defer session.Close()
	connection := session.GetConnection()
	pgtest.Execute(t, connection, `BEGIN; SELECT pgland.begin_execution('secret', 1), set_config('pgland.statement_index', '0', true);
		SELECT pgland.prepare_deferred_triggers(), pgland.track_constraint_timing(false); INSERT INTO parents VALUES (1)`)
	lookupCount := pgtest.QueryValue[string](t, connection, `SELECT pgland.count_constraint_lookups()`)
	pgtest.Execute(t, connection, `SELECT pgland.run_deferred_triggers()`)
	assert.Equal(t, lookupCount, pgtest.QueryValue[string](t, connection, `SELECT pgland.count_constraint_lookups()`))
}

func TestNestedDeferredTriggersWithUnknownTimingAreRefused(t *testing.T) {
	f := newFixture(t, nestedTriggersSQL+`INSERT INTO parents VALUES (1), (2);`)
	for _, prefix := range []string{`SET CONSTRAINTS run_subtask DEFERRED;`, `SET CONSTRAINTS ALL IMMEDIATE; SET CONSTRAINTS ALL DEFERRED;`} {
		_, err := f.rehearse(prefix + `INSERT INTO tasks VALUES ('a')`)
		assert.Contains(t, requireRefusal(t, err, model.ReasonUnsupported).Message, "when COMMIT would fire", prefix)
		f.requireLanded(f.prepare(prefix + `INSERT INTO tasks VALUES ('queues nothing')`))
	}
}

func TestDeferredTriggerDoesNotPrecedeAnEarlierOneThatWrites(t *testing.T) {
	f := newFixture(t, `CREATE TABLE fees (amount int); CREATE TABLE counters (id int PRIMARY KEY, total int); INSERT INTO counters VALUES (1, 0);
		CREATE FUNCTION apply_fee() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN UPDATE accounts SET balance = balance - NEW.amount WHERE id = 1; RETURN NULL; END $$;
		CREATE FUNCTION check_balance() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN ASSERT (SELECT balance FROM accounts WHERE id = 1) >= 60; RETURN NULL; END $$;
		CREATE CONSTRAINT TRIGGER apply_fee AFTER INSERT ON fees INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION apply_fee();
		CREATE CONSTRAINT TRIGGER check_balance AFTER INSERT ON notes INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION check_balance();`)
	request := f.prepare(`INSERT INTO fees VALUES (30); INSERT INTO notes VALUES (1, 'hold'); UPDATE counters SET total = total + 1 WHERE id = 1`, 0, 1)
	f.write(`UPDATE accounts SET balance = 70 WHERE id = 1; UPDATE counters SET total = 5`)
	f.requireRefused(request, model.ReasonSQLError)
}

func TestTriggerThatDefersItselfThroughATemporaryTableIsRefused(t *testing.T) {
	f := newFixture(t, lateTriggerSQL)
	_, err := f.rehearse(createStepsSQL + `SELECT queue_late_write();`)
	assert.Contains(t, requireRefusal(t, err, model.ReasonUnsupported).Message, "when COMMIT would fire")
}

func TestCheckCannotDeferAWrite(t *testing.T) {
	f := newFixture(t, lateTriggerSQL)
	_, err := f.rehearse(createStepsSQL + "\n-- pgland:check late\nSELECT 1 WHERE queue_late_write()")
	assert.Contains(t, requireRefusal(t, err, model.ReasonUnsupported).Message, "after the end of the change")
}

func TestWriteAfterTheVerdictAbortsTheTransaction(t *testing.T) {
	f := newFixture(t, lateTriggerSQL)
	session := f.connectRunner()
	defer session.Close()
	pgtest.Execute(t, session.GetConnection(), fmt.Sprintf(`BEGIN; SELECT pgland.begin_execution('secret', 1), set_config('pgland.statement_index', '0', true);
		%s SELECT queue_late_write()`, createStepsSQL))
	_, err := session.GetConnection().Exec(t.Context(), `SELECT pgland.reject_late_writes()`)
	require.ErrorContains(t, err, "after the checks and the audit")
}
