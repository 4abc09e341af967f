package changefeed

import (
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/cluster/install/installtest"
	"github.com/pgland/pgland/internal/cluster/primary"
	"github.com/pgland/pgland/internal/testing/pgtest"
)

func TestRereadingEndsWithTheOldTransaction(t *testing.T) {
	t.Parallel()
	database := installtest.InstallInto(t, pgtest.NewCluster(t, 0).Primary.Database, `CREATE TABLE items (id int PRIMARY KEY)`)
	logger := slog.New(slog.DiscardHandler)
	pool, err := primary.Connect(t.Context(), database.ServiceURL, logger)
	require.NoError(t, err)
	defer pool.Close()
	rereading := &stream{slot: &slot{isReplaceable: true}, feed: New(pool, nil, Config{}, logger, nil)}
	customer := database.Connect(t)
	pgtest.Execute(t, customer, `BEGIN; INSERT INTO items VALUES (1); SELECT pg_sleep_for('`+replacementLockTimeout.String()+`')`)
	require.NoError(t, rereading.checkReplacement(t.Context()))
	pgtest.Execute(t, customer, `COMMIT`)
	require.ErrorIs(t, rereading.checkReplacement(t.Context()), errReplaceable)
}
