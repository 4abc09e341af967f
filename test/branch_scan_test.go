package test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/client"
	"github.com/pgland/pgland/internal/clock"
	"github.com/pgland/pgland/model"
)

// The hashes make the search and the check too slow for a snapshot on the primary.
func TestSlowSearchAndCheckAreScannedOnABranch(t *testing.T) {
	t.Parallel()
	h := newHarness(t)
	h.execute(`CREATE TABLE cards (id integer PRIMARY KEY, credit bigint NOT NULL, expires_at timestamp NOT NULL);
		INSERT INTO cards SELECT id, 100, now() + (id - 20.5) * interval '1 day' FROM generate_series(1, 3000) id; ANALYZE cards`)
	require.NoError(t, h.Install(h.ctx))
	const source = `UPDATE cards SET credit = credit + 1 WHERE expires_at + length(md5(repeat(id::text, 30000))) * interval '0' < now();
		-- pgland:check no_debt
		SELECT id FROM cards WHERE credit * length(md5(repeat(id::text, 30000))) < 0 LIMIT 10`
	var ids []string
	for range 2 {
		rehearsed, err := h.api.Rehearse(h.ctx, client.Submission{Source: source}, nil)
		require.NoError(t, err)
		require.Len(t, rehearsed.Rehearsal.Plan.Steps, 2)
		ids = append(ids, rehearsed.ID)
	}

	h.restartServer("landing_after_scan=stop")
	go func() { _, _ = h.api.RequestLanding(h.ctx, ids[0]) }() // The server can stop before it answers.
	h.waitForFailpoint()
	assert.Zero(t, h.queryInteger(`SELECT count(backend_xmin) FROM pg_stat_activity WHERE application_name = 'pgland_landing'`))
	h.execute(`UPDATE cards SET expires_at = '2000-01-01' WHERE id = 3000; UPDATE cards SET expires_at = '3000-01-01' WHERE id = 1`)
	stopResuming := h.keepResuming()
	defer stopResuming()
	landed, err := h.api.Land(h.ctx, ids[0], nil)
	require.NoError(t, err)
	require.Equal(t, model.StateLanded, landed.State)
	assert.Zero(t, h.queryInteger(`SELECT count(*) FROM cards WHERE credit <> 100 + (expires_at < now())::int`))

	h.execute(`UPDATE cards SET credit = -5 WHERE id = 2000`)
	refused, err := h.api.Land(h.ctx, ids[1], nil)
	require.NoError(t, err)
	assert.Equal(t, model.ReasonCheckFailed, refused.Reason)
}

// keepResuming continues the first server after each stop at a failpoint.
func (h *harness) keepResuming() (stop func()) {
	ctx, stop := context.WithCancel(h.ctx)
	go func() {
		for clock.Sleep(ctx, pollInterval) == nil {
			_ = h.Servers[0].Resume() // The test fails on its own if the server is gone.
		}
	}()
	return stop
}
