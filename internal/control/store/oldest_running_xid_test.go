package store_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/control/store"
	"github.com/pgland/pgland/internal/testing/pgtest"
)

func TestPartHasOldestRunningXIDOfItsSeries(t *testing.T) {
	t.Parallel()
	f := newSeriesFixture(t)
	customer := f.database.Connect(t)
	pgtest.Execute(t, customer, `BEGIN`)
	openXID := pgtest.QueryValue[string](t, customer, `SELECT pg_current_xact_id()::text`)
	id := f.submitProposal(store.Submission{IsSeries: true}, nil)
	pgtest.Execute(t, customer, `COMMIT`)
	f.database.Exec(t, `UPDATE pgland.proposals SET state = 'landing', lease_token = 2`)
	require.NoError(t, f.AddPart(t.Context(), store.Lease{ProposalID: id, Token: 2}, store.Part{}, "DELETE FROM notes", "first"))

	jobs, err := f.ClaimRehearsals(t.Context(), "server", nil, 10, time.Hour)
	require.NoError(t, err)
	require.Len(t, jobs, 1)
	require.Equal(t, id, jobs[0].SeriesID)
	require.True(t, pgtest.QueryValue[bool](t, customer, `SELECT '`+jobs[0].OldestRunningXID+`'::xid8 BETWEEN '3' AND '`+openXID+`'`))
}
