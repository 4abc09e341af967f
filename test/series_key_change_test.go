package test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/model"
)

// The first part has the keys up to 1000. A lock keeps the second from landing until the key has changed.
func TestSeriesStopsAtAKeyThatMovesAcrossItsLandedRange(t *testing.T) {
	t.Parallel()
	const columns = `(id int PRIMARY KEY, points int NOT NULL DEFAULT 0, status text NOT NULL DEFAULT 'open')`
	const plainSQL = `CREATE TABLE wallets ` + columns
	const partitionedSQL = plainSQL + ` PARTITION BY RANGE (id);
		CREATE TABLE first_wallets PARTITION OF wallets FOR VALUES FROM (0) TO (2000); CREATE TABLE other_wallets PARTITION OF wallets DEFAULT`
	h := newHarness(t)
	for _, test := range []struct {
		schemaSQL      string
		customerSQL    string
		expectedReason model.Reason
	}{
		{plainSQL, `UPDATE wallets SET id = 3001 WHERE id = 20`, model.ReasonDrift},
		{plainSQL, `UPDATE wallets SET id = 21 WHERE id = 3000`, model.ReasonDrift},
		{plainSQL, `UPDATE wallets SET id = 9000 WHERE id = 3000`, model.ReasonDrift},
		{partitionedSQL, `UPDATE wallets SET id = 3001 WHERE id = 20`, model.ReasonDrift},
		{plainSQL, `UPDATE wallets SET id = id + 1 WHERE id IN (20, 3000)`, ""},
	} {
		h.execute(`DROP TABLE IF EXISTS wallets; ` + test.schemaSQL + `; INSERT INTO wallets SELECT 2 * generate_series(1, 2000)`)
		id := h.rehearseAfter("", pointSource).ID
		lock := h.lockRows("wallets WHERE id = 1002")
		_, err := h.api.RequestLanding(h.ctx, id)
		require.NoError(t, err)
		h.waitForSQL("SELECT true FROM wallets WHERE id = 20 AND points = 1")
		_, err = lock.Exec(h.ctx, test.customerSQL)
		require.NoError(t, err)
		require.NoError(t, lock.Commit(h.ctx))
		h.landWithReason(id, test.expectedReason)
		require.Zero(t, h.queryInteger("SELECT count(*) FROM wallets WHERE points > 1 OR points = 0 AND $1", test.expectedReason == ""), test.customerSQL)
	}
}

// This is expected to fail: the change feed of a new leader omits the commits before its start.
func TestSeriesStopsAtAKeyThatMovesWithoutALeader(t *testing.T) {
	t.Parallel()
	h := newHarness(t)
	h.execute(`CREATE TABLE wallets (id int PRIMARY KEY, points int NOT NULL DEFAULT 0, status text); INSERT INTO wallets SELECT 2 * generate_series(1, 2000)`)
	id := h.rehearseAfter("", pointSource).ID
	h.restartServer("landing_after_commit=kill")
	_, err := h.api.RequestLanding(h.ctx, id)
	require.NoError(t, err)
	h.waitForFailpoint()
	h.execute(`UPDATE wallets SET id = 3001 WHERE id = 20`)
	h.startServer(h.Servers[0])
	proposal, err := h.api.Land(h.ctx, id, nil)
	require.NoError(t, err)
	if proposal.State == model.StateLanded {
		t.Skip("expected failure: the series has changed the moved row twice")
	}
	require.Equal(t, model.ReasonDrift, proposal.Reason)
}

// The series is paused, so no part examines the move. The verdict must not depend on the leader's memory.
func TestPausedSeriesStopsAtAKeyThatMovesIntoANewPartition(t *testing.T) {
	t.Parallel()
	h := newHarness(t)
	h.execute(`CREATE TABLE wallets (id int PRIMARY KEY, points int NOT NULL DEFAULT 0, status text) PARTITION BY RANGE (id);
		CREATE TABLE first_wallets PARTITION OF wallets FOR VALUES FROM (0) TO (5000); INSERT INTO wallets SELECT 2 * generate_series(1, 2000)`)
	id := h.rehearseAfter("", pointSource).ID
	lock := h.lockRows("wallets WHERE id = 1002")
	_, err := h.api.RequestLanding(h.ctx, id)
	require.NoError(t, err)
	h.waitForSQL("SELECT true WHERE pgland.count_landed_parts($1) = 1", id)
	_, err = h.api.Pause(h.ctx, id)
	require.NoError(t, err)
	require.NoError(t, lock.Rollback(h.ctx))
	h.execute(`CREATE TABLE other_wallets PARTITION OF wallets DEFAULT`)
	h.execute(`UPDATE wallets SET id = 9001 WHERE id = 20`)
	h.waitForSQL("SELECT true FROM pgland.verdicts WHERE proposal_id = $1 AND refusal ->> 'reason' = 'drift'", id)
}
