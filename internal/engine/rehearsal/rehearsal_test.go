package rehearsal_test

import (
	"errors"
	"fmt"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/cluster/install/installtest"
	"github.com/pgland/pgland/internal/engine/execution"
	"github.com/pgland/pgland/internal/engine/rehearsal"
	"github.com/pgland/pgland/internal/sql/proposal"
	"github.com/pgland/pgland/internal/testing/pgtest"
	"github.com/pgland/pgland/model"
)

func TestMain(m *testing.M) { pgtest.Main(m) }

const schemaSQL = `
	CREATE TABLE accounts (id int PRIMARY KEY, dropped int, balance int NOT NULL CHECK (balance > -1000), note text);
	ALTER TABLE accounts DROP dropped;
	CREATE TABLE cards (id int PRIMARY KEY, account_id int REFERENCES accounts ON DELETE CASCADE DEFERRABLE INITIALLY DEFERRED);
	CREATE TABLE rates (rate int);
	CREATE TABLE unused (id int);
	CREATE UNLOGGED TABLE cache (id int);
	CREATE SCHEMA audit;
	CREATE TABLE audit.changes (account_id int);
	CREATE TABLE audit.rates (rate int);
	CREATE VIEW current_rate AS SELECT max(rate) AS rate FROM rates;
	CREATE FUNCTION log_change() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO audit.changes VALUES (OLD.id); RETURN NULL; END $$;
	CREATE CONSTRAINT TRIGGER log AFTER DELETE ON accounts DEFERRABLE INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION log_change();
	CREATE FUNCTION run(command text) RETURNS int LANGUAGE plpgsql AS $$ BEGIN EXECUTE btrim(command); RETURN 1; END $$;
	CREATE SEQUENCE numbers;
	CREATE FUNCTION restart_numbers() RETURNS bigint RETURN setval('numbers', 1);
	INSERT INTO accounts VALUES (1, 100, NULL), (2, 200, ''), (3, 300, E'a "quoted", \\ (text)\n');
	INSERT INTO cards VALUES (1, 1), (2, 3);
	INSERT INTO rates VALUES (2);
	RESET ROLE;
	CREATE TABLE secrets (id int PRIMARY KEY, secret text);
	CREATE TABLE tenants (id int PRIMARY KEY, name text);
	INSERT INTO secrets VALUES (1, 'hidden');
	INSERT INTO tenants VALUES (1, 'mine'), (2, 'hidden');
	ALTER TABLE tenants ENABLE ROW LEVEL SECURITY;
	CREATE POLICY own ON tenants USING (id = 1);
	GRANT ALL ON tenants TO app;
	CREATE FUNCTION touch_hidden_rows() RETURNS void SECURITY DEFINER LANGUAGE sql
	  BEGIN ATOMIC UPDATE secrets SET id = id; UPDATE tenants SET id = id; END;`

func rehearse(t *testing.T, database *installtest.Database, source string) (*rehearsal.Rehearsal, error) {
	t.Helper()
	file, err := proposal.Parse([]byte(source))
	require.NoError(t, err)
	config, err := pgx.ParseConfig(database.RunnerURL)
	require.NoError(t, err)
	session, err := execution.Connect(t.Context(), config, installtest.AppRole, "test")
	require.NoError(t, err)
	defer session.Close()
	return rehearsal.Run(t.Context(), session, file, func(effect model.Effect) error {
		if effect.IdempotencyKey == "undeliverable" {
			return errors.New("cannot be delivered")
		}
		return nil
	})
}

func TestReportIncludesTriggersViewsAndCascades(t *testing.T) {
	t.Parallel()
	rehearsed, err := rehearse(t, installtest.NewDatabase(t, schemaSQL), `
		UPDATE accounts SET balance = balance * (SELECT rate FROM current_rate) WHERE id IN (1, 2);
		UPDATE accounts SET balance = balance + 1 WHERE id = 2;
		INSERT INTO accounts VALUES (4, 0), (5, 0);
		DELETE FROM accounts WHERE id IN (3, 5);
		DO $$ BEGIN DELETE FROM rates; RAISE 'undo'; EXCEPTION WHEN OTHERS THEN END $$;
		-- pgland:effect webhook
		SELECT 'images' AS idempotency_key, jsonb_build_array(
		  (SELECT jsonb_agg(jsonb_build_array(id, balance, note) ORDER BY id) FROM pgland_old.accounts),
		  (SELECT jsonb_agg(jsonb_build_array(id, balance) ORDER BY id) FROM pgland_new.accounts),
		  (SELECT jsonb_agg(id) FROM pgland_old.cards),
		  (SELECT jsonb_agg(account_id ORDER BY account_id) FROM pgland_new.changes),
		  (SELECT count(*) FROM pgland_old.rates)) AS payload`)
	require.NoError(t, err)

	var counts []string
	for _, table := range rehearsed.Result.Tables {
		counts = append(counts, fmt.Sprint(table.Table, " ", table.Inserted, table.Updated, table.Deleted))
	}
	assert.Equal(t, []string{"audit.changes 2 0 0", "public.accounts 2 3 2", "public.cards 0 0 1"}, counts)
	assert.JSONEq(t, `[[[1, 100, null], [2, 200, ""], [3, 300, "a \"quoted\", \\ (text)\n"]], [[1, 200], [2, 401], [4, 0]], [2], [3, 5], 0]`,
		string(rehearsed.Effects[0].Payload))
	assert.Subset(t, rehearsed.ReadTables, []string{"public.accounts", "public.cards", "public.rates"})
	assert.NotContains(t, rehearsed.ReadTables, "public.unused")
	samples := rehearsed.Result.Tables[1].Samples
	assert.Equal(t, model.RowChange{
		Before: model.Row{"id": new("1"), "balance": new("100"), "note": nil},
		After:  model.Row{"id": new("1"), "balance": new("200"), "note": nil},
	}, samples[0])
	assert.Empty(t, *samples[1].Before["note"])
}

func TestFailedCheckReportsItsRows(t *testing.T) {
	t.Parallel()
	rehearsed, err := rehearse(t, installtest.NewDatabase(t, schemaSQL), `
		UPDATE accounts SET balance = balance - 150;
		-- pgland:check negative
		SELECT n.id, n.balance, o.balance FROM pgland_new.accounts n JOIN pgland_old.accounts o USING (id) WHERE n.balance < 0`)
	require.NoError(t, err)
	assert.Equal(t, "check negative returned 1 row", rehearsed.FailedCheck.Message)
	assert.Equal(t, []model.Row{{"id": new("1"), "balance": new("-50"), "balance_2": new("100")}}, rehearsed.Result.Checks[0].FailingRows)
}

func TestImageNameThatSeveralSchemasShare(t *testing.T) {
	t.Parallel()
	database := installtest.NewDatabase(t, schemaSQL)
	for source, shouldPass := range map[string]bool{
		"INSERT INTO audit.rates VALUES (1);\n-- pgland:check c\nSELECT FROM pgland_new.audit.rates":              false,
		"INSERT INTO audit.rates VALUES (1);\n-- pgland:check c\nSELECT FROM pgland_new.public.rates":             true,
		"INSERT INTO audit.rates VALUES (1); DELETE FROM rates;\n-- pgland:check c\nSELECT FROM pgland_old.rates": false,
	} {
		rehearsed, err := rehearse(t, database, source)
		require.NoError(t, err, source)
		assert.Equal(t, shouldPass, rehearsed.FailedCheck == nil, source)
	}
}

func TestRefusals(t *testing.T) {
	t.Parallel()
	database := installtest.NewDatabase(t, schemaSQL)
	database.Exec(t, `SET event_triggers = off; SET ROLE app; CREATE TABLE unenrolled (id int)`)
	const effect = "SELECT 1;\n-- pgland:effect webhook\n"
	for _, test := range []struct {
		source   string
		reason   model.Reason
		expected string
		line     int
	}{
		{"SELECT 1;\nUPDATE accounts\nSET balance = missing", model.ReasonSQLError, `column "missing" does not exist`, 3},
		{"UPDATE accounts SET balance = -5000", model.ReasonSQLError, "violates check constraint", 1},
		{"INSERT INTO cards VALUES (9, 9)", model.ReasonSQLError, "a deferred constraint", 0},
		{"DELETE FROM secrets", model.ReasonSQLError, "permission denied", 1},
		{"SELECT 1;\n-- pgland:check c\nSELECT FROM pgland_new.missing", model.ReasonSQLError, `table "missing" does not exist`, 3},
		{"INSERT INTO audit.rates VALUES (1);\n-- pgland:check c\nSELECT FROM pgland_new.rates", model.ReasonSQLError, "public.rates, but the change writes audit.rates", 3},
		{"SET search_path = audit; INSERT INTO rates VALUES (1);\n-- pgland:effect webhook\nSELECT 'k' AS idempotency_key, to_jsonb(rate) AS payload FROM pgland_new.rates",
			model.ReasonSQLError, "the change writes audit.rates", 3},
		{"SELECT 1;\n-- pgland:check c\nSELECT WHERE run('DELETE FROM rates') = 0", model.ReasonUnsupported, "check c called a function that wrote", 3},
		{effect + "SELECT NULL AS idempotency_key, '1' AS payload", model.ReasonSQLError, "must not be NULL", 3},
		{effect + "SELECT 'undeliverable' AS idempotency_key, '1' AS payload", model.ReasonSQLError, "cannot be delivered", 3},
		{effect + "SELECT 'k' AS idempotency_key, to_jsonb(id) AS payload FROM accounts", model.ReasonEffectConflict, "another payload", 0},
		{"SELECT restart_numbers()", model.ReasonSQLError, "such as setval", 1},
		{"DELETE FROM cards WHERE id NOT IN (SELECT id FROM cache)", model.ReasonUnsupported, "public.cache is unlogged", 0},
		{"UPDATE cache SET id = id + 1", model.ReasonUnsupported, "public.cache is unlogged", 0},
		{"SELECT run('DELETE FROM cache')", model.ReasonUnsupported, "public.cache is unlogged", 0},
		{"SELECT 1;\n-- pgland:check c\nSELECT FROM cache", model.ReasonUnsupported, "public.cache is unlogged", 0},
		{"SELECT count(*) FROM unenrolled", model.ReasonUnsupported, "not enrolled", 0},
		{"SELECT run('TRUNCATE rates')", model.ReasonUnsupported, "cannot truncate", 1},
		{"SELECT run('CREATE TABLE permanent (id int)')", model.ReasonUnsupported, "cannot change the schema", 1},
		{"SELECT run('DROP TABLE unused')", model.ReasonUnsupported, "cannot change the schema", 1},
		{"SELECT run('ALTER TABLE rates DISABLE TRIGGER USER')", model.ReasonUnsupported, "cannot change the schema", 1},
		{"SELECT run('GRANT ALL ON rates TO PUBLIC')", model.ReasonUnsupported, "cannot change the schema", 1},
		{"SELECT run('ALTER ROLE app SET work_mem = 1000')", model.ReasonUnsupported, "cannot write roles", 0},
		{"SELECT run('RESET SESSION AUTHORIZATION')", model.ReasonUnsupported, "cannot change its session authorization", 0},
		{"SELECT run('SET ROLE pgland')", model.ReasonSQLError, "permission denied", 1},
		{"SELECT run('DELETE FROM pgland.verdicts')", model.ReasonSQLError, "permission denied", 1},
		{"SELECT run('SELECT pgland.begin_execution(''mine'', 1)')", model.ReasonSQLError, "duplicate key", 1},
		{"SELECT run('SELECT pgland.list_captured_rows(''guess'', 0, 9, NULL, NULL, NULL, NULL)')", model.ReasonSQLError, "only pgland", 1},
		{"SELECT touch_hidden_rows();\n-- pgland:check c\nSELECT * FROM pgland_new.secrets", model.ReasonSQLError, "permission denied", 3},
		{"SELECT touch_hidden_rows();\n-- pgland:check c\nSELECT * FROM pgland_old.tenants", model.ReasonSQLError, "cannot read every row", 3},
		{"SELECT touch_hidden_rows();\n-- pgland:check c\nSELECT * FROM pgland_new.tenants", model.ReasonSQLError, "row security hides", 3},
	} {
		_, err := rehearse(t, database, test.source)
		var refusal *model.Refusal
		if assert.ErrorAs(t, err, &refusal, test.source) {
			assert.Equal(t, test.reason, refusal.Reason, test.source)
			assert.Contains(t, refusal.Message, test.expected, test.source)
			assert.Equal(t, test.line, refusal.Line, test.source)
		}
	}
}

// The rehearsal runs on the test's own database, so a call that got through would show.
func TestIrreversibleCallInDynamicSQLIsRefused(t *testing.T) {
	t.Parallel()
	database := installtest.NewDatabase(t, schemaSQL+`CREATE EXTENSION dblink;
		CREATE FUNCTION run_as_owner(command text) RETURNS void SECURITY DEFINER LANGUAGE plpgsql AS $$ BEGIN EXECUTE btrim(command); END $$`)
	for source, name := range map[string]string{
		`SELECT run('SELECT pg_cancel_backend(0)') WHERE false`:                                                      "pg_cancel_backend",
		`DO $$ BEGIN IF false THEN EXECUTE format('SELECT pg_catalog."pg_cancel_backend" (%s)', 0); END IF; END $$`:  "pg_cancel_backend",
		`SELECT run('SELECT set' || 'val(''numbers'', 50)')`:                                                         "setval",
		`SELECT run_as_owner('SELECT pg_catalog.set' || 'val(''numbers'', 50, true)')`:                               "setval",
		`DO $$ BEGIN EXECUTE btrim('SELECT set') || 'val(''numbers'', 50)'; EXCEPTION WHEN OTHERS THEN NULL; END $$`: "setval",
		`SELECT query_to_xml('SELECT set' || 'val(''numbers'', 50)', true, true, '')`:                                "setval",
		`SELECT run('SELECT pg_cancel' || '_backend(pg_backend_pid())')`:                                             "pg_cancel_backend",
		`SELECT run('SELECT * FROM db' || 'link(''unopened'', ''SELECT 1'', false) t (n int)')`:                      "dblink",
		`SELECT run('SELECT pg_logical_emit' || '_message(false, ''prefix'', ''text'')')`:                            "pg_logical_emit_message",
		"SELECT 1;\n-- pgland:check c\nSELECT WHERE run('SELECT set' || 'val(''numbers'', 50)') = 0":                 "setval",
	} {
		_, err := rehearse(t, database, source)
		var refusal *model.Refusal
		if assert.ErrorAs(t, err, &refusal, source) {
			assert.Contains(t, refusal.Message, "call "+name+", whose effect a refusal could not undo", source)
		}
	}
	_, err := rehearse(t, database, `SELECT run('UPDATE accounts SET note = ''see http://example.com (setval)'' WHERE true')`)
	require.NoError(t, err)
	var isUnchanged bool
	require.NoError(t, database.Connect(t).QueryRow(t.Context(), `SELECT nextval('numbers') = 1 AND setval('numbers', 7) = 7`).Scan(&isUnchanged))
	assert.True(t, isUnchanged)

	_, err = pgtest.Connect(t, database.RunnerURL).Exec(t.Context(),
		`BEGIN; SELECT pgland.begin_execution('secret', 1); SELECT pgland.disable_functions('secret', '{setval}'); COMMIT`)
	require.ErrorContains(t, err, "must roll back", "a transaction with disabled functions must not commit")
}

func TestChecksAndErrorsShowOnlyRowsThatTheRoleCanRead(t *testing.T) {
	t.Parallel()
	database := installtest.NewDatabase(t, schemaSQL)
	_, err := rehearse(t, database, "SELECT touch_hidden_rows();\n-- pgland:check c\nSELECT name::int FROM pgland_new.tenants WHERE id = 2")
	require.ErrorContains(t, err, "row security hides")
	assert.NotContains(t, err.Error(), "hidden")

	rehearsed, err := rehearse(t, database, "SELECT touch_hidden_rows();\n-- pgland:check c\nSELECT name FROM tenants")
	require.NoError(t, err)
	assert.EqualValues(t, 3, rehearsed.Result.CountWrites())
	assert.Equal(t, []model.Row{{"name": new("mine")}}, rehearsed.Result.Checks[0].FailingRows)
	assert.Empty(t, rehearsed.Evidence.ReadableTables)
}

func TestProposalGetsTheSettingsOfItsRole(t *testing.T) {
	t.Parallel()
	database := installtest.NewDatabase(t, schemaSQL)
	database.Exec(t, fmt.Sprintf(`ALTER ROLE app IN DATABASE %[1]s SET search_path = audit, public; ALTER ROLE app IN DATABASE %[1]s SET app.tenant = 7;
		ALTER DATABASE %[1]s SET statement_timeout = '1ms'; ALTER DATABASE %[1]s SET DateStyle = 'German, DMY'`, database.Name))
	rehearsed, err := rehearse(t, database, `INSERT INTO changes SELECT current_setting('app.tenant')::int + extract(month FROM '01/02/2027'::date) FROM pg_sleep(0.01)`)
	require.NoError(t, err)
	assert.Equal(t, "9", *rehearsed.Result.Tables[0].Samples[0].After["account_id"])
}
