package landing_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/engine/fence"
	"github.com/pgland/pgland/internal/engine/landing"
	"github.com/pgland/pgland/internal/engine/rehearsal"
	"github.com/pgland/pgland/internal/sql/catalog"
	"github.com/pgland/pgland/internal/sql/proposal"
	"github.com/pgland/pgland/internal/testing/pgtest"
)

// The report uses the ages of rows that Assess has measured.
func TestReportNamesTheBusyRowOfASlowStatement(t *testing.T) {
	// The server stands for a branch. Transaction IDs of other tests would make the row look older.
	f := newIsolatedFixture(t, "")
	// The fixture's sampling could replace the first sample of a shared clock by one that follows the update.
	forecast := landing.Forecast{Limits: fence.Limits{FenceTimeout: time.Microsecond, TransactionTimeout: time.Hour}, Clock: &landing.TransactionClock{}, Primary: f.lander.Pool}
	require.NoError(t, forecast.Clock.Observe(t.Context(), f.lander.Pool))
	pgtest.Execute(t, f.customer, `UPDATE accounts SET balance = balance + 1 WHERE id = 7`)
	file, err := proposal.Parse([]byte(`DO $$ BEGIN UPDATE accounts SET balance = balance + 1 WHERE id = 7; ASSERT FOUND; END $$`))
	require.NoError(t, err)
	session := f.connectRunner()
	defer session.Close()
	tables, err := catalog.Load(t.Context(), session.GetConnection())
	require.NoError(t, err)
	assess := func(rehearsed *rehearsal.Rehearsal, replay *rehearsal.Replay) error {
		return forecast.Assess(t.Context(), rehearsed, replay)
	}
	rehearsed, err := rehearsal.RunWithCatalog(t.Context(), session, tables, file, rehearsal.Hooks{Replay: assess})
	require.NoError(t, err)
	rehearsed.Evidence.Durations[0] = 30 * time.Minute
	rehearsed.Queued = nil

	forecast.Limits.FenceTimeout = 20 * time.Millisecond
	predicted, _, err := forecast.PredictPlan(t.Context(), f.customer, rehearsed)
	require.NoError(t, err)
	require.NotNil(t, predicted.Risk)
	assert.Equal(t, []string{"id=7"}, predicted.Risk.Keys)
}
