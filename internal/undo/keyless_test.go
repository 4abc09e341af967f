package undo_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/pgtest"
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
