package landing_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/control/store"
	"github.com/pgland/pgland/internal/engine/landing"
)

func TestLandingAfterASchemaChangeUsesTheRefreshedSession(t *testing.T) {
	f := newFixture(t, "")
	const (
		source       = `UPDATE accounts SET balance = balance + 1 WHERE id < 2`
		lastLoginSQL = `SELECT max(backend_start) FROM pg_stat_activity WHERE datname = current_database() AND application_name = '` + landing.ApplicationName + `'`
	)
	request := f.prepare(source)
	f.requireLanded(request)
	f.lander.WaitForSessionResets()
	firstLogin := f.queryText(lastLoginSQL)
	f.write(`CREATE TABLE unrelated (id int PRIMARY KEY)`)
	require.NoError(t, f.lander.RefreshSessions(t.Context()))
	require.Equal(t, firstLogin, f.queryText(lastLoginSQL), "no proposal is open")

	_, err := f.store.Submit(t.Context(), store.Submission{Submitter: "test", Role: request.Role, IdempotencyKey: "open", Source: source})
	require.NoError(t, err)
	require.NoError(t, f.lander.RefreshSessions(t.Context()))
	refreshedLogin := f.queryText(lastLoginSQL)
	require.NotEqual(t, firstLogin, refreshedLogin)

	f.requireLanded(f.prepare(source))
	require.Equal(t, refreshedLogin, f.queryText(lastLoginSQL))
	require.Equal(t, "102", f.queryText(`SELECT balance FROM accounts WHERE id = 1`))
}
