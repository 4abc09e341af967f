package landing_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/cluster/install/installtest"
	"github.com/pgland/pgland/internal/control/store"
	"github.com/pgland/pgland/internal/engine/landing"
	"github.com/pgland/pgland/internal/testing/pgtest"
)

func TestLandingUsesTheSessionOfItsSubmissionAcrossUnrelatedDDL(t *testing.T) {
	f := newFixture(t, `CREATE TABLE unrelated (); CREATE TABLE landing_pids (pid int);`)
	const sessionsSQL = ` FROM pg_stat_activity WHERE datname = current_database() AND application_name = '` + landing.ApplicationName + `'`
	request := f.prepare(`INSERT INTO landing_pids VALUES (pg_backend_pid())`)
	_, err := f.store.Submit(t.Context(), store.Submission{Submitter: "test", Role: installtest.AppRole, IdempotencyKey: "queued", Source: "SELECT 1"})
	require.NoError(t, err)
	require.NoError(t, f.lander.PrepareForSubmission(t.Context()))
	pgtest.WaitUntilTrue(t, f.Connect(t), `SELECT count(*) = 1`+sessionsSQL)
	preparedPID := f.queryText(`SELECT pid` + sessionsSQL)

	f.write(`ALTER TABLE unrelated ADD id int`)
	f.requireLanded(request)
	require.Equal(t, preparedPID, f.queryText(`SELECT pid FROM landing_pids`))
}
