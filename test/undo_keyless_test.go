package test

import (
	"testing"

	"github.com/stretchr/testify/require"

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

	require.Equal(t, model.ReasonCheckFailed, h.landByID(rehearsedID).Reason)
	repeated, err := h.api.GetUndo(h.ctx, landed.ID)
	require.NoError(t, err)
	require.Equal(t, file.Source, repeated.Source)
	require.Equal(t, model.ReasonCheckFailed, h.runSource(repeated.Source).Reason)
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
