package rehearsal_test

import (
	"context"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/cluster/install/installtest"
	"github.com/pgland/pgland/internal/engine/execution"
	"github.com/pgland/pgland/internal/engine/rehearsal"
	"github.com/pgland/pgland/internal/sql/catalog"
	"github.com/pgland/pgland/internal/sql/proposal"
)

func TestOtherSessionsLeaveNoGapInTheSequencesOfALargeStatement(t *testing.T) {
	t.Parallel()
	database := installtest.NewDatabase(t, `
		CREATE TABLE entries (id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY, amount int);
		CREATE SEQUENCE receipts START 500 INCREMENT 10;
		INSERT INTO entries (amount) VALUES (1), (2);`)
	config, err := pgx.ParseConfig(database.RunnerURL)
	require.NoError(t, err)
	connect := func() *execution.Session {
		session, err := execution.Connect(t.Context(), config, installtest.AppRole, "test")
		require.NoError(t, err)
		t.Cleanup(session.Close)
		return session
	}
	file, err := proposal.Parse([]byte(`
INSERT INTO entries (amount) SELECT nextval('receipts') FROM generate_series(1, 20000);
-- pgland:check consecutive
SELECT 1 FROM pgland_new.entries HAVING (min(id), max(id), min(amount), max(amount)) <> (3, 20002, 500, 200490)`))
	require.NoError(t, err)
	session := connect()
	tables, err := catalog.Load(t.Context(), session.GetConnection())
	require.NoError(t, err)
	advanceSequences := func(ctx context.Context, start rehearsal.Start) (stop func()) {
		require.True(t, start.HasPrivateSequences)
		_, err := connect().GetConnection().Exec(ctx, `SELECT nextval('receipts'), nextval('entries_id_seq')`)
		require.NoError(t, err)
		return func() {}
	}
	rehearsed, err := rehearsal.RunWithCatalog(t.Context(), session, tables, file, rehearsal.Hooks{StartBesideFile: advanceSequences})
	require.NoError(t, err)
	require.Nil(t, rehearsed.FailedCheck)
	require.Empty(t, rehearsed.Result.Objects)
}
