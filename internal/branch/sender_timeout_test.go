package branch_test

import (
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/branch/wal"
	"github.com/pgland/pgland/internal/testing/pgtest"
)

func TestServerWaitsOnlyBrieflyForASilentHost(t *testing.T) {
	t.Parallel()
	config, err := pgconn.ParseConfig(pgtest.NewDatabase(t).URL)
	require.NoError(t, err)
	connection, err := wal.Connect(t.Context(), config)
	require.NoError(t, err)
	defer connection.Close(t.Context())
	results, err := connection.Exec(t.Context(), `SHOW wal_sender_timeout`).ReadAll()
	require.NoError(t, err)
	require.Equal(t, "10s", string(results[0].Rows[0][0]))
}
