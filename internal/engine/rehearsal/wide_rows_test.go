package rehearsal_test

import (
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/cluster/install/installtest"
	"github.com/pgland/pgland/internal/engine/execution"
	"github.com/pgland/pgland/internal/engine/rehearsal"
	"github.com/pgland/pgland/internal/sql/catalog"
	"github.com/pgland/pgland/internal/sql/proposal"
)

func TestWideRowsAreKeptUpToALimitInBytes(t *testing.T) {
	t.Parallel()
	database := installtest.NewDatabase(t, `CREATE TABLE documents (id int PRIMARY KEY, revision int, body text);
		INSERT INTO documents SELECT generate_series(1, 50), 0, repeat('x', 1 << 20)`)
	file, err := proposal.Parse([]byte(`UPDATE documents SET revision = revision + 1`))
	require.NoError(t, err)
	config, err := pgx.ParseConfig(database.RunnerURL)
	require.NoError(t, err)
	session, err := execution.Connect(t.Context(), config, installtest.AppRole, "test")
	require.NoError(t, err)
	defer session.Close()
	var outcome execution.Outcome
	tables, err := catalog.Load(t.Context(), session.GetConnection())
	require.NoError(t, err)
	_, err = rehearsal.RunWithCatalog(t.Context(), session, tables, file, rehearsal.Hooks{Replay: func(_ *rehearsal.Rehearsal, replay *rehearsal.Replay) error {
		outcome = replay.EarlierOutcome
		if outcome.Writes == nil { // The file ran only once.
			outcome = replay.Transaction.GetOutcome()
		}
		return nil
	}})
	require.NoError(t, err)
	require.Len(t, outcome.Writes, 1)
	for _, written := range outcome.Writes {
		assert.False(t, written.IsComplete)
		assert.Len(t, written.Rows, 32)
	}
}
