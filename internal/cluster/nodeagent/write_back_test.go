package nodeagent

import (
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/cluster/install/installtest"
	"github.com/pgland/pgland/internal/testing/pgtest"
)

func TestWholeChunksOfAShadowTableAreWrittenBack(t *testing.T) {
	t.Parallel()
	database := installtest.NewDatabase(t, `CREATE TABLE pages (body text) WITH (fillfactor = 10)`)
	database.Exec(t, `SET session_replication_role = replica; INSERT INTO pgland_shadow.relations VALUES (1, 'table', 1, 'pages'::regclass, 1)`)
	service := pgtest.Connect(t, database.ServiceURL)
	var current writeBack
	for chunkCount := int64(1); chunkCount <= 2; chunkCount++ {
		database.Exec(t, `INSERT INTO pages SELECT repeat('x', 800) FROM generate_series(1, 300)`)
		require.NoError(t, current.flushGrowth(t.Context(), service))
		require.Equal(t, []int64{chunkCount * writeBackChunkBytes}, slices.Collect(maps.Values(current.offsets)))
	}
}
