package test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/client"
	"github.com/pgland/pgland/internal/testing/pgtest"
	"github.com/pgland/pgland/model"
)

func TestFirstProposalAfterIdleTimeoutWaitsForUnarmedWriters(t *testing.T) {
	t.Parallel()
	const (
		isIdleSQL    = `SELECT NOT pgland.is_gate_armed() AND NOT EXISTS (SELECT FROM pg_replication_slots WHERE slot_type = 'logical')`
		hasTicketSQL = `SELECT EXISTS (SELECT FROM pg_locks WHERE pid = pg_backend_pid() AND relation = 'pgland.gate_tickets'::regclass)`
		writeSQL     = `BEGIN; UPDATE accounts SET balance = balance + 1 WHERE id = 1`
		// It is refused unless the change feed covers its branch point.
		source = "-- pgland:drift none\nINSERT INTO totals SELECT sum(balance) FROM accounts"
	)
	h := newConfiguredHarness(t, longFenceTOML+"\nscheduler.idle_timeout = '1ms'")
	customer := pgtest.Connect(t, h.GetAppURL())
	h.waitForSQL(isIdleSQL)
	status, err := h.api.GetStatus(h.ctx)
	require.NoError(t, err)
	require.True(t, status.Idle)
	require.NotContains(t, encodeJSON(t, status.Problems), "change feed")
	pgtest.Execute(t, customer, writeSQL)
	require.False(t, pgtest.QueryValue[bool](t, customer, hasTicketSQL))

	submitted, err := h.api.Submit(h.ctx, client.Submission{Source: source})
	require.NoError(t, err)
	h.waitForProgress(submitted.ID, "began while pgland was idle")
	h.restartServer()
	h.waitForSQL(`SELECT arming_count >= 3 FROM pgland.gate_state`)
	require.Zero(t, h.queryInteger(`SELECT pgland.is_gate_ready()::integer`))
	pgtest.Execute(t, customer, `COMMIT`)
	h.waitForSQL(`SELECT state = 'rehearsed' FROM pgland.proposals`)
	require.Zero(t, h.queryInteger(`SELECT pgland.disarm_gate()::integer`), "a proposal is open")

	pgtest.Execute(t, customer, writeSQL)
	require.True(t, pgtest.QueryValue[bool](t, customer, hasTicketSQL))
	require.Equal(t, model.StateLanded, h.landByID(submitted.ID).State)
	pgtest.Execute(t, customer, `COMMIT`)
	require.EqualValues(t, 1001, h.queryInteger(`SELECT amount FROM totals`))
	h.waitForSQL(isIdleSQL)
}
