package test

import (
	"testing"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/client"
	"github.com/pgland/pgland/internal/pgtest"
	"github.com/pgland/pgland/model"
)

// Each subtest shows one of the README's known issues. It is skipped only after it has seen exactly that symptom.
func TestKnownIssues(t *testing.T) {
	t.Parallel()
	h := newHarness(t)
	for _, issue := range []struct {
		name      string
		reproduce func(t *testing.T, h *harness)
	}{
		{"COMMIT in a block on a recorded branch", reproduceRecordedInnerCommit},
		{"current_query in a trigger of COPY", reproduceCopyQueryText},
		{"successor that resets a generated value", reproduceSuccessorOverwrite},
		{"undo beside a history trigger", reproduceUndoOfHistory},
		{"dynamic batch loop beside an unrelated function", reproduceDynamicLoopRefusal},
	} {
		t.Run(issue.name, func(t *testing.T) {
			subtest := *h
			subtest.t = t
			issue.reproduce(t, &subtest)
		})
	}
}

func reproduceRecordedInnerCommit(t *testing.T, h *harness) {
	opened, err := h.api.CreateBranch(h.ctx, "batches", nil)
	require.NoError(t, err)
	_, err = pgtest.Connect(t, opened.URL).Exec(h.ctx, `DO 'BEGIN UPDATE accounts SET balance = balance + 1 WHERE id = 1; COMMIT; END'`)
	if h.queryInteger(`SELECT current_setting('server_version_num')::bigint`) < 180000 {
		require.NoError(t, err)
		return
	}
	var databaseError *pgconn.PgError
	require.ErrorAs(t, err, &databaseError)
	require.Equal(t, pgerrcode.InvalidTransactionTermination, databaseError.Code)
	t.Skip("expected failure: ", err)
}

func reproduceCopyQueryText(t *testing.T, h *harness) {
	h.execute(`CREATE TABLE contacts (email text PRIMARY KEY); CREATE TABLE queries (query text);
		CREATE FUNCTION store_query() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO queries VALUES (current_query()); RETURN NULL; END';
		CREATE TRIGGER store_query AFTER INSERT ON contacts FOR EACH ROW EXECUTE FUNCTION store_query()`)
	require.Equal(t, model.StateLanded, h.runSource("COPY contacts FROM STDIN CSV;\nann@example.com\n\\.\n").State)
	require.EqualValues(t, 1, h.queryInteger(`SELECT count(*) FROM queries WHERE query LIKE '%INSERT%ann@example.com%'`))
	t.Skip("expected failure: the trigger stored an INSERT with the data, not the COPY statement")
}

func reproduceSuccessorOverwrite(t *testing.T, h *harness) {
	h.execute(`CREATE TABLE cards (id int PRIMARY KEY, frozen_at timestamptz); INSERT INTO cards VALUES (1)`)
	first := h.rehearseAfter("", `UPDATE cards SET frozen_at = now() WHERE id = 1`)
	second := h.rehearseAfter(first.ID, `UPDATE cards SET frozen_at = NULL WHERE id = 1`)
	h.landWithReason(first.ID, "")
	h.landWithReason(second.ID, model.ReasonOverwrite)
	t.Skip("expected failure: the predecessor's value counts as a customer's write")
}

func reproduceUndoOfHistory(t *testing.T, h *harness) {
	h.execute(`CREATE TABLE plans (id int PRIMARY KEY, price int); CREATE TABLE plan_history (id int, price int, valid_to timestamptz);
		INSERT INTO plans VALUES (1, 10), (2, 20);
		CREATE FUNCTION store_version() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO plan_history VALUES (OLD.id, OLD.price, now()); RETURN NULL; END';
		CREATE TRIGGER store_version AFTER UPDATE OR DELETE ON plans FOR EACH ROW EXECUTE FUNCTION store_version()`)
	landed := h.runSource(`UPDATE plans SET price = price + 20 WHERE id = 1; DELETE FROM plans WHERE id = 2`)
	file, err := h.api.GetUndo(h.ctx, landed.ID)
	require.NoError(t, err)
	require.Equal(t, model.ReasonCheckFailed, h.runSource(file.Source).Reason)
	t.Skip("expected failure: the undo is refused although no row has changed")
}

func reproduceDynamicLoopRefusal(t *testing.T, h *harness) {
	h.execute(`CREATE FUNCTION set_tenant(id text) RETURNS text LANGUAGE sql RETURN set_config('app.tenant', id, true)`)
	proposal, err := h.api.Run(h.ctx, client.Submission{Source: `DO $$ BEGIN FOR index IN 1..2 LOOP
		EXECUTE format('UPDATE %I SET balance = balance + 1 WHERE id = %s', 'accounts', index); COMMIT; END LOOP; END $$`}, nil)
	require.NoError(t, err)
	require.Equal(t, model.ReasonUnsupported, proposal.Reason)
	require.Contains(t, proposal.Verdict.Refusal.Message, "COMMIT")
	t.Skip("expected failure: the loop is refused for a function that it never calls")
}
