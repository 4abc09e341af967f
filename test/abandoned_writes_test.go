package test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/testing/pgtest"
	"github.com/pgland/pgland/model"
)

// abandonRequest delays the write of request behind a row lock on table, and lets it run after its server has died.
func (h *harness) abandonRequest(table string, request func(context.Context)) {
	locker := pgtest.Connect(h.t, h.GetDatabaseURL())
	pgtest.Execute(h.t, locker, `BEGIN; SELECT FROM `+table+` FOR KEY SHARE`)
	ctx, cancel := context.WithCancel(h.ctx)
	defer cancel()
	go request(ctx)
	const isDelete = `pid <> pg_backend_pid() AND query LIKE '%DELETE FROM ' || $1 || '%'`
	h.waitForSQL(`SELECT EXISTS (SELECT FROM pg_stat_activity WHERE wait_event_type = 'Lock' AND `+isDelete+`)`, table)
	require.NoError(h.t, h.Servers[0].Kill(h.ctx))
	pgtest.Execute(h.t, locker, `COMMIT`)
	h.waitForSQL(`SELECT NOT EXISTS (SELECT FROM pg_stat_activity WHERE `+isDelete+`)`, table)
}

func TestAbandonedResumeIsNotCommitted(t *testing.T) {
	t.Parallel()
	h := newHarness(t)
	h.createWallets()
	id := h.rehearseAfter("", pointSource).ID
	_, err := h.api.Pause(h.ctx, id)
	require.NoError(t, err)
	h.abandonRequest("pgland.paused_proposals", func(ctx context.Context) { _, _ = h.api.Resume(ctx, id) })
	require.EqualValues(t, 1, h.queryInteger(`SELECT count(*) FROM pgland.paused_proposals`))
}

func TestAbandonedDropOfABranchIsNotCommitted(t *testing.T) {
	t.Parallel()
	h := newHarness(t)
	_, err := h.api.CreateBranch(h.ctx, "fees", nil)
	require.NoError(t, err)
	h.abandonRequest("pgland.recorded_branches", func(ctx context.Context) { _, _ = h.api.DropBranch(ctx, "fees") })
	require.EqualValues(t, 1, h.queryInteger(`SELECT count(*) FROM pgland.recorded_branches`))
}

func TestLostCancellationIsNotReportedAsSuccess(t *testing.T) {
	t.Parallel()
	h := newHarness(t)
	id := h.rehearseWithoutChecker(`UPDATE accounts SET balance = balance + 1 WHERE id = 1`)
	// The trigger has the effect of a failover that discards the first cancellation.
	h.execute(`CREATE SEQUENCE cancellations; GRANT ALL ON cancellations TO PUBLIC;
		CREATE FUNCTION discard_first() RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER AS
		  $$ BEGIN RETURN CASE WHEN nextval('public.cancellations') > 1 THEN NEW END; END $$;
		CREATE TRIGGER discard_first BEFORE UPDATE ON pgland.proposals FOR EACH ROW WHEN (NEW.state = 'refused') EXECUTE FUNCTION discard_first()`)
	cancelled, err := h.api.Cancel(h.ctx, id)
	require.NoError(t, err)
	require.NotNil(t, cancelled.Verdict)
}

func TestAbandonedLandingTimeIsNotCommitted(t *testing.T) {
	t.Parallel()
	h := newHarness(t)
	id := h.rehearseWithoutChecker(`UPDATE accounts SET balance = balance + 1 WHERE id = 1`)
	locker := pgtest.Connect(t, h.GetDatabaseURL())
	pgtest.Execute(t, locker, `BEGIN; SELECT FROM pgland.proposals FOR SHARE`)
	ctx, cancel := context.WithCancel(h.ctx)
	defer cancel()
	go func() { _, _ = h.api.RequestLandingAt(ctx, id, model.LandingTimes{At: time.Now().Add(time.Hour)}) }()
	var processID int64
	h.waitUntil("the request waits for the row lock", func() bool {
		return h.database.QueryRow(h.ctx, `SELECT pid FROM pg_stat_activity WHERE wait_event_type = 'Lock' AND query LIKE '%SET land_requested_by%'`).Scan(&processID) == nil
	})
	require.NoError(t, h.Servers[0].Kill(h.ctx))
	pgtest.Execute(t, locker, `COMMIT`)
	h.waitForSQL(`SELECT NOT EXISTS (SELECT FROM pg_stat_activity WHERE pid = $1)`, processID)
	require.Zero(t, h.queryInteger(`SELECT count(land_at) FROM pgland.proposals`))
}
