package series_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/cluster/install/installtest"
	"github.com/pgland/pgland/internal/control/store"
	"github.com/pgland/pgland/internal/engine/series"
	"github.com/pgland/pgland/model"
)

// The table has more keys than two snapshots of a digest read.
func TestDigestCoversEachRemainingKey(t *testing.T) {
	t.Parallel()
	database := installtest.NewDatabase(t, `CREATE TABLE items (tenant text, id int, points int, PRIMARY KEY (tenant, id));
		INSERT INTO items SELECT 'tenant ' || n / 100000, n FROM generate_series(1, 450000) n`)
	connection := connectRunner(t, database).GetConnection()
	division, err := bindSource(t, connection, "-- pgland:batch items\nUPDATE items SET points = 1")
	require.NoError(t, err)
	startedAt := time.Now()
	first, err := division.FindNextRange(t.Context(), connection, nil, 500)
	require.NoError(t, err)
	t.Logf("the first range took %s", time.Since(startedAt))
	second, err := division.FindNextRange(t.Context(), connection, &first, 500)
	require.NoError(t, err)
	require.NoError(t, division.VerifyRemainingKeys(t.Context(), connection, []series.Part{{Range: &first}}))

	landed := []series.Part{{Part: store.Part{AfterID: "first", Verdict: model.StateLanded}, Range: &second}}
	database.Exec(t, `DELETE FROM items WHERE id <= 1000; INSERT INTO items VALUES ('tenant 9', 1); UPDATE items SET points = 2 WHERE id = 5000`)
	require.NoError(t, division.VerifyRemainingKeys(t.Context(), connection, landed))
	for _, key := range []string{"('tenant 0', 1001)", "('tenant 2', 201001)", "('tenant 2', 201002)", "('tenant 4', 450000)"} {
		database.Exec(t, `DELETE FROM items WHERE (tenant, id) = `+key)
		require.ErrorContains(t, division.VerifyRemainingKeys(t.Context(), connection, landed), "remaining keys", key)
		database.Exec(t, `INSERT INTO items VALUES `+key)
	}
	require.NoError(t, division.VerifyRemainingKeys(t.Context(), connection, landed))
}
