package shadow_test

import (
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/engine/rehearsal"
	"github.com/pgland/pgland/internal/sql/proposal"
	"github.com/pgland/pgland/internal/testing/pgtest"
)

// A lock request that waits for the rehearsal's session delays the cross-check.
func TestSlowCrossCheckKeepsTheRehearsalOpen(t *testing.T) {
	t.Parallel()
	for name, testCase := range map[string]struct {
		lockTimeout, expectedRestriction string
	}{
		"beyond the idle timeout":      {"5s", ""},
		"beyond the statement timeout": {"1h", "statement timeout"},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, "")
			// The database stands for a branch, which has no session watchdog.
			f.stager.Lander.Fences.Close()
			f.Exec(t, `SELECT pg_terminate_backend(pid, 60000) FROM pg_stat_activity WHERE datname = current_database() AND application_name = 'pgland_session_watchdog'`)
			file, err := proposal.Parse([]byte(`UPDATE customers SET risk = risk + 1`))
			require.NoError(t, err)
			whole := f.connectRunner()
			defer whole.Close()
			blocker := pgtest.Connect(t, f.AdminURL)
			var blocking sync.WaitGroup

			var assessment *rehearsal.ShadowAssessment
			_, err = rehearsal.Run(t.Context(), whole, file, acceptEffect, func(rehearsed *rehearsal.Rehearsal) (err error) {
				rehearsed.Evidence.Durations = listDurations(file) // A batch may take half as long.
				blocking.Go(func() {
					_, _ = blocker.Exec(t.Context(), `BEGIN; SET lock_timeout = '`+testCase.lockTimeout+`'; LOCK customers; COMMIT`)
				})
				f.waitUntil(`EXISTS (SELECT FROM pg_stat_activity WHERE datname = current_database() AND wait_event = 'relation')`)
				pgtest.Execute(t, whole.GetConnection(), `SET idle_in_transaction_session_timeout = '3s'`)
				if assessment, err = f.newAssessor().Assess(t.Context(), whole, rehearsed); err != nil {
					return err
				}
				return whole.GetConnection().Ping(t.Context())
			})
			blocking.Wait()
			require.NoError(t, err)
			if testCase.expectedRestriction == "" {
				assert.Nil(t, assessment.Restriction)
			} else {
				assert.ErrorContains(t, assessment.Restriction, testCase.expectedRestriction)
			}
		})
	}
}
