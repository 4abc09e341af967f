package test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/client"
	"github.com/pgland/pgland/internal/cluster/install"
	"github.com/pgland/pgland/internal/dev/devcluster/devclustertest"
	"github.com/pgland/pgland/internal/testing/pgtest"
	"github.com/pgland/pgland/model"
)

// newPersistentSlotHarness returns once the change feed streams from a persistent slot.
func newPersistentSlotHarness(t *testing.T) *harness {
	t.Helper()
	options := devclustertest.NewOptions(t)
	options.Settings["max_slot_wal_keep_size"] = "256MB"
	options.Settings["max_prepared_transactions"] = "2"
	h := startHarness(t, options, longFenceTOML+"\nscheduler.shadow.enabled = false")
	h.execute(`INSERT INTO accounts SELECT generate_series(11, 3000), 100; ANALYZE accounts`)
	h.waitForSQL(`SELECT is_feed_streaming FROM pgland.leader`)
	return h
}

func (h *harness) submitSlowSearch() (id string) {
	h.t.Helper()
	proposal, err := h.api.Submit(h.ctx, client.Submission{Source: "UPDATE accounts SET balance = balance + 1 WHERE md5(repeat(id::text, 20000)) < '1'", Land: true})
	require.NoError(h.t, err)
	return proposal.ID
}

func (h *harness) requireOptimisticLanding(id string) {
	h.t.Helper()
	proposal, err := h.api.Land(h.ctx, id, nil)
	require.NoError(h.t, err)
	require.Nil(h.t, proposal.Verdict.Refusal)
	require.Equal(h.t, model.StrategyOptimistic, proposal.Strategy)
}

func TestNewLeaderLandsBesideAnOpenWriteTransaction(t *testing.T) {
	t.Parallel()
	h := newPersistentSlotHarness(t)
	pgtest.Execute(t, pgtest.Connect(t, h.GetAppURL()), `BEGIN; INSERT INTO totals VALUES (1)`)
	h.startServer(h.Servers[1])
	require.NoError(t, h.Servers[0].Stop(h.ctx))
	h.requireOptimisticLanding(h.submitSlowSearch())
}

func TestProposalNamesTheTransactionThatBlocksTheFeed(t *testing.T) {
	t.Parallel()
	h := newPersistentSlotHarness(t)
	customer := pgtest.Connect(t, h.GetAppURL())
	pgtest.Execute(t, customer, `BEGIN; INSERT INTO totals VALUES (1)`)
	require.NoError(t, h.Servers[0].Stop(h.ctx))
	require.NoError(t, install.DropFeedSlots(h.ctx, h.database, install.FeedSlotPrefix))
	h.startServer(h.Servers[0])

	id := h.submitSlowSearch()
	h.waitForProgress(id, fmt.Sprintf("open write transactions, such as that of process %d", customer.PgConn().PID()))
	pgtest.Execute(t, customer, `COMMIT`)
	h.requireOptimisticLanding(id)
}
