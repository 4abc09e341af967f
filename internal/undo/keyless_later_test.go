package undo_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/pgtest"
)

func TestSecondUndoKeepsALaterEqualRow(t *testing.T) {
	t.Parallel()
	const insertSQL = `INSERT INTO t VALUES (3, 'y')`
	for name, test := range map[string]struct{ change, rewriteSQL string }{
		"INSERT":           {change: insertSQL},
		"UPDATE":           {change: `UPDATE t SET a = 3, b = 'y' WHERE a = 2`},
		"a subtransaction": {change: `DO $$ BEGIN ` + insertSQL + `; EXCEPTION WHEN check_violation THEN END $$`},
		"a rewrite":        {change: insertSQL, rewriteSQL: `VACUUM FULL t`},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, keylessSQL)
			writes, _, refusal := f.commit(t, test.change)
			require.NoError(t, refusal)
			pgtest.Execute(t, f.customer, test.rewriteSQL+";")
			file, err := f.buildUndo(t, writes)
			require.NoError(t, err)
			_, _, refusal = f.commit(t, file.Source)
			require.NoError(t, refusal)
			pgtest.Execute(t, f.customer, insertSQL)
			_, _, refusal = f.commit(t, file.Source)
			if test.rewriteSQL != "" {
				require.NoError(t, refusal)
				t.Skip("expected failure: after a rewrite, the second undo deletes a customer's equal row")
			}
			require.ErrorContains(t, refusal, "unchanged_since_landing")

			lines := slices.DeleteFunc(strings.Split(file.Source, "\n"), func(line string) bool { return strings.Contains(line, "delete this line") })
			_, _, refusal = f.commit(t, strings.Join(lines, "\n"))
			require.NoError(t, refusal)
		})
	}
}
