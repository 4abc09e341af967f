package shadow_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/cluster/install/installtest"
)

// requirePlainRowsAfterWrites lands change, with each of writes before one of its rounds, and compares all tables with those of plain SQL.
func (f *fixture) requirePlainRowsAfterWrites(schema, change string, writes ...string) {
	serial := &fixture{Database: installtest.NewDatabase(f.t, schema), t: f.t}
	current := f.stage(f.submit("-- pgland:drift 100%\n" + change))
	for _, write := range writes {
		serial.write(write)
		f.write(write)
		_, err := current.Prepare(f.t.Context())
		require.NoError(f.t, err)
	}
	f.requireLanded(current)
	serial.write(change)
	require.Equal(f.t, serial.queryText(dumpTablesSQL), f.queryText(dumpTablesSQL))
}

func TestClearingAWorkspaceFiresNoTrigger(t *testing.T) {
	t.Parallel()
	for name, triggerSQL := range map[string]string{
		"audit": `CREATE FUNCTION audit() RETURNS trigger LANGUAGE plpgsql AS
			  $$BEGIN INSERT INTO history (operation, item_id) VALUES (TG_OP, coalesce(NEW.id, OLD.id)); RETURN NULL; END$$;
			CREATE TRIGGER audit AFTER INSERT OR UPDATE OR DELETE ON items FOR EACH ROW EXECUTE FUNCTION audit();`,
		"suppressed deletion": `CREATE FUNCTION protect() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN IF TG_OP = 'DELETE' THEN RETURN NULL; END IF; RETURN NEW; END$$;
			CREATE TRIGGER protect BEFORE UPDATE OR DELETE ON items FOR EACH ROW EXECUTE FUNCTION protect();`,
	} {
		t.Run(name, func(t *testing.T) {
			schema := itemsSQL + `CREATE TABLE history (serial_id bigserial PRIMARY KEY, operation text, item_id int); SELECT setval('history_serial_id_seq', 1000000);` + triggerSQL
			f := startScenario(t, scenario{schema: schema})
			f.stager.DivideRounds()
			serial := &fixture{Database: installtest.NewDatabase(t, schema), t: t}
			current := f.stage(f.submit("-- pgland:drift 100%\n" + incrementSQL))
			f.failNextFence(current, func() {})
			for round := range 3 {
				write := fmt.Sprintf(`UPDATE items SET note = 'written' WHERE id / 10 = %d`, round)
				f.write(write)
				serial.write(write)
				_, err := current.Prepare(t.Context())
				require.NoError(t, err)
			}
			f.requireLanded(current)

			serial.write(incrementSQL)
			assert.Equal(t, serial.queryText(dumpTablesSQL), f.queryText(dumpTablesSQL))
			assert.Equal(t, "1", f.queryText(`SELECT last_job_id FROM pgland_shadow.counter`), "staging started again")
		})
	}
}

func TestHandlerThatCanCatchAnErrorOfStagingIsDeclined(t *testing.T) {
	const functionSQL = `CREATE FUNCTION %s(key int) RETURNS int LANGUAGE plpgsql AS $$BEGIN RETURN %s; EXCEPTION WHEN %s THEN RETURN 0; END$$;`
	f := newFixture(t, `CREATE FUNCTION get_risk(key int) RETURNS int RETURN (SELECT risk FROM customers WHERE id = key);`+
		fmt.Sprintf(functionSQL, "catch_others", `(SELECT risk FROM customers WHERE id = key)`, "OTHERS")+
		fmt.Sprintf(functionSQL, "catch_around_call", `get_risk(key)`, "division_by_zero OR SQLSTATE '55P03'")+
		fmt.Sprintf(functionSQL, "catch_around_sequence", `nextval('ledger_id_seq')`, "OTHERS")+
		fmt.Sprintf(functionSQL, "catch_cancellation", `key`, "query_canceled")+
		fmt.Sprintf(functionSQL, "catch_data_errors", `1 / get_risk(key)`, "no_data_found OR data_exception OR SQLSTATE '22012'")+
		fmt.Sprintf(functionSQL, "catch_without_reads", `1 / (key % 2)`, "OTHERS")+`
		CREATE FUNCTION add_marker() RETURNS trigger LANGUAGE plpgsql AS
		  $$BEGIN INSERT INTO markers VALUES (NEW.id); RETURN NULL; EXCEPTION WHEN unique_violation THEN RETURN NULL; END$$;
		CREATE TRIGGER add_marker AFTER UPDATE OF visits ON customers FOR EACH ROW EXECUTE FUNCTION add_marker();
		CREATE FUNCTION catch_beside_read(key int) RETURNS int LANGUAGE plpgsql AS
		  $$BEGIN BEGIN key := key / (key % 2); EXCEPTION WHEN OTHERS THEN NULL; END; RETURN get_risk(key); END$$;
		CREATE FUNCTION catch_declaration(key int) RETURNS int LANGUAGE plpgsql AS
		  $$BEGIN DECLARE risk int := get_risk(key); BEGIN RETURN risk; END; EXCEPTION WHEN OTHERS THEN RETURN 0; END$$;
		CREATE FUNCTION audit_actor() RETURNS trigger LANGUAGE plpgsql AS $$DECLARE actor bigint; BEGIN
		  BEGIN actor := current_setting('app.user_id'); EXCEPTION WHEN undefined_object THEN actor := 0; END;
		  INSERT INTO audit_log (account_id, balance) VALUES (NEW.id, actor); RETURN NULL; END$$;
		CREATE TRIGGER audit_actor AFTER UPDATE OF risk ON customers FOR EACH ROW EXECUTE FUNCTION audit_actor();
		CREATE FUNCTION read_risk() RETURNS trigger LANGUAGE plpgsql AS
		  $$BEGIN SELECT risk INTO NEW.points FROM customers WHERE id = NEW.customer_id; RETURN NEW; EXCEPTION WHEN OTHERS THEN RETURN NEW; END$$;
		CREATE TRIGGER read_risk BEFORE UPDATE OF balance ON accounts FOR EACH ROW EXECUTE FUNCTION read_risk();`)
	for change, isDeclined := range map[string]bool{
		`UPDATE accounts SET points = catch_others(customer_id)`:          true,
		`UPDATE accounts SET points = catch_around_call(customer_id)`:     true,
		`UPDATE accounts SET points = catch_around_sequence(customer_id)`: true,
		`UPDATE accounts SET points = catch_cancellation(customer_id)`:    true,
		`UPDATE customers SET visits = visits + 1`:                        true,
		`UPDATE accounts SET balance = balance + 1`:                       true,
		`UPDATE accounts SET points = catch_declaration(customer_id)`:     true,
		`UPDATE accounts SET points = catch_beside_read(customer_id)`:     false,
		`UPDATE customers SET risk = risk + 1`:                            false,
		`UPDATE accounts SET points = catch_data_errors(customer_id)`:     false,
		`UPDATE accounts SET points = catch_without_reads(customer_id)`:   false,
	} {
		restriction := f.rehearse(change).Evidence.Shadow.Restriction
		if assert.Equal(t, isDeclined, restriction != nil, "%s: %v", change, restriction) && isDeclined {
			assert.Contains(t, restriction.Message, "exception handler", change)
		}
	}
}

// The function reads no table, but its first use of a row type locks that type's table.
func TestHandlerSeesNoLockTimeoutOfStaging(t *testing.T) {
	f := newFixture(t, `CREATE TABLE formats (amount int);
		CREATE FUNCTION parse_amount(value bigint) RETURNS int LANGUAGE plpgsql AS $$BEGIN
		  IF value = 100 THEN RETURN 1; END IF;
		  RETURN (jsonb_populate_record(NULL::formats, jsonb_build_object('amount', value))).amount;
		EXCEPTION WHEN OTHERS THEN RETURN 0; END$$;`)
	current := f.stage(f.submit(`UPDATE accounts SET points = points + parse_amount(balance)`))
	f.write(`UPDATE accounts SET balance = 7 WHERE id = 1`)
	migration := f.Connect(t)
	_, err := migration.Exec(t.Context(), `BEGIN; LOCK formats`)
	require.NoError(t, err)
	released := make(chan error)
	go func() {
		_, err := migration.Exec(t.Context(), `DO $$BEGIN
			WHILE NOT EXISTS (SELECT FROM pg_locks WHERE relation = 'formats'::regclass AND NOT granted) LOOP PERFORM pg_sleep(0.01); END LOOP;
			PERFORM pg_sleep(1); END$$; ROLLBACK`)
		released <- err
	}()
	_, err = current.Prepare(t.Context())
	require.NoError(t, err)
	require.NoError(t, <-released)
	f.requireLanded(current)
	assert.Equal(t, "7", f.queryText(`SELECT points FROM accounts WHERE id = 1`))
}

func TestRepairFollowsTheQueriesOfInsertTriggers(t *testing.T) {
	t.Parallel()
	const schema = `CREATE TABLE users (id int PRIMARY KEY, region text); INSERT INTO users SELECT i, CASE WHEN i % 2 = 0 THEN 'initial' END FROM generate_series(1, 200) i;
		CREATE TABLE transfers (id int PRIMARY KEY, sender int, recipient int, state int); INSERT INTO transfers SELECT i, i, i + 100, 0 FROM generate_series(1, 100) i;
		CREATE TABLE entries (user_id int, transfer_id int, region text, PRIMARY KEY (user_id, transfer_id));
		CREATE FUNCTION copy_region() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN SELECT region INTO NEW.region FROM users WHERE id = NEW.user_id; RETURN NEW; END$$;
		CREATE TRIGGER copy_region BEFORE INSERT ON entries FOR EACH ROW EXECUTE FUNCTION copy_region();`
	const settleSQL = `WITH settled AS (UPDATE transfers SET state = state + 1 RETURNING id, sender, recipient)`
	for name, test := range map[string]struct{ triggerSQL, change string }{
		"second insert": {"", settleSQL + `, debits AS (INSERT INTO entries SELECT sender, id FROM settled) INSERT INTO entries SELECT recipient, id FROM settled`},
		"two actions of MERGE": {"", `MERGE INTO entries USING transfers t ON transfer_id = t.id
			WHEN NOT MATCHED AND t.id > 50 THEN INSERT VALUES (t.sender, t.id) WHEN NOT MATCHED THEN INSERT VALUES (t.recipient, t.id)`},
		"insert of a trigger": {
			`CREATE FUNCTION add_counter_entry() RETURNS trigger LANGUAGE plpgsql AS
			  $$BEGIN IF NEW.user_id <= 100 THEN INSERT INTO entries VALUES (NEW.user_id + 100, NEW.transfer_id); END IF; RETURN NULL; END$$;
			CREATE TRIGGER post_counter_entry AFTER INSERT ON entries FOR EACH ROW EXECUTE FUNCTION add_counter_entry();`,
			settleSQL + ` INSERT INTO entries SELECT sender, id FROM settled`,
		},
		"row that another trigger skips": {
			`CREATE FUNCTION skip_row() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN IF NEW.region IS NULL THEN RETURN NULL; END IF; RETURN NEW; END$$;
			CREATE TRIGGER skip_row BEFORE INSERT ON entries FOR EACH ROW EXECUTE FUNCTION skip_row();`,
			settleSQL + ` INSERT INTO entries SELECT sender + 100, id FROM settled`,
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := startScenario(t, scenario{schema: schema + test.triggerSQL})
			f.requirePlainRowsAfterWrites(schema+test.triggerSQL, test.change, `UPDATE users SET region = 'moved' WHERE id IN (70, 111, 112)`)
		})
	}
}
