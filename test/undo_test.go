package test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/client"
	"github.com/pgland/pgland/internal/control/declaration"
	"github.com/pgland/pgland/internal/testing/pgtest"
	"github.com/pgland/pgland/model"
)

func TestUndoOfADeleteWithoutAKeyLandsOnlyOnce(t *testing.T) {
	t.Parallel()
	h := newHarness(t)
	h.execute(`CREATE TABLE visits (page text); INSERT INTO visits VALUES ('a'), ('a'), ('a')`)
	landed := h.runSource(`WITH deleted AS (DELETE FROM visits RETURNING page) INSERT INTO visits SELECT DISTINCT page FROM deleted`)
	require.Equal(t, model.StateLanded, landed.State, "%+v", landed.Verdict.Refusal)
	file, err := h.api.GetUndo(h.ctx, landed.ID)
	require.NoError(t, err)
	rehearsedID := h.rehearseWithoutChecker(file.Source)
	undone := h.runSource(file.Source)
	require.Equal(t, model.StateLanded, undone.State, "%+v", undone.Verdict.Refusal)

	require.Equal(t, model.ReasonAlreadyReverted, h.landByID(rehearsedID).Reason)
	_, err = h.api.GetUndo(h.ctx, landed.ID)
	require.ErrorContains(t, err, "already undone by proposal "+undone.ID)
	_, err = h.api.Submit(h.ctx, client.Submission{Source: file.Source})
	require.ErrorContains(t, err, "already undone by proposal "+undone.ID)
	require.EqualValues(t, 3, h.queryInteger(`SELECT count(*) FROM visits`))
}

func TestUndoOfADeleteWithoutAKeyIgnoresUnrelatedInserts(t *testing.T) {
	t.Parallel()
	h := newHarness(t)
	h.execute(`CREATE TABLE visits (user_id int, page text); INSERT INTO visits VALUES (1, 'it''s'), (1, NULL), (2, 'b')`)
	landed := h.runSource(`DELETE FROM visits WHERE user_id = 1`)
	require.Equal(t, model.StateLanded, landed.State, "%+v", landed.Verdict.Refusal)
	file, err := h.api.GetUndo(h.ctx, landed.ID)
	require.NoError(t, err)
	rehearsedID := h.rehearseWithoutChecker(file.Source)
	h.execute(`INSERT INTO visits VALUES (3, 'c')`)

	undone := h.landByID(rehearsedID)
	require.Equal(t, model.StateLanded, undone.State, "%+v", undone.Verdict.Refusal)
	for _, attempt := range undone.Attempts {
		require.Empty(t, attempt.Conflicts, "%s", attempt.Stage)
	}
	require.EqualValues(t, 4, h.queryInteger(`SELECT count(*) FROM visits`))
}

func TestOnlyOneOfConcurrentUndosLands(t *testing.T) {
	t.Parallel()
	h := newHarness(t)
	h.execute(`CREATE TABLE visits (page text); INSERT INTO visits VALUES ('a')`)
	file, err := h.api.GetUndo(h.ctx, h.runSource(`DELETE FROM visits`).ID)
	require.NoError(t, err)
	ids := []string{h.rehearseWithoutChecker(file.Source), h.rehearseWithoutChecker(file.Source), h.rehearseWithoutChecker(file.Source)}
	for _, id := range ids {
		_, err = h.api.RequestLanding(h.ctx, id)
		require.NoError(t, err)
	}
	var reasons []model.Reason
	for _, id := range ids {
		reasons = append(reasons, h.landByID(id).Reason)
	}
	require.ElementsMatch(t, []model.Reason{"", model.ReasonAlreadyReverted, model.ReasonAlreadyReverted}, reasons)
	require.EqualValues(t, 1, h.queryInteger(`SELECT count(*) FROM visits`))

	// The migration marks an earlier release's undo in this way.
	landed := h.runSource(`DELETE FROM visits`)
	unlinked := h.runSource(`INSERT INTO visits VALUES ('a')`)
	h.execute(`UPDATE pgland.proposals SET may_be_unlinked_undo = true WHERE id = '` + unlinked.ID + `'`)
	_, err = h.api.GetUndo(h.ctx, landed.ID)
	require.ErrorContains(t, err, "proposal "+unlinked.ID+", a generated file of an earlier release, may have undone it")
}

func TestUndoNeedsNoEditBesideTimesOfBothTriggersCountersAndADeclaredAuditTable(t *testing.T) {
	t.Parallel()
	h := newHarness(t)
	h.execute(`
		CREATE TABLE posts (id int PRIMARY KEY, comment_count int DEFAULT 0, commented_at timestamptz); INSERT INTO posts VALUES (1);
		CREATE TABLE comments (id int PRIMARY KEY, post_id int REFERENCES posts); CREATE TABLE history (operation text);
		CREATE FUNCTION count_comments() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
		  UPDATE posts SET comment_count = comment_count - 1, commented_at = now() WHERE id = OLD.post_id;
		  UPDATE posts SET comment_count = comment_count + 1, commented_at = now() WHERE id = NEW.post_id;
		  INSERT INTO history VALUES (TG_OP);
		  RETURN NULL;
		END $$;
		CREATE TRIGGER count_comments AFTER INSERT OR DELETE ON comments FOR EACH ROW EXECUTE FUNCTION count_comments()`)
	landed := h.runSource(`INSERT INTO comments VALUES (1, 1), (2, 1)`)
	file, err := h.api.GetUndo(h.ctx, landed.ID)
	require.NoError(t, err)
	refusal := h.runSource(file.Source).Verdict.Refusal
	require.NotNil(t, refusal)
	require.Contains(t, refusal.Hint, "\n-- pgland:accept public.history")
	require.Zero(t, refusal.Line)

	require.NoError(t, declaration.Add(h.ctx, pgtest.Connect(t, h.GetDatabaseURL()), declaration.AuditTable, "public.history"))
	file, err = h.api.GetUndo(h.ctx, landed.ID)
	require.NoError(t, err)
	undoID := h.rehearseWithoutChecker(file.Source)
	h.execute(`INSERT INTO comments VALUES (4, 1); DELETE FROM comments WHERE id = 4`)
	require.Contains(t, h.landWithReason(undoID, model.ReasonOverwrite).Verdict.Refusal.Hint, "commented_at")
	require.NoError(t, declaration.Add(h.ctx, pgtest.Connect(t, h.GetDatabaseURL()), declaration.Overwrite, "posts.commented_at"))
	undoID = h.rehearseWithoutChecker(file.Source)
	h.execute(`INSERT INTO comments VALUES (3, 1); CREATE TABLE earlier AS SELECT commented_at FROM posts`)
	undone := h.landByID(undoID)
	require.Equal(t, model.StateLanded, undone.State, "%+v", undone.Verdict.Refusal)
	require.EqualValues(t, 1, h.queryInteger(`SELECT comment_count FROM posts WHERE commented_at > (TABLE earlier)`))
	require.EqualValues(t, 7, h.queryInteger(`SELECT count(*) FROM history`))
}
