package bench

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/testing/pgtest"
)

func TestSnapshotOfTheClockTransactionIsAsOldAsItsStatement(t *testing.T) {
	t.Parallel()
	url := pgtest.NewCluster(t, 0).URL
	admin := pgtest.Connect(t, url)
	session := pgtest.Connect(t, url)
	pgtest.Execute(t, admin, `SELECT pg_advisory_lock(1)`)
	pgtest.Execute(t, session, `SET application_name = 'pgland_shadow_clock'; BEGIN; SELECT pg_sleep(0.3)`)
	startedAt := time.Now()
	pending := session.PgConn().Exec(t.Context(), `SELECT pg_advisory_lock(1)`)
	pgtest.WaitUntilTrue(t, admin, `SELECT EXISTS (SELECT FROM pg_stat_activity WHERE wait_event = 'advisory')`)

	sampler := &monitor{}
	require.NoError(t, sampler.takeSample(t.Context(), admin))
	assert.Contains(t, sampler.figures.OldestPglandSession, "pgland_shadow_clock")
	assert.Less(t, sampler.figures.OldestPglandSnapshotMilliseconds, 1000*time.Since(startedAt).Seconds())
	pgtest.Execute(t, admin, `SELECT pg_advisory_unlock(1)`)
	require.NoError(t, pending.Close())
}
