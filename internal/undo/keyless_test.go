package undo_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/pgtest"
	"github.com/pgland/pgland/internal/rowlog"
	"github.com/pgland/pgland/internal/undo"
)

const (
	keylessTableSQL = `CREATE TABLE t (a int, b text, c json DEFAULT '{}', updated_at timestamptz)`
	keylessRowsSQL  = `; INSERT INTO t VALUES (1, 'x'), (1, 'x'), (1, 'x'), (2, NULL)`
	keylessSQL      = keylessTableSQL + keylessRowsSQL
	deleteOneRowSQL = `DELETE FROM t WHERE ctid = (SELECT min(ctid) FROM t WHERE a = 1)`
	keylessQuery    = `SELECT string_agg(concat(a, b), ' ' ORDER BY a, b) FROM t`
)

func TestUndoInATableWithoutAKeyLandsOnlyOnce(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ schema, change string }{
		"a deleted row with NULL":    {keylessSQL, `DELETE FROM t WHERE a = 2`},
		"all equal rows":             {keylessSQL, `DELETE FROM t WHERE a = 1`},
		"one of the equal rows":      {keylessSQL, deleteOneRowSQL},
		"reinserted distinct rows":   {keylessSQL, `WITH deleted AS (DELETE FROM t RETURNING a, b) INSERT INTO t SELECT DISTINCT * FROM deleted`},
		"rows of a subtransaction":   {keylessSQL, `DO $$ BEGIN UPDATE t SET b = lower(b); EXCEPTION WHEN check_violation THEN END $$;` + deleteOneRowSQL},
		"an inserted equal row":      {keylessSQL, `INSERT INTO t VALUES (1, 'x')`},
		"a row that became an equal": {keylessSQL, `UPDATE t SET a = 1, b = 'x' WHERE a = 2`},
		"a partitioned table":        {keylessTableSQL + ` PARTITION BY LIST (a); CREATE TABLE t1 PARTITION OF t DEFAULT` + keylessRowsSQL, deleteOneRowSQL},
		"a column that a trigger sets": {
			stampSQL + keylessSQL + `; CREATE TRIGGER stamp BEFORE INSERT ON t FOR EACH ROW EXECUTE FUNCTION stamp()`, deleteOneRowSQL,
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, test.schema)
			writes, _, refusal := f.commit(t, test.change)
			require.NoError(t, refusal)
			pgtest.Execute(t, f.customer, `INSERT INTO t VALUES (1, 'y')`)
			pgtest.Execute(t, f.customer, `VACUUM (FULL, FREEZE) t`)
			file, err := f.buildUndo(t, writes)
			require.NoError(t, err)
			_, failingKeys, refusal := f.commit(t, file.Source)
			require.NoError(t, refusal, "%v\n%s", failingKeys, file.Source)
			require.Equal(t, "1x 1x 1x 1y 2", pgtest.QueryValue[string](t, f.customer, keylessQuery))
			_, _, refusal = f.commit(t, file.Source)
			require.ErrorContains(t, refusal, "unchanged_since_landing")
		})
	}
}

func TestUndoDeletesItsOwnLandingsEqualRow(t *testing.T) {
	f := newFixture(t, keylessSQL)
	var sources []string
	for range 3 {
		writes, _, refusal := f.commit(t, `INSERT INTO t VALUES (1, 'x')`)
		require.NoError(t, refusal)
		file, err := f.buildUndo(t, writes)
		require.NoError(t, err)
		sources = append(sources, file.Source)
	}
	for _, index := range []int{1, 0, 2} {
		_, _, refusal := f.commit(t, sources[index])
		require.NoError(t, refusal)
	}
	require.Equal(t, "1x 1x 1x 2", pgtest.QueryValue[string](t, f.customer, keylessQuery))
}

func TestUndoOfADeleteLandsAfterAnotherInsertOfAnEqualRow(t *testing.T) {
	f := newFixture(t, keylessSQL)
	writes, _, refusal := f.commit(t, `DELETE FROM t WHERE a = 2`)
	require.NoError(t, refusal)
	pgtest.Execute(t, f.customer, `INSERT INTO t VALUES (2)`)
	file, err := f.buildUndo(t, writes)
	require.NoError(t, err)
	_, failingKeys, refusal := f.commit(t, file.Source)
	require.Error(t, refusal)
	require.Contains(t, failingKeys[0], "delete this query")
	t.Skip("expected failure: the customer's row cannot be distinguished from one that an earlier undo inserted")
}

func TestSecondUndoKeepsAnOlderEqualRow(t *testing.T) {
	t.Parallel()
	for operation, change := range map[string]string{"INSERT": `INSERT INTO t VALUES (1, 'x')`, "UPDATE": `UPDATE t SET a = 1, b = 'x' WHERE a = 2`} {
		for name, test := range map[string]struct {
			laterSQL              string
			isStaged, isVersion28 bool
		}{
			"a rewrite":         {laterSQL: `ALTER TABLE t ADD token float DEFAULT random(); ALTER TABLE t DROP token`},
			"schema version 28": {isVersion28: true},
			"a staged landing":  {isStaged: true},
		} {
			t.Run(operation+" and "+name, func(t *testing.T) {
				f := newFixture(t, keylessSQL)
				writes, _, refusal := f.commit(t, change)
				require.NoError(t, refusal)
				stored := writes[0].Table
				if test.isVersion28 {
					*stored = rowlog.Table{Name: stored.Name, Columns: stored.Columns, Key: stored.Key, IsReadable: stored.IsReadable}
				}
				pgtest.Execute(t, f.customer, test.laterSQL+";")
				schema, err := undo.LoadSchema(t.Context(), f.service, writes)
				require.NoError(t, err)
				landing := f.landings[stored]
				landing.ID, landing.Writes, landing.IsStaged = "landed", writes, test.isStaged
				file, err := undo.Build(schema, landing)
				require.NoError(t, err)
				_, failingKeys, refusal := f.commit(t, file.Source)
				require.NoError(t, refusal, failingKeys)
				require.Equal(t, "1x 1x 1x 2", pgtest.QueryValue[string](t, f.customer, keylessQuery))
				_, _, refusal = f.commit(t, file.Source)
				require.NoError(t, refusal)
				require.Equal(t, 2, pgtest.QueryValue[int](t, f.customer, `SELECT count(*) FROM t WHERE a = 1`))
				t.Skip("expected failure: the second undo changed a row that the landing did not write")
			})
		}
	}
}
