package test

import (
	"fmt"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/client"
	"github.com/pgland/pgland/internal/testing/checker"
	"github.com/pgland/pgland/model"
)

const (
	// seriesRowCount is that of four parts of the initial size.
	seriesRowCount = 2000
	batchWallets   = "-- pgland:batch wallets\n"
	pointSource    = batchWallets + `UPDATE wallets SET points = points + 1;
-- pgland:check not_frozen
SELECT id FROM pgland_new.wallets WHERE status = 'frozen';
`
)

func (h *harness) createWallets() {
	h.t.Helper()
	h.execute(`CREATE TABLE wallets (id int PRIMARY KEY, points int NOT NULL DEFAULT 0, status text NOT NULL DEFAULT 'open')`)
	h.execute(fmt.Sprintf(`INSERT INTO wallets SELECT generate_series(1, %d)`, seriesRowCount))
}

func (h *harness) rehearseAfter(afterID, source string) *model.Proposal {
	h.t.Helper()
	proposal, err := h.api.Rehearse(h.ctx, client.Submission{Source: source, AfterID: afterID}, nil)
	require.NoError(h.t, err)
	require.Equal(h.t, model.StateRehearsed, proposal.State, "%+v", proposal.Verdict)
	return proposal
}

// lockRows returns a transaction that has locked the rows of a FROM and WHERE clause.
func (h *harness) lockRows(rows string) pgx.Tx {
	h.t.Helper()
	transaction, err := h.database.Begin(h.ctx)
	require.NoError(h.t, err)
	h.t.Cleanup(func() { _ = transaction.Rollback(h.ctx) })
	_, err = transaction.Exec(h.ctx, "SELECT FROM "+rows+" FOR UPDATE")
	require.NoError(h.t, err)
	return transaction
}

// landWithReason waits for the verdict. An empty reason stands for "landed".
func (h *harness) landWithReason(id string, reason model.Reason) *model.Proposal {
	h.t.Helper()
	proposal, err := h.api.Land(h.ctx, id, nil)
	require.NoError(h.t, err)
	require.Equal(h.t, reason, proposal.Reason, "%+v", proposal.Verdict.Refusal)
	return proposal
}

// The server dies right after the first part's commit. The second part then commits
// only on a primary that is cut off, and the failover discards it.
func TestSeriesAppliesEachKeyOnceThroughACrashAndAFailover(t *testing.T) {
	t.Parallel()
	const source = pointSource + "-- pgland:effect webhook\nSELECT id AS idempotency_key, to_jsonb(points) AS payload FROM pgland_new.wallets WHERE id % 500 = 0"
	h := newHarness(t)
	h.createWallets()
	h.execute("CREATE TRIGGER needs_key_check BEFORE UPDATE ON wallets FOR EACH ROW EXECUTE FUNCTION suppress_redundant_updates_trigger()")
	h.startChecker(singleProbe)
	id := h.rehearse(source)
	h.checker.RecordSeries(checker.ExpectedSeries{ID: id, Table: "public.wallets", KeyColumn: "id", KeyCount: seriesRowCount})
	h.restartServer("landing_after_commit=kill")
	landing := h.startLanding(source, id)
	h.waitForFailpoint()
	require.EqualValues(t, 1, h.queryInteger("SELECT count(*) FROM pgland.verdicts WHERE state = 'landed' AND NOT confirmed"))

	// No attempt starts while the standbys are silent, so the partition begins during the second part's attempt.
	h.startServer(h.Servers[0], "landing_before_fence=stop")
	h.waitForFailpoint()
	require.EqualValues(t, 1, h.queryInteger("SELECT pgland.count_landed_parts($1)", id))
	primary := h.Nodes[0]
	require.NoError(t, h.Partition([]string{primary.Name}, []string{h.Nodes[1].Name, h.Nodes[2].Name}))
	require.NoError(t, h.Servers[0].Resume())
	h.waitForSQL("SELECT true FROM pgland.proposals WHERE series_id = $1 AND part_number = 2 AND state = 'landed'", id)
	require.NoError(t, primary.Kill(h.ctx))
	_, err := h.Failover(h.ctx)
	require.NoError(t, err)
	h.Heal()
	h.database.Reset()

	landing.requireOutcome(t, "")
	report := h.finishChecker()
	require.NoError(t, report.Err())
	require.EqualValues(t, seriesRowCount, report.SeriesKeyCount)
	require.Equal(t, landing.proposal.Series.LandedPartCount, report.PartLandedCount)
	require.EqualValues(t, seriesRowCount, landing.proposal.Verdict.Result.CountWrites())
	require.EqualValues(t, seriesRowCount, h.queryInteger("SELECT count(*) FROM wallets WHERE points = 1"))
	deliveries, err := h.api.ListDeliveries(h.ctx, client.DeliveryOptions{ProposalID: id})
	require.NoError(t, err)
	require.Len(t, deliveries.Deliveries, 4)
}

func TestCheckerFindsRepeatedAndSkippedKeysOfASeries(t *testing.T) {
	t.Parallel()
	h := newHarness(t, "defect_series_overlap=on")
	h.createWallets()
	h.startChecker(singleProbe)
	id := h.rehearse(batchWallets + "-- pgland:drift 100%\nUPDATE wallets SET points = points + 1 WHERE id <> 7")
	h.checker.RecordSeries(checker.ExpectedSeries{ID: id, Table: "public.wallets", KeyColumn: "id", KeyCount: seriesRowCount})
	h.landWithReason(id, "")
	err := h.finishChecker().Err()
	require.ErrorContains(t, err, "keys again")
	require.ErrorContains(t, err, "landed after updating 1999 of 2000 keys")
}

func TestSeriesDividesPartsUpToALockedRow(t *testing.T) {
	t.Parallel()
	h := newConfiguredHarness(t, longFenceTOML+"\nscheduler.contention_timeout = '5s'")
	id := h.rehearseAfter("", "-- pgland:batch accounts\nUPDATE accounts SET balance = balance + 1").ID
	h.lockRows("accounts WHERE id = 3")
	require.Equal(t, "id <= '2'", h.landWithReason(id, model.ReasonContention).Series.LandedKeys)
	require.EqualValues(t, 1002, h.queryInteger("SELECT sum(balance) FROM accounts"))

	h.execute("INSERT INTO accounts SELECT generate_series(11, 100), 0")
	atomic := h.landWithReason(h.rehearseAfter("", "UPDATE accounts SET balance = balance + 1").ID, model.ReasonContention)
	require.Contains(t, atomic.Verdict.Refusal.Hint, "-- pgland:batch public.accounts")
}

func TestStoppedSeriesSaysWhatHasLanded(t *testing.T) {
	t.Parallel()
	h := newHarness(t)
	h.createWallets()
	for reason, current := range map[model.Reason]struct{ source, customerSQL string }{
		model.ReasonCheckFailed: {pointSource, "UPDATE wallets SET status = 'frozen' WHERE id = 700"},
		model.ReasonOverwrite:   {batchWallets + "UPDATE wallets SET points = 1", "UPDATE wallets SET points = 9 WHERE id = 700"},
		model.ReasonDrift: {
			batchWallets + "UPDATE wallets SET points = points + 1 WHERE id <= 500 OR status = 'new'", "UPDATE wallets SET status = 'new' WHERE id BETWEEN 700 AND 750",
		},
	} {
		h.execute("UPDATE wallets SET points = 0, status = 'open'")
		id := h.rehearseAfter("", current.source).ID
		h.execute(current.customerSQL)
		stopped := h.landWithReason(id, reason)
		require.Contains(t, stopped.Verdict.Refusal.Message, "the series stopped at part 2, and the parts for id <= '500' have landed")
		require.Contains(t, stopped.Verdict.Refusal.Hint, "id > '500'")
		require.EqualValues(t, 500, stopped.Series.Landed.CountWrites())
		require.Zero(t, h.queryInteger("SELECT count(*) FROM wallets WHERE (points = 1) <> (id <= 500)"))
		require.Zero(t, h.queryInteger("SELECT count(*) FROM pgland.proposals WHERE state NOT IN ('landed', 'refused')"))
		require.EqualValues(t, 1, h.queryInteger(`SELECT count(*) FROM pgland.audit_events
			WHERE proposal_id = $1 AND action = 'refused' AND details @> '{"is_atomic": false, "landed_part_count": 1}'`, id))

		_, err := h.api.Forget(h.ctx, id)
		require.NoError(t, err)
		require.Zero(t, h.queryInteger("SELECT (SELECT count(*) FROM pgland.row_chunks) + count(*) FROM pgland.proposals WHERE encrypted_source || encrypted_range <> ''"))
	}
}

func TestSeriesCanBePausedResumedAndCancelled(t *testing.T) {
	t.Parallel()
	h := newHarness(t)
	h.createWallets()
	id := h.rehearseAfter("", pointSource).ID
	_, err := h.api.Pause(h.ctx, id)
	require.NoError(t, err)
	_, err = h.api.RequestLanding(h.ctx, id)
	require.NoError(t, err)
	h.waitForSQL("SELECT count(*) = 4 FROM pgland.proposals WHERE series_id = $1 AND state = 'rehearsed'", id)
	parts, err := h.api.ListProposals(h.ctx, client.ListOptions{SeriesID: id})
	require.NoError(t, err)
	require.Len(t, parts.Proposals, 4)
	for _, part := range parts.Proposals {
		requested, err := h.api.RequestLanding(h.ctx, part.ID)
		require.NoError(t, err)
		require.NotContains(t, []model.State{model.StateSealing, model.StateLanding, model.StateLanded}, requested.State)
	}
	time.Sleep(observationTime)
	require.Zero(t, h.queryInteger("SELECT sum(points) FROM wallets"))

	blocker := h.lockRows("wallets WHERE id = 1001")
	_, err = h.api.Resume(h.ctx, id)
	require.NoError(t, err)
	h.waitForProgress(id, "id <= '1000' have landed")
	cancelled, err := h.api.Cancel(h.ctx, id)
	require.NoError(t, err)
	require.NoError(t, blocker.Rollback(h.ctx))
	require.Equal(t, model.ReasonCancelled, cancelled.Reason)
	require.EqualValues(t, 1000, cancelled.Series.Landed.CountWrites())
	require.Equal(t, "id <= '1000'", cancelled.Series.LandedKeys)
	require.Zero(t, h.queryInteger("SELECT count(*) FROM pgland.proposals WHERE state NOT IN ('landed', 'refused')"))
	require.EqualValues(t, 1000, h.queryInteger("SELECT sum(points) FROM wallets"))
	listed, err := h.api.ListProposals(h.ctx, client.ListOptions{})
	require.NoError(t, err)
	require.Len(t, listed.Proposals, 1)
}

func TestSeriesIsAnalyzedAgainAfterASchemaChange(t *testing.T) {
	t.Parallel()
	h := newHarness(t)
	h.createWallets()
	h.execute(fmt.Sprintf(`INSERT INTO wallets SELECT %d + id FROM wallets`, seriesRowCount))
	id := h.rehearseAfter("", pointSource).ID
	_, err := h.api.Pause(h.ctx, id)
	require.NoError(t, err)
	_, err = h.api.RequestLanding(h.ctx, id)
	require.NoError(t, err)
	h.waitForSQL("SELECT count(*) = 4 FROM pgland.proposals WHERE series_id = $1 AND state = 'rehearsed'", id)
	h.execute(`CREATE FUNCTION count_points() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN PERFORM max(points) FROM wallets WHERE id = 1; RETURN NULL; END $$;
		CREATE TRIGGER count_points AFTER UPDATE ON wallets FOR EACH ROW EXECUTE FUNCTION count_points()`)
	_, err = h.api.Resume(h.ctx, id)
	require.NoError(t, err)
	stopped := h.landWithReason(id, model.ReasonUnsupported)
	require.Contains(t, stopped.Verdict.Refusal.Message, "other parts may write")
}

// The only part is past its seal when the migration commits. As text, its range lacks the key 2.
func TestWaitingPartDoesNotLandAfterItsKeyIsAltered(t *testing.T) {
	t.Parallel()
	h := newConfiguredHarness(t, longFenceTOML)
	h.execute(`CREATE TABLE wallets (id int PRIMARY KEY, points int NOT NULL DEFAULT 0); INSERT INTO wallets VALUES (1), (2), (10)`)
	id := h.rehearseAfter("", "-- pgland:drift max 9\n"+batchWallets+`UPDATE wallets SET points = points + 1`).ID
	migration := h.lockRows("wallets WHERE id = 1")
	_, err := h.api.RequestLanding(h.ctx, id)
	require.NoError(t, err)
	h.waitForSQL(`SELECT EXISTS (SELECT FROM pgland.proposals WHERE series_id = $1 AND state = 'landing' AND progress <> '')`, id)
	_, err = migration.Exec(h.ctx, `ALTER TABLE wallets ALTER id TYPE text`)
	require.NoError(t, err)
	require.NoError(t, migration.Commit(h.ctx))

	// No part has landed, so the series can also start again with the new key.
	ended, err := h.api.Land(h.ctx, id, nil)
	require.NoError(t, err)
	expectedCounts := map[model.Reason]int{"": 3, model.ReasonUnsupported: 0}
	require.Contains(t, expectedCounts, ended.Reason)
	require.EqualValues(t, expectedCounts[ended.Reason], h.queryInteger("SELECT count(*) FROM wallets WHERE points = 1"))
}

func TestProposalIsRehearsedOnAndLandsAfterItsPredecessors(t *testing.T) {
	t.Parallel()
	h := newHarness(t)
	first := h.rehearseAfter("", "INSERT INTO accounts VALUES (11, 1)")
	second := h.rehearseAfter(first.ID, "UPDATE accounts SET balance = balance + 2 WHERE id = 11")
	third := h.rehearseAfter(second.ID, "UPDATE accounts SET balance = 30 WHERE id = 11")
	require.Equal(t, []string{first.ID, second.ID}, third.Rehearsal.AppliedProposalIDs)
	require.Equal(t, "3", *third.Rehearsal.Result.Tables[0].Samples[0].Before["balance"])
	require.Empty(t, h.rehearseAfter("", "DELETE FROM accounts WHERE id = 11").Rehearsal.Result.Tables, "another branch has the predecessor's row")
	for _, successor := range []*model.Proposal{third, second} {
		requested, err := h.api.RequestLanding(h.ctx, successor.ID)
		require.NoError(t, err)
		require.Equal(t, model.StateRehearsed, requested.State)
		require.Equal(t, "waiting for proposal "+successor.AfterID, requested.Progress)
	}
	h.landWithReason(first.ID, "")
	h.landWithReason(third.ID, "")
	require.EqualValues(t, 30, h.queryInteger("SELECT balance FROM accounts WHERE id = 11"))

	const credit = "UPDATE accounts SET balance = balance + 1 WHERE id = 1"
	cancelled := h.rehearseAfter(third.ID, credit)
	last := h.rehearseAfter(h.rehearseAfter(cancelled.ID, credit).ID, credit)
	_, err := h.api.Cancel(h.ctx, cancelled.ID)
	require.NoError(t, err)
	h.landWithReason(last.ID, model.ReasonPredecessorRefused)

	series := h.rehearseAfter("", "-- pgland:batch accounts\n"+credit)
	waiting, err := h.api.Submit(h.ctx, client.Submission{Source: credit + " AND balance = 101", AfterID: series.ID})
	require.NoError(t, err)
	require.Equal(t, "waiting for proposal "+series.ID, waiting.Progress)
	h.landWithReason(series.ID, "")
	require.Empty(t, h.landWithReason(waiting.ID, "").Rehearsal.AppliedProposalIDs)
	require.EqualValues(t, 102, h.queryInteger("SELECT balance FROM accounts WHERE id = 1"))
}
