package landing_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/engine/fence"
	"github.com/pgland/pgland/internal/engine/landing"
	"github.com/pgland/pgland/internal/testing/pgtest"
)

// The report uses the ages of rows that Assess has measured.
func TestReportNamesTheBusyRowOfASlowStatement(t *testing.T) {
	f := newFixture(t, "")
	f.rewritesSteps = true
	require.NoError(t, f.lander.Clock.Observe(t.Context(), f.lander.Pool))
	pgtest.Execute(t, f.customer, `UPDATE accounts SET balance = balance + 1 WHERE id = 7`)
	rehearsed, err := f.rehearse(`DO $$ BEGIN UPDATE accounts SET balance = balance + 1 WHERE id = 7; ASSERT FOUND; END $$`)
	require.NoError(t, err)
	rehearsed.Evidence.Durations[0] = 30 * time.Minute
	rehearsed.Queued = nil

	forecast := landing.Forecast{Limits: fence.Limits{FenceTimeout: 20 * time.Millisecond, TransactionTimeout: time.Hour}, Clock: f.lander.Clock, Primary: f.lander.Pool}
	predicted, _, err := forecast.PredictPlan(t.Context(), f.customer, rehearsed)
	require.NoError(t, err)
	require.NotNil(t, predicted.Risk)
	assert.Equal(t, []string{"id=7"}, predicted.Risk.Keys)
}
