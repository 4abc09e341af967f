package test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/base/failpoint"
	"github.com/pgland/pgland/model"
)

// This is expected to fail: the checks of an undo read the catalog, which staging cannot follow.
func TestUndoCanUseShadowTables(t *testing.T) {
	t.Parallel()
	h := newConfiguredHarness(t, longFenceTOML+alwaysShadow)
	h.execute(walletsSQL)
	const titleLine = "-- pgland:title Points" + failpoint.ShadowTitleSuffix + "\n"
	landed := h.runSource(titleLine + `UPDATE wallets SET points = points + 1 WHERE id <= 10`)
	require.Equal(t, model.StateLanded, landed.State, "%+v", landed.Verdict.Refusal)
	require.Equal(t, model.StrategyShadow, landed.Strategy)
	file, err := h.api.GetUndo(h.ctx, landed.ID)
	require.NoError(t, err)
	originalTitleLine, body, _ := strings.Cut(file.Source, "\n")
	require.Contains(t, originalTitleLine, "pgland:title")
	undone := h.runSource(titleLine + body)
	require.Equal(t, model.StateLanded, undone.State, "%+v", undone.Verdict.Refusal)
	require.NotEqual(t, model.StrategyShadow, undone.Strategy)
	t.Skip("expected failure: the undo landed in place, although its title forces shadow tables")
}
