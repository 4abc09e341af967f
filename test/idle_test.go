package test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/client"
	"github.com/pgland/pgland/internal/testing/pgtest"
	"github.com/pgland/pgland/model"
)

const (
	openWriteSQL   = `BEGIN; UPDATE accounts SET balance = balance + 1 WHERE id = 1`
	insertTotalSQL = `INSERT INTO totals SELECT sum(balance) FROM accounts`
)

func TestFirstProposalAfterIdleTimeoutWaitsForTheFeed(t *testing.T) {
	t.Parallel()
	const isIdleSQL = `SELECT is_feed_stopped AND NOT EXISTS (SELECT FROM pg_replication_slots WHERE slot_type = 'logical') FROM pgland.gate_state`
	h := newConfiguredHarness(t, longFenceTOML+"\nscheduler.idle_timeout = '1ms'")
	customer := pgtest.Connect(t, h.GetAppURL())
	h.waitForSQL(isIdleSQL)
	status, err := h.api.GetStatus(h.ctx)
	require.NoError(t, err)
	require.True(t, status.Idle)
	require.NotContains(t, encodeJSON(t, status.Problems), "change feed")
	pgtest.Execute(t, customer, openWriteSQL)

	// It is refused unless the change feed covers its branch point.
	submitted, err := h.api.Submit(h.ctx, client.Submission{Source: "-- pgland:drift none\n" + insertTotalSQL})
	require.NoError(t, err)
	h.waitForProgress(submitted.ID, "began while pgland was idle")
	pgtest.Execute(t, customer, `COMMIT`)
	h.waitForSQL(`SELECT state = 'rehearsed' FROM pgland.proposals`)
	require.Zero(t, h.queryInteger(`SELECT pgland.mark_feed_stopped()::integer`), "a proposal is open")
	require.Equal(t, model.StateLanded, h.landByID(submitted.ID).State)
	require.EqualValues(t, 1001, h.queryInteger(`SELECT amount FROM totals`))
	h.waitForSQL(isIdleSQL)
}

func TestLandingArmsTheGateAndWaitsForAnUnarmedWriter(t *testing.T) {
	t.Parallel()
	const (
		isDisarmedSQL = `SELECT NOT pgland.is_gate_armed()`
		hasTicketSQL  = `SELECT EXISTS (SELECT FROM pg_locks WHERE pid = pg_backend_pid() AND relation = 'pgland.gate_tickets'::regclass)`
	)
	h := newConfiguredHarness(t, longFenceTOML+"\nscheduler.disarm_timeout = '1ms'\nscheduler.disarm_min_rate = 0")
	customer := pgtest.Connect(t, h.GetAppURL())
	h.waitForSQL(isDisarmedSQL)
	pgtest.Execute(t, customer, openWriteSQL)
	require.False(t, pgtest.QueryValue[bool](t, customer, hasTicketSQL))

	submitted, err := h.api.Submit(h.ctx, client.Submission{Source: insertTotalSQL})
	require.NoError(t, err)
	h.waitForSQL(`SELECT state = 'rehearsed' FROM pgland.proposals`)
	h.waitForSQL(isDisarmedSQL)
	_, err = h.api.RequestLanding(h.ctx, submitted.ID)
	require.NoError(t, err)
	expectedProgress := fmt.Sprintf("before the gate was armed is still open: it runs in process %d ", customer.PgConn().PID())
	h.waitForProgress(submitted.ID, expectedProgress)
	require.NoError(t, h.Servers[0].Stop(h.ctx))
	h.execute(`UPDATE pgland.proposals SET progress = ''`)
	h.restartServer()
	h.waitForProgress(submitted.ID, expectedProgress)
	pgtest.Execute(t, customer, `COMMIT`)
	h.waitForSQL(`SELECT state = 'landed' FROM pgland.proposals`)
	require.EqualValues(t, 1001, h.queryInteger(`SELECT amount FROM totals`))
	h.waitForSQL(isDisarmedSQL)
}
