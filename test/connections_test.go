package test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/pgland/pgland/client"
	"github.com/pgland/pgland/internal/base/postgres"
	"github.com/pgland/pgland/internal/dev/devcluster/devclustertest"
	"github.com/pgland/pgland/model"
)

// No landing can commit while the test holds the gate, so all of them are open at once.
func TestLandingsBeyondTheConnectionLimitWait(t *testing.T) {
	t.Parallel()
	const proposalCount, slotCount = 6, 3
	options := devclustertest.NewOptions(t)
	options.Settings = postgres.Settings{"max_connections": "100"}
	h := startHarness(t, options, longFenceTOML+"\nscheduler.contention_timeout = '1h'\nscheduler.shadow.enabled = false")
	var ids []string
	for index := range proposalCount {
		rehearsed, err := h.api.Rehearse(h.ctx, client.Submission{Source: fmt.Sprintf("SELECT count(*) FROM generate_series(1, 5000000);\nINSERT INTO totals VALUES (%d)", index)}, nil)
		require.NoError(t, err)
		ids = append(ids, rehearsed.ID)
	}
	holder, err := h.database.Begin(h.ctx)
	require.NoError(t, err)
	_, err = holder.Exec(h.ctx, `LOCK pgland.gate IN ROW SHARE MODE`)
	require.NoError(t, err)
	var landings errgroup.Group
	for _, id := range ids {
		landings.Go(func() error {
			landed, err := h.api.Land(h.ctx, id, nil)
			if err == nil {
				assert.Equal(t, model.StateLanded, landed.State)
			}
			return err
		})
	}
	h.waitUntil("the landings without a slot to wait", func() bool {
		waitingCount := 0
		for _, id := range ids {
			if h.getProgress(id) == "waiting for other landings to release their connections" {
				waitingCount++
			}
		}
		return waitingCount == proposalCount-slotCount
	})
	require.NoError(t, holder.Rollback(h.ctx))
	require.NoError(t, landings.Wait())
}

func TestPausedSeriesReleaseTheirConnectionSlots(t *testing.T) {
	t.Parallel()
	const slotCount = 2
	options := devclustertest.NewOptions(t)
	options.Settings = postgres.Settings{"max_connections": "100"}
	h := startHarness(t, options, longFenceTOML)
	h.execute(`CREATE TABLE wallets (id int PRIMARY KEY, points int NOT NULL DEFAULT 0)`)
	h.execute(`INSERT INTO wallets SELECT generate_series(1, 10)`)
	const source = batchWallets + `UPDATE wallets SET points = points + 1`
	var pausedIDs []string
	for range slotCount {
		id := h.rehearseAfter("", source).ID
		_, err := h.api.Pause(h.ctx, id)
		require.NoError(t, err)
		_, err = h.api.RequestLanding(h.ctx, id)
		require.NoError(t, err)
		h.waitForSQL("SELECT count(*) > 0 FROM pgland.proposals WHERE series_id = $1", id)
		pausedIDs = append(pausedIDs, id)
	}
	h.waitForSQL("SELECT count(*) = 0 FROM pg_stat_activity WHERE application_name = 'pgland_series'")
	h.landWithReason(h.rehearseAfter("", source).ID, "")
	for _, id := range pausedIDs {
		_, err := h.api.Resume(h.ctx, id)
		require.NoError(t, err)
		h.landWithReason(id, "")
	}
	require.EqualValues(t, 10*(slotCount+1), h.queryInteger("SELECT sum(points) FROM wallets"))
}

// The primary has connections for one shadow landing, and both write the same table.
func TestPausedShadowLandingReleasesItsConnectionSlot(t *testing.T) {
	options := devclustertest.NewOptions(t)
	options.Settings = postgres.Settings{"max_connections": "100"}
	h := startHarness(t, options, alwaysShadow)
	h.execute(walletsSQL)
	require.NoError(t, h.Install(h.ctx))
	h.startWalletCustomer(t)
	pausedID := h.rehearseAfter("", fmt.Sprintf(addPointsFormat, 0)).ID
	_, err := h.api.Pause(h.ctx, pausedID)
	require.NoError(t, err)
	_, err = h.api.RequestLanding(h.ctx, pausedID)
	require.NoError(t, err)
	h.waitUntil("the paused staging", func() bool { return strings.Contains(h.getProgress(pausedID), "paused by ") })
	require.Equal(t, model.StrategyShadow, h.landWithReason(h.rehearseAfter("", fmt.Sprintf(addPointsFormat, 1)).ID, "").Strategy)
	_, err = h.api.Resume(h.ctx, pausedID)
	require.NoError(t, err)
	h.landWithReason(pausedID, "")
	require.EqualValues(t, 0, h.queryInteger("SELECT count(*) FROM wallets WHERE points <> 2"))
}
