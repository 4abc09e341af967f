package test

import (
	"fmt"
	"testing"

	"github.com/jackc/pgerrcode"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/client"
	"github.com/pgland/pgland/internal/base/sqlstate"
	"github.com/pgland/pgland/internal/testing/pgtest"
	"github.com/pgland/pgland/model"
)

const (
	openWriteSQL   = `BEGIN; UPDATE accounts SET balance = balance + 1 WHERE id = 1`
	insertTotalSQL = `INSERT INTO totals SELECT sum(balance) FROM accounts`
)

const isFeedIdleSQL = `SELECT is_feed_stopped AND NOT active FROM pgland.gate_state, pg_replication_slots WHERE slot_type = 'logical'`

func TestFirstProposalAfterIdleTimeoutWaitsForNoOpenTransaction(t *testing.T) {
	t.Parallel()
	h := newConfiguredHarness(t, longFenceTOML+"\nscheduler.idle_timeout = '1ms'")
	h.waitForSQL(isFeedIdleSQL)
	status, err := h.api.GetStatus(h.ctx)
	require.NoError(t, err)
	require.True(t, status.Idle)
	require.NotContains(t, encodeJSON(t, status.Problems), "change feed")
	customer := pgtest.Connect(t, h.GetAppURL())
	pgtest.Execute(t, customer, openWriteSQL)

	// Each is refused unless the change feed covers its branch point, and the second because the feed delivers the open transaction.
	rehearseProposal := func() string {
		submitted, err := h.api.Submit(h.ctx, client.Submission{Source: "-- pgland:drift none\n" + insertTotalSQL})
		require.NoError(t, err)
		h.waitForSQL(`SELECT EXISTS (SELECT FROM pgland.proposals WHERE state = 'rehearsed')`)
		return submitted.ID
	}
	firstID := rehearseProposal()
	require.Zero(t, h.queryInteger(`SELECT pgland.mark_feed_stopped()::integer`), "a proposal is open")
	require.Equal(t, model.StateLanded, h.landByID(firstID).State)
	require.EqualValues(t, 1000, h.queryInteger(`SELECT amount FROM totals`))
	secondID := rehearseProposal()
	pgtest.Execute(t, customer, `COMMIT`)
	require.Contains(t, encodeJSON(t, h.landByID(secondID).Verdict), "accounts id=1")
	h.waitForSQL(isFeedIdleSQL)
}

func TestIdleFeedReleasesWALAndResumesBesideALongTransaction(t *testing.T) {
	t.Parallel()
	h := newConfiguredHarness(t, "scheduler.idle_timeout = '1ms'")
	h.waitForSQL(isFeedIdleSQL)
	position := h.queryInteger(`SELECT (pg_logical_emit_message(true, 'test', repeat('x', 4000000)) - '0/0')::bigint`)
	h.waitForSQL(fmt.Sprintf(`SELECT restart_lsn - '0/0' >= %d AND NOT active FROM pg_replication_slots WHERE slot_type = 'logical'`, position))
	pgtest.Execute(t, pgtest.Connect(t, h.GetAppURL()), openWriteSQL)
	h.waitForSQL(`SELECT NOT is_feed_stopped AND active FROM pgland.gate_state, pg_replication_slots WHERE slot_type = 'logical'`)
}

func TestIdleSlotBecomesTemporaryIfItCouldFillTheDisk(t *testing.T) {
	t.Parallel()
	h := newConfiguredHarness(t, "scheduler.idle_timeout = '1ms'")
	h.waitForSQL(isFeedIdleSQL)
	h.execute(`ALTER SYSTEM SET max_slot_wal_keep_size = '1000TB'`)
	h.execute(`SELECT pg_reload_conf()`)
	h.waitForSQL(`SELECT bool_and(temporary) IS TRUE FROM pg_replication_slots WHERE slot_type = 'logical'`)
}

// A slot on a standby equals the one that a former primary has kept.
func TestIdleLeaderDropsItsSlotOnAStandby(t *testing.T) {
	t.Parallel()
	h := newConfiguredHarness(t, "scheduler.idle_timeout = '1ms'")
	h.waitForSQL(isFeedIdleSQL)
	standby := pgtest.Connect(t, h.Nodes[1].GetURL())
	h.waitUntil("the standby has a slot of the feed", func() bool {
		// The creation waits for a record of the running transactions, which an idle primary writes only every
		// 15 s. Without hot_standby_feedback, the pruning of a catalog cancels it meanwhile.
		created := make(chan error, 1)
		go func() {
			_, err := standby.Exec(h.ctx, `SELECT pg_create_logical_replication_slot('pgland_feed_earlier', 'pgoutput')`)
			created <- err
		}()
		h.waitUntil("the slot's creation has ended", func() bool {
			h.execute(`SELECT pg_log_standby_snapshot()`)
			return len(created) > 0
		})
		err := <-created
		require.Contains(t, []string{"", pgerrcode.SerializationFailure, pgerrcode.ObjectNotInPrerequisiteState}, sqlstate.GetCode(err), err)
		return err == nil
	})
	h.waitUntil("the standby has no slot of the feed", func() bool {
		return pgtest.QueryValue[bool](t, standby, `SELECT NOT EXISTS (SELECT FROM pg_replication_slots WHERE slot_name = 'pgland_feed_earlier')`)
	})
}

func TestLandingArmsTheGateAndWaitsForAnUnarmedWriter(t *testing.T) {
	t.Parallel()
	const (
		isDisarmedSQL = `SELECT NOT pgland.is_gate_armed()`
		hasTicketSQL  = `SELECT EXISTS (SELECT FROM pg_locks WHERE pid = pg_backend_pid() AND relation = 'pgland.ticket_view'::regclass)`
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
