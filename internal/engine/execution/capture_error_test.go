package execution

import (
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/cluster/install/installtest"
)

func TestReadingCapturedWritesReturnsTheErrorOfAFailedBatch(t *testing.T) {
	t.Parallel()
	connection := installtest.NewDatabase(t, "").Connect(t)
	batch := &pgx.Batch{}
	batch.Queue(`SELECT 1 / $1::int`, 0).Query(func(rows pgx.Rows) error { return new(Transaction).readCapturedWrites(rows, nil) })
	require.ErrorContains(t, connection.SendBatch(t.Context(), batch).Close(), "division by zero")
}
