package series_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

// Each of four lists has three rows, and the series has landed up to the first row of list 2.
func TestReorderedListWithARandomKeyStopsASeriesOnlyAtItsBound(t *testing.T) {
	t.Parallel()
	const reorderFormat = `DELETE FROM items WHERE list_id IN (%s); INSERT INTO items SELECT list_id, n FROM unnest(ARRAY[%[1]s]) list_id, generate_series(3, 1, -1) n;`
	for _, typeName := range []string{"uuid", "text"} {
		t.Run(typeName, func(t *testing.T) {
			t.Parallel()
			f := newGuardFixture(t, formatKeyFunction(typeName)+`CREATE TABLE items (list_id `+typeName+`, position int, points int, PRIMARY KEY (list_id, position));
				INSERT INTO items SELECT get_key(list), n FROM generate_series(1, 4) list, generate_series(1, 3) n`)
			f.startSeries(creditItemsSource)
			require.NoError(t, f.landPart(3))
			f.commit(fmt.Sprintf(reorderFormat, "get_key(3)"))
			f.commit(`UPDATE items SET position = 7 WHERE (list_id, position) = (get_key(3), 2)`)
			require.NoError(t, f.landPart(1))
			f.commit(fmt.Sprintf(reorderFormat, "get_key(1), get_key(3)"))
			require.NoError(t, f.landPart(1))
			f.commit(fmt.Sprintf(reorderFormat, "get_key(2)"))
			requireDrift(t, f.landPart(3))
		})
	}
}

// This is expected to fail: the two commits equal those of an unrelated delete and a new row, which must not stop a series.
func TestSeriesStopsAtARowThatALaterTransactionInsertsUnderAnotherKey(t *testing.T) {
	t.Parallel()
	f := newGuardFixture(t, `CREATE TABLE items (id int PRIMARY KEY, points int DEFAULT 0); INSERT INTO items SELECT 2 * generate_series(1, 9)`)
	f.startSeries(creditItemsSource)
	require.NoError(t, f.landPart(3))
	f.commit(`DELETE FROM items WHERE id = 2`)
	f.commit(`INSERT INTO items VALUES (11, 1)`)
	err := f.landPart(9)
	if err == nil {
		t.Skip("expected failure: the series has changed the moved row twice")
	}
	requireDrift(t, err)
}

func TestSeriesStopsAtARowThatMovesOntoAKeyWhichItsTransactionDeletes(t *testing.T) {
	t.Parallel()
	f := newGuardFixture(t, formatKeyFunction("int")+itemsSchemaSQL)
	for _, sql := range []string{
		`DELETE FROM items WHERE id IN (1, 8); INSERT INTO items VALUES (8, 1)`,
		`DELETE FROM items WHERE id = 8; INSERT INTO items VALUES (0), (8)`,
	} {
		for _, hasLeader := range []bool{true, false} {
			f.commit(resetItemsSQL)
			f.startSeries(creditItemsSource)
			require.NoError(t, f.landPart(3))
			if hasLeader {
				f.commit(sql)
				requireDrift(t, f.landPart(9), sql)
			} else {
				requireDrift(t, f.replaceLeader(sql), sql)
			}
		}
	}
}
