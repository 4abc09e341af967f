package undo_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/control/rowlog"
	"github.com/pgland/pgland/internal/testing/pgtest"
)

func TestUndoKeepsAWriteToAnAddedColumn(t *testing.T) {
	const migration = `ALTER TABLE t ADD credit int NOT NULL DEFAULT 0, ADD tags text[] DEFAULT '{a}', ADD seen_at timestamptz DEFAULT now(), ADD note text;`
	const partitionedSQL = `CREATE TABLE t (id int PRIMARY KEY) PARTITION BY RANGE (id); CREATE TABLE t1 PARTITION OF t DEFAULT`
	const rebuildSQL = `CREATE TABLE products (id int PRIMARY KEY, price int); CREATE TABLE t (id int, price int); INSERT INTO products VALUES (1, 1); INSERT INTO t VALUES (1, 1);
		CREATE FUNCTION rebuild_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN DELETE FROM t WHERE id = NEW.id; INSERT INTO t VALUES (NEW.id, NEW.price); RETURN NULL; END';
		CREATE TRIGGER rebuild_row AFTER UPDATE ON products FOR EACH ROW EXECUTE FUNCTION rebuild_row()`
	const triggerSQL = `CREATE TABLE users (id int PRIMARY KEY);
		CREATE FUNCTION copy_user() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN
		  DELETE FROM t WHERE id = OLD.id; INSERT INTO t SELECT NEW.id WHERE NEW.id > 0; RETURN NULL; END';
		CREATE TRIGGER copy_user AFTER INSERT OR DELETE ON users FOR EACH ROW EXECUTE FUNCTION copy_user()`
	runUndoCases(t, map[string]undoCase{
		"a keyed row":   {schema: `CREATE TABLE t (id int PRIMARY KEY)`, change: `INSERT INTO t VALUES (1)`, later: migration + `UPDATE t SET credit = 5`, expected: "public.t id=1"},
		"a keyless row": {schema: `CREATE TABLE t (id int)`, change: `INSERT INTO t VALUES (1)`, later: migration + `UPDATE t SET note = 'x'`, expected: "public.t id=1"},
		"a keyed row of a trigger": {
			schema: `CREATE TABLE t (id int PRIMARY KEY);` + triggerSQL, change: `INSERT INTO users VALUES (1)`, later: migration + `UPDATE t SET note = 'x'`, expected: "public.t id=1",
		},
		"a keyless row of a trigger": {
			schema: `CREATE TABLE t (id int);` + triggerSQL, change: `INSERT INTO users VALUES (1)`, later: migration + `UPDATE t SET note = 'x'`, expected: "public.t id=1",
		},
		"no write to a row of a trigger": {
			schema: `CREATE TABLE t (id int PRIMARY KEY);` + triggerSQL, change: `INSERT INTO users VALUES (1)`, later: migration, query: `SELECT count(*)::text FROM t`, expected: "0",
		},
		"a counter that the undo's trigger keeps": {
			schema: `CREATE TABLE t (id int PRIMARY KEY, user_count int); CREATE TABLE users (id int PRIMARY KEY);
				CREATE FUNCTION count_users() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN
				  INSERT INTO t VALUES (1, (SELECT count(*) FROM users)) ON CONFLICT (id) DO UPDATE SET user_count = excluded.user_count; RETURN NULL; END';
				CREATE TRIGGER count_users AFTER INSERT OR DELETE ON users FOR EACH ROW EXECUTE FUNCTION count_users()`,
			change: `INSERT INTO users VALUES (1)`, later: migration + `UPDATE t SET note = 'x'`, query: `SELECT user_count || note FROM t`, expected: "0x",
		},
		"a keyless row that a trigger rebuilds": {
			schema: rebuildSQL, change: `UPDATE products SET price = 2`, later: migration + `UPDATE t SET note = 'x'`, expected: "column that was added after the landing",
		},
		"no write to a keyless row that a trigger rebuilds": {
			schema: rebuildSQL, change: `UPDATE products SET price = 2`, later: `ALTER TABLE t ADD note text, ADD credit int DEFAULT 0`, query: `SELECT price::text FROM t`, expected: "1",
		},
		"NULL over a default after a rewrite": {
			schema: `CREATE TABLE t (id int PRIMARY KEY)`, change: `INSERT INTO t VALUES (1)`,
			later: `ALTER TABLE t ADD note text DEFAULT 'weekly'; CLUSTER t USING t_pkey; ALTER TABLE t ALTER note DROP DEFAULT; UPDATE t SET note = NULL`, expected: "public.t id=1",
		},
		"a write of a later default": {
			schema: `CREATE TABLE t (id int PRIMARY KEY)`, change: `INSERT INTO t VALUES (1)`,
			later: `ALTER TABLE t ADD is_verified bool; ALTER TABLE t ALTER is_verified SET DEFAULT true; UPDATE t SET is_verified = true`, expected: "public.t id=1",
		},
		"no write": {schema: partitionedSQL, change: `INSERT INTO t VALUES (1)`, later: migration, query: `SELECT count(*)::text FROM t`, expected: "0"},
	})
}

func TestUndoNeedsTheTypesOfTheValuesThatItRestores(t *testing.T) {
	f := newFixture(t, `CREATE TABLE t (id int PRIMARY KEY, name varchar(5), amount numeric(10, 2)); INSERT INTO t VALUES (1, 'a', 12.75), (2, 'b', 1)`)
	deletion, _, refusal := f.commit(t, `DELETE FROM t WHERE id = 1`)
	require.NoError(t, refusal)
	renaming, _, refusal := f.commit(t, `UPDATE t SET name = 'c'`)
	require.NoError(t, refusal)
	pgtest.Execute(t, f.customer, `ALTER TABLE t ALTER amount TYPE numeric(14, 2) USING amount * 100`)
	_, err := f.buildUndo(t, deletion)
	require.ErrorContains(t, err, "has another type")
	pgtest.Execute(t, f.customer, `ALTER TABLE t ALTER id TYPE bigint, ALTER amount TYPE numeric(12, 0) USING amount * 100`)
	_, err = f.buildUndo(t, deletion)
	require.ErrorContains(t, err, `column "amount" of table public.t has another type`)
	file, err := f.buildUndo(t, renaming)
	require.NoError(t, err)
	_, _, refusal = f.commit(t, f.removeConversionCheck(file.Source))
	require.NoError(t, refusal)
}

func TestUndoNoticesAConversionThatKeepsTheType(t *testing.T) {
	const tableSQL = `CREATE TABLE t (id int PRIMARY KEY, name varchar(5), amount numeric(10, 2), fee int DEFAULT 0)`
	const rowsSQL = `; INSERT INTO t VALUES (1, 'a', 5, 1)`
	const partitionedSQL = tableSQL + ` PARTITION BY RANGE (id); CREATE TABLE t1 PARTITION OF t DEFAULT` + rowsSQL
	buildCase := func(schema, later, expected string) undoCase {
		return undoCase{schema: schema, change: `DELETE FROM t`, later: later, expected: expected}
	}
	cases := map[string]undoCase{
		"a number":                buildCase(tableSQL+rowsSQL, `ALTER TABLE t ALTER amount TYPE numeric(10, 2) USING amount * 100`, `column "amount" of table public.t was altered`),
		"a column with a default": buildCase(tableSQL+rowsSQL, `ALTER TABLE t ALTER fee TYPE int USING fee * 100`, `column "fee" of table public.t was altered`),
		"a wider string":          buildCase(tableSQL+rowsSQL, `ALTER TABLE t ALTER name TYPE text USING upper(name)`, `column "name" of table public.t was altered`),
		"a partitioned table":     buildCase(partitionedSQL, `ALTER TABLE t ALTER fee TYPE int USING fee * 100`, `column "fee" of table public.t was altered`),
	}
	for name, later := range map[string]string{
		"wider types":    `ALTER TABLE t ALTER amount TYPE numeric(14, 2), ALTER name TYPE text`,
		"a rewrite":      `CLUSTER t USING t_pkey`,
		"other commands": `ALTER TABLE t ALTER name SET NOT NULL, ALTER fee SET DEFAULT 1, ALTER amount SET STATISTICS 5`,
	} {
		cases[name] = undoCase{schema: tableSQL + rowsSQL, change: `DELETE FROM t`, later: later, query: `SELECT t::text FROM t`, expected: "(1,a,5.00,1)"}
	}
	runUndoCases(t, cases)
}

func TestUndoNoticesAChangeOfANestedType(t *testing.T) {
	t.Parallel()
	const reuseSQL = `ALTER TYPE plan RENAME VALUE 'basic' TO 'legacy'; ALTER TYPE plan ADD VALUE 'basic'`
	for _, test := range []struct{ typeName, value, migration string }{
		{"pair", "(1,basic)", `ALTER TYPE pair RENAME ATTRIBUTE x TO y`},
		{"pair[]", `{"(1,)"}`, `ALTER TYPE pair DROP ATTRIBUTE plan, ADD ATTRIBUTE z int`},
		{"pair", "(1,basic)", reuseSQL},
		{"plan_domain[]", "{basic}", reuseSQL},
		{"plan_multirange", "{[basic,)}", reuseSQL},
	} {
		t.Run(test.typeName+" "+test.migration, func(t *testing.T) {
			f := newFixture(t, `CREATE TYPE plan AS ENUM ('basic'); CREATE DOMAIN plan_domain AS plan; CREATE TYPE pair AS (x int, plan plan);
				CREATE TYPE plan_range AS RANGE (subtype = plan); CREATE TABLE t (id int PRIMARY KEY, value `+test.typeName+`); INSERT INTO t VALUES (1, '`+test.value+`')`)
			writes, _, refusal := f.commit(t, `DELETE FROM t`)
			require.NoError(t, refusal)
			file, err := f.buildUndo(t, writes)
			require.NoError(t, err)
			pgtest.Execute(t, f.customer, test.migration)
			_, err = f.buildUndo(t, writes)
			require.ErrorContains(t, err, `column "value" of table public.t has another type`)
			_, _, refusal = f.commit(t, file.Source)
			require.ErrorContains(t, refusal, "has other columns than when the file was generated")
		})
	}
}

func TestUndoDoesNotLockAnUnrelatedTable(t *testing.T) {
	f := newFixture(t, `CREATE TABLE t (id int PRIMARY KEY); CREATE TABLE imports (id int);
		CREATE TRIGGER skip BEFORE UPDATE ON imports FOR EACH ROW WHEN (NEW.id > 0) EXECUTE FUNCTION suppress_redundant_updates_trigger()`)
	writes, _, refusal := f.commit(t, `INSERT INTO t VALUES (1)`)
	require.NoError(t, refusal)
	pgtest.Execute(t, f.customer, `BEGIN; DROP TABLE imports`)
	pgtest.Execute(t, f.service, `SET lock_timeout = '1s'`)
	_, err := f.buildUndo(t, writes)
	require.NoError(t, err)
}

func TestUndoComparesEveryDigitOfAFloat(t *testing.T) {
	f := newFixture(t, `CREATE TABLE t (id int PRIMARY KEY, reading real); INSERT INTO t VALUES (1, 1000000)`)
	writes, _, refusal := f.commit(t, `UPDATE t SET reading = reading + 234567`)
	require.NoError(t, refusal)
	pgtest.Execute(t, f.admin, `UPDATE t SET reading = reading + 4; ALTER DATABASE `+f.admin.Config().Database+` SET extra_float_digits = 0`)
	file, err := f.buildUndo(t, writes)
	require.NoError(t, err)
	_, failingKeys, refusal := f.commit(t, "SET LOCAL extra_float_digits = 0;\n"+file.Source) // The fixture's session is older than the setting.
	require.ErrorContains(t, refusal, "but the landing left")
	require.Contains(t, failingKeys, "public.t id=1")
}

func TestUndoRestoresANullElementUnderAnySetting(t *testing.T) {
	f := newFixture(t, `CREATE TABLE t (id int PRIMARY KEY, tags text[]); INSERT INTO t VALUES (1, ARRAY['a', NULL])`)
	writes, _, refusal := f.commit(t, `DELETE FROM t`)
	require.NoError(t, refusal)
	pgtest.Execute(t, f.admin, `ALTER DATABASE `+f.admin.Config().Database+` SET array_nulls = off`)
	file, err := f.buildUndo(t, writes)
	require.NoError(t, err)
	_, _, refusal = f.commit(t, "SET LOCAL array_nulls = off;\n"+file.Source)
	require.NoError(t, refusal)
	require.True(t, pgtest.QueryValue[bool](t, f.customer, `SELECT tags[2] IS NULL FROM t`))
}

func TestUndoNoticesThatAnEnumLabelWasReused(t *testing.T) {
	f := newFixture(t, `CREATE TYPE plan AS ENUM ('basic'); CREATE TABLE t (id int PRIMARY KEY, plan plan); INSERT INTO t VALUES (1, 'basic')`)
	writes, _, refusal := f.commit(t, `DELETE FROM t`)
	require.NoError(t, refusal)
	pgtest.Execute(t, f.customer, `ALTER TYPE plan ADD VALUE 'premium'`)
	_, err := f.buildUndo(t, writes)
	require.NoError(t, err)
	pgtest.Execute(t, f.customer, `ALTER TYPE plan RENAME VALUE 'basic' TO 'legacy'; ALTER TYPE plan ADD VALUE 'basic'`)
	_, err = f.buildUndo(t, writes)
	require.ErrorContains(t, err, `column "plan" of table public.t has another type`)
}

func TestUndoIsRefusedAfterAMigrationThatFollowsItsFile(t *testing.T) {
	t.Parallel()
	for _, migration := range []string{
		`ALTER TABLE t ADD credit int; UPDATE t SET credit = 5`,
		`ALTER TABLE t RENAME a TO c; ALTER TABLE t RENAME b TO a; ALTER TABLE t RENAME c TO b`,
		`ALTER TYPE plan RENAME VALUE 'basic' TO 'legacy'; ALTER TYPE plan ADD VALUE 'basic'`,
	} {
		t.Run(migration, func(t *testing.T) {
			f := newFixture(t, `CREATE TYPE plan AS ENUM ('basic'); CREATE TABLE t (id int PRIMARY KEY, a int, b int, plan plan); INSERT INTO t VALUES (1, 2, 3, 'basic')`)
			writes, _, refusal := f.commit(t, `DELETE FROM t; INSERT INTO t VALUES (2)`)
			require.NoError(t, refusal)
			file, err := f.buildUndo(t, writes)
			require.NoError(t, err)
			pgtest.Execute(t, f.customer, migration)
			_, _, refusal = f.commit(t, file.Source)
			require.ErrorContains(t, refusal, "has other columns than when the file was generated")
		})
	}
}

func TestUndoLandsAfterAnAddedColumnWasRewritten(t *testing.T) {
	f := newFixture(t, `CREATE TABLE t (id int PRIMARY KEY)`)
	writes, _, refusal := f.commit(t, `INSERT INTO t VALUES (1)`)
	require.NoError(t, refusal)
	pgtest.Execute(t, f.customer, `ALTER TABLE t ADD credit int DEFAULT 0; CLUSTER t USING t_pkey`)
	file, err := f.buildUndo(t, writes)
	require.NoError(t, err)
	_, _, refusal = f.commit(t, file.Source)
	require.ErrorContains(t, refusal, "a column that was added after the landing")
	t.Skip("expected failure: after a rewrite, the catalog no longer has the value that the row got from ADD COLUMN")
}

func TestUndoNoticesAConversionOfAWidenedKey(t *testing.T) {
	f := newFixture(t, `CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1), (2)`)
	writes, _, refusal := f.commit(t, `DELETE FROM t WHERE id = 1`)
	require.NoError(t, refusal)
	pgtest.Execute(t, f.customer, `ALTER TABLE t ALTER id TYPE bigint USING id * 100`)
	file, err := f.buildUndo(t, writes)
	require.NoError(t, err)
	_, _, refusal = f.commit(t, file.Source)
	require.ErrorContains(t, refusal, "was altered and its table rewritten")
	require.Equal(t, []string{"public.t", "(200)"}, f.dumpTables())
}

// removeConversionCheck returns source without values_not_converted, after it has verified that only the column id of t fails a check.
func (f *fixture) removeConversionCheck(source string) string {
	_, _, refusal := f.commit(f.t, source)
	require.EqualError(f.t, refusal, `check_failed: column "id" of table public.t was altered and its table rewritten, so its values may have been converted`)
	before, check, _ := strings.Cut(source, "-- pgland:check values_not_converted")
	_, after, _ := strings.Cut(check, ";\n")
	return before + after
}

func TestUndoLandsAfterAKeyWasOnlyWidened(t *testing.T) {
	f := newFixture(t, `CREATE TABLE t (id int PRIMARY KEY, name varchar(5), amount numeric(10, 2), fee int DEFAULT 0); INSERT INTO t VALUES (1, 'a', 5, 1)`)
	writes, _, refusal := f.commit(t, `DELETE FROM t`)
	require.NoError(t, refusal)
	pgtest.Execute(t, f.customer, `ALTER TABLE t ALTER id TYPE bigint`)
	file, err := f.buildUndo(t, writes)
	require.NoError(t, err)
	_, _, refusal = f.commit(t, f.removeConversionCheck(file.Source))
	require.NoError(t, refusal)
	require.Equal(t, []string{"public.t", "(1,a,5.00,1)"}, f.dumpTables())
	t.Skip("expected failure: the undo needs an edit, because the catalog has changed as after ALTER COLUMN ... USING")
}

func TestUndoRefusesRowsWithoutColumnVersions(t *testing.T) {
	f := newFixture(t, `CREATE TABLE t (id int PRIMARY KEY)`)
	writes, _, refusal := f.commit(t, `INSERT INTO t VALUES (1)`)
	require.NoError(t, refusal)
	stored := writes[0].Table
	*stored = rowlog.Table{Name: stored.Name, Columns: stored.Columns, Key: stored.Key, IsReadable: true} // Schema version 28 stored only these.
	_, err := f.buildUndo(t, writes)
	require.ErrorContains(t, err, "an earlier release stored its rows of table public.t")
}

func TestUndoLandsAfterAnUnrelatedAlterationAndRewrite(t *testing.T) {
	f := newFixture(t, `CREATE TABLE t (id int PRIMARY KEY)`)
	writes, _, refusal := f.commit(t, `INSERT INTO t VALUES (1)`)
	require.NoError(t, refusal)
	pgtest.Execute(t, f.customer, `ALTER TABLE t ALTER id SET STATISTICS 5; CLUSTER t USING t_pkey`)
	file, err := f.buildUndo(t, writes)
	require.NoError(t, err)
	_, _, refusal = f.commit(t, f.removeConversionCheck(file.Source))
	require.NoError(t, refusal)
	t.Skip("expected failure: the undo needs an edit, because the catalog has changed as after ALTER COLUMN ... USING")
}
