package shadow_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/pgland/pgland/internal/testing/pgtest"
)

// ownedSchemaSQL has a table whose owner is neither a superuser nor the proposal's role.
const ownedSchemaSQL = `CREATE SCHEMA billing; CREATE DOMAIN billing.identifier AS int;
	CREATE TABLE billing.items (id billing.identifier PRIMARY KEY, value int); INSERT INTO billing.items SELECT i, i FROM generate_series(1, 300) i;`

func TestRewriteReachesEveryRowAfterASchemaChange(t *testing.T) {
	t.Parallel()
	const partitionedSQL = `CREATE SCHEMA billing; CREATE TABLE billing.items (id int PRIMARY KEY, value int) PARTITION BY RANGE (id);
		CREATE TABLE billing.low PARTITION OF billing.items FOR VALUES FROM (0) TO (100);
		CREATE TABLE billing.high (value int, id int NOT NULL); ALTER TABLE billing.items ATTACH PARTITION billing.high DEFAULT;
		INSERT INTO billing.items SELECT i, i FROM generate_series(1, 300) i;`
	keySQL := func(typeName, value string) string {
		return `CREATE SCHEMA billing; CREATE TABLE billing.items (id ` + typeName + `, number int, value int, PRIMARY KEY (id, number));
			INSERT INTO billing.items SELECT ` + value + `, i, i FROM generate_series(1, 300) i;`
	}
	const manyPagesSQL = `ALTER TABLE billing.items SET (fillfactor = 10); INSERT INTO billing.items SELECT i, i FROM generate_series(301, 5000) i;`
	const changeOwnerSQL = `ALTER TABLE billing.items OWNER TO pg_checkpoint;`
	for name, test := range map[string]struct {
		scenario
		checkedTable string
	}{
		"owner without USAGE":  {scenario{schema: ownedSchemaSQL, staged: changeOwnerSQL}, "items"},
		"owner without UPDATE": {scenario{schema: ownedSchemaSQL, staged: `REVOKE UPDATE ON billing.items FROM app`}, "items"},
		"forced row security":  {scenario{schema: ownedSchemaSQL, staged: `ALTER TABLE billing.items ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY`}, "items"},
		"violated constraint":  {scenario{schema: partitionedSQL, staged: `ALTER TABLE billing.items ADD CHECK (id % 30 <> 0) NOT VALID`}, "items"},
		"constraint and owner": {scenario{schema: ownedSchemaSQL, staged: changeOwnerSQL + `ALTER TABLE billing.items ADD CHECK (1 / (id % 30) < 9) NOT VALID`}, "items"},
		"violated NOT NULL": {
			scenario{schema: ownedSchemaSQL, staged: `ALTER TABLE billing.items ADD note text, ADD NOT NULL note NOT VALID`, needsVersion18: true}, "items",
		},
		"detached partition": {scenario{schema: partitionedSQL, staged: `ALTER TABLE billing.items DETACH PARTITION billing.high`}, "high"},
		"dropped parent":     {scenario{schema: partitionedSQL, staged: `ALTER TABLE billing.items DETACH PARTITION billing.high; DROP TABLE billing.items`}, "high"},
		"dropped key column": {scenario{schema: ownedSchemaSQL + manyPagesSQL, staged: changeOwnerSQL + `ALTER TABLE billing.items DROP id`}, "items"},
		"dropped key column of a detached partition": {
			scenario{schema: partitionedSQL, staged: `ALTER TABLE billing.items DETACH PARTITION billing.high; ALTER TABLE billing.high DROP id`}, "high",
		},
		"array bounds": {scenario{schema: keySQL("int[]", `'[0:1]={7,8}'`)}, "items"},
		"JSON null":    {scenario{schema: keySQL("jsonb", `(ARRAY['null', '"null"', '{"a": 1}'])[1 + i % 3]::jsonb`)}, "items"},
	} {
		t.Run(name, func(t *testing.T) {
			if test.needsVersion18 && pgtest.QueryValue[string](t, pgtest.NewDatabase(t).Connect(t), `SELECT current_setting('server_version_num')`) < "18" {
				t.Skip("the constraint needs PostgreSQL 18")
			}
			f := startScenario(t, scenario{schema: test.schema})
			startCleanup, laterID := f.landWithoutCleanup(`UPDATE billing.items SET value = value + 1`)
			f.Exec(t, test.staged)
			const constraintsSQL = `SELECT array_agg(pg_get_constraintdef(oid) ORDER BY oid)::text || (SELECT count(*) FROM pg_attribute JOIN pg_class c ON c.oid = attrelid
				WHERE attnotnull AND relnamespace = 'billing'::regnamespace) FROM pg_constraint WHERE connamespace = 'billing'::regnamespace`
			expectedConstraints := f.queryText(constraintsSQL)
			startCleanup().waitForCleanup()

			assert.Equal(t, "0", f.queryText(`SELECT count(*) FROM billing.`+test.checkedTable+` WHERE xmin::text::bigint < `+laterID))
			assert.Equal(t, expectedConstraints, f.queryText(constraintsSQL))
		})
	}
}

func TestRewriteByPagesStartsAgainAfterTheRowsHaveMoved(t *testing.T) {
	f := startScenario(t, scenario{schema: itemsSQL})
	startCleanup, _ := f.landWithoutCleanup(incrementSQL)
	f.Exec(t, `ALTER TABLE items DROP id`)
	locker := pgtest.Connect(t, f.AppURL)
	pgtest.Execute(t, locker, `BEGIN; SELECT FROM items WHERE note = 'n4400' FOR SHARE`)
	cursor := f.queryText(`pg_current_xact_id()`)
	leader := startCleanup()
	f.waitUntil(`SELECT count(*) = 1 FROM items WHERE xmin::text::bigint < ` + cursor)
	f.waitUntil(`SELECT NOT EXISTS (SELECT FROM pg_attribute WHERE attrelid = 'items'::regclass AND attlen = 3)`) // The marker would fail VACUUM FULL.
	leader.stop()
	pgtest.Execute(t, locker, `COMMIT`)
	f.Exec(t, `VACUUM FULL items`)
	cursor = f.queryText(`pg_current_xact_id()`)
	startCleanup().waitForCleanup()
	assert.Equal(t, "true", f.queryText(`SELECT xmin::text::bigint > `+cursor+` FROM items WHERE note = 'n4400'`))
}

func TestKeyWhoseTextDependsOnSettingsIsDeclined(t *testing.T) {
	f := startScenario(t, scenario{schema: `CREATE DOMAIN price AS money; CREATE TYPE reference AS (tables regclass[]);
		CREATE TABLE prices (key price PRIMARY KEY, value int); CREATE TABLE sources (key reference PRIMARY KEY, value int);
		CREATE TABLE terms (key interval PRIMARY KEY, value int, fee money);`})
	assert.Nil(t, f.rehearse(`UPDATE terms SET value = value + 1`).Evidence.Shadow.Restriction)
	f.Exec(t, `DO $$BEGIN EXECUTE format('ALTER DATABASE %I SET IntervalStyle = sql_standard', current_database()); END$$`)
	for tableName, typeName := range map[string]string{"prices": "money", "sources": "regclass", "terms": "interval"} {
		restriction := f.rehearse(`UPDATE ` + tableName + ` SET value = value + 1`).Evidence.Shadow.Restriction
		if assert.NotNil(t, restriction, tableName) {
			assert.Contains(t, restriction.Message, "has the type "+typeName)
		}
	}
}

// accounts has a BEFORE UPDATE trigger, with which an assignment of its key locks the row FOR UPDATE.
func TestRewriteDoesNotWaitForTheLockOfAForeignKey(t *testing.T) {
	f := newFixture(t, "")
	startCleanup, laterID := f.landWithoutCleanup(addPoint)
	pgtest.Execute(t, pgtest.Connect(t, f.AppURL), `BEGIN; SELECT FROM accounts WHERE id = 7 FOR KEY SHARE`)
	startCleanup()
	f.waitUntil(`NOT EXISTS (SELECT FROM accounts WHERE xmin::text::bigint < ` + laterID + `)`)
}

func TestRewriteStartsBesideAnOldSnapshot(t *testing.T) {
	f := newFixture(t, "")
	reader := f.Connect(t)
	f.beforeSwap = func() { pgtest.Execute(t, reader, `BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT`) }
	f.requireLanded(f.newLanding(f.submit(addPoint)))
	f.Exec(t, `SET session_replication_role = replica; UPDATE pgland.verdicts SET decided_at = decided_at - interval '1 hour'`)
	f.waitUntil(`SELECT bool_and(` + isAfterSwapSQL + `) FROM accounts`)
	pgtest.Execute(t, reader, `COMMIT`)
	f.waitForCleanup()
}

func TestRowThatACustomerRestoresGetsANewVersion(t *testing.T) {
	f := newFixture(t, `DROP TRIGGER touch ON accounts`)
	current := f.stage(f.submit(`UPDATE accounts SET points = points + 1 WHERE id > 100`))
	f.write(`UPDATE accounts SET balance = balance + 1 WHERE id <= 100`)
	cursor := f.queryText(`pg_current_xact_id()`)
	f.write(`UPDATE accounts SET balance = balance - 1 WHERE id <= 100`)
	f.requireLanded(current)
	assert.Equal(t, "0", f.queryText(`SELECT count(*) FROM accounts WHERE id <= 100 AND xmin::text::bigint < `+cursor))
}

// The rewrite runs under the search path pg_catalog, where these functions fail, or compare citext as text.
func TestRewriteDoesNotDependOnTheSearchPathOfFunctions(t *testing.T) {
	t.Parallel()
	const functionsSQL = `CREATE EXTENSION citext;
		CREATE FUNCTION get_length(note citext) RETURNS int LANGUAGE sql IMMUTABLE RETURN length(note);
		CREATE FUNCTION is_valid(note citext) RETURNS bool LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN get_length(note) > 0; END';
		CREATE FUNCTION is_first(note citext) RETURNS bool LANGUAGE sql IMMUTABLE AS $$SELECT note LIKE 'N1%'$$;`
	for name, definition := range map[string]string{
		"constraint":     `CHECK (is_valid(note))`,
		"another value":  `is_marked bool GENERATED ALWAYS AS (is_first(note)) STORED`,
		"failed value":   `is_marked bool GENERATED ALWAYS AS (is_valid(note)) STORED`,
		"built-in value": `doubled int GENERATED ALWAYS AS (value * 2) STORED`,
	} {
		t.Run(name, func(t *testing.T) {
			f := startScenario(t, scenario{schema: functionsSQL + itemsSQL + `DELETE FROM items WHERE id > 300; ALTER TABLE items ALTER note TYPE citext;
				ALTER TABLE items ADD ` + definition + `;` + formatRowTrigger("keep_row", "BEFORE UPDATE ON items", "")})
			startCleanup, laterID := f.landWithoutCleanup(incrementSQL)
			const stateSQL = `SELECT md5(array_agg(items ORDER BY id)::text) || (SELECT pg_get_triggerdef(oid) FROM pg_trigger WHERE tgname = 'keep_row') FROM items`
			expected := f.queryText(stateSQL)
			startCleanup().waitForCleanup()
			assert.Equal(t, expected, f.queryText(stateSQL))
			assert.Equal(t, "0", f.queryText(`SELECT count(*) FROM items WHERE xmin::text::bigint < `+laterID))
		})
	}
}

func TestTableWhoseRewriteMustCallAUserFunctionIsDeclined(t *testing.T) {
	f := startScenario(t, scenario{schema: `CREATE FUNCTION add_up(int, int) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT $1 + $2';
		CREATE TABLE items (id int PRIMARY KEY, value int, total int GENERATED ALWAYS AS (add_up(id, value)) STORED); INSERT INTO items VALUES (1, 1);
		CREATE DOMAIN amount AS int CHECK (add_up(VALUE, 1) > 0);
		CREATE TABLE fees (id int PRIMARY KEY, value int, total amount GENERATED ALWAYS AS (id + value) STORED); INSERT INTO fees VALUES (1, 1);`})
	const restriction = "would compute column total again"
	f.requireRestrictions(map[string]string{incrementSQL: restriction, `UPDATE fees SET value = value + 1`: restriction})
}
