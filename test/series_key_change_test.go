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
		{plainSQL, `WITH deleted AS (DELETE FROM wallets WHERE id = 20 RETURNING points) INSERT INTO wallets SELECT 3001, points FROM deleted`, model.ReasonDrift},
		{plainSQL, `INSERT INTO wallets VALUES (21); DELETE FROM wallets WHERE id = 3000`, model.ReasonDrift},
		{plainSQL, `DELETE FROM wallets WHERE id IN (20, 3000); INSERT INTO wallets VALUES (20, 1), (3000, 0), (9000, 1)`, model.ReasonDrift},
		{plainSQL, `DELETE FROM wallets WHERE id IN (20, 21); INSERT INTO wallets VALUES (20, 1), (21, 1), (9000, 1)`, ""},
		{plainSQL, `DELETE FROM wallets WHERE id IN (20, 3000); INSERT INTO wallets VALUES (9000, 1)`, ""},
		{plainSQL, `CREATE TEMP TABLE saved ON COMMIT DROP AS TABLE wallets; TRUNCATE wallets; INSERT INTO wallets SELECT 4002 - id, points FROM saved`, model.ReasonDrift},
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

// The change feed of a new leader omits the commits before its start. The first part has committed, and is not confirmed.
func TestSeriesStopsAtAKeyThatMovesWithoutALeader(t *testing.T) {
	t.Parallel()
	h := newHarness(t)
	for _, test := range []struct {
		source         string
		customerSQL    string
		expectedReason model.Reason
	}{
		{pointSource, `UPDATE wallets SET id = 3001 WHERE id = 20`, model.ReasonDrift},
		{pointSource, `UPDATE wallets SET id = 21 WHERE id = 3000`, model.ReasonDrift},
		{pointSource, `UPDATE wallets SET id = 9000 WHERE id = 3000`, model.ReasonDrift},
		{pointSource, `UPDATE wallets SET status = 'open'; DELETE FROM wallets WHERE id = 20; INSERT INTO wallets VALUES (9000, 1)`, ""},
		{batchWallets + `DELETE FROM wallets`, `UPDATE wallets SET status = status`, ""},
	} {
		h.execute(`DROP TABLE IF EXISTS wallets; CREATE TABLE wallets (id int PRIMARY KEY, points int NOT NULL DEFAULT 0, status text);
			INSERT INTO wallets SELECT 2 * generate_series(1, 2000)`)
		id := h.rehearseAfter("", test.source).ID
		h.restartServer("landing_after_commit=kill")
		h.requestLandingUntilFailpoint(id)
		h.execute(test.customerSQL)
		h.startServer(h.Servers[0])
		h.landWithReason(id, test.expectedReason)
		require.Zero(t, h.queryInteger("SELECT count(*) FROM wallets WHERE points > 1 OR points = 0 AND $1", test.expectedReason == ""), test.customerSQL)
	}
}

// The table has the same keys afterwards, so only the WAL shows the exchange.
func TestSeriesStopsAtKeysThatAreExchangedWithoutALeader(t *testing.T) {
	t.Parallel()
	h := newHarness(t)
	h.execute(`CREATE TABLE wallets (id int PRIMARY KEY, points int NOT NULL DEFAULT 0, status text); INSERT INTO wallets SELECT 2 * generate_series(1, 2000)`)
	id := h.rehearseAfter("", pointSource).ID
	h.restartServer("landing_after_commit=kill")
	h.requestLandingUntilFailpoint(id)
	h.execute(`UPDATE wallets SET id = 0 WHERE id = 20; UPDATE wallets SET id = 20 WHERE id = 3000; UPDATE wallets SET id = 3000 WHERE id = 0`)
	h.startServer(h.Servers[0])
	require.Contains(t, h.landWithReason(id, model.ReasonDrift).Verdict.Refusal.Message, "changed a key of public.wallets")
	require.Zero(t, h.queryInteger("SELECT count(*) FROM wallets WHERE points > 1"))
}

// The writes commit on the old primary's timeline, while no server runs.
func TestSeriesExaminesTheMissedCommitsAfterAFailover(t *testing.T) {
	t.Parallel()
	for customerSQL, expectedReason := range map[string]model.Reason{
		`INSERT INTO wallets VALUES (3001); COMMIT; UPDATE wallets SET status = 'open'`:                                                  "",
		`UPDATE wallets SET id = 0 WHERE id = 20; UPDATE wallets SET id = 20 WHERE id = 3000; UPDATE wallets SET id = 3000 WHERE id = 0`: model.ReasonDrift,
	} {
		t.Run(string(expectedReason), func(t *testing.T) {
			h := newHarness(t)
			h.execute(`CREATE TABLE wallets (id int PRIMARY KEY, points int NOT NULL DEFAULT 0, status text); INSERT INTO wallets SELECT 2 * generate_series(1, 2000)`)
			id := h.rehearseAfter("", pointSource).ID
			h.restartServer("landing_after_commit=kill")
			h.requestLandingUntilFailpoint(id)
			h.execute(customerSQL)
			h.execute(`SELECT pg_switch_wal(); COMMIT; UPDATE wallets SET status = 'open' WHERE id = 2`)
			require.NoError(t, h.Nodes[0].Kill(h.ctx))
			_, err := h.Failover(h.ctx)
			require.NoError(t, err)
			h.database.Reset()
			h.startServer(h.Servers[0])
			h.landWithReason(id, expectedReason)
			require.Zero(t, h.queryInteger("SELECT count(*) FROM wallets WHERE points > 1 OR points = 0 AND $1", expectedReason == ""))
		})
	}
}

func TestSeriesIsRefusedIfItsQueryForKeysFails(t *testing.T) {
	t.Parallel()
	h := newConfiguredHarness(t, longFenceTOML+"\nscheduler.contention_timeout = '5s'")
	h.createWallets()
	h.execute(`CREATE TABLE errors (code text); CREATE FUNCTION require_no_error() RETURNS boolean STABLE LANGUAGE plpgsql AS $$
		BEGIN IF EXISTS (TABLE errors) THEN RAISE 'suspended' USING ERRCODE = (TABLE errors); END IF; RETURN true; END $$;
		ALTER TABLE wallets ENABLE ROW LEVEL SECURITY; CREATE POLICY is_active ON wallets USING (require_no_error())`)
	for _, code := range []string{"P0001", "40001"} {
		h.execute(`DELETE FROM errors`)
		id := h.rehearseAfter("", pointSource).ID
		h.execute(`INSERT INTO errors VALUES ('` + code + `')`)
		require.Equal(t, code, h.landWithReason(id, model.ReasonSQLError).Verdict.Refusal.SQLState)
	}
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

const (
	childSource = batchWallets + `UPDATE cards SET points = cards.points + 1 FROM wallets WHERE wallets.id = cards.wallet_id`
	// reassignSQL gives a card of the first part to a wallet of the last one.
	reassignSQL = `UPDATE cards SET wallet_id = 1900 WHERE id = 20`
)

// createCards creates wallets, and one card for each. constraintSQL follows the columns of cards.
func (h *harness) createCards(constraintSQL string) {
	h.t.Helper()
	h.execute(`DROP TABLE IF EXISTS wallets, cards`)
	h.createWallets()
	h.execute(`CREATE TABLE cards (id int NOT NULL, wallet_id int, points int NOT NULL DEFAULT 0, note text` + constraintSQL + `);
		INSERT INTO cards SELECT id, id FROM wallets; CREATE INDEX ON cards (wallet_id)`)
}

func TestSeriesStopsAtAChildRowThatChangesItsParent(t *testing.T) {
	t.Parallel()
	const primaryKey = ", PRIMARY KEY (id)"
	const harmlessSQL = `UPDATE cards SET wallet_id = wallet_id + 1 WHERE id IN (20, 1900); UPDATE cards SET note = 'gift';
		DELETE FROM cards WHERE id IN (30, 1800); INSERT INTO cards VALUES (5000, 1700)`
	h := newHarness(t)
	for _, test := range []struct {
		constraintSQL  string
		customerSQL    string
		expectedReason model.Reason
	}{
		{primaryKey, reassignSQL, model.ReasonDrift},
		{primaryKey, `UPDATE cards SET wallet_id = 2 WHERE id = 1900`, model.ReasonDrift},
		{primaryKey, `UPDATE cards SET id = 5000, wallet_id = 1900 WHERE id = 20`, model.ReasonDrift},
		{primaryKey, `UPDATE cards SET wallet_id = NULL WHERE id = 20; COMMIT; ` + reassignSQL, model.ReasonDrift},
		{primaryKey, `DELETE FROM cards WHERE id = 20; COMMIT; INSERT INTO cards VALUES (20, 1900, 1)`, model.ReasonDrift},
		{primaryKey, `TRUNCATE cards; INSERT INTO cards VALUES (20, 1900, 1)`, model.ReasonDrift},
		{primaryKey, harmlessSQL, ""},
		{", PRIMARY KEY (wallet_id, id)", reassignSQL, model.ReasonDrift},
		{", PRIMARY KEY (wallet_id, id)", `UPDATE cards SET note = 'gift'; INSERT INTO cards VALUES (5000, 1700)`, ""},
		{"", reassignSQL, model.ReasonDrift},
		{"", `INSERT INTO cards VALUES (5000, 1700)`, ""},
	} {
		h.createCards(test.constraintSQL)
		id := h.rehearseAfter("", childSource).ID
		lock := h.lockRows("cards WHERE id = 501")
		_, err := h.api.RequestLanding(h.ctx, id)
		require.NoError(t, err)
		h.waitForSQL("SELECT true FROM cards WHERE id = 20 AND points = 1")
		_, err = lock.Exec(h.ctx, test.customerSQL)
		require.NoError(t, err)
		require.NoError(t, lock.Commit(h.ctx))
		t.Log(test.constraintSQL, test.customerSQL)
		h.landWithReason(id, test.expectedReason)
		require.Zero(t, h.queryInteger("SELECT count(*) FROM cards WHERE points > 1 OR points = 0 AND $1", test.expectedReason == ""))
	}
}

func TestSeriesStopsAtAChildRowThatChangesItsParentWithoutALeader(t *testing.T) {
	t.Parallel()
	const primaryKey = ", PRIMARY KEY (id)"
	const exchangeSQL = `UPDATE cards SET wallet_id = 1920 - wallet_id WHERE id IN (20, 1900)`
	h := newHarness(t)
	for _, test := range []struct {
		constraintSQL  string
		customerSQL    string
		expectedReason model.Reason
	}{
		{primaryKey, exchangeSQL, model.ReasonDrift},
		{primaryKey, `UPDATE cards SET wallet_id = 2 WHERE id = 1900`, model.ReasonDrift},
		{primaryKey, `UPDATE cards SET wallet_id = wallet_id + 1 WHERE id IN (20, 1900); UPDATE cards SET note = 'gift';
			DELETE FROM cards WHERE id IN (30, 1800); INSERT INTO cards VALUES (5000, 1700)`, ""},
		{", PRIMARY KEY (wallet_id, id)", exchangeSQL, model.ReasonDrift},
		{", PRIMARY KEY (wallet_id, id)", `UPDATE cards SET note = 'gift'; DELETE FROM cards WHERE id = 20`, ""},
		{"", exchangeSQL, model.ReasonDrift},
		{"", `UPDATE cards SET note = 'gift' WHERE id = 20`, ""},
	} {
		h.createCards(test.constraintSQL)
		id := h.rehearseAfter("", childSource).ID
		h.restartServer("landing_after_commit=kill")
		h.requestLandingUntilFailpoint(id)
		h.execute(test.customerSQL)
		h.startServer(h.Servers[0])
		t.Log(test.constraintSQL, test.customerSQL)
		h.landWithReason(id, test.expectedReason)
		require.Zero(t, h.queryInteger("SELECT count(*) FROM cards WHERE points > 1 OR points = 0 AND $1", test.expectedReason == ""))
	}
}

// The first server sees two deleted wallets and a new card, and then commits the keys up to 1000.
func TestSeriesRemembersTheChangesThatAnEarlierLeaderSaw(t *testing.T) {
	t.Parallel()
	h := newHarness(t)
	for customerSQL, expectedReason := range map[string]model.Reason{
		`UPDATE cards SET note = 'gift'`:                    "",
		`UPDATE cards SET wallet_id = 1900 WHERE id = 5000`: model.ReasonDrift,
	} {
		h.createCards(", PRIMARY KEY (id)")
		h.execute(`DELETE FROM wallets WHERE id = 1700; DELETE FROM cards WHERE id IN (800, 1800)`)
		id := h.rehearseAfter("", childSource).ID
		secondPartLock := h.lockRows("cards WHERE id = 501")
		lock := h.lockRows("cards WHERE id = 1001")
		_, err := h.api.RequestLanding(h.ctx, id)
		require.NoError(t, err)
		h.waitForSQL("SELECT true FROM cards WHERE id = 20 AND points = 1")
		h.execute(`DELETE FROM wallets WHERE id IN (800, 1800); INSERT INTO cards VALUES (5000, 700)`)
		require.NoError(t, secondPartLock.Rollback(h.ctx))
		h.waitForSQL("SELECT true FROM cards WHERE id = 1000 AND points = 1")
		require.NoError(t, h.Servers[0].Kill(h.ctx))
		require.NoError(t, lock.Rollback(h.ctx))
		h.execute(customerSQL)
		h.startServer(h.Servers[0])
		h.landWithReason(id, expectedReason)
		require.Zero(t, h.queryInteger("SELECT count(*) FROM cards WHERE points > 1 OR points = 0 AND id <> 1700 AND $1", expectedReason == ""))
		h.waitForSQL("SELECT NOT EXISTS (TABLE pgland.series_rows)")
	}
}

// The third analysis of the file follows the schema change, and its session is terminated.
func TestSeriesRepeatsAnAnalysisThatWasTerminated(t *testing.T) {
	t.Parallel()
	h := newHarness(t)
	h.createWallets()
	h.execute(`INSERT INTO wallets SELECT id + 2000 FROM wallets`)
	id := h.rehearseAfter("", pointSource).ID
	h.restartServer("series_before_bind=stop@3")
	lock := h.lockRows("wallets WHERE id = 1")
	_, err := h.api.RequestLanding(h.ctx, id)
	require.NoError(t, err)
	h.waitForSQL("SELECT count(*) >= 4 FROM pgland.proposals WHERE series_id = $1", id)
	h.execute(`CREATE TABLE unrelated (id int)`)
	require.NoError(t, lock.Rollback(h.ctx))
	h.waitForFailpoint()
	h.waitForSQL(`SELECT pg_terminate_backend(pid, 5000) FROM pg_stat_activity WHERE application_name = 'pgland_series'`)
	require.NoError(t, h.Servers[0].Resume())
	h.landWithReason(id, "")
	require.Zero(t, h.queryInteger("SELECT count(*) FROM wallets WHERE points <> 1"))
}

// The new primary has the row lists up to the last landed part. The move commits on it while no server runs.
func TestJoinedSeriesContinuesAfterAFailoverUnlessARowHasMoved(t *testing.T) {
	t.Parallel()
	for customerSQL, expectedReason := range map[string]model.Reason{`INSERT INTO cards VALUES (5001, 1700)`: "", `UPDATE cards SET wallet_id = 1900 WHERE id = 5000`: model.ReasonDrift} {
		t.Run(customerSQL, func(t *testing.T) {
			h := newHarness(t)
			h.createCards(", PRIMARY KEY (id)")
			id := h.rehearseAfter("", childSource).ID
			secondPartLock := h.lockRows("cards WHERE id = 501")
			h.lockRows("cards WHERE id = 1001")
			_, err := h.api.RequestLanding(h.ctx, id)
			require.NoError(t, err)
			h.waitForSQL("SELECT true FROM cards WHERE id = 20 AND points = 1")
			h.execute(`DELETE FROM wallets WHERE id = 1800; DELETE FROM cards WHERE id = 1800; INSERT INTO cards VALUES (5000, 700)`)
			require.NoError(t, secondPartLock.Rollback(h.ctx))
			h.waitForProgress(id, "id <= '1000' have landed")
			require.NoError(t, h.Servers[0].Kill(h.ctx))
			require.NoError(t, h.Nodes[0].Kill(h.ctx))
			_, err = h.Failover(h.ctx)
			require.NoError(t, err)
			h.database.Reset()
			h.execute(customerSQL)
			h.startServer(h.Servers[0])
			h.landWithReason(id, expectedReason)
			require.Zero(t, h.queryInteger("SELECT count(*) FROM cards WHERE points > 1 OR points = 0 AND $1", expectedReason == ""))
		})
	}
}
