package test

import (
	"context"
	"fmt"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/base/postgres"
	"github.com/pgland/pgland/internal/dev/devcluster/devclustertest"
	"github.com/pgland/pgland/internal/testing/pgtest"
	"github.com/pgland/pgland/model"
)

// The first landing sleeps on the primary, and so keeps its admission. The second has the stored state of one that keeps failing.
func TestQueueOfAFailingProposalCountsAsContention(t *testing.T) {
	t.Parallel()
	h := newConfiguredHarness(t, longFenceTOML+"\nscheduler.max_landings = 1\nscheduler.shadow.enabled = false\nscheduler.contention_timeout = '2s'")
	// A branch has no TCP port.
	slowID := h.rehearseAfter("", "SELECT pg_sleep(CASE WHEN inet_server_port() IS NULL THEN 0.5 ELSE 86400 END);\nINSERT INTO totals VALUES (1)").ID
	failingID := h.rehearseAfter("", doubleBalance).ID
	newID := h.rehearseAfter("", "INSERT INTO totals VALUES (2)").ID
	h.execute(fmt.Sprintf(`UPDATE pgland.proposals SET failed_attempt_count = 3 WHERE id = '%s'`, failingID))
	h.requestLanding(slowID)
	h.waitForSQL(`SELECT EXISTS (SELECT FROM pg_stat_activity WHERE wait_event = 'PgSleep' AND query LIKE '%86400%' AND query_start < now() - interval '1s')`)
	h.requestLanding(newID)
	h.requestLanding(failingID)
	h.waitForSQL(`SELECT state = 'refused' FROM pgland.proposals WHERE id = $1`, failingID)
	require.Contains(t, h.landWithReason(failingID, model.ReasonContention).Verdict.Refusal.Message, "queued behind other landings")
	h.waitUntilProgressMatches(newID, "^waiting for other landings")
	_, err := h.api.Cancel(h.ctx, slowID)
	require.NoError(t, err)
	h.landWithReason(newID, "")
}

// The pool's sessions queue for a row and for a table from before the first proposal, while another session keeps committing.
func TestLandingsThatBlockCustomersAreRefusedBesideAnExhaustedPool(t *testing.T) {
	t.Parallel()
	h := newConfiguredHarness(t, longFenceTOML+"\nscheduler.max_scheduling_delay = '50ms'\nscheduler.contention_timeout = '2s'")
	h.createOwnedWallets()
	ids := []string{
		h.rehearseAfter("", "UPDATE accounts SET balance = balance + 1 WHERE abs(id) = 1").ID,
		h.rehearseAfter("", "-- pgland:migration\nALTER TABLE wallets ADD note text").ID,
	}
	defer h.exhaustPool()()
	h.execute(`SELECT pg_sleep(3)`)
	for _, id := range ids {
		require.Contains(t, h.landWithReason(id, model.ReasonContention).Verdict.Refusal.Message, "customers are behind")
	}
}

// exhaustPool starts customers whose sessions queue for a row and for a table, and one that keeps committing.
func (h *harness) exhaustPool() (stopCustomers func()) {
	t := h.t
	h.execute(`CREATE TABLE counters (id int PRIMARY KEY); INSERT INTO counters VALUES (1); CREATE TABLE events (id int PRIMARY KEY)`)
	h.lockRows("counters")
	_, err := h.lockRows("events").Exec(h.ctx, `LOCK events IN EXCLUSIVE MODE`)
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(h.ctx)
	var customers sync.WaitGroup
	startCustomer := func(sql string) {
		connection := pgtest.Connect(t, h.GetDatabaseURL())
		pgtest.Execute(t, connection, `SET application_name = 'pool'; SET lock_timeout = '300ms'; SET synchronous_commit = off`)
		customers.Go(func() {
			for ctx.Err() == nil {
				_, _ = connection.Exec(ctx, sql) // The waiters' statements fail by design.
			}
		})
	}
	for range 15 {
		startCustomer(`SELECT FROM events FOR UPDATE`)
		startCustomer(`SELECT FROM counters FOR UPDATE`)
	}
	startCustomer(`DO $$ BEGIN FOR i IN 1 .. 100 LOOP PERFORM pg_current_xact_id(); COMMIT; END LOOP; PERFORM pg_sleep(0.01); END $$`)
	return func() {
		cancel()
		customers.Wait()
	}
}

// The first part has landed when the pool becomes exhausted, for longer than contention_timeout.
func TestLaterPartsWaitForAnExhaustedPool(t *testing.T) {
	t.Parallel()
	for name, sql := range map[string]string{
		"schema step": `CREATE INDEX ON wallets (note)`,
		"data change": `UPDATE wallets SET note = 'n' WHERE abs(id) = 1`,
	} {
		t.Run(name, func(t *testing.T) {
			h := newConfiguredHarness(t, longFenceTOML+"\nscheduler.max_scheduling_delay = '50ms'\nscheduler.contention_timeout = '5s'")
			h.createOwnedWallets()
			id := h.rehearseAfter("", "-- pgland:migration\nALTER TABLE wallets ADD note text;\n"+sql).ID
			h.restartServer("schema_step_after_commit=kill")
			h.requestLandingUntilFailpoint(id)
			stopCustomers := h.exhaustPool()
			defer stopCustomers()
			h.startServer(h.Servers[0])
			h.execute(`SELECT pg_sleep(12)`)
			stopCustomers()
			h.landWithReason(id, "")
		})
	}
}

func newSlotHarness(t *testing.T, maxConnections, serverTOML string) *harness {
	options := devclustertest.NewOptions(t)
	options.Settings = postgres.Settings{"max_connections": maxConnections}
	return startHarness(t, options, serverTOML)
}

// Each case has a proposal on wallets for each slot. The hashes rule out a landing in place.
func TestWaitingShadowLandingReleasesItsConnectionSlot(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		maxConnections string
		progressLines  []string
	}{
		"for a transaction": {"100", []string{"has held a lock on"}},
		"for a landing":     {"200", []string{"has held a lock on", "another shadow landing on the same table"}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			h := newSlotHarness(t, test.maxConnections, alwaysShadow+"\nscheduler.transaction_timeout = '1s'")
			h.execute(walletsSQL + `; CREATE TABLE cards (LIKE wallets INCLUDING ALL); INSERT INTO cards TABLE wallets`)
			require.NoError(t, h.Install(h.ctx))
			const sourceFormat = "UPDATE %s SET points = points + length(md5(repeat(id::text, 40000))) - 31"
			var waitingIDs []string
			for range test.progressLines {
				waitingIDs = append(waitingIDs, h.rehearseAfter("", fmt.Sprintf(sourceFormat, "wallets")).ID)
			}
			otherID := h.rehearseAfter("", fmt.Sprintf(sourceFormat, "cards")).ID
			customer := h.lockRows("wallets WHERE id = 1")
			for index, id := range waitingIDs {
				h.requestLanding(id)
				h.waitUntilProgressMatches(id, test.progressLines[index])
			}
			h.requestLanding(otherID)
			h.waitForSQL(`SELECT EXISTS (SELECT FROM pgland_shadow.jobs WHERE proposal_id = $1) OR EXISTS (SELECT FROM cards WHERE points = 1)`, otherID)
			require.NoError(t, customer.Rollback(h.ctx))
			for _, id := range append(waitingIDs, otherID) {
				require.Equal(t, model.StrategyShadow, h.landWithReason(id, "").Strategy)
			}
		})
	}
}

func TestFailingSchemaStepsReleaseTheirConnectionSlots(t *testing.T) {
	t.Parallel()
	h := newSlotHarness(t, "100", longFenceTOML+"\nscheduler.contention_timeout = '1h'")
	h.createOwnedWallets()
	h.execute(`CREATE TABLE cards (id int PRIMARY KEY); CREATE TABLE loans (id int PRIMARY KEY);
		DO $$ BEGIN EXECUTE format('ALTER TABLE cards OWNER TO %1$I; ALTER TABLE loans OWNER TO %1$I', (SELECT role_name FROM pgland.roles)); END $$`)
	var waitingIDs []string
	for _, table := range []string{"cards", "loans"} {
		waitingIDs = append(waitingIDs, h.rehearseAfter("", "-- pgland:migration\nALTER TABLE "+table+" ADD note text").ID)
	}
	seriesID := h.rehearseAfter("", batchWallets+`UPDATE wallets SET points = points + 1`).ID
	reader := h.lockRows("cards, loans")
	for _, id := range waitingIDs {
		h.requestLanding(id)
		h.waitForSQL(`SELECT EXISTS (SELECT FROM pgland.proposals WHERE series_id = $1 AND failed_attempt_count > 0)`, id)
	}
	h.requestLanding(seriesID)
	h.waitForSQL(`SELECT bool_and(points = 1) FROM wallets`)
	require.NoError(t, reader.Rollback(h.ctx))
	for _, id := range append(waitingIDs, seriesID) {
		h.landWithReason(id, "")
	}
}

// This is expected to fail: PostgreSQL waits inside CREATE INDEX CONCURRENTLY, so each build needs its connection.
func TestWaitingIndexBuildsReleaseTheirConnectionSlots(t *testing.T) {
	t.Parallel()
	h := newSlotHarness(t, "100", longFenceTOML)
	h.createOwnedWallets()
	h.execute(`CREATE TABLE cards (id int); CREATE TABLE loans (id int);
		DO $$ BEGIN EXECUTE format('ALTER TABLE cards OWNER TO %1$I; ALTER TABLE loans OWNER TO %1$I', (SELECT role_name FROM pgland.roles)); END $$`)
	seriesID := h.rehearseAfter("", pointSource).ID
	pgtest.Execute(t, pgtest.Connect(t, h.GetDatabaseURL()), `BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1`)
	for _, table := range []string{"cards", "loans"} {
		h.requestLanding(h.rehearseAfter("", "-- pgland:migration\nCREATE INDEX ON "+table+" (id)").ID)
	}
	h.waitForSQL(`SELECT count(*) = 2 FROM pg_stat_progress_create_index WHERE phase = 'waiting for old snapshots'`)
	h.requestLanding(seriesID)
	h.waitUntilProgressMatches(seriesID, "release their connections")
	t.Skip("expected failure: the series waits for the two builds")
}
