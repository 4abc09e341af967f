package store_test

import (
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/install/installtest"
	"github.com/pgland/pgland/internal/primary"
	"github.com/pgland/pgland/internal/store"
)

// The execution then refuses the proposal and names the trigger. A failed claim
// would leave it queued with no explanation.
func TestProposalIsClaimedWhileASchemaTriggerIsDisabled(t *testing.T) {
	t.Parallel()
	database, logger := installtest.NewDatabase(t, `CREATE TABLE notes (id int PRIMARY KEY)`), slog.New(slog.DiscardHandler)
	pool, err := primary.Connect(t.Context(), database.ServiceURL, logger)
	require.NoError(t, err)
	defer pool.Close()
	proposals := store.New(pool, logger)
	_, err = proposals.Submit(t.Context(), store.Submission{Submitter: "test", Role: installtest.AppRole, IdempotencyKey: "key", Source: "DELETE FROM notes"})
	require.NoError(t, err)
	database.Exec(t, `ALTER EVENT TRIGGER pgland_drop DISABLE`)

	jobs, err := proposals.ClaimRehearsals(t.Context(), "server", nil, 1, time.Hour)
	require.NoError(t, err)
	require.Len(t, jobs, 1)
	_, schemaVersion, err := proposals.GetAuthorPosition(t.Context(), "test")
	require.NoError(t, err)
	require.Equal(t, schemaVersion, jobs[0].SchemaVersion)
}
