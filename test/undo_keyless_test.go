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
